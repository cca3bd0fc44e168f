package replay

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// bareTime is how long each of the two bare measurements takes.
const bareTime = 3 * time.Second

// Speed compares a whole audit, the genesis included, with bare signature checks on the same cores.
type Speed struct {
	Took   time.Duration `json:"-"`
	Replay float64       `json:"replay_per_second"`
	Before float64       `json:"bare_before_per_second"`
	After  float64       `json:"bare_after_per_second"`
}

// Share returns the audit's rate as a fraction of the bare one.
func (s *Speed) Share() float64 { return 2 * s.Replay / (s.Before + s.After) }

// bareRate returns how many signatures a second all of this process's cores check,
// in settlement's groups, if they do nothing else. No replay can be faster.
func bareRate() float64 {
	var chain protocol.Hash
	cores := runtime.GOMAXPROCS(0)
	run := parallel.Workers(cores)
	requests := make([]protocol.Request, settlement.GroupSize)
	run(len(requests), func(i int) { requests[i].Sign(chain, devkeys.Numbered(uint64(i))) })

	var checked atomic.Int64
	start := time.Now()
	run(cores, func(int) {
		for verifier := protocol.NewVerifier(len(requests)); time.Since(start) < bareTime; {
			for i := range requests {
				verifier.AddRequest(chain, &requests[i])
			}
			checked.Add(int64(len(verifier.Verify())))
		}
	})
	return float64(checked.Load()) / time.Since(start).Seconds()
}
