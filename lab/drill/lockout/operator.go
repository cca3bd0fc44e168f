package lockout

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// batchesInFlight of fullBatchSize fill a block's room for batches.
	batchesInFlight = 8
	fullBatchSize   = protocol.MaxOpsSize
	// leastBatchSize holds a few operations of each kind.
	leastBatchSize = 16 * forgeryOpSize
	// clockMargin is how far the operator's clock is ahead of the least that it may be,
	// so that a batch can wait its turn in the pool and still be valid.
	clockMargin protocol.Height = 12
	// stuckBlocks without a batch taken make the operator start again from the inbox.
	stuckBlocks protocol.Height = 6

	forgeryOpSize = 80
	dustOpSize    = 110
)

// operator holds the sequencer's key and works against the victims. It fills the
// room for batches with forgeries, burns dust so that the lane of claims stays full,
// and replays what the victims have signed. It keeps the clock as low as the inbox
// allows, and would rather post nothing than process a victim's exit.
type operator struct {
	w       *world
	victims *victims
	bases   *clients
	key     protocol.Signer

	batchSize, inFlight int
	// line is the inbox's latest batch, and then those that were posted on top of it.
	line     []protocol.BatchRef
	movedAt  protocol.Height // when the inbox last took one of them
	dustOwed int
	// These number the burns, the forgeries and the replays so far.
	dust, forged, replayed int
	forgery                protocol.Signature

	mu       sync.Mutex
	contents map[protocol.Hash]Posted // by the batch's ID
}

// Posted counts what the operator's batches held.
type Posted struct{ Forgeries, Dust, Replays int }

func (w *world) startOperator(ctx context.Context, victims *victims, addresses []netip.Addr) *operator {
	key, err := w.net.File().SequencerSigner()
	w.check("reading the key of the "+deploy.Sequencer, err)
	o := &operator{
		w:         w,
		victims:   victims,
		bases:     w.clientsAt(addresses, client.WithSequencerKey(key)),
		key:       key,
		batchSize: w.scaled(fullBatchSize, leastBatchSize),
		line:      []protocol.BatchRef{{}},
		forgery:   w.sign(w.people.dust(0)).Signature,
		contents:  map[protocol.Hash]Posted{},
	}
	o.inFlight = max(leastShare, w.scaled(batchesInFlight*fullBatchSize, 0)/o.batchSize)
	if w.going() {
		w.background.Go(func() { o.run(ctx) })
	}
	perBlock := w.people.victims
	w.launch(ctx, &flood{name: FloodOfReplays, perBlock: perBlock, burst: perBlock, page: victims.oldRequests}, addresses)
	return o
}

func (o *operator) run(ctx context.Context) {
	w := o.w
	// A tenth more than can be claimed, so that claims wait in the pool.
	dustPerBlock := int(w.params.Space.Claims + w.params.Space.Claims/10)
	for tip := w.headers.tip(); ctx.Err() == nil; {
		o.followInbox(&tip)
		if clock, valid := o.clock(&tip); valid {
			o.post(ctx, clock)
		}
		previous := tip.Height
		tip = w.headers.next(ctx, &tip)
		o.dustOwed += dustPerBlock * int(tip.Height.Minus(previous))
	}
}

// followInbox forgets the batches that a block has taken, or all if they never will be.
func (o *operator) followInbox(tip *protocol.Header) {
	taken := slices.Index(o.line, tip.Inbox.Batch)
	switch {
	case taken > 0:
		o.line = o.line[taken:]
		o.movedAt = tip.Height
	case taken < 0 || tip.Height > o.movedAt+stuckBlocks:
		o.line = []protocol.BatchRef{tip.Inbox.Batch}
		o.movedAt = tip.Height
	}
}

// clock returns the clock for the next batches, and whether the inbox would take it.
func (o *operator) clock(tip *protocol.Header) (protocol.Height, bool) {
	params := &o.w.params
	clock := max(params.Overdue(tip.Height+clockMargin), tip.Inbox.Clock)
	if exit, waiting := o.w.record.firstVictimAbove(tip.Inbox.Clock); waiting {
		clock = min(clock, exit-1)
	}
	return clock, clock >= params.Overdue(tip.Height+1) && clock >= tip.Inbox.BatchClock
}

func (o *operator) post(ctx context.Context, clock protocol.Height) {
	header, err := o.bases.next().Header(ctx, clock)
	if err != nil {
		return
	}
	// A batch that overtakes its parent waits for it in the pool.
	var posts sync.WaitGroup
	defer posts.Wait()
	for len(o.line) <= o.inFlight && ctx.Err() == nil {
		builder, contents := o.fill(clock)
		batch := builder.Seal(o.w.chain, o.key, o.line[len(o.line)-1], header.Queue)
		o.mu.Lock()
		o.contents[batch.ID] = contents
		o.mu.Unlock()
		posts.Go(func() { o.bases.next().Post(ctx, batch.Encoded) }) // followInbox sees if it was refused
		o.line = append(o.line, batch.BatchRef())
	}
}

// fill makes a batch of up to 7/8 dust, a few of the victims' payments, and then forgeries.
func (o *operator) fill(clock protocol.Height) (*protocol.BatchBuilder, Posted) {
	w := o.w
	builder := protocol.NewBatchBuilder(o.batchSize)
	builder.Add(new(protocol.Advance(clock)))

	dust := make([]protocol.Op, min(o.dustOwed, o.batchSize*7/8/dustOpSize))
	w.cores.Chunks(len(dust), largestPage, func(from, to int) {
		for i := from; i < to; i++ {
			dust[i] = w.op(w.people.dust(o.dust + i))
		}
	})
	for i := range dust {
		builder.Add(&dust[i])
	}
	o.dust += len(dust)
	o.dustOwed -= len(dust)
	contents := Posted{Dust: len(dust)}

	fares := o.victims.fareOps()
	for contents.Replays < min(len(fares), o.batchSize/16/forgeryOpSize) {
		builder.Add(&fares[o.replayed%len(fares)])
		o.replayed++
		contents.Replays++
	}

	// Each would succeed but for its signature, which is well formed, so it costs a whole check.
	for len(builder.Ops())+protocol.MaxOpSize <= o.batchSize {
		builder.Add(&protocol.Op{
			Kind:      protocol.KindPay,
			From:      protocol.AccountIndex(w.people.total() - 1 - o.forged%w.people.riders),
			Amount:    1,
			Nonce:     firstTry(faresEach + o.forged/w.people.riders),
			Expiry:    forever,
			Signature: o.forgery,
		})
		o.forged++
		contents.Forgeries++
	}
	return builder, contents
}

// posted adds up the batches that some blocks took.
func (o *operator) posted(blocks []Block) Posted {
	o.mu.Lock()
	defer o.mu.Unlock()
	var total Posted
	for i := range blocks {
		for _, id := range blocks[i].batches {
			total.Forgeries += o.contents[id].Forgeries
			total.Dust += o.contents[id].Dust
			total.Replays += o.contents[id].Replays
		}
	}
	return total
}

// firstVictimAbove returns the lowest block above a height that took a victim's exit.
func (r *record) firstVictimAbove(height protocol.Height) (protocol.Height, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for height++; height <= r.height(); height++ {
		if len(r.blocks[height].exits) > 0 {
			return height, true
		}
	}
	return 0, false
}
