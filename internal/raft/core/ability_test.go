package core_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
)

// aWhile is several times as many ticks as a leader waits before it gives way.
const aWhile = 500

// runIn runs under load, while each member is in the condition that the function gives for a tick.
func (w slowWorld) runIn(ticks int, condition func(member, tick int) core.Condition) {
	const stride = 2 * core.TicksPerHeartbeat
	for tick := 0; tick < ticks; tick += stride {
		for i, n := range w.nodes {
			if n.Core != nil {
				n.SetCondition(condition(i, tick))
			}
		}
		w.run(stride)
	}
}

func sound(tick int) core.Condition { return core.Condition{Progress: uint64(tick), Reached: true} }

var faults = map[string]func(tick int) core.Condition{
	"an obstacle": func(tick int) core.Condition {
		return core.Condition{Obstacle: "expired", Progress: uint64(tick), Reached: true}
	},
	"no progress": func(int) core.Condition { return core.Condition{Reached: true} },
	"no client":   func(tick int) core.Condition { return core.Condition{Progress: uint64(tick)} },
}

// firstFew gives a fault to so many members, from the one that leads.
func firstFew(count int, fault func(int) core.Condition) func(member, tick int) core.Condition {
	return func(member, tick int) core.Condition {
		if member < count {
			return fault(tick)
		}
		return sound(tick)
	}
}

func (w slowWorld) wantLeader(t *testing.T, member int, term uint64) {
	t.Helper()
	if status := w.nodes[member].Status(); !status.Leading || status.Term != term {
		t.Fatalf("member %d should lead in term %d, and is at %+v", member+1, term, status)
	}
}

func TestALeaderThatCannotDoItsJobGivesWayOnceToAPeerThatCan(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			w := busy()
			term := w.nodes[0].Status().Term
			w.runIn(2*aWhile, firstFew(2, fault))
			w.wantLeader(t, 2, term+1)
			for i, n := range w.nodes {
				if want := i < 2 && name != "no client"; (n.Status().Unable != "") != want {
					t.Errorf("member %d says that it is unable because %q", i+1, n.Status().Unable)
				}
			}
		})
	}
}

func TestAFaultThatAllShareMovesNothingNorDoesItsEnd(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			w := busy()
			term := w.nodes[0].Status().Term
			w.runIn(2*aWhile, firstFew(3, fault))
			w.runIn(aWhile, func(member, tick int) core.Condition {
				if member == 0 && tick < aWhile/5 { // the leader is the last to notice
					return fault(tick)
				}
				return sound(tick)
			})
			w.wantLeader(t, 0, term)
		})
	}
}

func TestMembersWithDifferentFaultsDoNotPassTheLeadRound(t *testing.T) {
	for first, ofLeader := range faults {
		for second, ofOthers := range faults {
			t.Run(first+", and the others "+second, func(t *testing.T) {
				w := busy()
				term := w.nodes[0].Status().Term
				w.runIn(3*aWhile, func(member, tick int) core.Condition {
					if member == 0 {
						return ofLeader(tick)
					}
					return ofOthers(tick)
				})
				w.wantLeader(t, 0, term)
			})
		}
	}
}

func TestALeaderThatTrailsButMovesKeepsTheLead(t *testing.T) {
	w := busy()
	term := w.nodes[0].Status().Term
	w.runIn(2*aWhile, firstFew(1, func(tick int) core.Condition { return sound(tick / 100) }))
	w.wantLeader(t, 0, term)
}

func TestALeaderWhoseMachineHangsGivesWayToOneWhoseMachineDoesNot(t *testing.T) {
	w := busy()
	term := w.nodes[0].Status().Term
	w.machineTicks[w.nodes[0]] = forever
	w.machineTicks[w.nodes[1]] = forever
	w.run(aWhile)
	w.wantLeader(t, 2, term+1)
	if w.nodes[0].Status().Unable == "" {
		t.Fatal("the member whose machine hangs does not say so")
	}
	clear(w.machineTicks)
	w.run(aWhile)
	w.wantLeader(t, 2, term+1)
	if why := w.nodes[0].Status().Unable; why != "" {
		t.Fatalf("it has caught up, and says: %s", why)
	}
}

func TestALeaderWithASlowDiskPassesOverAMemberThatCannotDoTheJob(t *testing.T) {
	w := busy()
	term := w.nodes[0].Status().Term
	w.nodes[1].SetCondition(core.Condition{Obstacle: "expired"})
	w.run(10)
	w.diskTicks[w.nodes[0]] = 16
	w.run(aWhile)
	w.wantLeader(t, 2, term+1)
}

func TestAMemberThatCannotDoTheJobStandsLast(t *testing.T) {
	w := busy()
	term := w.nodes[0].Status().Term
	w.nodes[1].SetCondition(core.Condition{Obstacle: "expired"})
	w.run(aWhile)
	w.crash(w.nodes[0])
	w.run(100)
	w.wantLeader(t, 2, term+1)
}
