package core_test

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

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

// noEntries loses the appends that member 1 sends to these members.
func noEntries(ids ...wire.ID) func(packet) bool {
	return func(p packet) bool {
		return p.From != 1 || !slices.Contains(ids, p.To) || p.Kind != wire.KindRaft || p.Raft.Type != uint8(raftpb.MsgApp)
	}
}

// tickWithBrokenLanes is tickUnderLoad with no entries for some members. Their connections fail as often as the transport's would.
func (w *world) tickWithBrokenLanes(tick int, ids ...wire.ID) {
	w.tickUnderLoad(noEntries(ids...))
	if tick%(4*electionTicks) == 4*electionTicks-1 {
		for _, id := range ids {
			w.nodes[0].Unreachable(id)
		}
	}
}

// N326.
func TestALeaderWhoseEntriesAloneAreLostIsReplaced(t *testing.T) {
	const limit = 11 * electionTicks
	for size, lost := range map[int][]wire.ID{3: {2, 3}, 5: {2, 3, 4}} {
		atEveryPhase(size, func(w *world, phase int) {
			for tick := range limit {
				w.tickWithBrokenLanes(tick, lost...)
			}
			successor := w.leader()
			if successor == nil || successor.id == 1 {
				t.Fatalf("%d members, phase %d: nobody has taken over", size, phase)
			}
			term := successor.Status().Term
			for tick := range limit {
				w.tickWithBrokenLanes(tick, lost...)
			}
			command := w.propose(successor)
			w.run(1, noEntries(lost...))
			if status := successor.Status(); status.Term != term || w.applied[command] == 0 {
				t.Errorf("%d members, phase %d: the successor of term %d is at %+v", size, phase, term, status)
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
		"one follower gets no entries": func(w *world) {
			for tick := range 20 * electionTicks {
				w.tickWithBrokenLanes(tick, 2)
			}
		},
		"entries are long on their way, after one connection to each has failed": func(w *world) {
			w.tickUnderLoad(noEntries(2, 3))
			w.nodes[0].Unreachable(2)
			w.nodes[0].Unreachable(3)
			lose(20*electionTicks, noEntries(2, 3))(w)
		},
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
