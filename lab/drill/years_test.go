package drill

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/drill/years"
)

func TestTheShortestYearsFailANodeThatGrows(t *testing.T) {
	for growth, want := range map[uint64]bool{0: true, 2 * flatSlack: false} {
		o := new(outcome)
		samples := []years.Sample{{Height: 1, LiveHeap: 1 << 20}, {Height: leastYearsBlocks, LiveHeap: 1<<20 + growth}}
		o.judgeFlat(deploy.Base, measures[0], samples, leastYearsBlocks)
		if v := verdictOf("years", o.targets, false, 0); v.OK != want {
			t.Errorf("after growth of %d bytes: %s", growth, v.Summary())
		}
	}
}
