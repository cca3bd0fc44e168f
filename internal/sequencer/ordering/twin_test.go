package ordering_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	twinSeeds = flag.Uint64("seeds", 10, "how many histories TestRandomHistories tries")
	twinFrom  = flag.Uint64("from", 0, "the seed of the first")
)

// P6 and P8. One random history of taps, steps, rebases, keys and levels, in any order, goes to a machine that
// never stops, and to a twin that is for ever being restored from snapshots. They must do and say exactly the same.
func TestRandomHistories(t *testing.T) {
	for seed := *twinFrom; seed < *twinFrom+*twinSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range 400 {
				h.apply(h.nextEntry())
				if h.IntN(4) == 0 {
					h.restoreTwin()
				}
			}
		})
	}
}

type history struct {
	*rand.Rand
	t          *testing.T
	genesis    *account.Genesis
	live, twin *ordering.Machine
	shrunk     bool // both forget after a few of each thing
	onDisk     bool // the twin is restored from there, and not by restoreTwin
	log        [][]byte

	// A snapshot of the twin is written out only some commands after it was taken, as on a slow disk.
	writeSnapshot func(io.Writer) error
	snapshotAt    int

	keys     []protocol.Key     // the later ones are opened by deposits
	requests []protocol.Request // all that have been tapped or forced
	queue    []protocol.Entry   // of the base chain
	eligible protocol.Height    // the queue is complete up to here
	batches  []adoptable        // all that were ever sealed, on any branch

	ordersFrom protocol.Height // as an appointment has set it, or 0
}

type adoptable struct {
	tx     *protocol.Tx
	forged []bool
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newHistory(t *testing.T, seed uint64, more ...func(*protocol.Genesis)) *history {
	options := []func(*protocol.Genesis){scenario.Crowd(3), scenario.WithFees(1, 3, 50)}
	if seed%3 == 2 { // the others begin at the released level, and turn orders on later
		options = append(options, scenario.WithOwner)
	}
	h := &history{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, genesis: scenario.Genesis(append(options, more...)...)}
	h.keys = slices.Clone(scenario.Genesis(options...).Keys)
	for i := range 4 {
		h.keys = append(h.keys, scenario.Signer(fmt.Sprint("newcomer ", i)).Key())
	}
	h.shrunk = seed%2 == 1
	h.live = h.newMachine()
	h.twin = h.newMachine()
	return h
}

func (h *history) newMachine() *ordering.Machine {
	report := func(_ protocol.Commitment, err error) { h.check(err) }
	m := ordering.New(h.genesis, ordering.Holding(scenario.Operator, scenario.Successor), parallel.Serial, ordering.Audit{Later: ordering.AtOnce, Run: parallel.Serial, Report: report})
	if h.shrunk {
		m.Shrink()
	}
	return m
}

func (h *history) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatalf("after %d entries: %v", len(h.log), err)
	}
}

func (h *history) apply(entry []byte) {
	h.log = append(h.log, entry)
	h.compare(h.live.Apply(entry), h.twin.Apply(entry))
	h.noteBatches()
}

func (h *history) noteBatches() {
	for _, tx := range load(h.t, h.live.View().Unfinalized...) {
		if h.findBatch(tx.BatchRef()) == nil {
			h.batches = append(h.batches, adoptable{tx: tx})
		}
	}
}

func (h *history) compare(liveResult, twinResult any) {
	live := h.describe(h.live, liveResult)
	for i, twin := range h.describe(h.twin, twinResult) {
		if twin != live[i] {
			h.t.Fatalf("after %d entries the twin differs:\n%s\n%s", len(h.log), live[i], twin)
		}
	}
}

// describe returns all that a machine can be asked, apart from old requests.
func (h *history) describe(m *ordering.Machine, result any) []string {
	view := m.View()
	var progress strings.Builder
	for _, tx := range view.Unfinalized {
		fmt.Fprint(&progress, m.Progress(tx.BatchRef()), m.Backlog(tx.BatchRef()))
	}
	view.Unfinalized = nil // the head stands for them
	lines := []string{fmt.Sprint(result), fmt.Sprintf("%+v", view), fmt.Sprint(m.Head(), m.Level(), m.Progress(view.Final)), progress.String()}
	for i := range h.keys {
		lines = append(lines, fmt.Sprint(m.Account(&h.keys[i])))
	}
	for _, request := range h.lately() {
		lines = append(lines, fmt.Sprint(m.Confirmation(request.ID(h.genesis.Chain))))
	}
	return lines
}

// restoreTwin takes a snapshot, or else restarts the twin from the last one and the log after it.
func (h *history) restoreTwin() {
	if h.onDisk {
		return
	}
	if h.writeSnapshot == nil {
		h.writeSnapshot = h.twin.Snapshot()
		h.snapshotAt = len(h.log)
		return
	}
	var saved, live, twin bytes.Buffer
	h.check(h.writeSnapshot(&saved))
	h.writeSnapshot = nil
	if h.IntN(2) == 0 {
		h.twin = h.newMachine()
	}
	h.check(h.twin.Restore(&saved))
	for _, entry := range h.log[h.snapshotAt:] {
		h.twin.Apply(entry)
	}
	h.compare(nil, nil)
	h.check(h.live.Snapshot()(&live))
	h.check(h.twin.Snapshot()(&twin))
	if !bytes.Equal(live.Bytes(), twin.Bytes()) {
		h.t.Fatalf("after %d entries the twin's snapshot differs", len(h.log))
	}
}

func (h *history) nextEntry() []byte {
	view := h.live.View()
	if len(h.log) > 100 && h.IntN(50) == 0 {
		return ordering.RaiseLevel(level.Orders + level.Level(len(h.log)%2))
	}
	var command ordering.Command
	switch percent := h.IntN(100); {
	case percent < 6:
		command = h.rewind(&view)
	case view.Rebasing && percent < 35 || percent < 7:
		command = h.adopt()
	case view.Rebasing && percent < 65 || percent < 8:
		command = &ordering.Rerun{Limit: oneOf(h.Rand, 1, 5, 100)}
	case view.Rebasing && percent < 95 || percent < 45:
		command = h.step(&view)
	default:
		return h.taps(view.Clock)
	}
	return h.plan(command)
}

func (h *history) plan(command ordering.Command) []byte {
	revision := h.live.View().Revision
	if h.IntN(50) == 0 {
		revision++
	}
	return ordering.Encode(revision, ordering.Tip{Height: h.eligible + protocol.FinalityDepth}, command)
}

func (h *history) lately() []protocol.Request { return h.requests[max(0, len(h.requests)-30):] }

// request returns a payment or a burn, which may be an old one, or a rival for its nonce or its money.
func (h *history) request() protocol.Request {
	if len(h.requests) > 0 && h.IntN(3) == 0 {
		return oneOf(h.Rand, h.lately()...)
	}
	from := oneOf(h.Rand, h.keys...)
	held, _ := h.live.Account(&from) // nothing, during a rebase
	r := protocol.Request{
		Kind:   oneOf(h.Rand, protocol.KindPay, protocol.KindPay, protocol.KindPay, protocol.KindBurn),
		From:   from,
		To:     oneOf(h.Rand, h.keys...),
		Amount: oneOf(h.Rand, 0, 1, 2, 5, held.Balance/2, held.Balance, held.Balance+1),
		Nonce:  max(held.NextNonce+oneOf[protocol.Nonce](h.Rand, 0, 1, 2, 2, 2, 4), 2) - 2,
		Expiry: oneOf(h.Rand, h.eligible, h.eligible+3, protocol.DefaultLifetime, protocol.DefaultLifetime),
	}
	if h.IntN(2) == 0 {
		r.Nonce = protocol.NewOrder(h.eligible/8*8+oneOf[protocol.Height](h.Rand, 0, 64, 64, 128), h.Uint32N(2)).Try(h.IntN(3))
	}
	if len(h.requests)%10 == 9 { // on either side of the limit on a tap's life
		r.Expiry = h.eligible + protocol.MaxTapLifetime
	}
	h.requests = append(h.requests, r)
	return r
}

func (h *history) someTaps() []ordering.Tap {
	taps := make([]ordering.Tap, 1+h.IntN(5))
	for i := range taps {
		taps[i] = ordering.Tap{Request: h.request(), Attempt: 1 + h.Uint64N(2)}
		if taps[i].Request.Kind == protocol.KindPay {
			taps[i].Purpose = oneOf(h.Rand, ordering.Collect, ordering.Admit)
		}
	}
	return taps
}

func (h *history) taps(clock protocol.Height) []byte {
	taps := h.someTaps()
	packing := -1
	if h.live.Level() > level.Released {
		packing = h.IntN(5)
	}
	now := clock + oneOf[protocol.Height](h.Rand, 0, 1, 2)
	if packing < 0 || packing == 1 {
		return ordering.Order(taps, now)
	}
	return ordering.Pack(h.genesis, taps, now, packing == 0)
}

func (h *history) growQueue() {
	h.eligible++
	for range h.IntN(3) {
		r := protocol.Request{Kind: protocol.KindDeposit, From: h.keys[0], To: oneOf(h.Rand, h.keys...), Amount: 20, Nonce: protocol.Nonce(len(h.queue))}
		switch h.IntN(8) {
		case 0:
			r = protocol.Request{Kind: protocol.KindExit, From: oneOf(h.Rand, h.keys...), Expiry: h.eligible + 43_200}
			r.To = r.From
		case 1, 2, 3, 4:
			r = h.request()
		}
		h.queue = append(h.queue, protocol.Entry{Height: h.eligible, Request: r})
	}
}

// step may stop inside a block of the queue, and may make batches final with the roots that settlement would find.
func (h *history) step(view *ordering.View) *ordering.Step {
	for range h.IntN(3) {
		h.growQueue()
	}
	unknown := h.queue[view.Known.Next:]
	step := &ordering.Step{Entries: unknown, Through: h.eligible, Seal: h.IntN(3) > 0}
	if len(unknown) > 0 && h.IntN(4) == 0 {
		count := h.IntN(len(unknown))
		step.Entries = unknown[:count]
		step.Through = unknown[count].Height - 1
	}
	if h.IntN(3) > 0 {
		step.Clock = step.Through.Minus(oneOf[protocol.Height](h.Rand, 0, 1, 3, 10))
	}
	step.Header.Height = h.eligible + oneOf(h.Rand, protocol.FinalityDepth, h.genesis.Params.Deadline)
	step.Header.Queue.Length = protocol.QueueIndex(len(h.queue))
	step.Posted = h.held(view)
	if h.live.Level() > level.Released && h.ordersFrom == 0 {
		h.ordersFrom = h.eligible + 2
	}
	if h.ordersFrom <= step.Through+1 {
		step.OrdersFrom = h.ordersFrom
	}
	if h.IntN(5) == 0 {
		step.Header.Settled = h.settle(h.held(view), 0).Commit()
	}
	return step
}

// held returns the last final batch or an unfinalized one.
func (h *history) held(view *ordering.View) protocol.BatchRef {
	if i := h.IntN(len(view.Unfinalized) + 1); i > 0 {
		return view.Unfinalized[i-1].BatchRef()
	}
	return view.Final
}

func (h *history) findBatch(ref protocol.BatchRef) *adoptable {
	if i := slices.IndexFunc(h.batches, func(b adoptable) bool { return b.tx.ID == ref.ID }); i >= 0 {
		return &h.batches[i]
	}
	return nil
}

// settle executes a batch and its ancestors from the genesis, and then a fallback that goes some blocks further.
func (h *history) settle(last protocol.BatchRef, further protocol.Height) *settlement.Engine {
	var ancestry []*adoptable
	for b := h.findBatch(last); b != nil; b = h.findBatch(b.tx.Batch.Parent) {
		ancestry = append(ancestry, b)
	}
	checkpoint := settlement.Genesis(h.genesis)
	checkpoint.Batch = last
	checkpoint.State.StartOrders(cmp.Or(h.ordersFrom, protocol.Never))
	checkpoint.State.Enqueue(slices.Clone(h.queue))
	for _, b := range slices.Backward(ancestry) {
		settlement.ExecuteOps(checkpoint.State, b.tx.Batch.Ops, b.forged, nil)
	}
	checkpoint.State.Advance(min(checkpoint.State.Clock()+further, h.eligible), nil)
	checkpoint.Height = h.eligible
	return settlement.NewEngine(checkpoint, parallel.Serial)
}

// rewind stages a checkpoint first, if it is to need one. The twin may be restored between its pieces.
func (h *history) rewind(view *ordering.View) *ordering.Rewind {
	rewind := &ordering.Rewind{Keep: h.held(view), Queued: protocol.QueueIndex(len(h.queue))}
	rewind.Forged = len(h.log)%8 == 0 // no request here is signed, so that drops all that it abandons
	if h.IntN(3) == 0 {
		rewind.Key = oneOf(h.Rand, scenario.Operator, scenario.Successor).Key()
		rewind.InOrder = h.IntN(2) == 0
		rewind.OnlyToSign = h.IntN(2) == 0
	}
	if h.IntN(4) > 0 || len(h.batches) == 0 {
		return rewind
	}
	rewind.ToCheckpoint = true
	last := oneOf(h.Rand, h.batches[max(0, len(h.batches)-6):]...).tx.BatchRef()
	encoded := codec.Encode(h.settle(last, oneOf[protocol.Height](h.Rand, 0, 0, 2)).Checkpoint.WithoutQueue().Write)
	h.apply(h.plan(&ordering.Stage{First: true, Piece: encoded[:len(encoded)/2]}))
	h.restoreTwin()
	h.apply(h.plan(&ordering.Stage{Piece: encoded[len(encoded)/2:]}))
	return rewind
}

// adopt takes a batch that was abandoned, or else one that a lost replica or a thief made, with failures and forgeries in it.
func (h *history) adopt() *ordering.Adopt {
	head := h.live.Head()
	clock := h.live.View().Clock
	posted := h.settle(head, 0).State.Clock()
	children := slices.DeleteFunc(slices.Clone(h.batches), func(b adoptable) bool {
		// The inbox takes no batch that does not make up for a fallback before it.
		return b.tx.Batch.Parent != head || max(posted, b.tx.Batch.Shape.LeadingClock) < clock
	})
	if len(children) > 0 && h.IntN(4) > 0 {
		child := oneOf(h.Rand, children...)
		adopt := &ordering.Adopt{Tx: child.tx, Forged: child.forged, Unreadable: h.IntN(10) == 0}
		for _, signer := range []protocol.Signer{scenario.Operator, scenario.Successor} {
			if signer.Key() != h.live.View().Key && child.tx.Batch.Verify(h.genesis.Chain, signer.Key()) {
				adopt.Key = signer.Key()
			}
		}
		return adopt
	}
	builder := protocol.NewBatchBuilder(0)
	builder.Add(new(protocol.Advance(max(clock, h.live.Known().Through.Minus(oneOf[protocol.Height](h.Rand, 0, 3, 10))))))
	names := h.live.Keys()
	var forged []bool
	for range 1 + h.IntN(4) {
		r := h.request()
		builder.Add(&protocol.Op{Kind: protocol.KindPay, From: h.indexOf(names, r.From), To: h.indexOf(names, r.To), Amount: r.Amount, Nonce: r.Nonce, Expiry: r.Expiry})
		forged = append(forged, h.IntN(5) == 0)
	}
	tx := builder.Seal(h.genesis.Chain, scenario.Operator, head, protocol.QueueMark{})
	if h.findBatch(tx.BatchRef()) == nil {
		h.batches = append(h.batches, adoptable{tx: tx, forged: forged})
	}
	return &ordering.Adopt{Tx: tx, Forged: h.findBatch(tx.BatchRef()).forged}
}

// indexOf returns an index that no account has, for a key that the queue has not numbered.
func (h *history) indexOf(names rollup.Keys, key protocol.Key) (index protocol.AccountIndex) {
	for int(index) < len(h.keys) && names.Request(&protocol.Op{Kind: protocol.KindBurn, From: index}).From != key {
		index++
	}
	return index
}
