package core_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
)

// slowWorld is a world in which some members' disks or machines do not keep up.
type slowWorld struct {
	*world
	// diskTicks and machineTicks say how many ticks a member's writes and tasks take.
	diskTicks, machineTicks map[*node]int
}

const forever = 1 << 30

// run lets time pass, with a proposal at every tick, and returns how many were applied by whoever led.
func (w slowWorld) run(ticks int) (answered int) {
	for tick := 1; tick <= ticks; tick++ {
		if leader := w.leader(); leader != nil {
			leader.Propose([]byte{byte(tick), byte(tick >> 8), byte(w.commands)}, func(_ any, err error) {
				if err == nil {
					answered++
				}
			})
		}
		for _, n := range w.up() {
			n.Tick()
			w.collect(n)
		}
		for range 8 { // more hops than a commit or an election takes
			w.hop(tick)
		}
	}
	w.commands++
	return answered
}

func (w slowWorld) hop(tick int) {
	packets := w.network
	w.network = nil
	for _, p := range packets {
		w.deliver(p, true)
	}
	for _, n := range w.up() {
		if tick%max(w.diskTicks[n], 1) == 0 {
			w.finishWrite(n)
		}
		for len(n.tasks) > 0 && tick%max(w.machineTicks[n], 1) == 0 {
			w.runTask(n)
		}
		w.runBackground(n)
	}
}

func TestALeaderWithASlowDiskTransfersLeadership(t *testing.T) {
	for name, ticks := range map[string]int{"slow": 16, "hung": forever} {
		t.Run(name, func(t *testing.T) {
			w := ledByFirst(3)
			slow := slowWorld{world: w, diskTicks: map[*node]int{w.nodes[0]: ticks}}
			slow.run(100)
			if leader := w.leader(); leader == nil || leader == w.nodes[0] {
				t.Fatal("nobody has taken over from the member with the slow disk")
			}
			if answered := slow.run(200); answered != 200 {
				t.Fatalf("afterwards, %d of 200 proposals were answered", answered)
			}
		})
	}
}

func TestALeaderThatStillReplaysTransfersLeadership(t *testing.T) {
	w := ledByFirst(3)
	w.nodes[0].TransferLeadership(3)
	w.run(50, everything)
	replaying := slowWorld{world: w, machineTicks: map[*node]int{w.nodes[0]: forever, w.nodes[1]: forever}}
	replaying.run(10)
	w.nodes[2].TransferLeadership(1)
	replaying.run(200)
	if w.leader() != w.nodes[2] {
		t.Fatal("the one member that has finished its replay does not lead")
	}
}

func TestNoTransferThatWouldNotHelp(t *testing.T) {
	for name, slow := range map[string][]int{"a follower is slow": {1}, "most are slow": {0, 1}, "all are slow": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			w := slowWorld{world: ledByFirst(3), diskTicks: map[*node]int{}}
			for _, i := range slow {
				w.diskTicks[w.nodes[i]] = 50
			}
			term := w.nodes[0].Status().Term
			w.run(1000)
			if w.nodes[0].Status().Term != term {
				t.Fatal("the leader changed")
			}
		})
	}
}

// As when the leader dies in a rebase: both survivors are in the middle of one long command.
func TestSurvivorsThatAllReplayKeepOneLeaderUntilOneHasFinished(t *testing.T) {
	for _, first := range []int{2, 3} {
		t.Run(fmt.Sprint("member ", first, " finishes first"), func(t *testing.T) {
			w := busy()
			w.machineTicks[w.nodes[1]] = forever
			w.machineTicks[w.nodes[2]] = forever
			w.run(10)
			finisher := w.nodes[first-1]
			term := w.nodes[0].Status().Term
			w.crash(w.nodes[0])
			w.run(500)
			w.start(w.nodes[0]) // it has the longest way to go
			w.machineTicks[w.nodes[0]] = forever
			w.run(500)
			if finisher.Status().Term != term+1 {
				t.Fatalf("the lead changed hands %d times", finisher.Status().Term-term)
			}
			delete(w.machineTicks, finisher)
			if ticks := w.unanswered(100); ticks > 3*core.TicksPerHeartbeat || w.leader() != finisher {
				t.Fatalf("once a member had finished, nothing was answered for %d ticks", ticks)
			}
		})
	}
}

func TestALeaderWithAHungDiskPassesOverAMemberThatIsFarBehind(t *testing.T) {
	w := busy()
	term := w.nodes[0].Status().Term
	w.machineTicks[w.nodes[1]] = forever
	w.run(10)
	w.diskTicks[w.nodes[0]] = forever
	w.run(100)
	if w.leader() != w.nodes[2] || w.nodes[2].Status().Term != term+1 {
		t.Fatalf("the member that was healthy is at %+v, and the term was %d", w.nodes[2].Status(), term)
	}
}
