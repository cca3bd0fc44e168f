// Package bridge holds the base chain's rules: base accounts, the locked funds,
// the forced inclusion queue with its turns, the inbox, the mandate and the nullifiers.
//
// A Bridge only moves forward, a block at a time. There is no undo that could
// forget something: a reorg starts again from a bridge that stayed below the fork.
package bridge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrBroken marks the violation of an invariant. The node that sees it must halt.
var ErrBroken = errors.New("the bridge is broken")

// Bridge is the base chain's state after some block. In its head, after every block:
//
//	Claimed <= Settled.Burned <= Settled.Supply + Settled.Burned <= Locked   (P1)
//	Settled.Clock <= Inbox.Clock, and Inbox.Processed <= Queue.Length
type Bridge struct {
	params *protocol.Params
	chain  protocol.Hash

	// head is the latest header. Its totals, queue, inbox and settlement are
	// the live state, and change in place while a block is being made.
	head protocol.Header

	terms []term // oldest first, and never empty; the last is in force

	// lateBlocks is how many blocks have taken batches since the batch clock was last on time.
	lateBlocks protocol.Height

	accounts

	marks []mark     // from the settled clock onwards
	roots []burnRoot // those that a claim may still use, by ascending size; never empty
	paid  Nullifiers

	paidBurns uint64 // how many nullifiers there are; no rule reads it
}

// mark is the queue at the end of a block that added to it.
type mark struct {
	height protocol.Height
	queue  protocol.QueueMark
	exits  protocol.QueueIndex // among all of its entries
	locked protocol.Amount
}

// New returns the bridge after block 0, given settlement's commitment to the genesis
// and an empty set of nullifiers.
func New(genesis *account.Genesis, settled protocol.Commitment, paid Nullifiers) *Bridge {
	locked := genesis.Locked()
	b := &Bridge{
		params:   &genesis.Params,
		chain:    genesis.Chain,
		head:     protocol.Header{Parent: genesis.Chain, TxHash: protocol.TxHash(nil), Locked: locked, Settled: settled},
		terms:    []term{{Mandate: genesis.Mandate()}},
		accounts: newAccounts(genesis),
		marks:    []mark{{locked: locked}},
		roots:    []burnRoot{{}},
		paid:     paid,
	}
	if fees := &b.params.Fees; fees.Charged() {
		b.pay(&fees.Account, 0) // so that no fee has to open it
		b.pack()
	}
	return b
}

// Head returns the header of the latest block.
func (b *Bridge) Head() protocol.Header { return b.head }

// Account returns a base account's balance, and its lowest plain nonce above all used ones.
func (b *Bridge) Account(key *protocol.Key) (protocol.Amount, protocol.Nonce) {
	f, _ := b.funds(key)
	return f.balance, f.nonces().plain.Next
}

// Unused reports whether a base account can still use a plain nonce or a try.
func (b *Bridge) Unused(key *protocol.Key, nonce protocol.Nonce) bool {
	f, _ := b.funds(key)
	return f.nonces().check(nonce) == ""
}

// Nonces returns a copy of both nonce windows of a base account.
func (b *Bridge) Nonces(key *protocol.Key) protocol.Nonces {
	f, _ := b.funds(key)
	return f.nonces().listed()
}

// HasAccount reports whether key has a base account, though that may be empty.
func (b *Bridge) HasAccount(key *protocol.Key) bool { return b.has(key) }

// Opened reports whether key has a rollup account, or a queued deposit that opens one.
func (b *Bridge) Opened(key *protocol.Key) bool { return b.opened.Has(key) }

// Index returns the index that key's rollup account has or will have, if it is Opened.
func (b *Bridge) Index(key *protocol.Key) (protocol.AccountIndex, bool) { return b.opened.Find(key) }

// Activity returns what the bridge knows of key's rollup account, if it is Opened.
func (b *Bridge) Activity(key *protocol.Key) (activity Activity, opened bool) {
	i, opened := b.opened.Find(key)
	if !opened {
		return Activity{}, false
	}
	return b.activity(i), true
}

// ActivityAt is Activity for an index. It is zero for one that no account has.
func (b *Bridge) ActivityAt(i protocol.AccountIndex) Activity { return b.activity(i) }

// OpenedAccounts returns how many keys are Opened.
func (b *Bridge) OpenedAccounts() int { return b.opened.Len() }

// PaidBurns returns how many burns have been claimed.
func (b *Bridge) PaidBurns() uint64 { return b.paidBurns }

// Backlog returns how many deposits and forced requests no batch has processed.
func (b *Bridge) Backlog() protocol.QueueIndex {
	processed := &b.marks[b.markAt(b.head.Inbox.Clock)]
	all := &b.marks[len(b.marks)-1]
	return (all.queue.Length - processed.queue.Length) - (all.exits - processed.exits)
}

// OldestWaiting returns the height of the first queue entry that no batch has processed.
func (b *Bridge) OldestWaiting() (height protocol.Height, found bool) {
	if next := b.markAt(b.head.Inbox.Clock) + 1; next < len(b.marks) {
		return b.marks[next].height, true
	}
	return 0, false
}

// Precheck refuses what the next block would refuse and anyone can send for
// nothing. Left to pile up unexamined, it would keep real exits, deposits and
// batches out of the mempool.
func (b *Bridge) Precheck(tx *protocol.Tx) error {
	return b.precheck(tx, b.head.Height+1, b.mandate().Sequencer)
}

func (b *Bridge) precheck(tx *protocol.Tx, block protocol.Height, sequencer protocol.Key) (err error) {
	switch tx.Kind {
	case protocol.KindBatch: // only the sequencer can sign one, but anyone can copy old ones
		err = b.checkParent(tx.Batch)
		if !errors.Is(err, protocol.WrongParent) {
			err = b.checkSigner(tx.Batch, sequencer)
		}
		if err == nil && !b.onVersion5(block) { // so that no program of an earlier version has to read it
			err = b.checkVersion(tx.Batch.Shape)
		}
	case protocol.KindTransfer, protocol.KindDeposit:
		_, err = b.checkDebit(tx.Request, block)
	case protocol.KindFallback:
		err = b.checkFallback(tx.Clock, block)
	case protocol.KindPay, protocol.KindBurn:
		_, err = b.checkForced(tx.Request, block)
	case protocol.KindExit:
		_, err = b.checkExit(tx.Request, block)
	case protocol.KindClaim:
		err = b.checkClaim(tx.Claim, block)
	case protocol.KindAppointment:
		err = b.checkAppointment(tx.Appointment)
	default:
		err = errLastCall
	}
	return err
}

// Warm is called before the transaction at now is added, among count that will be. Every so often it brings the
// accounts of the next few into the processor's cache, where their misses overlap. It changes nothing.
func (b *Bridge) Warm(now, count int, tx func(int) *protocol.Tx) {
	const together = account.WarmAtOnce / 2
	if now%together != 0 || count-now < together/4 {
		return
	}
	payers := make([]*protocol.Key, 0, 2*together)
	riders := make([]*protocol.Key, 0, 2*together)
	indexes := make([]protocol.AccountIndex, 0, 2*together)
	for i := now; i < min(count, now+together); i++ {
		switch next := tx(i); next.Kind {
		case protocol.KindTransfer:
			payers = append(payers, &next.Request.From, &next.Request.To)
		case protocol.KindDeposit:
			payers = append(payers, &next.Request.From)
			riders = append(riders, &next.Request.To)
		case protocol.KindPay, protocol.KindBurn:
			riders = append(riders, &next.Request.From, &next.Request.To)
		case protocol.KindExit:
			riders = append(riders, &next.Request.From)
		case protocol.KindClaim:
			payers = append(payers, &next.Claim.Burn.Recipient)
			indexes = append(indexes, next.Claim.Burn.Sender)
		}
	}
	b.warm(payers, riders, indexes)
}

// Expiry returns the last block that may take a transaction, as far as is known now.
func (b *Bridge) Expiry(tx *protocol.Tx) protocol.Height {
	switch {
	case tx.Request != nil:
		return tx.Request.Expiry
	case tx.Claim != nil:
		i, _ := b.findRoot(tx.Claim.Size)
		return b.rootExpiry(i)
	}
	return never
}

// Clone returns a bridge that is independent of b from now on, given nullifiers that are too. It takes
// time for what b has not packed, and counts as a change to b, and to the bridge that b is a fork of.
func (b *Bridge) Clone(paid Nullifiers) *Bridge { return b.copyOver(b.rows.clone(), paid) }

// Fork returns a bridge that runs ahead of b, and holds only the accounts that it changes. From then on b may
// take only blocks that the fork has taken, and be packed only by PackBelow, or else the fork is spoiled.
func (b *Bridge) Fork(paid Nullifiers) *Bridge { return b.CloneFork(b, paid) }

// CloneFork is Clone for a fork, given a clone of the bridge that it came from. The result is a fork of that.
func (b *Bridge) CloneFork(of *Bridge, paid Nullifiers) *Bridge { return b.copyOver(of.rows, paid) }

func (b *Bridge) copyOver(rows *rows, paid Nullifiers) *Bridge {
	clone := *b
	clone.accounts = b.over(rows)
	clone.marks = slices.Clone(b.marks)
	clone.roots = slices.Clip(b.roots)
	clone.paid = paid
	return &clone
}

// Pack shrinks each account that blocks have changed from some 150 bytes to a few. It changes no answer, and is not for a fork.
func (b *Bridge) Pack() { b.pack() }

// PackBelow is Pack for a bridge that has a fork, which nobody may read meanwhile. After an error neither may be used.
func (b *Bridge) PackBelow(fork *Bridge, run parallel.Runner) error {
	if !b.packBelow(&fork.accounts, b.head.Height, run) {
		return fmt.Errorf("%w: an account is not as block %d left it at the tip", ErrBroken, b.head.Height)
	}
	return nil
}

// hasRoom reports whether another base account may be opened.
func (b *Bridge) hasRoom() bool { return uint64(b.count) < uint64(b.params.Space.Accounts) }

// collect pays a fee to the account that the genesis names.
func (b *Bridge) collect(fee protocol.Amount) {
	if fee > 0 {
		b.pay(&b.params.Fees.Account, fee)
	}
}

// pay credits a base account in the block being made, opening it if need be.
func (b *Bridge) pay(key *protocol.Key, amount protocol.Amount) { b.credit(key, amount, b.head.Height) }
