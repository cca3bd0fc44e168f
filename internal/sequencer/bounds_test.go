package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/legacy"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// These are the bounds of the limits in section 14.4 of docs/protocol.md.

func TestARefusalThatAReleaseKeptInMemoryIsChargedOnlyIfItIsSentAgainAndOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, worldConfig{riders: 1, unopened: 1, balance: 2 * fare, version4: true})
	payer := w.riders[0]
	newcomer := w.riders[1]
	earlier := &earlierLeader{world: w}
	w.must(w.leader.commit(t.Context(), []byte{legacy.FormatVersion, earlierRaise, 3}))
	earlier.run(70)
	var sentAgain, left []protocol.Request
	for i, refused := range []*[]protocol.Request{&sentAgain, &left} {
		tooDear := w.sign(payer, protocol.Request{Kind: protocol.KindPay, To: kiosk.Key(), Amount: 3 * fare, Nonce: protocol.Nonce(1 + i)})
		*refused = append(*refused, earlier.admit(tooDear, protocol.InsufficientFunds), earlier.admit(w.payment(payer, newcomer, fare), protocol.UnknownPayee))
	}
	w.deposit(payer, 10*fare)
	w.deposit(newcomer, fare)
	earlier.run(70)

	w.run(1)
	for _, ticket := range sentAgain {
		w.want(w.admit(ticket, 2), machine.Confirmed, "")
		w.want(w.admit(ticket, 3), machine.Refused, protocol.AlreadyUsed)
	}
	w.upgrade()
	w.run(140)
	w.want(w.collect(left[0]), machine.Refused, protocol.WrongKind) // version 5 ends it for a plain nonce
	w.run(70)
	w.wantPaid(sentAgain...)
	for _, ticket := range left {
		if payouts := w.payouts(&ticket); len(payouts) > 0 {
			t.Errorf("nobody sent it again, and it has run: %+v", payouts)
		}
	}
}

func TestAPlainTicketThatAFallbackDropsOpensAtMostOneMoreGateAndIsChargedAtMostOnce(t *testing.T) {
	t.Parallel()
	for topUpAfter, wantOpened := range map[protocol.Height]int{100: 1, protocol.Never: 0} { // the fallback passes no top-up so late
		w := newWorld(t, worldConfig{riders: 1, balance: fare, version4: true})
		w.run(70)
		rider := w.riders[0]
		ticket := w.sign(rider, protocol.Request{Kind: protocol.KindPay, To: kiosk.Key(), Amount: fare, Nonce: 1})
		w.mute = true
		w.want(w.admit(ticket, 1), machine.Confirmed, "")
		w.must(w.exit(rider))
		for block := protocol.Height(0); w.chain.Tip().Inbox.Processed == 0; block++ {
			if block == topUpAfter {
				w.deposit(rider, 5*fare)
			}
			w.run(1)
		}
		w.upgrade()
		w.mute = false
		var opened []protocol.Height
		for attempt := range uint64(200) {
			w.run(1)
			if w.admit(ticket, 2+attempt).Kind == machine.Confirmed {
				opened = append(opened, w.height())
			}
		}
		if runs := w.receipts[ticket.ID(w.genesis.Chain)]; runs[0].Failure != protocol.InsufficientFunds || len(opened) != wantOpened || len(w.payouts(&ticket)) != wantOpened {
			t.Errorf("with a top-up after %d blocks it opened more gates in blocks %v, and ran as %+v", topUpAfter, opened, runs)
		}
	}
}

// This one is in section 14.3. Nobody has told the sequencer of its loss, and anyone may hold the batch that it has lost.
func TestALostBatchCanTakeThePlaceOfLaterVerdictsOnlyUntilTheirBatchIsFixed(t *testing.T) {
	t.Parallel()
	for depth, isReplaced := range map[protocol.Height]bool{protocol.MaxReorgDepth - 5: true, protocol.MaxReorgDepth + 5: false} {
		w := newWorld(t, worldConfig{riders: 1, balance: fare})
		w.run(70)
		w.mute = true
		backup := w.snapshot()
		lost := w.wantGuaranteed(w.payment(w.riders[0], kiosk, fare), false)
		w.run(1)
		lostBatch := w.everSent[w.chain.Tip().Inbox.Batch][0]
		w.restart(backup)
		w.mute = false
		w.round()
		later := w.wantGuaranteed(w.payment(w.riders[0], kiosk, fare), false)
		w.run(depth)
		w.reorg(chain.Reorg{Depth: min(depth, protocol.MaxReorgDepth), Orphans: chain.Drop, Inject: []*protocol.Tx{lostBatch}})
		w.run(130)
		if isReplaced {
			lost, later = later, lost
		}
		w.wantPaid(later)
		if len(w.payouts(&lost)) > 0 {
			t.Errorf("%d blocks on, she has paid twice with one fare", depth)
		}
	}
}
