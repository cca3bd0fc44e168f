// Package bridge holds the base chain's rules: base accounts, the locked funds,
// the queue, the inbox and the nullifiers.
//
// A Bridge only moves forward, a block at a time. There is no undo that could
// forget something: a reorg starts again from a clone taken below the fork.
package bridge

import (
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrBroken marks the violation of an invariant. The node that sees it must halt.
var ErrBroken = errors.New("the bridge is broken")

// Bridge is the base chain's state after some block.
type Bridge struct {
	params *protocol.Params
	chain  protocol.Hash

	// head is the latest header. Its totals, queue, inbox and settlement are
	// the live state, and change in place while a block is being made.
	head protocol.Header

	keys   account.Directory // base accounts
	funds  account.Table
	opened account.Directory // rollup accounts, those of queued deposits included

	marks    []mark                      // from the settled clock onwards
	included map[protocol.Hash]Inclusion // every request on this fork
	roots    []burnRoot                  // every burn root recorded, by ascending size
	payouts  []Payout                    // the nullifiers, by burn; zero or missing if it is unpaid
}

// mark is the queue at the end of a block that added to it.
type mark struct {
	height protocol.Height
	queue  protocol.QueueMark
	locked protocol.Amount
}

type burnRoot struct {
	size protocol.BurnIndex
	root protocol.Hash
}

// Inclusion says where a transaction is on the current fork.
type Inclusion struct {
	Height     protocol.Height
	QueueIndex protocol.QueueIndex // for a deposit or forced request
}

// Payout records the claim that was paid for a burn.
type Payout struct {
	Height protocol.Height
	Tag    uint64
}

// New returns the bridge after block 0, given settlement's commitment to the genesis.
func New(genesis *account.Genesis, settled protocol.Commitment) *Bridge {
	locked := genesis.Locked()
	return &Bridge{
		params: &genesis.Params, chain: genesis.Chain,
		head: protocol.Header{Parent: genesis.Chain, TxHash: protocol.TxHash(nil), Locked: locked, Settled: settled},
		keys: genesis.BaseDirectory(), funds: account.NewTable(genesis.BaseBalances), opened: genesis.RollupDirectory(),
		marks: []mark{{locked: locked}}, included: map[protocol.Hash]Inclusion{},
	}
}

// Head returns the header of the latest block.
func (b *Bridge) Head() protocol.Header { return b.head }

// Account returns a base account's balance, and its lowest nonce above all used ones.
func (b *Bridge) Account(key *protocol.Key) (protocol.Amount, protocol.Nonce) {
	i, found := b.keys.Find(key)
	if !found {
		return 0, 0
	}
	return b.funds.Balance(i), b.funds.Nonces(i).Next
}

// Opened reports whether key has a rollup account, or a queued deposit that opens one.
func (b *Bridge) Opened(key *protocol.Key) bool {
	_, found := b.opened.Find(key)
	return found
}

// OldestWaiting returns the height of the first queue entry that no batch has processed.
func (b *Bridge) OldestWaiting() (height protocol.Height, found bool) {
	if next := b.markAt(b.head.Inbox.Clock) + 1; next < len(b.marks) {
		return b.marks[next].height, true
	}
	return 0, false
}

// FindRequest says where a transfer, deposit or forced request is.
func (b *Bridge) FindRequest(id protocol.Hash) (Inclusion, bool) {
	inclusion, found := b.included[id]
	return inclusion, found
}

// Payout returns the payout of a burn, if it has been claimed.
func (b *Bridge) Payout(index protocol.BurnIndex) (Payout, bool) {
	if index >= protocol.BurnIndex(len(b.payouts)) {
		return Payout{}, false
	}
	return b.payouts[index], b.payouts[index].Height != 0 // block 0 holds no claims
}

// Find says where a request or claim already is, so that sending it twice gives
// the first answer again.
func (b *Bridge) Find(tx *protocol.Tx) (Inclusion, bool) {
	if tx.Claim == nil {
		return b.FindRequest(tx.ID)
	}
	payout, paid := b.Payout(tx.Claim.Index)
	return Inclusion{Height: payout.Height}, paid && payout.Tag == tx.Claim.Tag && b.checkProof(tx.Claim) == nil
}

// Screen refuses what the next block would refuse and anyone can send for
// nothing. Left to pile up unexamined, it would keep real exits, deposits and
// batches out of the pool.
func (b *Bridge) Screen(tx *protocol.Tx) error {
	switch tx.Kind {
	case protocol.KindBatch: // a stranger cannot sign one, but can copy old ones
		if err := b.checkParent(tx.Batch); errors.Is(err, protocol.WrongParent) {
			return err
		}
	case protocol.KindTransfer, protocol.KindDeposit:
		_, err := b.checkDebit(tx.Request, b.head.Height+1)
		return err
	case protocol.KindFallback:
		return b.checkFallback(tx.Clock, b.head.Height+1)
	case protocol.KindLastCall:
		return errLastCall
	case protocol.KindPay, protocol.KindBurn:
		_, err := b.checkForced(tx, b.head.Height+1)
		return err
	case protocol.KindClaim:
		return b.checkClaim(tx.Claim)
	}
	return nil
}

// Clone returns a bridge that is independent of b from now on. It counts as a
// change to b.
func (b *Bridge) Clone() *Bridge {
	clone := *b
	clone.keys, clone.funds, clone.opened = b.keys.Clone(), b.funds.Clone(), b.opened.Clone()
	clone.marks, clone.roots = slices.Clone(b.marks), slices.Clip(b.roots)
	clone.included, clone.payouts = maps.Clone(b.included), slices.Clone(b.payouts)
	return &clone
}

// credit pays into a base account, opening it if need be.
func (b *Bridge) credit(key *protocol.Key, amount protocol.Amount) {
	i := b.keys.Add(key)
	if !b.funds.Has(i) {
		b.funds.Open()
	}
	b.funds.Credit(i, amount)
}
