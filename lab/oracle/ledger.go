package oracle

import (
	"bytes"
	"fmt"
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
	lateBlocks      protocol.Height
	paid            []protocol.BurnIndex
	history         []*protocol.Commitment // after each block
	block           []*protocol.Tx         // the block being made
	narrowed        bool                   // it began with too many entries waiting
	appointments    []appointed
	authentic       map[signing]bool // a memo, shared with copies
}

// NewLedger returns the chain after block 0.
func NewLedger(genesis *protocol.Genesis, chain protocol.Hash) *Ledger {
	l := &Ledger{Rollup: NewRollup(genesis, chain), genesis: genesis, purses: purses{}, claimed: new(big.Int), authentic: map[signing]bool{}}
	for i, key := range genesis.Keys {
		l.purses.credit(key, genesis.BaseBalances[i])
	}
	if fees := genesis.Params.Fees; fees.Flat+fees.Opening > 0 {
		l.purses.credit(fees.Account, 0)
	}
	start := l.Rollup.Commitment()
	l.history = []*protocol.Commitment{&start}
	l.locked = number(start.Supply)
	return l
}

// Next returns a copy of l with a new block begun, which must be closed.
func (l *Ledger) Next() *Ledger {
	next := *l
	next.height = l.height + 1
	next.block = nil
	next.Rollup = l.Rollup.Clone()
	next.Queue = slices.Clone(l.Queue)
	next.purses = maps.Clone(l.purses)
	next.paid = slices.Clone(l.paid)
	next.history = slices.Clone(l.history)
	next.narrowed = l.Backlog() >= int(l.genesis.Params.Space.Backlog)
	return &next
}

// Backlog returns how many entries other than exits no batch has processed.
func (l *Ledger) Backlog() (count int) {
	for _, entry := range l.Queue[l.Rollup.processed:] {
		if entry.Request.Kind != protocol.KindExit {
			count++
		}
	}
	return count
}

// CheckBacklog holds the waiting entries to P10. Lanes narrow in the block after the
// one that reaches the limit, and nothing that they take after that outlives the deadline.
func (l *Ledger) CheckBacklog() error {
	params := &l.genesis.Params
	limit := int(params.Space.Backlog)
	most := limit + int(params.Space.Deposits) + int(params.Space.Forced) + max(limit/4, 2*int(params.Deadline))
	if l.Backlog() > most {
		return fmt.Errorf("P10: %d deposits and forced requests are waiting, and the bound is %d", l.Backlog(), most)
	}
	if exits := len(l.Queue) - l.Rollup.processed - l.Backlog(); exits > 0 && exits > len(l.Accounts()) {
		return fmt.Errorf("P10: %d exits are waiting, of %d accounts", exits, len(l.Accounts()))
	}
	return nil
}

// PoolBlocks is how many blocks' worth of each lane a pool may hold (P10).
const PoolBlocks = 8

// PoolBound returns the most transactions that a pool may hold.
func PoolBound(space *protocol.Space) int {
	return PoolBlocks * int(space.Batches+space.Fallbacks+space.Transfers+space.Deposits+space.Forced+space.Exits+space.Claims+1)
}

// Narrowed reports whether the latest block had narrow lanes for deposits and forced requests.
func (l *Ledger) Narrowed() bool { return l.narrowed }

// Balance returns the money in a base account.
func (l *Ledger) Balance(key protocol.Key) protocol.Amount { return l.purses.balance(key) }

// NextNonce returns one past the highest plain nonce that a base account has used.
func (l *Ledger) NextNonce(key protocol.Key) protocol.Nonce {
	next, _ := l.purses[key].window.Summary()
	return next
}

// Add puts a transaction in the block, or says why not. A request must be validly signed.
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
	case tx.Kind == protocol.KindAppointment:
		failure = l.appoint(tx)
	case tx.Kind == protocol.KindExit:
		failure = l.exit(*tx.Request)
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
	l.Rollup.fallBack(lastCall, l.Queue)
	l.moveBatchClock()
	after := l.Rollup.Commitment()
	after.Height = l.height
	after.Batch = l.batch
	l.history = append(l.history, &after)
	return lastCall
}

func (l *Ledger) moveBatchClock() {
	if l.Rollup.Version5From == l.height+1 {
		l.Rollup.Apply(protocol.Op{Clock: l.Rollup.clock}, l.Queue)
	}
	if !slices.ContainsFunc(l.block, func(tx *protocol.Tx) bool { return tx.Kind == protocol.KindBatch }) {
		return
	}
	l.lateBlocks++
	if l.lateBlocks == l.genesis.Params.Depths.LateBlocks {
		l.Rollup.Apply(protocol.Op{Clock: l.overdue()}, l.Queue)
	}
	if l.Rollup.batchClock >= l.overdue() {
		l.lateBlocks = 0
	}
}

func (l *Ledger) onVersion5() bool { return l.height >= l.Rollup.Version5From }

// Header returns the fields of the header that the rules decide. Parent, Fork,
// TimeMs and TxHash are left zero.
func (l *Ledger) Header() protocol.Header {
	return protocol.Header{
		Height:  l.height,
		Locked:  cents(l.locked),
		Claimed: cents(l.claimed),
		Queue:   l.mark(l.height),
		Inbox: protocol.Inbox{
			Batch:      l.batch,
			BatchClock: l.Rollup.batchClock,
			Clock:      l.Rollup.clock,
			Processed:  protocol.QueueIndex(l.Rollup.processed),
		},
		Settled: *l.settled(),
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
	space := l.genesis.Params.Space
	if l.narrowed {
		narrow := max(1, uint32(protocol.Height(space.Backlog)/(8*l.genesis.Params.Deadline)))
		space.Deposits = min(space.Deposits, narrow)
		space.Forced = min(space.Forced, narrow)
	}
	share := map[protocol.Kind]*uint32{
		protocol.KindPay: &space.Forced, protocol.KindBurn: &space.Forced,
		protocol.KindTransfer: &space.Transfers, protocol.KindDeposit: &space.Deposits,
		protocol.KindFallback: &space.Fallbacks, protocol.KindLastCall: &space.Fallbacks,
		protocol.KindBatch: &space.Batches, protocol.KindClaim: &space.Claims,
		protocol.KindExit: &space.Exits, protocol.KindAppointment: new(uint32(1)),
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
	clock := l.Rollup.batchClock
	behind := false
	early := false
	for _, op := range tx.Batch.Ops.All() {
		if op.Kind == protocol.KindAdvance {
			clock = max(clock, op.Clock)
			continue
		}
		behind = behind || clock < l.Rollup.clock
		early = early || (op.Mode != protocol.Plain || op.Refund) && (clock < l.Rollup.Version5From || !l.onVersion5())
	}
	skips := slices.ContainsFunc(l.Queue[l.Rollup.processed:], func(e protocol.Entry) bool { return e.Height > clock && e.Height <= l.overdue() })
	old := !l.onVersion5()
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
	case !l.signed(tx, 145, l.mandateFor(l.height).Sequencer):
		return protocol.BadSignature
	case early:
		return protocol.WrongKind
	case clock > l.ago(l.genesis.Params.Depths.Finality):
		return protocol.NotEligible
	case skips, old && clock < l.overdue():
		return protocol.SkipsOverdue
	case old && behind:
		return protocol.BehindFallback
	case (old || clock > l.Rollup.clock) && tx.Batch.Queue != l.mark(clock):
		return protocol.WrongQueueHash
	case size > int(l.genesis.Params.Space.BatchBytes):
		return protocol.Busy
	}
	l.batch = protocol.BatchRef{Number: l.batch.Number + 1, ID: tx.ID}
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
	l.Rollup.fallBack(clock, l.Queue)
	return ""
}

// claim looks the burn up in the log itself, which the real bridge never sees.
func (l *Ledger) claim(c *protocol.PostedClaim) protocol.Code {
	// What this header has recorded, and those of the ProofLifetime blocks before it.
	var recent []*protocol.Commitment
	depths := l.genesis.Params.Depths
	for age := range min(depths.ProofLifetime, l.height) + 1 {
		recent = append(recent, l.history[l.ago(age+depths.Finality)])
	}
	recorded := slices.ContainsFunc(recent, func(s *protocol.Commitment) bool { return s.Burns == c.Size && s.BurnRoot == c.Root })
	switch {
	case c.Size > recent[0].Burns:
		return protocol.UnknownBurnRoot
	case c.Size < recent[len(recent)-1].Burns:
		return protocol.StaleProof
	case !recorded || l.Rollup.Burns[c.Index] != c.Burn:
		return protocol.BadProof
	case l.Paid(c.Index):
		return protocol.AlreadyClaimed
	}
	l.paid = append(l.paid, c.Index)
	l.claimed = plus(l.claimed, c.Burn.Amount)

	switch {
	case l.HasBaseAccount(c.Burn.Recipient):
		l.purses.credit(c.Burn.Recipient, c.Burn.Amount)
	case l.hasRoom():
		fee := l.genesis.Params.Fees.Opening
		l.purses.credit(c.Burn.Recipient, cents(new(big.Int).Sub(number(c.Burn.Amount), number(fee))))
		l.collect(number(fee))
	default:
		l.purses.credit(l.Rollup.keys[c.Burn.Sender], c.Burn.Amount)
	}
	return ""
}

// Paid reports whether a burn has been claimed.
func (l *Ledger) Paid(index protocol.BurnIndex) bool { return slices.Contains(l.paid, index) }

// FinalBurns returns the burns that the latest header covers.
func (l *Ledger) FinalBurns() []protocol.Burn { return l.Rollup.Burns[:l.settled().Burns] }

func (l *Ledger) settled() *protocol.Commitment {
	return l.history[l.ago(l.genesis.Params.Depths.Finality)]
}

// BaseAccounts returns the keys of all base accounts, in ascending order.
func (l *Ledger) BaseAccounts() []protocol.Key {
	return slices.SortedFunc(maps.Keys(l.purses), func(a, b protocol.Key) int { return bytes.Compare(a[:], b[:]) })
}

// HasBaseAccount reports whether a key has an account on the base chain.
func (l *Ledger) HasBaseAccount(key protocol.Key) bool {
	_, open := l.purses[key]
	return open
}

func (l *Ledger) hasRoom() bool { return len(l.purses) < int(l.genesis.Params.Space.Accounts) }

func (l *Ledger) collect(fee *big.Int) {
	if fee.Sign() > 0 {
		l.purses.credit(l.genesis.Params.Fees.Account, cents(fee))
	}
}

// Accounts returns the keys of the rollup's accounts in order of index, with
// those that a queued deposit will open.
func (l *Ledger) Accounts() []protocol.Key {
	keys := slices.Clone(l.genesis.Keys[:len(l.genesis.Balances)])
	for i := range l.Queue {
		if r := &l.Queue[i].Request; r.Kind == protocol.KindDeposit && !slices.Contains(keys, r.To) {
			keys = append(keys, r.To)
		}
	}
	return keys
}

// LastExit returns the height of an account's last queued exit, or 0.
func (l *Ledger) LastExit(key protocol.Key) protocol.Height {
	for i := len(l.Queue) - 1; i >= 0; i-- {
		if r := &l.Queue[i].Request; r.Kind == protocol.KindExit && r.From == key {
			return l.Queue[i].Height
		}
	}
	return 0
}

// Turn returns the height of an account's last queued exit, or else of the
// deposit that opened it, or else 0.
func (l *Ledger) Turn(key protocol.Key) protocol.Height {
	turn := l.LastExit(key)
	if turn > 0 || slices.Contains(l.genesis.Keys[:len(l.genesis.Balances)], key) {
		return turn
	}
	for _, entry := range l.Queue {
		if entry.Request.Kind == protocol.KindDeposit && entry.Request.To == key {
			return entry.Height
		}
	}
	return 0
}

// ExitPending reports whether the latest header has yet to settle an exit of an account.
func (l *Ledger) ExitPending(key protocol.Key) bool { return l.LastExit(key) > l.settled().Clock }

func (l *Ledger) exit(r protocol.Request) protocol.Code {
	signedAt := r.Expiry - protocol.ExitLifetime
	switch {
	case !slices.Contains(l.Accounts(), r.From):
		return protocol.UnknownAccount
	case l.height > r.Expiry:
		return protocol.Expired
	case signedAt >= l.height:
		return protocol.NotYetValid
	case l.ExitPending(r.From):
		return protocol.ExitPending
	case l.Turn(r.From) > signedAt:
		return protocol.TurnPassed
	}
	l.Queue = append(l.Queue, protocol.Entry{Height: l.height, Request: r})
	return ""
}

// force does not ask whether r has been queued before: that is for a node to know.
func (l *Ledger) force(r protocol.Request) protocol.Code {
	var alike uint32
	for _, tx := range l.block {
		if tx.Kind == r.Kind && tx.Request.From == r.From {
			alike++
		}
	}
	switch {
	case r.Forced != l.onVersion5(), r.Refund && !r.Forced:
		return protocol.WrongKind
	case !slices.Contains(l.Accounts(), r.From):
		return protocol.UnknownAccount
	case l.height > r.Expiry:
		return protocol.Expired
	case l.height >= l.Rollup.OrdersFrom && !inForce(r.Nonce, l.height, l.Rollup.OrdersFrom):
		return protocol.Overflow
	case alike >= l.genesis.Params.Space.ForcedPerAccount:
		return protocol.QuotaExceeded
	}
	l.Queue = append(l.Queue, protocol.Entry{Height: l.height, Request: r})
	return ""
}

// move executes a transfer or a deposit.
func (l *Ledger) move(r protocol.Request) protocol.Code {
	fees := l.genesis.Params.Fees
	_, senderKnown := l.purses[r.From]
	_, recipientKnown := l.purses[r.To]
	fee := number(fees.Flat)
	if !recipientKnown || r.Kind == protocol.KindDeposit && !slices.Contains(l.Accounts(), r.To) {
		fee = plus(fee, fees.Opening)
	}
	switch {
	case r.Kind == protocol.KindDeposit && !plus(l.locked, r.Amount).IsUint64():
		return protocol.Overflow
	case !recipientKnown && !l.hasRoom():
		return protocol.AccountLimit
	case flaw(r, l.height, l.Rollup.OrdersFrom) != "":
		return flaw(r, l.height, l.Rollup.OrdersFrom)
	case !senderKnown:
		return protocol.InsufficientFunds
	}
	if failure := l.purses.checkDebit(r, plus(fee, r.Amount), l.height); failure != "" {
		return failure
	}
	l.purses.debit(r, plus(fee, r.Amount), l.height, l.Rollup.room(l.height))
	l.collect(fee)
	if r.Kind == protocol.KindTransfer {
		l.purses.credit(r.To, r.Amount)
		return ""
	}
	l.purses.credit(r.To, 0)
	l.locked = plus(l.locked, r.Amount)
	l.Queue = append(l.Queue, protocol.Entry{Height: l.height, Request: r})
	return ""
}
