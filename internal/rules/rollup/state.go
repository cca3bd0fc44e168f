// Package rollup is the state transition: the one function that the sequencer,
// settlement, followers and replay all run.
//
// State depends only on the sequence of operations, never on where batches are
// cut or who posted them. Execution is total: a request that cannot take effect
// moves no money and gets a receipt that says why.
package rollup

import (
	"errors"
	"iter"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// State is the rollup at one point in its sequence. Any number of goroutines
// may read a State that nobody is changing or cloning.
type State struct {
	chain    protocol.Hash
	fees     *protocol.Fees
	finality protocol.Height

	ordersFrom   protocol.Height // 0 if the genesis has an owner, and otherwise protocol.Never until StartOrders
	version5From protocol.Height // likewise, until StartVersion5

	// keys runs ahead of accounts: it also numbers the accounts that waiting
	// deposits will open. That lets all of a batch's signatures be checked in
	// parallel before any of it is executed.
	keys     account.Directory
	accounts account.Table

	// batchClock <= clock. It is the time of every operation, so no fallback changes what one means.
	// Until version 5 a fallback moves both, since the inbox then takes no operation that lies behind it.
	batchClock protocol.Height

	clock     protocol.Height
	position  protocol.Position
	processed protocol.QueueMark
	waiting   waiting

	// The burn log grows for ever, so the state holds only what it takes to extend
	// it (P10). Whoever has to prove burns keeps them, as onBurn hands them over.
	burns  merkle.Frontier
	burned protocol.Amount
	onBurn func(protocol.Burn)

	beforeSpend   func(protocol.Op)
	omitsRequests bool
}

// New returns the state at genesis.
func New(genesis *account.Genesis) *State {
	s := withoutAccounts(genesis)
	s.accounts = account.NewTable(genesis.Balances)
	return s
}

func withoutAccounts(genesis *account.Genesis) *State {
	return &State{
		chain:        genesis.Chain,
		fees:         &genesis.Params.Fees,
		finality:     genesis.Params.Depths.Finality,
		ordersFrom:   genesis.Mandate().OrdersFrom,
		version5From: genesis.Mandate().Version5From,
		keys:         genesis.RollupDirectory(),
		waiting:      waiting{spill: genesis.Spill},
	}
}

// StartOrders turns orders on from a height, unless they are on already. It must be called before the clock is
// advanced to that height, and makes no difference until then. Given protocol.Never, it does nothing.
func (s *State) StartOrders(from protocol.Height) {
	if s.ordersFrom == protocol.Never {
		s.ordersFrom = from
	}
}

// OrdersFrom returns the first height at which orders run, or protocol.Never.
func (s *State) OrdersFrom() protocol.Height { return s.ordersFrom }

// StartVersion5 is StartOrders for version 5, which has orders too. It must also be called before
// any fallback of a block from that height on.
func (s *State) StartVersion5(from protocol.Height) {
	s.StartOrders(from)
	if s.version5From == protocol.Never {
		s.version5From = from
	}
}

// Version5From returns the first height of version 5, or protocol.Never.
func (s *State) Version5From() protocol.Height { return s.version5From }

// OnVersion5 reports whether the next operation may be one that needs version 5.
func (s *State) OnVersion5() bool { return s.hasVersion5At(s.batchClock) }

func (s *State) hasVersion5At(time protocol.Height) bool {
	return s.version5From != protocol.Never && time >= s.version5From
}

func (s *State) widths(time protocol.Height) protocol.Widths {
	return s.fees.Widths(s.hasVersion5At(time))
}

// BatchClock returns the time at which the next operation runs. Taps expire by it.
func (s *State) BatchClock() protocol.Height { return s.batchClock }

// Chain returns the chain's identity.
func (s *State) Chain() protocol.Hash { return s.chain }

// Clock returns the base height up to which the queue has been processed.
func (s *State) Clock() protocol.Height { return s.clock }

// Position returns the position that the next request or entry will get.
func (s *State) Position() protocol.Position { return s.position }

// Processed returns the mark of the queue entries processed so far.
func (s *State) Processed() protocol.QueueMark { return s.processed }

// Waiting yields the entries that no advance has reached yet, oldest first. They
// never change, and the state must not while they are being yielded.
func (s *State) Waiting() iter.Seq[*protocol.Entry] { return s.waiting.all }

// WaitingCount returns how many entries Waiting yields.
func (s *State) WaitingCount() int { return s.waiting.count }

// NewestWaiting returns the height of the last entry that an advance to clock would process.
func (s *State) NewestWaiting(clock protocol.Height) (height protocol.Height, found bool) {
	return s.waiting.newestUpTo(clock)
}

// WithoutWaiting returns s as it would be if it had not been handed its waiting entries, except
// that their keys are numbered. The result is only for writing, and shares all its memory with s.
func (s *State) WithoutWaiting() *State {
	view := *s
	view.waiting = waiting{}
	return &view
}

// Accounts returns the number of open accounts.
func (s *State) Accounts() int { return s.accounts.Len() }

// Directory returns a copy of the keys numbered so far, those of waiting deposits included.
func (s *State) Directory() account.Directory { return s.keys.Clone() }

// Find returns the index of key, if its account is open.
func (s *State) Find(key *protocol.Key) (protocol.AccountIndex, bool) {
	i, found := s.keys.Find(key)
	return i, found && s.accounts.Has(i)
}

// FindWith is Find for a key that may have a hint.
func (s *State) FindWith(hint account.Hint, key *protocol.Key) (protocol.AccountIndex, bool) {
	if hint == 0 {
		return s.Find(key)
	}
	return hint.Index(), true
}

// Balance returns the money in an open account.
func (s *State) Balance(i protocol.AccountIndex) protocol.Amount { return s.accounts.Balance(i) }

// Nonces returns a copy of both nonce windows of an open account.
func (s *State) Nonces(i protocol.AccountIndex) protocol.Nonces { return s.accounts.Nonces(i) }

// Unused reports whether an open account can still use nonce.
func (s *State) Unused(i protocol.AccountIndex, nonce protocol.Nonce) bool {
	return s.accounts.Unused(i, nonce)
}

// CheckNonce returns protocol.NonceUsed or protocol.Declined unless an open account can still use nonce.
func (s *State) CheckNonce(i protocol.AccountIndex, nonce protocol.Nonce) protocol.Code {
	return s.accounts.CheckNonce(i, nonce)
}

// GapsAround is that of account.Table.
func (s *State) GapsAround(i protocol.AccountIndex, nonce protocol.Nonce, amount protocol.Amount) (beside [2]protocol.Gap, atRisk []protocol.Gap) {
	return s.accounts.GapsAround(i, nonce, amount, s.widths(s.batchClock))
}

// LiveGapsAfter says how many gaps among live orders an operation would leave its sender, and how many she could then keep.
// If there are more, some are forgotten. The operation's try must be unused, and it must be a void or be funded.
// So that an ordinary tap reads no gap, a count that is far below the width may be too high.
func (s *State) LiveGapsAfter(op *protocol.Op) (gaps, width int) {
	paid := op.Mode != protocol.Void
	balance := s.Balance(op.From)
	if paid {
		balance -= min(balance, s.amount(op))
	}
	width = s.widths(s.batchClock).Orders(balance)
	if s.OnVersion5() && s.accounts.HasFewOrderGaps(op.From) {
		return protocol.FreeGaps + 1, width
	}
	return s.accounts.LiveGapsAfter(op.From, op.Nonce, paid, s.batchClock), width
}

// SumOfPage adds up the balances in a run of account.PageSize accounts.
func (s *State) SumOfPage(n int) protocol.Amount { return s.accounts.SumOfPage(n) }

// Leaf returns all that the state tree holds about an open account.
func (s *State) Leaf(i protocol.AccountIndex) protocol.AccountLeaf {
	return protocol.AccountLeaf{
		Key:       *s.keys.Key(i),
		Balance:   s.Balance(i),
		NextNonce: s.accounts.Next(i),
		GapsHash:  s.accounts.GapsHash(i),
	}
}

// TakeChanged returns the accounts changed since it was last called, ascending.
func (s *State) TakeChanged() []int { return s.accounts.TakeChanged() }

// BurnCount returns the size of the burn log.
func (s *State) BurnCount() protocol.BurnIndex { return protocol.BurnIndex(s.burns.Size()) }

// BurnRoot returns the root of the burn log.
func (s *State) BurnRoot() protocol.Hash { return s.burns.Root() }

// OnBurn has each burn from now on handed to keep, which may be nil. Clones do not inherit it.
func (s *State) OnBurn(keep func(protocol.Burn)) { s.onBurn = keep }

// BeforeSpend has look called for each payment or burn that is about to take effect. It may be nil, and clones do not inherit it.
func (s *State) BeforeSpend(look func(protocol.Op)) { s.beforeSpend = look }

// OmitRequests leaves the Request out of the receipt of each operation from now on, which spares it two keys from memory. Clones do not inherit it.
func (s *State) OmitRequests() { s.omitsRequests = true }

// Burned returns the sum of all burns.
func (s *State) Burned() protocol.Amount { return s.burned }

// Clone returns a state that is independent of s from now on. It is cheap, and
// counts as a change to s.
func (s *State) Clone() *State {
	clone := *s
	clone.keys = s.keys.Clone()
	clone.accounts = s.accounts.Clone()
	clone.waiting = s.waiting.clone()
	clone.onBurn = nil
	clone.beforeSpend = nil
	clone.omitsRequests = false
	return &clone
}

// Unshare does now the copying that a Clone left to later changes.
func (s *State) Unshare(run parallel.Runner) { s.accounts.Unshare(run) }

// Unpack is that of account.Table.
func (s *State) Unpack(ops [][]protocol.Op, run parallel.Runner) { s.accounts.Unpack(ops, run) }

// Pack is that of account.Table. It is for the state that is furthest behind.
func (s *State) Pack(run parallel.Runner) { s.accounts.Pack(run) }

// Follow is that of account.Table. It is for the one clone that runs ahead.
func (s *State) Follow(most int, run parallel.Runner) { s.accounts.Follow(most, run) }

// ordersMarker is a clock that no state has. In a clock's place it says that an appointment has
// turned orders on, and that their height and the real clock follow. So a state without
// one is written as protocol 3 wrote it, and either kind may be followed by anything.
const ordersMarker = protocol.Never

// version5Marker likewise says that the height of version 5 and the batch clock come first.
const version5Marker = protocol.Never - 1

// Write writes everything that the genesis does not already say.
func (s *State) Write(w *codec.Writer) { s.write(w, s.accounts.Write) }

// WritePacked is Write for a reader that trusts the writer, as in account.Table.
func (s *State) WritePacked(w *codec.Writer) { s.write(w, s.accounts.WritePacked) }

func (s *State) write(w *codec.Writer, writeAccounts func(*codec.Writer)) {
	defer s.accounts.Writing()()
	s.keys.Write(w)
	writeAccounts(w)
	s.WriteRest(w)
}

// Parts returns the state's own keys and accounts, for whoever stores them piece by piece.
func (s *State) Parts() (*account.Directory, *account.Table) { return &s.keys, &s.accounts }

// Rest returns a copy of all but the Parts, which is good only for WriteRest.
func (s *State) Rest() *State {
	rest := *s
	rest.keys = account.Directory{}
	rest.accounts = account.Table{}
	rest.waiting = s.waiting.clone()
	return &rest
}

// FromParts takes over some keys and accounts, and reads what WriteRest wrote.
func FromParts(r *codec.Reader, genesis *account.Genesis, keys account.Directory, accounts account.Table) *State {
	s := withoutAccounts(genesis)
	s.keys = keys
	s.accounts = accounts
	if r.OK() {
		s.readRest(r, genesis)
	}
	return s
}

// WriteRest writes all but the Parts.
func (s *State) WriteRest(w *codec.Writer) {
	if s.ordersFrom != 0 && s.ordersFrom != protocol.Never {
		w.Uint(uint64(ordersMarker))
		w.Uint(uint64(s.ordersFrom))
	}
	if s.version5From != protocol.Never {
		w.Uint(uint64(version5Marker))
		w.Uint(uint64(s.version5From))
		w.Uint(uint64(s.batchClock))
	}
	w.Uint(uint64(s.clock))
	w.Uint(uint64(s.position))
	w.QueueMark(s.processed)
	s.waiting.write(w)
	s.burns.Write(w)
	w.Uint(uint64(s.burned))
}

// Read reads what Write wrote.
func Read(r *codec.Reader, genesis *account.Genesis) *State {
	s := withoutAccounts(genesis)
	s.keys.Read(r)
	s.accounts = account.ReadTable(r)
	s.readRest(r, genesis)
	return s
}

// ReadOn is Read on many cores.
func ReadOn(r *codec.Reader, genesis *account.Genesis, run parallel.Runner) *State {
	s := withoutAccounts(genesis)
	s.keys.ReadOn(r, run)
	s.accounts = account.ReadTableOn(r, run)
	s.readRest(r, genesis)
	return s
}

// ReadPacked reads what WritePacked wrote.
func ReadPacked(r *codec.Reader, genesis *account.Genesis, run parallel.Runner) *State {
	s := withoutAccounts(genesis)
	s.keys.ReadOn(r, run)
	s.accounts = account.ReadPackedTable(r, run)
	s.readRest(r, genesis)
	return s
}

func (s *State) readRest(r *codec.Reader, genesis *account.Genesis) {
	if s.accounts.Len() > s.keys.Len() || s.accounts.Len() < len(genesis.Balances) {
		r.Fail(errors.New("the accounts do not match their keys"))
	}
	s.clock = r.Height()
	if s.clock == ordersMarker {
		from := r.Height()
		if s.ordersFrom != protocol.Never || from == 0 || from == protocol.Never {
			r.Fail(errors.New("no appointment can have turned orders on at that height"))
		}
		s.ordersFrom = from
		s.clock = r.Height()
	}
	s.readVersion5(r)
	s.position = protocol.Position(r.Uint())
	s.processed = r.QueueMark()
	s.waiting.read(r)
	s.burns = merkle.ReadFrontier(r)
	s.burned = r.Amount()
	if !s.canCreditWaiting() {
		r.Fail(errors.New("a waiting deposit could not be credited"))
	}
}

// readVersion5 begins with what stood in the clock's place, and leaves both clocks set.
func (s *State) readVersion5(r *codec.Reader) {
	fromGenesis := s.version5From == 0
	s.batchClock = s.clock
	if s.clock != version5Marker {
		if fromGenesis {
			r.Fail(errors.New("the batch clock is missing"))
		}
		return
	}
	s.version5From = r.Height()
	s.batchClock = r.Height()
	s.clock = r.Height()
	if fromGenesis != (s.version5From == 0) || s.version5From < s.ordersFrom || s.version5From == protocol.Never || s.batchClock > s.clock {
		r.Fail(errors.New("version 5 cannot have begun at that height, or have that batch clock"))
	}
}

// canCreditWaiting checks what deposit takes for granted: that accounts will be
// opened in the order of their keys, and that all the money fits in an Amount.
func (s *State) canCreditWaiting() bool {
	var supply protocol.Amount
	for n := 0; n*account.PageSize < s.accounts.Len(); n++ {
		supply += s.SumOfPage(n) // ReadTable has checked this sum
	}
	open := s.accounts.Len()
	for entry := range s.waiting.all {
		r := &entry.Request
		if r.Kind != protocol.KindDeposit {
			continue
		}
		to, numbered := s.keys.Find(&r.To)
		sum, fits := supply.Plus(r.Amount)
		if !fits || !numbered || int(to) > open {
			return false
		}
		supply = sum
		open = max(open, int(to)+1)
	}
	return true
}
