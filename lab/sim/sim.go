// Package sim runs the whole system on a simulated clock, network and disks, injects
// faults at random, and checks promises P1 to P12 after every step. Everything follows
// from one seed, so a failure can be repeated and stepped through.
//
// The logic is the product's own: Raft's core and log, the base chain's machine,
// the sequencer, the censor, and the follower's core. This package
// stands in only for what they wait on. Code that blocks, such as its leader, runs
// as a coroutine, so that one thing happens at a time.
//
//	clock, network       time, machines, coroutines, messages and calls
//	member, group        one replica on its disk, and what must hold of a group
//	base, client         a base node, and how the others reach it
//	replica, watcher     a sequencer replica, and a follower
//	riders, faults       what happens in a run
//	float                the operator's float, refunds and forced requests
//	crowd, thief         hostile accounts, which keep the lanes full, and a thief of the sequencer's key
//	fork, verdicts       the observer's own books, against which the promises are checked
//	batches              its book of what the sequencer has sealed
//	readiness            its book of when the sequencer may confirm only what it guarantees
//	admits               gates that are shown a payment again, and its book of which opened
//	orders               how riders number their purchases, and its book of charges
//	administrator        upgrades and appointments
//	waits                its count of the blocks that each rider's exit and claim wait
//	ending               faults stop, and everyone must get out
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/sequencer/censor"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	blockTime = protocol.DefaultBlockTime
	// One run in realDepthsEvery has the real depths. The others are scaled down, and
	// get through a reorg, a deadline and finality in a fifth of the blocks.
	realDepthsEvery = 16
	// One run in crowdEvery has small lanes and a crowd. It is never one at the real depths.
	crowdEvery = 8
	// One run in releasedEvery begins on a chain of protocol 3 or 4, which is upgraded on the way.
	releasedEvery = 3
	// Two runs in fiveEvery give both groups five members, and keep one of each away for long. In the others the sequencer has three.
	fiveEvery = 5

	openingFee = 5
)

// Config describes a run.
type Config struct {
	Seed  uint64
	Story io.Writer // if set, gets a line for each thing worth telling
	// WrapDisk, if set, stands between each replica and its disk. A test plants bugs there.
	WrapDisk func(disk.FS) disk.FS
}

// Report is what came of a run.
type Report struct {
	Failure error          // the first broken promise, or nil
	Trace   uint64         // a hash of every event's time, every message between replicas, and the story
	Reached map[string]int // how often each thing worth counting happened
}

// world is one run.
type world struct {
	Config
	clock
	network
	random  *rand.Rand
	trace   uint64
	reached map[string]int

	genesis       *account.Genesis
	params        *protocol.Params
	administrator administrator
	plainShare    float64 // of the purchases that could be orders
	censor        *censor.Switch

	city               *host // gates, phones and the administrator; it never fails
	base, operator     *group
	bases              []*baseNode
	replicas           []*replicaNode
	watchers           []*watcher
	riders             []*rider
	crowd              crowd
	signed             map[protocol.Signature]*protocol.Request
	submissions        map[string]*protocol.Tx // by command
	traps              [moments]func(*member)
	calm, operatorGone bool

	fork      fork
	batches   batches
	fares     fares
	readiness readiness
	orders    orders
	waits     []*wait
	verdicts  verdicts
	terms     machine.Terms
	groups    uint64 // of taps, that have been sent from afar
}

// broken is a broken promise, on its way up to Run as a panic.
type broken struct{ error }

// Run plays one seed to its end, or to the first broken promise.
func Run(config Config) (report Report) {
	w := &world{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), reached: map[string]int{}, censor: censor.New()}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case broken:
			report.Failure = fmt.Errorf("at %v, block %d: %w", w.now, w.fork.height(), cause.error)
		default:
			report.Failure = fmt.Errorf("at %v, block %d: panic: %v\n%s", w.now, w.fork.height(), cause, debug.Stack())
		}
		report.Trace = w.trace
		report.Reached = w.reached
		for _, h := range w.hosts {
			h.halt(false)
		}
	}()
	w.build()
	over := false
	w.city.spawn(func() {
		w.commute()
		w.injectFaults()
		w.end()
		over = true
	})
	for !over {
		w.step()
	}
	return report
}

func (w *world) build() {
	signer := protocol.NewSigner([32]byte{0xff})
	w.administrator = administrator{signers: []protocol.Signer{signer}, cold: protocol.NewSigner([32]byte{0xfd})}
	g := &protocol.Genesis{Params: protocol.Params{
		Sequencer: signer.Key(), BlockTime: blockTime, Space: protocol.DefaultSpace,
		Deadline: 40, Depths: protocol.Depths{Reorg: 8, Growth: 2, Finality: 12, FallbackLead: 10, ProofLifetime: 60, LateBlocks: 16},
	}}
	if w.Seed%realDepthsEvery == 0 {
		g.Params.Deadline = protocol.MinDeadline
		g.Params.Depths = protocol.StandardDepths
		w.reach("run at the real depths")
	}
	w.orders.paidBy = map[purchase][]protocol.Signature{}
	w.signed = map[protocol.Signature]*protocol.Request{}
	w.fares.byRequest = map[*protocol.Request]*fare{}
	w.submissions = map[string]*protocol.Tx{}
	if w.Seed%crowdEvery == 1 {
		w.castCrowd(g)
	}
	w.castRiders(g)
	if w.chance(0.5) {
		w.chargeFees(g)
	}
	w.chooseVersion(g)
	w.chooseTerms()
	g.Seal()
	var err error
	w.genesis, err = account.IndexGenesis(g)
	w.must(err)
	w.params = &w.genesis.Params
	w.openBooks()

	w.city = w.newHost("city", func() {}, func(bool) {})
	if w.atFive() {
		w.reach("run with both groups at five")
		w.base = w.newGroup("base", 5)
		w.operator = w.newGroup("sequencer", 5)
	} else {
		w.base = w.newGroup("base", pick(w, 3, 3, 5))
		w.operator = w.newGroup("sequencer", 3)
	}
	if w.atSites() {
		w.operator.spreadOverSites()
	}
	for _, m := range w.base.members {
		w.bases = append(w.bases, newBaseNode(m))
	}
	for _, m := range w.operator.members {
		w.replicas = append(w.replicas, newReplicaNode(m))
	}
	for i := range 2 {
		w.watchers = append(w.watchers, w.newWatcher(i))
	}
	for _, h := range w.hosts {
		h.start()
	}
}

func (w *world) atSites() bool { return w.Seed%3 > 0 }

func (w *world) atFive() bool { return w.Seed%fiveEvery < 2 }

// chooseVersion leaves a chain that begins below version 5 with no float.
func (w *world) chooseVersion(g *protocol.Genesis) {
	w.plainShare = pick(w, 0, 0, 0.05)
	if w.Seed%(2*releasedEvery) == releasedEvery {
		w.reach("run from version 3")
		return
	}
	g.Owner = w.administrator.cold.Key()
	if w.Seed%releasedEvery == 0 {
		w.reach("run from version 4")
		return
	}
	g.StartOnVersion5(pick[protocol.Amount](w, 0, 150, 5000, 5000))
	if g.Params.Space.Accounts < protocol.DefaultSpace.Accounts {
		g.Params.Space.Accounts++ // a crowd's limit leaves no room for the float
	}
}

func (w *world) chargeFees(g *protocol.Genesis) {
	w.reach("run with fees")
	collector := protocol.NewSigner([32]byte{0xfe}).Key()
	g.Params.Fees = protocol.Fees{Account: collector, Flat: 1, Opening: openingFee, GapBond: 100}
}

// require ends the run unless a promise holds.
func (w *world) require(holds bool, format string, args ...any) {
	if !holds {
		panic(broken{fmt.Errorf(format, args...)})
	}
}

func (w *world) must(err error) {
	if err != nil {
		panic(broken{err})
	}
}

func (w *world) reach(what string) { w.reached[what]++ }

// tell adds a line to the story.
func (w *world) tell(format string, args ...any) {
	line := fmt.Appendf(nil, format, args...)
	w.note(uint64(wire.Checksum(0, line)))
	if w.Story != nil {
		fmt.Fprintf(w.Story, "%9.3f  block %-4d %s\n", w.now.Seconds(), w.fork.height(), line)
	}
}

// trail adds a line about a request to the story, if that is told. Search the story for its ID to follow it.
func (w *world) trail(r *protocol.Request, format string, args ...any) {
	if w.Story != nil {
		fmt.Fprintf(w.Story, "%9.3f  block %-4d   %.8s, %v of %v by %.10s, nonce %x: %s\n", w.now.Seconds(), w.fork.height(),
			r.ID(w.genesis.Chain), r.WireKind(), r.Amount, r.From, uint64(r.Nonce), fmt.Sprintf(format, args...))
	}
}

// note mixes a value into the trace's hash, as FNV does a byte.
func (w *world) note(value uint64) { w.trace = (w.trace ^ value) * 0x100000001b3 }

func (w *world) chance(probability float64) bool { return w.random.Float64() < probability }

// upTo returns a duration from zero to limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func blocks(count protocol.Height) time.Duration { return time.Duration(count) * blockTime }

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

var silent = slog.New(slog.DiscardHandler)
