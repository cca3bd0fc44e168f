package core_test

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// electionTicks is the world's election timeout.
const electionTicks = 5 * core.TicksPerHeartbeat

// unheard loses what these members send to member 1.
func unheard(ids ...wire.ID) func(packet) bool {
	return func(p packet) bool { return p.To != 1 || !slices.Contains(ids, p.From) }
}

// tickUnderLoad is one tick of run, with a proposal to member 1. Its appends would stand in for its heartbeats.
func (w *world) tickUnderLoad(allow func(packet) bool) {
	w.propose(w.nodes[0])
	w.run(1, allow)
}

// atEveryPhase plays with a group that member 1 leads, once for each tick between two of the library's checks of its quorum.
func atEveryPhase(size int, play func(w *world, phase int)) {
	for phase := range electionTicks {
		w := ledByFirst(size)
		w.run(phase, everything)
		play(w, phase)
	}
}

func TestALeaderThatHearsNobodyCostsHalfATimeoutMoreThanADeadOne(t *testing.T) {
	const limit = electionTicks/2 + electionTicks + core.TicksPerHeartbeat
	for size, allow := range map[int]func(packet) bool{3: unheard(2, 3), 5: unheard(2, 3, 4)} {
		atEveryPhase(size, func(w *world, phase int) {
			ticks := 0
			for ; !w.nodes[1].Status().Leading && ticks < 10*limit; ticks++ {
				w.tickUnderLoad(allow)
			}
			if ticks > limit {
				t.Errorf("%d members, phase %d: a successor took %d ticks, and should take %d at most", size, phase, ticks, limit)
			}
		})
	}
}

func TestNoElectionWhileTheLeaderCanStillLead(t *testing.T) {
	// The longest trouble that the library's check of the quorum always lets pass.
	const brief = electionTicks - core.TicksPerHeartbeat
	lose := func(ticks int, allow func(packet) bool) func(*world) {
		return func(w *world) {
			for range ticks {
				w.tickUnderLoad(allow)
			}
		}
	}
	for name, trouble := range map[string]func(*world){
		"it never hears one follower":     lose(10*electionTicks, unheard(2)),
		"it briefly hears nobody":         lose(brief, unheard(2, 3)),
		"all messages are briefly lost":   lose(brief, among()),
		"the same, with nothing proposed": func(w *world) { w.run(brief, among()) },
		"both followers briefly stall": func(w *world) {
			for range brief {
				w.propose(w.nodes[0])
				w.nodes[0].Tick()
				w.collect(w.nodes[0])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryPhase(3, func(w *world, phase int) {
				term := w.nodes[0].Status().Term
				trouble(w)
				w.run(3*electionTicks, everything)
				for _, n := range w.nodes {
					if status := n.Status(); status.Term != term || status.Leader != 1 || status.Applied != w.furthest {
						t.Errorf("phase %d: in term %d and at entry %d, a member is at %+v", phase, term, w.furthest, status)
					}
				}
				if len(w.applied) != w.commands {
					t.Errorf("phase %d: %d of %d commands were applied", phase, len(w.applied), w.commands)
				}
			})
		})
	}
}
