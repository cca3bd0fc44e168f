package bench

import (
	"testing"

	"github.com/kestrel-transit/kestrel/lab/bench/workload"
)

func TestOnlyAGatewayThatWasOutOfReachHoldsAnswersBack(t *testing.T) {
	const second, lostUs = 1_000_000, 100 * 1_000_000
	spell := func(node string, harm, heal workload.Action, from, to int64) []Injected {
		return []Injected{{AtUs: from * second, Do: harm, Node: node}, {AtUs: to * second, Do: heal, Node: node}}
	}
	for name, c := range map[string]struct {
		faults []Injected
		holds  bool
	}{
		"cut off":       {faults: spell("gateway:0", workload.Isolate, workload.Heal, 90, 110), holds: true},
		"paused":        {faults: spell("gateway:0", workload.Pause, workload.Resume, 90, 110), holds: true},
		"killed":        {faults: spell("gateway:0", workload.Kill, workload.Start, 90, 110)},
		"paused before": {faults: spell("gateway:0", workload.Pause, workload.Resume, 10, 20)},
		"paused after":  {faults: spell("gateway:0", workload.Pause, workload.Resume, 105, 110)},
		"not a gateway": {faults: spell("base:0", workload.Pause, workload.Resume, 90, 110)},
	} {
		var want int64
		if c.holds {
			want = 110*second + answerInFlight.Microseconds()
		}
		if got := heldBackUntilUs(c.faults, lostUs); got != want {
			t.Errorf("%s: answers are held back until %d, and not %d", name, got, want)
		}
	}
}
