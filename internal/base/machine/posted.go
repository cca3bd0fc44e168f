package machine

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/probe"
	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Anyone can copy a payment out of a batch and force it, with no key and no account. Once the batch has
// been executed, its nonce turns the copy away. Until then this file does. It is no part of the replicated
// state: it only keeps a node from proposing the copy (journal/bugs/C5).

var errPostedLately = protocol.Busy.With("a posted batch holds this very request, and has yet to be executed; it can be forced if that leaves its nonce unused, or if a reorg drops that batch")

// postedSlack is how many executed blocks keep their sets, for a call that read the nonces a moment ago.
const postedSlack = 8

// postedBlock is the payments and burns in one block's batches.
type postedBlock struct {
	height protocol.Height
	ops    func() *opSet // made by its first caller
	// The rollup's clock is at least opening while they run, and is closing afterwards.
	opening, closing protocol.Height
}

// postedBlocks is those of this fork that have any, oldest first. It never changes.
type postedBlocks []postedBlock

// notePosted follows a change of the tip, given the blocks that it added. The caller holds tipLock.
func (m *Machine) notePosted(kept postedBlocks, added []*protocol.Block) {
	executed := m.Executed().Minus(postedSlack)
	posted := slices.DeleteFunc(slices.Clone(kept), func(b postedBlock) bool { return b.height <= executed })
	for _, block := range added {
		posted = slices.DeleteFunc(posted, func(orphan postedBlock) bool { return orphan.height >= block.Height })
		batches := slices.Clone(leadingBatches(block)) // a copy, so as not to keep the rest of the block
		if len(batches) > 0 {
			next := postedBlock{height: block.Height, closing: block.Inbox.Clock}
			next.ops = sync.OnceValue(func() *opSet { return newOpSet(batches) })
			if len(posted) > 0 {
				next.opening = posted[len(posted)-1].closing
			}
			posted = append(posted, next)
		}
	}
	m.posted.Store(&posted)
}

// indexPosted makes each block's set as it comes, so that no call has to wait for many of them.
func (m *Machine) indexPosted(ctx context.Context) error {
	for ctx.Err() == nil {
		replaced := m.view.Load().Replaced
		for _, block := range *m.posted.Load() {
			block.ops()
		}
		_, _ = await.Receive(ctx, replaced) // the loop's condition sees the end of ctx
	}
	return nil
}

// suspect is a forced request that may be a copy, between accounts that are open in the executed state.
type suspect struct {
	op         *protocol.Op
	clock      protocol.Height // of that state
	ordersFrom protocol.Height
	fundedAt   protocol.Height // the height of the last entry that brings its sender money
}

// isBetweenOpenAccounts reports whether no later batch can fail a payment or burn for want of an account.
func isBetweenOpenAccounts(state *rollup.State, tx *protocol.Tx) bool {
	if !tx.Kind.OnRollup() {
		return false
	}
	_, fromOpen := state.Find(&tx.Request.From)
	_, toOpen := state.Find(&tx.Request.To)
	return fromOpen && (toOpen || tx.Kind == protocol.KindBurn)
}

// executes reports whether a block above a height is sure to judge a request as the queue would. The operator chooses the
// clock, so it can post a sound request where that fails and uses nothing. Such a copy must hold nothing up (journal/bugs/S3).
func (p postedBlocks) executes(s *suspect, above protocol.Height) bool {
	mark := fingerprint(s.op.Append(make([]byte, 0, protocol.MaxOpSize)))
	return slices.ContainsFunc(p, func(block postedBlock) bool {
		return block.height > above && s.isJudgedFrom(max(s.clock, block.opening)) && block.ops().has(mark)
	})
}

func (s *suspect) isJudgedFrom(clock protocol.Height) bool {
	if s.op.Nonce.IsTry() {
		return s.op.Nonce.InForce(clock, s.ordersFrom) // and then it is used, funded or not
	}
	return s.fundedAt <= clock
}

// asOp returns a forced request as a batch would hold it, or nil. Every byte counts, so no forgery holds it up.
func asOp(tip *bridge.Bridge, tx *protocol.Tx) *protocol.Op {
	if !tx.Kind.OnRollup() {
		return nil
	}
	r := tx.Request
	from, fromOpened := tip.Index(&r.From)
	to, toOpened := tip.Index(&r.To)
	if !fromOpened || r.Kind == protocol.KindPay && !toOpened {
		return nil
	}
	return &protocol.Op{
		Kind:      r.Kind,
		From:      from,
		To:        to,
		Recipient: r.To,
		Amount:    r.Amount,
		Nonce:     r.Nonce,
		Expiry:    r.Expiry,
		Signature: r.Signature,
	}
}

// fingerprintSeed is secret, so nobody can aim at another's fingerprint. A chance match would cost her a retry.
var fingerprintSeed = maphash.MakeSeed()

// fingerprint is never 0.
func fingerprint(encodedOp []byte) uint64 { return max(maphash.Bytes(fingerprintSeed, encodedOp), 1) }

// opSet holds fingerprints. At least a third of its slots are free.
type opSet struct{ slots probe.Table[uint64] }

func newOpSet(batches []*protocol.Tx) *opSet {
	requests := 0
	for _, batch := range batches {
		requests += batch.Batch.Shape.Requests
	}
	s := &opSet{slots: make([]uint64, requests+requests/2+1)}
	var encoded []byte
	var marks []uint64
	for _, batch := range batches {
		marks = marks[:0]
		for _, op := range batch.Batch.Ops.All() {
			if op.Kind != protocol.KindAdvance {
				op.Attempt = 0 // as in asOp: a copy that is forced does not have it
				encoded = op.Append(encoded[:0])
				marks = append(marks, fingerprint(encoded))
			}
		}
		for i, mark := range marks {
			for _, later := range warm.Due(marks, i, 2) {
				s.slots.Prefetch(uint32(later))
			}
			if !s.has(mark) { // or a batch of copies would make one long run
				s.slots.Put(uint32(mark), mark)
			}
		}
	}
	return s
}

func (s *opSet) has(mark uint64) bool { return s.slots.Has(uint32(mark), mark) }
