package chaos

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Waits are drawn evenly on a logarithmic scale, so that some faults are over
// before anyone notices and others outlast an election.
const (
	shortestWait = 20 * time.Millisecond
	longestWait  = 5 * time.Second
)

// interruptions stop a node without harming its disk.
var interruptions = []workload.Action{workload.Kill, workload.Pause, workload.Isolate}

// track is a series of episodes, each healed before the next begins. Tracks run
// side by side, and no two of them act on the same process.
type track struct {
	Plan
	*rand.Rand
	episode   func(*track)
	now, last time.Duration // last is the time of its latest fault
	faults    []workload.Fault

	role string
	// unlucky is the one node whose disk may be lost. If it is the leader that
	// happens once, since another may lead later. It is empty from then on.
	unlucky string
}

// Schedule is a plan's faults, and the times of its second act.
type Schedule struct {
	Faults []workload.Fault
	// From Down to Back the sequencer is away. Every node of another role is up again before Back.
	Down, Back time.Duration
	End        time.Duration // of the rows
}

// Schedule draws the faults. In the first act every track does as it likes. In the
// second the sequencer stays away while the others go on, and comes back among reorgs.
func (p Plan) Schedule() (s Schedule) {
	var tracks []*track
	newTrack := func(role string, episode func(*track)) *track {
		t := &track{Plan: p, Rand: rand.New(rand.NewPCG(p.Seed, 2+uint64(len(tracks)))), role: role, episode: episode}
		t.unlucky = pick(t.Rand, t.role+":leader", t.node())
		t.rest()
		t.playUntil(p.Duration())
		tracks = append(tracks, t)
		return t
	}
	base := newTrack(workload.Base, (*track).faultGroup)
	sequencer := newTrack(workload.Sequencer, (*track).faultSequencer)
	gateway := newTrack(workload.Gateway, (*track).faultAny)
	follower := newTrack(workload.Follower, (*track).faultAny)
	reorgs := newTrack(workload.Base, (*track).reorg)
	newTrack(workload.Sequencer, (*track).censor)

	// The sequencer gets time to come back first, so that it goes with confirmations that it has not posted.
	s.Down = max(p.Duration(), sequencer.last+p.stretch(longestWait))
	sequencer.now = s.Down
	sequencer.do(pick(sequencer.Rand, interruptions...), sequencer.role)
	s.Back = s.Down + p.Duration()/3
	for _, t := range []*track{base, gateway, follower} {
		t.playUntil(s.Down + p.Duration()/3)
		s.Back = max(s.Back, t.last+time.Millisecond)
	}
	sequencer.now = s.Back
	sequencer.heal()
	s.End = s.Back + p.Duration()/3
	reorgs.playUntil(s.End)

	for _, t := range tracks {
		s.Faults = append(s.Faults, t.faults...)
	}
	slices.SortStableFunc(s.Faults, func(a, b workload.Fault) int { return cmp.Compare(a.AtMs, b.AtMs) })
	return s
}

// playUntil adds the episodes that begin before a time.
func (t *track) playUntil(end time.Duration) {
	for ; t.now < end; t.rest() {
		t.episode(t)
	}
}

func (t *track) faultSequencer() {
	switch n := t.IntN(8); {
	case n < 3 && t.Seed%4 == 0:
		t.loseDisk(t.role)
		t.heal()
	case n == 3:
		t.do(pick(t.Rand, interruptions...), t.role)
		t.outlastQueue()
		t.heal()
	default:
		t.faultGroup()
	}
}

// faultGroup aims at the leader only with its first blow, when there must be one.
func (t *track) faultGroup() {
	switch n := t.IntN(8); {
	case n < 3 && t.unlucky != "":
		t.loseDisk(t.unlucky)
		if t.unlucky == t.role+":leader" {
			t.unlucky = ""
		}
	case n < 6:
		t.do(pick(t.Rand, interruptions...), t.role+":leader")
	default: // one node or several, each in its own way
		count := workload.Cluster{}.Count(t.role)
		for _, number := range t.Perm(count)[t.IntN(count):] {
			t.do(pick(t.Rand, interruptions...), fmt.Sprint(t.role, ":", number))
		}
	}
	if t.IntN(4) == 0 {
		t.do(workload.Kill, t.role) // a power cut on top
	}
	t.heal()
}

// faultAny is for roles that hold nothing which cannot be had again.
func (t *track) faultAny() {
	if target := pick(t.Rand, t.node(), t.node(), t.role); t.IntN(3) == 0 {
		t.loseDisk(target)
	} else {
		t.do(pick(t.Rand, interruptions...), target)
	}
	t.heal()
}

func (t *track) loseDisk(target string) {
	if t.IntN(2) == 0 {
		t.do(workload.Wipe, target)
		return
	}
	t.do(workload.Backup, t.role)
	t.wait()
	t.do(workload.Restore, target)
}

// heal brings back every node of the role, undoing the faults in any order.
func (t *track) heal() {
	heals := []workload.Action{workload.Start, workload.Resume, workload.Heal}
	for _, n := range t.Perm(len(heals)) {
		t.add(workload.Fault{Do: heals[n], Target: t.role})
	}
}

func (t *track) reorg() {
	t.add(workload.Fault{
		Do:      workload.Reorg,
		Target:  t.role,
		Orphans: pick(t.Rand, "remine", "shuffle", "drop"),
		Depth:   pick(t.Rand, protocol.MaxReorgDepth, 1+protocol.Height(t.Uint64N(uint64(protocol.MaxReorgDepth)))),
		Growth:  pick(t.Rand, 0, protocol.Height(t.Uint64N(uint64(protocol.MaxReorgGrowth)+1))),
	})
	if t.IntN(3) == 0 {
		t.reorg()
	}
}

func (t *track) censor() {
	low := t.Uint64N(crowd)
	queue := t.IntN(2) == 0
	t.add(workload.Fault{Do: workload.Censor, Target: t.role, Accounts: []uint64{low, low + t.Uint64N(crowd)}, Queue: queue})
	t.wait()
	if queue && t.IntN(2) == 0 {
		t.outlastQueue()
	}
	t.add(workload.Fault{Do: workload.Relent, Target: t.role})
	t.rest()
}

// outlastQueue waits for about as long as it takes entries to fall overdue, or
// to reach their last call. With slow blocks that would be the whole run, so it
// is cut short, and only the second act gets that far.
func (t *track) outlastQueue() {
	blocks := protocol.FinalityDepth + protocol.Height(t.Uint64N(uint64(protocol.MinDeadline-protocol.FinalityDepth)))
	t.now += min(time.Duration(blocks)*t.BlockTime, t.Duration()/3)
}

func (t *track) do(action workload.Action, target string) {
	t.add(workload.Fault{Do: action, Target: target})
	t.wait()
}

func (t *track) add(fault workload.Fault) {
	fault.AtMs = float64(t.now.Milliseconds())
	t.last = t.now.Truncate(time.Millisecond)
	t.faults = append(t.faults, fault)
}

func (t *track) wait() {
	t.now += t.stretch(time.Duration(float64(shortestWait) * math.Pow(float64(longestWait/shortestWait), t.Float64())))
}

// rest is the gap between episodes: usually, but not always, time to recover.
func (t *track) rest() { t.now += t.stretch(time.Duration(t.Int64N(int64(2 * longestWait)))) }

func (t *track) node() string {
	return fmt.Sprint(t.role, ":", t.IntN(workload.Cluster{}.Count(t.role)))
}

func pick[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }
