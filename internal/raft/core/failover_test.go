package core_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
)

// oneElection is the world's election timeout, the second survivor's turn, and a heartbeat to spare.
const oneElection = (5 + 2 + 1) * core.TicksPerHeartbeat

// unanswered is run, and returns how many ticks had no proposal that was answered.
func (w slowWorld) unanswered(ticks int) int { return ticks - w.run(ticks) }

// busy returns a group whose log is long enough for an empty member to need a snapshot.
func busy() slowWorld {
	w := slowWorld{ledByFirst(3), map[*node]int{}, map[*node]int{}}
	w.run(100)
	return w
}

func TestASlowSurvivorDoesNotProlongAFailover(t *testing.T) {
	for name, slowDown := range map[string]func(slowWorld, *node){
		"still replays":   func(w slowWorld, n *node) { w.machineTicks[n] = forever },
		"has a busy disk": func(w slowWorld, n *node) { w.diskTicks[n] = core.TicksPerHeartbeat },
	} {
		for _, survivor := range []int{2, 3} {
			t.Run(fmt.Sprint("member ", survivor, " ", name), func(t *testing.T) {
				for phase := range core.TicksPerHeartbeat {
					w := busy()
					slowDown(w, w.nodes[survivor-1])
					w.run(20 + phase)
					w.crash(w.nodes[0])
					if ticks := w.unanswered(100); ticks > oneElection {
						t.Errorf("nothing was answered for %d ticks, and an election takes %d", ticks, oneElection)
					}
				}
			})
		}
	}
}

func TestALeaderThatComesBackEmptyDoesNotDisturbItsSuccessor(t *testing.T) {
	for down := 0; down <= oneElection; down += 3 {
		w := busy()
		old := w.nodes[0]
		term := old.Status().Term
		w.crash(old)
		ticks := w.unanswered(down)
		w.wipe(old)
		ticks += w.unanswered(100)
		if ticks > oneElection {
			t.Errorf("down for %d ticks: nothing was answered for %d, and an election takes %d", down, ticks, oneElection)
		}
		if status := old.Status(); status.Term != term+1 || status.Applied != w.furthest {
			t.Errorf("down for %d ticks in term %d: it is now at %+v, and the others at entry %d", down, term, status, w.furthest)
		}
	}
}

// The leader makes all the messages for a follower's window in one step, during which it
// sends no heartbeat and commits nothing. So the window must be short in entries too.
func TestAFollowerFarBehindIsSentSmallEntriesAFewAtATime(t *testing.T) {
	const behind, window = 40_000, 20_000
	w := slowWorld{world: ledByFirst(3)}
	leader := w.nodes[0]
	follower := w.nodes[2]
	for i := range behind {
		leader.Propose([]byte(fmt.Sprint(i)), func(any, error) {})
	}
	w.collect(leader)
	w.finishWrite(leader)
	w.network = nil
	leader.Unreachable(follower.id)

	for hops := 0; follower.Status().Committed < behind; hops++ {
		if hops > 1000 {
			t.Fatalf("the follower is still at %+v", follower.Status())
		}
		leader.Tick()
		w.collect(leader)
		w.network = slices.DeleteFunc(w.network, func(p packet) bool { return p.To == 2 })
		sent := 0
		for _, p := range w.network {
			sent += len(p.Entries)
		}
		if sent > window {
			t.Fatalf("%d entries were sent at once", sent)
		}
		w.hop(hops)
	}
}

// Under load the leader's last entries often reach only one survivor, and the other may be the first to ask for votes.
func TestASurvivorWithTheLongerLogDoesNotWaitForItsTurn(t *testing.T) {
	var ticks []int
	for _, behind := range []int{2, 3} {
		w := busy()
		w.propose(w.nodes[0])
		w.settle(func(p packet) bool { return int(p.To) != behind })
		w.crash(w.nodes[0])
		ticks = append(ticks, w.unanswered(100))
	}
	if ticks[0] > ticks[1]+1 {
		t.Errorf("a failover took %d ticks with the first survivor behind, and %d with the second", ticks[0], ticks[1])
	}
}

func TestAVoterWithAShorterLogCostsNoRoundTrip(t *testing.T) {
	var ticks []int
	for _, missed := range []int{0, 1, 100} {
		w := slowWorld{ledByFirst(3), map[*node]int{}, map[*node]int{}}
		for i := range missed {
			w.nodes[0].Propose(fmt.Appendf(nil, "%9000d", i), func(any, error) {})
		}
		w.collect(w.nodes[0])
		w.settle(func(p packet) bool { return p.To == 2 })
		w.crash(w.nodes[0])
		tick := 0
		for ; !w.nodes[1].Status().Leading && tick <= oneElection; tick++ { // each message takes a tick
			for _, n := range w.up() {
				n.Tick()
				w.collect(n)
			}
			w.hop(tick)
		}
		ticks = append(ticks, tick)
	}
	if slices.Max(ticks) > min(ticks[0], oneElection) {
		t.Errorf("with a voter that lacks 0, 1 and 100 entries, a failover took %v ticks", ticks)
	}
}
