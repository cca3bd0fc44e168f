package lockout

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheBoundsAtFullSize(t *testing.T) {
	params := &protocol.Params{Deadline: 192, Space: protocol.DefaultSpace}
	want := [Stages]protocol.Height{Queued: 116, Processed: 192, Final: 64, Paid: 74}
	if got := Bounds(params, 4_655_360); got != want {
		t.Errorf("the bounds are %v, want %v", got, want)
	}
}

func TestJourneysAreReadFromTheChain(t *testing.T) {
	const reorgedAt = 50
	// The clock is 100 blocks behind, and settles 64 later.
	blocks := make([]Block, 300)
	for i := range blocks {
		blocks[i].Height = protocol.Height(i)
		blocks[i].Inbox.Clock = blocks[i].Height.Minus(100)
		blocks[i].Settled.Clock = blocks[i].Height.Minus(164)
	}
	orphaned := []Block{{Header: protocol.Header{Height: 30}, exits: []int{0, 1}}}
	blocks[55].exits = []int{0}
	blocks[90].exits = []int{1, 2}
	blocks[95].exits = []int{0} // a second exit does not move the first
	blocks[220].claims = []payout{{victim: 0, amount: 7}}
	blocks[299].claims = []payout{{victim: 1, amount: 8}}

	got := journeys(blocks, orphaned, []protocol.Height{12, 12, 5, 12}, reorgedAt)
	for victim, want := range [][Stages]protocol.Height{
		{18, 100, 64, 1},             // her wait before the reorg was the longer
		{40, 100, 64, 45},            // hers after it
		{45, 100, 64, Never},         // she was still waiting at the reorg, and was never paid
		{Never, Never, Never, Never}, // she never got in
	} {
		if got[victim].Took != want {
			t.Errorf("victim %d took %v, want %v", victim, got[victim].Took, want)
		}
	}
	if !got[1].Unwound || got[2].Unwound || got[1].Claimed != 8 {
		t.Errorf("the journeys are %+v", got)
	}
}

func TestANodeThatPassesItsMemoryLimitFailsTheRun(t *testing.T) {
	if err := CheckAddresses(); err != nil || testing.Short() {
		t.Skip("it runs a node, and needs many loopback addresses")
	}
	report, err := Lockout(t.Context(), Config{
		Dir:       t.TempDir(),
		Binary:    devnettest.Binary(t),
		Scale:     0.0002,
		BlockTime: 100 * time.Millisecond,
		Deadline:  protocol.MinDeadline,
		Replicas:  1,
		Addresses: MinAddresses,
		Memory:    map[string]uint64{deploy.Base: 8 << 20},
	})
	if err != nil {
		t.Fatal(err)
	}
	if failures := strings.Join(report.Failures, "\n"); !strings.Contains(failures, "over its limit of 8, and was killed") {
		t.Errorf("the run ended with %q", failures)
	}
}
