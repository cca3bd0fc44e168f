package hostile

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// order is a signed request, with its accounts by index.
type order struct {
	protocol.Request
	from, to protocol.AccountIndex
}

// sign may be called from any goroutine.
func (h *attackRun) sign(kind protocol.Kind, from, to protocol.AccountIndex, amount protocol.Amount, nonce protocol.Nonce) order {
	o := order{Request: protocol.Request{Kind: kind, To: h.keyOf(to), Amount: amount, Nonce: nonce, Expiry: forever}, from: from, to: to}
	return h.signAs(from, o)
}

// force is sign for the queue, which takes no payment or burn that a batch could hold.
func (h *attackRun) force(kind protocol.Kind, from, to protocol.AccountIndex, amount protocol.Amount, nonce protocol.Nonce) order {
	request := protocol.Request{Kind: kind, To: h.keyOf(to), Amount: amount, Nonce: nonce, Expiry: forever, Forced: true}
	return h.signAs(from, order{Request: request, from: from, to: to})
}

// signExit may be called from any goroutine.
func (h *attackRun) signExit(from protocol.AccountIndex, at protocol.Height) order {
	return order{Request: protocol.NewExit(h.genesis.Chain, devkeys.Numbered(uint64(from)), at), from: from, to: from}
}

// nobody returns the first index that has no account on either layer.
func (h *attackRun) nobody() protocol.AccountIndex { return protocol.AccountIndex(len(h.genesis.Keys)) }

// signAs signs o with any account's key, and leaves o in the name of its sender.
func (h *attackRun) signAs(signer protocol.AccountIndex, o order) order {
	o.Sign(h.genesis.Chain, devkeys.Numbered(uint64(signer)))
	o.From = h.keyOf(o.from)
	return o
}

// keyOf also gives keys beyond the genesis, which have no account and no money.
func (h *attackRun) keyOf(i protocol.AccountIndex) protocol.Key {
	if int(i) < len(h.genesis.Keys) {
		return h.genesis.Keys[i]
	}
	return devkeys.Numbered(uint64(i)).Key()
}

func (h *attackRun) encode(o order) []byte { return o.Encode(h.genesis.Chain) }

func (o order) op() protocol.Op {
	return protocol.Op{
		Kind:      o.Kind,
		From:      o.from,
		To:        o.to,
		Recipient: o.To,
		Amount:    o.Amount,
		Nonce:     o.Nonce,
		Expiry:    o.Expiry,
		Signature: o.Signature,
	}
}

// books is what everyone should have once all is final. Only what the script
// means to succeed is entered, and nothing is ever read off the chain.
type books struct {
	rollup, base    []protocol.Amount
	nonces          []protocol.Nonces // on the rollup
	locked, claimed protocol.Amount
	fees            protocol.Amount // the fee account's balance
	newcomer        protocol.Amount // the base balance of the one key that a claim opens
}

// newBooks opens the accounts of a genesis.
func newBooks(genesis *protocol.Genesis) *books {
	return &books{
		rollup: slices.Clone(genesis.Balances),
		base:   slices.Clone(genesis.BaseBalances),
		nonces: make([]protocol.Nonces, len(genesis.Keys)),
		locked: genesis.Locked(),
	}
}

// enter returns the money that the order moves. No order opens an account.
func (b *books) enter(o order) protocol.Amount {
	amount := o.Amount
	if o.Kind.Burns() && amount == protocol.Everything {
		amount = b.rollup[o.from]
	}
	if o.Kind.OnRollup() {
		b.nonces[o.from], _ = b.nonces[o.from].Spend(o.Nonce)
	}
	if o.Kind == protocol.KindDeposit || o.Kind == protocol.KindTransfer {
		b.base[o.from] -= amount + fees.Flat
		b.fees += fees.Flat
	} else {
		b.rollup[o.from] -= amount
		b.nonces[o.from] = b.nonces[o.from].Narrow(fees.Window(b.rollup[o.from]))
	}
	switch o.Kind {
	case protocol.KindPay:
		b.rollup[o.to] += amount
	case protocol.KindDeposit:
		b.rollup[o.to] = b.rollup[o.to] + amount
		b.locked = b.locked + amount
	case protocol.KindTransfer:
		b.base[o.to] += amount
	}
	return amount
}

func (b *books) claim(to protocol.AccountIndex, amount protocol.Amount) {
	b.base[to] = b.base[to] + amount
	b.claimed = b.claimed + amount
}

// claimForNewcomer enters the claim that opens a base account.
func (b *books) claimForNewcomer(amount protocol.Amount) {
	b.newcomer += amount - fees.Opening
	b.fees += fees.Opening
	b.claimed += amount
}

// checkBooks compares every balance on both layers. The rollup's are compared by
// way of the state root, which no node but a base node has had a hand in.
func (h *attackRun) checkBooks() {
	b := h.books
	tip := h.tip()
	var tree merkle.Tree
	tree.Update(len(b.rollup), nil, func(i int) protocol.Hash {
		leaf := protocol.AccountLeaf{Key: h.genesis.Keys[i], Balance: b.rollup[i], NextNonce: b.nonces[i].Next, GapsHash: b.nonces[i].GapsHash()}
		return leaf.Hash()
	}, h.run)
	for i, want := range b.rollup {
		if got := h.replay.State.Balance(protocol.AccountIndex(i)); got != want {
			h.fail("P1: account %d has %d on the rollup, and %d in the books", i, got, want)
		}
	}
	h.require(tree.Root(len(b.rollup)) == tip.Settled.StateRoot, "P1: the state root of block %d is not that of the books", tip.Height)
	h.require(tip.Locked == b.locked && tip.Claimed == b.claimed,
		"P1: the bridge has %d locked and %d claimed, and the books %d and %d", tip.Locked, tip.Claimed, b.locked, b.claimed)

	accounts, err := h.base.Accounts(h.ctx, h.genesis.Keys...)
	h.check(err)
	for i, account := range accounts {
		if account.Balance != b.base[i] {
			h.fail("P1: account %d has %d on the base chain, and %d in the books", i, account.Balance, b.base[i])
		}
	}
	others, err := h.base.Accounts(h.ctx, fees.Account, h.keyOf(h.nobody()))
	if h.check(err) {
		h.require(others[0].Balance == b.fees, "P1: the fee account has %d, and %d in the books", others[0].Balance, b.fees)
		h.require(others[1].Balance == b.newcomer, "P1: the newcomer has %d, and %d in the books", others[1].Balance, b.newcomer)
	}
}
