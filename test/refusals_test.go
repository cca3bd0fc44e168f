package test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

type badInput struct {
	what  string
	bytes []byte
	want  protocol.Code
}

// badRequests spoils a request of alice's in each way that both layers refuse.
// used is one of hers that has taken effect.
func (w *world) badRequests(kind protocol.Kind, used signed) []badInput {
	forged := w.sign(kind, w.alice, w.bob, 1)
	forged.Amount++
	foreign := w.sign(kind, w.alice, w.bob, 1)
	foreign.Sign(protocol.Hash{1}, w.alice.Signer)
	valid := w.sign(kind, w.alice, w.bob, 1).bytes
	trailing := protocol.TooLarge // a gate takes one size only; the base chain takes many
	if kind == protocol.KindDeposit {
		trailing = protocol.Malformed
	}
	return []badInput{
		{"a wrong signature", forged.Encode(w.chain), protocol.BadSignature},
		{"another chain", foreign.Encode(protocol.Hash{1}), protocol.WrongChain},
		{"another chain's signature", foreign.Encode(w.chain), protocol.BadSignature},
		{"a used nonce", w.sign(kind, w.alice, w.bob, 2, func(r *protocol.Request) { r.Nonce = used.Nonce }).bytes, protocol.NonceUsed},
		{"an expiry in the past", w.sign(kind, w.alice, w.bob, 1, func(r *protocol.Request) { r.Expiry = 1 }).bytes, protocol.Expired},
		{"an overdraft", w.sign(kind, w.alice, w.bob, startRollup+startBase).bytes, protocol.InsufficientFunds},
		{"an overflow", w.sign(kind, w.alice, w.bob, protocol.MaxAmount+1).bytes, protocol.Overflow},
		{"no amount", w.sign(kind, w.alice, w.bob, 0).bytes, protocol.ZeroAmount},
		{"no bytes", nil, protocol.Malformed},
		{"a byte too few", valid[:len(valid)-1], protocol.Malformed},
		{"a byte too many", append(slices.Clone(valid), 0), trailing},
		{"megabytes", append(slices.Clone(valid), bytes.Repeat([]byte{1}, protocol.MaxTxSize)...), protocol.TooLarge},
	}
}

func TestGateRefusesBadInputAndNoMoneyMoves(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	used := w.tapped(w.sign(protocol.KindPay, w.alice, w.bob, 1))
	w.final(used)
	w.untilTapsExpire(1)
	before := w.tip().Settled
	exit := protocol.NewExit(w.chain, w.alice.Signer, w.tip().Height)

	for _, bad := range append(w.badRequests(protocol.KindPay, used),
		badInput{"an exit", exit.Encode(w.chain), protocol.WrongKind},
		badInput{"an unopened payee", w.sign(protocol.KindPay, w.alice, unlisted(0), 1).bytes, protocol.UnknownPayee},
		badInput{"an unopened payer", w.sign(protocol.KindPay, unlisted(0), w.bob, 1).bytes, protocol.UnknownAccount},
		badInput{"a forced payment", w.force(protocol.KindPay, w.alice, w.bob, 1).bytes, protocol.WrongKind},
		badInput{"a plain nonce", w.sign(protocol.KindPay, w.alice, w.bob, 1, func(r *protocol.Request) { r.Nonce = 1 }).bytes, protocol.WrongKind},
		badInput{"a deposit", w.sign(protocol.KindDeposit, w.alice, w.bob, 1).bytes, protocol.WrongKind},
		badInput{"a burn for a key that anyone can sign for", w.sign(protocol.KindBurn, w.alice, w.bob, 1, smallOrderPayee).bytes, protocol.BadKey},
	) {
		_, err := w.gate.Tap(w.ctx, bad.bytes)
		w.wantCode(bad.what, err, bad.want)
	}

	w.wantConfirmed(w.alice, startRollup-1)
	const voids = 2 // of the overdraft, and of the payment to nobody
	next := w.sign(protocol.KindPay, w.carol, w.carol, 1)
	if position := w.tap(next); position != before.Position+voids {
		t.Errorf("the next payment took position %d, not %d", position, before.Position+voids)
	}
	w.final(next)
	w.wantFinal(w.alice, startRollup-1)
	w.wantFinal(w.bob, startRollup+1)
	if after := w.tip().Settled; after.Supply != before.Supply || after.Accounts != before.Accounts || after.BurnRoot != before.BurnRoot {
		t.Errorf("the rollup changed from %+v to %+v", before, after)
	}
}

func smallOrderPayee(r *protocol.Request) { r.To = protocol.Key{1} }

func (w *world) wantNothingSettledSince(before protocol.Commitment) {
	w.Helper()
	w.waitBlocks(protocol.FinalityDepth + 10)
	if after := w.tip().Settled; after.StateRoot != before.StateRoot || after.Position != before.Position || after.BurnRoot != before.BurnRoot {
		w.Errorf("the rollup changed from %+v to %+v", before, after)
	}
}

func TestBaseRefusesBadInputAndNothingChanges(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	used := w.sign(protocol.KindTransfer, w.alice, w.carol, 1)
	w.post(used.bytes)
	w.tap(w.sign(protocol.KindBurn, w.carol, w.carol, 5))
	claim := w.claimFor(w.tapped(w.sign(protocol.KindBurn, w.bob, w.bob, 100)))
	spoiled := func(spoil func(*protocol.Claim)) []byte {
		copied := claim
		copied.Proof.Path = slices.Clone(claim.Proof.Path)
		spoil(&copied)
		return copied.Encode(w.chain)
	}
	before := w.tip()
	forgedBatch := protocol.NewBatchBuilder(0)
	forgedBatch.Add(new(protocol.Advance(1)))

	for _, bad := range append(w.badRequests(protocol.KindDeposit, used),
		badInput{"a deposit for a key that anyone can sign for", w.sign(protocol.KindDeposit, w.alice, w.bob, 1, smallOrderPayee).bytes, protocol.BadKey},
		badInput{"a forced burn of an unopened account", w.force(protocol.KindBurn, unlisted(0), w.bob, 1).bytes, protocol.UnknownAccount},
		badInput{"an expired forced payment", w.force(protocol.KindPay, w.alice, w.bob, 1, func(r *protocol.Request) { r.Expiry = 1 }).bytes, protocol.Expired},
		badInput{"a tap", w.sign(protocol.KindPay, w.alice, w.bob, 1).bytes, protocol.WrongKind},
		badInput{"a claim of more than was burned", spoiled(func(c *protocol.Claim) { c.Burn.Amount++ }), protocol.BadProof},
		badInput{"a claim for somebody else", spoiled(func(c *protocol.Claim) { c.Burn.Recipient = w.alice.Key() }), protocol.BadProof},
		badInput{"a claim with a wrong path", spoiled(func(c *protocol.Claim) { c.Proof.Path[0][0]++ }), protocol.BadProof},
		badInput{"a batch that is not the sequencer's", forgedBatch.Seal(w.chain, w.alice.Signer, before.Inbox.Batch, before.Queue).Encoded, protocol.BadSignature},
	) {
		w.wantCode(bad.what, w.base.Submit(w.ctx, bad.bytes)[0].Err, bad.want)
	}
	_, err := w.base.Reorg(w.ctx, client.Reorg{Depth: protocol.MaxReorgDepth + 1})
	w.wantCode("a reorg of 41 blocks", err, protocol.BadReorg)
	public := client.NewBase(w.net.File().BaseAPIs())
	defer public.Close()
	_, err = public.Reorg(w.ctx, client.Reorg{Depth: 1})
	w.wantCode("a reorg without the token", err, protocol.Forbidden)

	w.wantNothingSettledSince(before.Settled)
	if after := w.tip(); after.Locked != before.Locked || after.Claimed != 0 || after.Queue != before.Queue || after.Fork != 0 {
		t.Errorf("the bridge changed from %+v to %+v", before, after)
	}
	w.wantBase(w.alice, startBase-1)
	w.post(claim.Encode(w.chain)) // the bad claims did not spend its nullifier
	w.wantBase(w.bob, startBase+100)
}
