package test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestDepositPayBurnClaim(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	newcomer := unlisted(0)
	locked := w.tip().Locked

	w.post(w.sign(protocol.KindDeposit, w.alice, newcomer, 1000).bytes)
	w.until("the deposit to be credited", func() bool { return w.confirmedBalance(newcomer) == 1000 })
	now := drawnAt(w.tip().Height)
	payment := w.sign(protocol.KindPay, newcomer, w.metro, 275, now)
	burn := w.sign(protocol.KindBurn, newcomer, newcomer, 500, now)
	w.tap(payment)
	w.tap(burn)
	w.wantConfirmed(newcomer, 225)

	claim := w.claimFor(burn)
	claim.Tag = 1
	paidAt := w.post(claim.Encode(w.chain))
	if batch := protocol.Height(w.final(payment, burn)[1].GetBatchHeight()); paidAt < batch+protocol.FinalityDepth {
		t.Errorf("P4: a burn of block %d was paid in block %d", batch, paidAt)
	}
	claim.Tag = 2
	w.wantCode("P5: a second claim", w.base.Submit(w.ctx, claim.Encode(w.chain))[0].Err, protocol.AlreadyClaimed)

	w.wantFinal(newcomer, 225)
	w.wantFinal(w.metro, startRollup+275)
	w.wantBase(newcomer, 500)
	w.wantBase(w.alice, startBase-1000)
	if tip := w.tip(); tip.Locked != locked+1000 || tip.Claimed != 500 || tip.Settled.Supply+tip.Claimed != tip.Locked {
		t.Errorf("P1: the books do not balance: %+v", tip)
	}
}

// confirmedBalance returns a balance at the confirmed tier, or 0 before the account is open.
func (w *world) confirmedBalance(who *rider) protocol.Amount {
	w.Helper()
	balance, _, err := w.gate.Account(w.ctx, who.Key())
	if !errors.Is(err, protocol.UnknownAccount) && !errors.Is(err, protocol.NotFound) {
		w.must(err)
	}
	return balance
}

// There is a deposit of one cent in each of a run of blocks, so a balance counts
// the deposits credited, and at every height one of them is exactly 63 deep and
// another 64. Blocks are slow, so that each height is sampled many times; reorgs
// that lengthen the chain skip the waits in between.
func TestDepositIsCreditedAt64AndNotAt63(t *testing.T) {
	const deposits = 16
	genesis := testGenesis()
	genesis.Params.BlockTime = time.Second
	w := newWorld(t, devnet.Config{Genesis: genesis})
	newcomer := unlisted(0)
	w.waitBlocks(1)
	var heights []protocol.Height
	for range deposits {
		deposit := w.sign(protocol.KindDeposit, w.alice, newcomer, 1)
		w.reorg(client.Reorg{Depth: 1, Growth: 1, Inject: [][]byte{deposit.bytes}})
		at, err := w.base.FindRequest(w.ctx, deposit.id)
		w.must(err)
		heights = append(heights, at.Height)
	}
	eligibleAt := func(tip protocol.Height) (cents protocol.Amount) {
		for _, height := range heights {
			if height+protocol.FinalityDepth <= tip {
				cents++
			}
		}
		return cents
	}

	w.skipTo(heights[0] + protocol.FinalityDepth - 3)
	w.until("a height at which 64 deep is credited and 63 deep is not", func() bool {
		credited := w.confirmedBalance(newcomer)
		tip := w.tip().Height // read second, so that the sequencer cannot have known a later one
		if credited > eligibleAt(tip) {
			t.Fatalf("P2: %d deposits are confirmed at height %d, when %d are eligible", credited, tip, eligibleAt(tip))
		}
		if eligibleAt(tip) == deposits {
			t.Fatal("no deposit was credited while it was 64 deep")
		}
		w.wantNoMoreThan(newcomer, eligibleAt)
		return credited > eligibleAt(tip-1) && eligibleAt(tip+1) > credited
	})
	w.until("every deposit to be final", func() bool {
		w.reorg(client.Reorg{Depth: 1, Growth: 1})
		return w.wantNoMoreThan(newcomer, eligibleAt) == deposits
	})
	for height, tip := protocol.Height(1), w.tip().Height; height <= tip; height++ {
		header, err := w.base.Header(w.ctx, height)
		w.must(err)
		if protocol.Amount(header.Inbox.Processed) > eligibleAt(height) {
			t.Errorf("P2: block %d has processed %d deposits, when %d are eligible", height, header.Inbox.Processed, eligibleAt(height))
		}
	}
}

// wantNoMoreThan checks a follower's two tiers against the most that a batch in
// a given block may have credited, and returns the final balance.
func (w *world) wantNoMoreThan(who *rider, limitAt func(protocol.Height) protocol.Amount) protocol.Amount {
	w.Helper()
	account, err := w.follower.Account(w.ctx, who.Key(), nil)
	w.must(err)
	height := protocol.Height(account.Height)
	posted := protocol.Amount(account.GetPosted().GetBalance())
	final := protocol.Amount(account.GetFinal().GetBalance())
	if posted > limitAt(height) || final > limitAt(height.Minus(protocol.FinalityDepth)) {
		w.Fatalf("P2: credited too soon: %v", account)
	}
	return final
}

func (w *world) reorg(order client.Reorg) client.ReorgResult {
	w.Helper()
	response, err := w.base.Reorg(w.ctx, order)
	w.must(err)
	return response
}

// skipTo lengthens the chain, touching no block but the tip.
func (w *world) skipTo(height protocol.Height) {
	w.Helper()
	for tip := w.tip().Height; tip < height; tip = w.tip().Height {
		w.reorg(client.Reorg{Depth: 1, Growth: min(protocol.MaxReorgGrowth, height-tip)})
	}
}

func TestResentPaymentGetsItsFirstConfirmation(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.tap(w.sign(protocol.KindPay, w.bob, w.carol, 1)) // so that the position is not a zero value
	payment := w.sign(protocol.KindPay, w.alice, w.metro, 275)
	first := w.tap(payment)
	resend := func(when string) {
		t.Helper()
		for _, address := range w.net.File().Gateways {
			gate := client.NewGate([]string{address})
			if again, err := gate.Tap(w.ctx, payment.bytes); err != nil || again != first {
				t.Errorf("%s: got position %d and %v, want position %d", when, again, err, first)
			}
			gate.Close()
		}
	}

	resend("at once")
	w.do("kill", "sequencer:leader")
	resend("after a failover")
	w.final(payment)
	resend("once final")
	w.final(w.tapped(w.sign(protocol.KindPay, w.bob, w.carol, 1)))
	resend("long after")
	w.wantConfirmed(w.alice, startRollup-275)
	w.wantFinal(w.alice, startRollup-275)
}

// tapped is tap, for a caller that wants the request back.
func (w *world) tapped(request signed) signed {
	w.Helper()
	w.tap(request)
	return request
}
