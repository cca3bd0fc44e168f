package model

import (
	"maps"
	"math/big"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Ledger is one fork of the base chain. It runs each batch the moment that it
// is posted. It knows nothing of reorgs: a caller goes back to an older Ledger.
type Ledger struct {
	Rollup *Rollup
	Queue  []protocol.Entry

	genesis         *protocol.Genesis
	height          protocol.Height
	purses          purses
	locked, claimed *big.Int
	batch           protocol.BatchRef
	batchClock      protocol.Height
	paid            []protocol.BurnIndex
	history         []*protocol.Commitment // after each block
	block           []*protocol.Tx         // the block being made
}

// NewLedger returns the chain after block 0.
func NewLedger(genesis *protocol.Genesis, chain protocol.Hash) *Ledger {
	l := &Ledger{Rollup: NewRollup(genesis, chain), genesis: genesis, purses: purses{}, claimed: new(big.Int)}
	for i, key := range genesis.Keys {
		l.purses.credit(key, genesis.BaseBalances[i])
	}
	start := l.Rollup.Commitment()
	l.history, l.locked = []*protocol.Commitment{&start}, number(start.Supply)
	return l
}

// Next returns a copy of l with a new block begun, which must be closed.
func (l *Ledger) Next() *Ledger {
	next := *l
	next.height, next.block = l.height+1, nil
	next.Rollup, next.Queue, next.purses = l.Rollup.Clone(), slices.Clone(l.Queue), maps.Clone(l.purses)
	next.paid, next.history = slices.Clone(l.paid), slices.Clone(l.history)
	return &next
}

// Balance returns the money in a base account.
func (l *Ledger) Balance(key protocol.Key) protocol.Amount { return l.purses.balance(key) }

// Add puts a validly signed transaction in the block, or says why not.
func (l *Ledger) Add(tx *protocol.Tx) protocol.Code {
	var failure protocol.Code
	switch {
	case l.full(tx):
		failure = protocol.Busy
	case tx.Kind == protocol.KindLastCall:
		failure = protocol.WrongKind
	case tx.Kind == protocol.KindBatch:
		failure = l.postBatch(tx)
	case tx.Kind == protocol.KindFallback:
		failure = l.postFallback(tx.Clock)
	case tx.Kind == protocol.KindClaim:
		failure = l.claim(tx.Claim)
	case tx.Kind == protocol.KindPay || tx.Kind == protocol.KindBurn:
		failure = l.force(*tx.Request)
	default:
		failure = l.move(*tx.Request)
	}
	if failure == "" {
		l.block = append(l.block, tx)
	}
	return failure
}

// Close ends the block. It returns the clock of the last call, or 0 for none.
func (l *Ledger) Close() (lastCall protocol.Height) {
	for _, entry := range l.Queue[l.Rollup.processed:] {
		if entry.Height+l.genesis.Params.Deadline == l.height {
			lastCall = entry.Height
		}
	}
	l.Rollup.Apply(protocol.Op{Clock: lastCall}, l.Queue)
	after := l.Rollup.Commitment()
	after.Height, after.Batch = l.height, l.batch
	l.history = append(l.history, &after)
	return lastCall
}

// Header returns the fields of the header that the rules decide. Parent, Fork,
// TimeMs and TxHash are left zero.
func (l *Ledger) Header() protocol.Header {
	return protocol.Header{
		Height: l.height, Locked: cents(l.locked), Claimed: cents(l.claimed), Queue: l.mark(l.height),
		Inbox: protocol.Inbox{
			Batch: l.batch, BatchClock: l.batchClock,
			Clock: l.Rollup.clock, Processed: protocol.QueueIndex(l.Rollup.processed),
		},
		Settled: *l.history[l.ago(l.genesis.Params.Depths.Finality)],
	}
}

func (l *Ledger) ago(blocks protocol.Height) protocol.Height {
	return protocol.Height(max(0, int64(l.height)-int64(blocks)))
}

func (l *Ledger) overdue() protocol.Height {
	return l.ago(l.genesis.Params.Deadline - l.genesis.Params.Depths.FallbackLead)
}

func (l *Ledger) mark(clock protocol.Height) (mark protocol.QueueMark) {
	for _, entry := range l.Queue {
		if entry.Height <= clock {
			id := requestID(l.Rollup.chain, entry.Request)
			mark = protocol.QueueMark{Length: mark.Length + 1, Hash: digest(6, mark.Hash[:], uint64(entry.Height), id[:])}
		}
	}
	return mark
}

func (l *Ledger) full(tx *protocol.Tx) bool {
	space := &l.genesis.Params.Space
	share := map[protocol.Kind]*uint32{
		protocol.KindPay: &space.Forced, protocol.KindBurn: &space.Forced,
		protocol.KindTransfer: &space.Transfers, protocol.KindDeposit: &space.Deposits,
		protocol.KindFallback: &space.Fallbacks, protocol.KindLastCall: &space.Fallbacks,
		protocol.KindBatch: &space.Batches, protocol.KindClaim: &space.Claims,
	}
	var used uint32
	for _, earlier := range l.block {
		if share[earlier.Kind] == share[tx.Kind] {
			used++
		}
	}
	return used >= *share[tx.Kind]
}

func (l *Ledger) postBatch(tx *protocol.Tx) protocol.Code {
	clock, behind := l.batchClock, false
	for _, op := range tx.Batch.Ops.All() {
		if op.Kind == protocol.KindAdvance {
			clock = max(clock, op.Clock)
		} else if clock < l.Rollup.clock {
			behind = true
		}
	}
	size := len(tx.Encoded)
	for _, earlier := range l.block {
		if earlier.Kind == protocol.KindBatch {
			size += len(earlier.Encoded)
		}
	}
	switch {
	case tx.Batch.Parent.Number > l.batch.Number:
		return protocol.UnknownParent
	case tx.Batch.Parent != l.batch:
		return protocol.WrongParent
	case clock > l.ago(l.genesis.Params.Depths.Finality):
		return protocol.NotEligible
	case clock < l.overdue():
		return protocol.SkipsOverdue
	case behind:
		return protocol.BehindFallback
	case tx.Batch.Queue != l.mark(clock):
		return protocol.WrongQueueHash
	case size > int(l.genesis.Params.Space.BatchBytes):
		return protocol.Busy
	}
	l.batch, l.batchClock = protocol.BatchRef{Number: l.batch.Number + 1, ID: tx.ID}, clock
	for _, op := range tx.Batch.Ops.All() {
		l.Rollup.Apply(*op, l.Queue)
	}
	return ""
}

func (l *Ledger) postFallback(clock protocol.Height) protocol.Code {
	switch {
	case !slices.ContainsFunc(l.Queue[l.Rollup.processed:], func(e protocol.Entry) bool { return e.Height == clock }):
		return protocol.NothingToProcess
	case clock > l.overdue():
		return protocol.NotOverdue
	}
	l.Rollup.Apply(protocol.Op{Clock: clock}, l.Queue)
	return ""
}

// claim looks the burn up in the log itself, which the real bridge never sees.
func (l *Ledger) claim(c *protocol.PostedClaim) protocol.Code {
	final := l.history[:l.ago(l.genesis.Params.Depths.Finality)+1]
	recorded := slices.ContainsFunc(final, func(s *protocol.Commitment) bool { return s.Burns == c.Size && s.BurnRoot == c.Root })
	switch {
	case c.Size > final[len(final)-1].Burns:
		return protocol.UnknownBurnRoot
	case !recorded || l.Rollup.Burns[c.Index] != c.Burn:
		return protocol.BadProof
	case slices.Contains(l.paid, c.Index):
		return protocol.AlreadyClaimed
	}
	l.paid, l.claimed = append(l.paid, c.Index), plus(l.claimed, c.Burn.Amount)
	l.purses.credit(c.Burn.Recipient, c.Burn.Amount)
	return ""
}

func (l *Ledger) force(r protocol.Request) protocol.Code {
	opened := slices.Contains(l.genesis.Keys[:len(l.genesis.Balances)], r.From)
	var queued bool
	var alike uint32
	for _, entry := range l.Queue {
		opened = opened || entry.Request.Kind == protocol.KindDeposit && entry.Request.To == r.From
		queued = queued || entry.Request == r
		if entry.Height == l.height && entry.Request.From == r.From && entry.Request.Kind == r.Kind {
			alike++
		}
	}
	switch {
	case !opened:
		return protocol.UnknownAccount
	case queued:
		return protocol.Code("already_queued")
	case l.height > r.Expiry:
		return protocol.Expired
	case alike >= l.genesis.Params.Space.ForcedPerAccount:
		return protocol.QuotaExceeded
	}
	l.Queue = append(l.Queue, protocol.Entry{Height: l.height, Request: r})
	return ""
}

// move executes a transfer or a deposit.
func (l *Ledger) move(r protocol.Request) protocol.Code {
	_, known := l.purses[r.From]
	switch {
	case r.Kind == protocol.KindDeposit && !plus(l.locked, r.Amount).IsUint64():
		return protocol.Overflow
	case flaw(r) != "":
		return flaw(r)
	case !known:
		return protocol.InsufficientFunds
	}
	if failure := l.purses.debit(r, r.Amount, l.height); failure != "" {
		return failure
	}
	if r.Kind == protocol.KindTransfer {
		l.purses.credit(r.To, r.Amount)
		return ""
	}
	l.locked = plus(l.locked, r.Amount)
	l.Queue = append(l.Queue, protocol.Entry{Height: l.height, Request: r})
	return ""
}
