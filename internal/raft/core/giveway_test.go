package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// part is a part of a member that can be held up by itself.
type part int

const (
	process part = iota // its ticks are lost, and all else waits
	disk
	machine
	uplink   // for entries
	downlink // likewise
	parts
)

var partNames = [parts]string{"process", "disk", "machine", "uplink", "downlink"}

// haltingWorld loses nothing, but its parts stop and start.
type haltingWorld struct {
	*world
	// halt is asked each time that a part has had a tick, and returns for how many it then stops.
	halt func(*node, part) int
	lags func(packet) bool // nil if no packet is ever on its way for a tick
	// pace, unless it is nil, is the most tasks that a machine runs in a tick.
	pace     func(*node) int
	now      int
	until    map[*node]*[parts]int
	longest  int // the most ticks for which a command has waited
	answered int
}

func halting(size int, halt func(*node, part) int) *haltingWorld {
	w := &haltingWorld{world: ledByFirst(size), halt: halt, until: map[*node]*[parts]int{}}
	for _, n := range w.nodes {
		w.until[n] = new([parts]int)
	}
	return w
}

func (w *haltingWorld) runs(n *node, p part) bool {
	return w.now > max(w.until[n][p], w.until[n][process])
}

func (w *haltingWorld) passes(p packet) bool {
	from := w.nodes[p.From-1]
	to := w.nodes[p.To-1]
	return (w.lags == nil || !w.lags(p)) && w.runs(to, process) && (!inEntriesLane(p) || w.runs(from, uplink) && w.runs(to, downlink))
}

// run proposes to the leader once in so many ticks, and returns by how much the term rose.
func (w *haltingWorld) run(ticks, every int) (elections int) {
	before := w.term()
	for range ticks {
		w.now++
		if leader, made := w.leader(), w.now; leader != nil && w.now%every == 0 {
			w.commands++
			leader.Propose(fmt.Append(nil, w.commands), func(_ any, err error) {
				if err == nil {
					w.answered++
					w.longest = max(w.longest, w.now-made)
				}
			})
		}
		w.tick()
	}
	return int(w.term() - before)
}

func (w *haltingWorld) tick() {
	running := slices.DeleteFunc(w.up(), func(n *node) bool { return !w.runs(n, process) })
	for _, n := range w.nodes {
		if w.runs(n, process) {
			n.Tick()
			w.collect(n)
		} else {
			n.Missed(1)
		}
	}
	var held []packet
	ran := map[*node]int{}
	for busy := true; busy; busy = len(w.network) > 0 {
		packets := w.network
		w.network = nil
		for _, p := range packets {
			if w.passes(p) {
				w.deliver(p, true)
			} else {
				held = append(held, p)
			}
		}
		for _, n := range running {
			if w.runs(n, disk) {
				w.finishWrite(n)
			}
			for ; len(n.tasks) > 0 && w.runs(n, machine) && (w.pace == nil || ran[n] < w.pace(n)); ran[n]++ {
				w.runTask(n)
			}
			w.runBackground(n)
		}
	}
	w.network = held
	for _, n := range running {
		for p, until := range w.until[n] {
			if w.now > until {
				w.until[n][p] = w.now + w.halt(n, part(p))
			}
		}
	}
}

func (w *haltingWorld) term() (term uint64) {
	for _, n := range w.nodes {
		term = max(term, n.Status().Term)
	}
	return term
}

func inEntriesLane(p packet) bool { return p.Kind == wire.KindForward || is(p, raftpb.MsgApp) }

// slowPart stops one part of the chosen members, again and again. No stop silences a leader for an election timeout.
func slowPart(slow part, chosen func(*node) bool) func(*node, part) int {
	random := rand.New(rand.NewPCG(1, uint64(slow)))
	return func(n *node, p part) int {
		switch {
		case p != slow || !chosen(n) || p == process && random.IntN(4) > 0:
			return 0
		case p == process:
			return 3 * core.TicksPerHeartbeat
		case p == uplink:
			return 5 * electionTicks
		}
		return 8 + random.IntN(16)
	}
}

func TestALeaderThatIsSlowInAnyPartIsReplacedOnce(t *testing.T) {
	for slow, timeouts := range map[part]int{process: 15, disk: 6, machine: 6, uplink: 60} {
		for _, size := range []int{3, 5} {
			w := halting(size, slowPart(slow, func(n *node) bool { return n.id == 1 }))
			elections := w.run(timeouts*electionTicks, 2)
			w.longest = 0
			w.answered = 0
			if later := w.run(400, 2); elections != 1 || later != 0 || w.longest > 0 || w.answered != 200 {
				t.Errorf("%d members, a slow %s: %d elections and then %d, and %d of 200 commands answered within %d ticks",
					size, partNames[slow], elections, later, w.answered, w.longest)
			}
		}
	}
}

func TestMembersThatAreEquallySlowKeepTheirLeader(t *testing.T) {
	for _, slow := range []part{process, disk, machine} {
		w := halting(3, slowPart(slow, func(*node) bool { return true }))
		if elections := w.run(500*electionTicks, 4); elections > 0 {
			t.Errorf("with every %s slow there were %d elections:%s", partNames[slow], elections, w.statuses())
		}
	}
}

// shortOfCores stops the chosen processes as one that shares a core with three others is: often for a moment,
// and now and then for half an election timeout. That is a quarter of the time in all, if rarity is 1.
func shortOfCores(rarity int, chosen func(*node) bool) func(*node, part) int {
	random := rand.New(rand.NewPCG(1, 2))
	return func(n *node, p part) int {
		if p != process || !chosen(n) || random.IntN(6*rarity) > 0 {
			return 0
		}
		if random.IntN(9) > 0 {
			return 1
		}
		return electionTicks / 2
	}
}

func TestALeaderThatIsShortOfCoresIsReplacedOnlyIfThatHelps(t *testing.T) {
	for name, c := range map[string]struct {
		rarity    int
		upTo      wire.ID
		timeouts  int
		elections int
	}{
		"the leader alone":              {1, 1, 40, 1},
		"the leader, a fifth as often":  {5, 1, 150, 0},
		"the leader and another member": {1, 2, 150, 0},
		"every member":                  {1, 3, 150, 0},
	} {
		w := halting(3, shortOfCores(c.rarity, func(n *node) bool { return n.id <= c.upTo }))
		elections := w.run(c.timeouts*electionTicks, 8)
		if later := w.run(40*electionTicks, 8); elections != c.elections || later > 0 {
			t.Errorf("%s: there were %d elections, and then %d", name, elections, later)
		}
	}
}

// As under an overload of the work that only a leader has. Nobody can know that without trying.
func TestTheLeadComesToRestIfWhoeverLeadsIsSlow(t *testing.T) {
	for slow, most := range map[part]int{process: 1, disk: 6, machine: 6, uplink: 6} {
		w := halting(3, slowPart(slow, func(n *node) bool { return n.Status().Leader == n.id }))
		if elections := w.run(550*electionTicks, 4); elections > most {
			t.Errorf("with the leader's %s slow there were %d elections", partNames[slow], elections)
		}
	}
}

// burst offers more than a slow machine can apply, and returns by how much the term rose. Gateways hold back what exceeds a queue of one timeout.
func (w *haltingWorld) burst(timeouts int, isSlow func(*node) bool) (elections int) {
	w.pace = func(n *node) int {
		if isSlow(n) {
			return 1
		}
		return 4
	}
	for range timeouts * electionTicks {
		if leader := w.leader(); leader != nil && len(leader.tasks) < electionTicks {
			w.propose(leader)
		}
		elections += w.run(1, 1)
	}
	return elections
}

// Whoever leads has the gateways to serve as well, and falls behind in a burst that its peers keep up with.
func TestABurstMovesTheLeadOnlyIfItLastsAndOnlyOnce(t *testing.T) {
	w := halting(5, func(*node, part) int { return 0 })
	leads := func(n *node) bool { return n.Status().Leader == n.id }
	if short, long := w.burst(20, leads), w.burst(200, leads); short != 0 || long != 1 || w.longest < 4*core.TicksPerHeartbeat {
		t.Errorf("there were %d elections and then %d, and a command waited %d ticks at most", short, long, w.longest)
	}
}

func TestALeaderThatIsEvenlySlowIsReplacedOnce(t *testing.T) {
	w := halting(5, func(*node, part) int { return 0 })
	first := func(n *node) bool { return n.id == 1 }
	if soon, later := w.burst(25, first), w.burst(50, first); soon != 1 || later != 0 {
		t.Errorf("there were %d elections, and then %d", soon, later)
	}
}

func TestALeaderThatFallsEverFurtherBehindIsReplaced(t *testing.T) {
	w := halting(5, func(*node, part) int { return 0 })
	w.pace = func(n *node) int { return []int{1, 4, 4, 4, 4}[n.id-1] }
	elections := 0
	for range 20 * electionTicks {
		if leader := w.leader(); leader != nil {
			w.propose(leader)
		}
		elections += w.run(1, 1)
	}
	if elections != 1 {
		t.Errorf("there were %d elections:%s", elections, w.statuses())
	}
}

func TestAnObstacleThatAllShareDoesNotShieldALeaderWhoseEntriesAreLost(t *testing.T) {
	w := ledByFirst(3)
	for _, n := range w.nodes {
		n.SetCondition(core.Condition{Obstacle: "the base chain is down"})
	}
	for tick := range 11 * electionTicks {
		w.tickWithBrokenLanes(tick, 2, 3)
	}
	if successor := w.leader(); successor == nil || successor.id == 1 {
		t.Fatalf("nobody has taken over:%s", w.statuses())
	}
}

func TestASuccessorThatIsAMomentBehindKeepsTheLead(t *testing.T) {
	w := halting(3, func(*node, part) int { return 0 })
	w.until[w.nodes[1]][machine] = 4 * core.TicksPerHeartbeat
	w.run(2*core.TicksPerHeartbeat, 1)
	w.nodes[0].TransferLeadership(2)
	if elections := w.run(5*electionTicks, 1); elections != 1 || w.leader() != w.nodes[1] {
		t.Fatalf("there were %d elections:%s", elections, w.statuses())
	}
}

// Every part of every member stops about once a second, for up to half an election timeout.
func TestAQuietHalfHourHasNoElection(t *testing.T) {
	const second = 50 * core.TicksPerHeartbeat // of the sequencer
	random := rand.New(rand.NewPCG(1, 1))
	w := halting(3, func(*node, part) int {
		if random.IntN(second) > 0 {
			return 0
		}
		return 1 + random.IntN(electionTicks/2)
	})
	if elections := w.run(1800*second, second/10); elections > 0 || w.nodes[0].Status().Late || w.answered < 17_990 {
		t.Errorf("there were %d elections, %d commands were answered, and member 1 is at %+v", elections, w.answered, w.nodes[0].Status())
	}
}

func TestALateLeaderThatNobodyOutdoesSaysSo(t *testing.T) {
	ticks := 5 * electionTicks
	w := halting(3, func(_ *node, p part) int {
		if p == disk {
			return ticks
		}
		return 0
	})
	w.run(30*electionTicks, 2)
	if status := w.nodes[0].Status(); !status.Leading || !status.Late || w.nodes[1].Status().Late {
		t.Fatalf("with every disk slow:%s", w.statuses())
	}
	ticks = 0
	w.run(15*electionTicks, 2)
	if w.nodes[0].Status().Late {
		t.Fatal("the disks are quick again, and it still says that it is late")
	}
}

func TestAFaultAfterACalmIsNotTakenForTheLoadThatCameBefore(t *testing.T) {
	w := halting(3, func(*node, part) int { return 0 })
	first := w.nodes[0]
	for fault := 1; fault <= 4; fault++ {
		w.halt = slowPart(uplink, func(n *node) bool { return n == first })
		for timeouts := 0; first.Status().Leading; timeouts++ {
			if timeouts == 200 {
				t.Fatalf("it keeps the lead through its fault number %d", fault)
			}
			w.run(electionTicks, 2)
		}
		w.halt = func(*node, part) int { return 0 }
		w.run(10*electionTicks, 2)
		first.TransferLeadership(1)
		w.run(30*electionTicks, 2)
		if !first.Status().Leading {
			t.Fatalf("it has not got the lead back:%s", w.statuses())
		}
	}
}

// jitter delays each packet by up to so many ticks, and keeps those of a link in order.
func (w *haltingWorld) jitter(most int) {
	random := rand.New(rand.NewPCG(1, 3))
	due := map[*wire.Message]int{}
	last := map[[2]wire.ID]int{}
	w.lags = func(p packet) bool {
		if _, known := due[p.Message]; !known {
			link := [2]wire.ID{p.From, p.To}
			last[link] = max(last[link], w.now+random.IntN(most+1))
			due[p.Message] = last[link]
		}
		return w.now < due[p.Message]
	}
}

func TestJitterCausesNoElection(t *testing.T) {
	for _, most := range []int{core.TicksPerHeartbeat, 3 * core.TicksPerHeartbeat} {
		w := halting(3, func(*node, part) int { return 0 })
		w.jitter(most)
		if elections := w.run(2000*electionTicks, 20); elections > 0 {
			t.Errorf("with up to %d ticks of it there were %d elections", most, elections)
		}
	}
}

func TestAllKnowWhenALeadersMachineIsOutrun(t *testing.T) {
	for name, c := range map[string]struct {
		slowUpTo wire.ID
		outrun   []bool
	}{
		"nobody is slow":     {0, []bool{false, false, false}},
		"the leader is slow": {1, []bool{true, true, true}},
		"so is a follower":   {2, []bool{true, false, true}},
		"all are slow":       {3, []bool{false, false, false}},
	} {
		w := halting(3, func(*node, part) int { return 0 })
		outrun := func() (all []bool) {
			for _, n := range w.nodes {
				all = append(all, n.Status().Outrun)
			}
			return all
		}
		w.burst(3, func(n *node) bool { return n.id <= c.slowUpTo })
		if !slices.Equal(outrun(), c.outrun) {
			t.Errorf("%s: the members say %v", name, outrun())
		}
		w.pace = nil
		w.run(electionTicks, 1)
		if slices.Contains(outrun(), true) {
			t.Errorf("%s: afterwards the members say %v", name, outrun())
		}
	}
}
