package sequencer

import (
	"fmt"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAConfirmationOutlivesAFallbackThatRunsAQueuedWithdrawal(t *testing.T) {
	knownbug.Open(t, "N1240")
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, bob, startingBalance)
	w.must(w.offer(fare))
	w.submit(w.request(protocol.KindBurn, alice, alice, startingBalance))
	w.mine(int(w.genesis.Params.Deadline) + 1)
	w.run(3 * untilFinal)
	w.wantFinal(fare.ID(w.genesis.Chain))
}

// It is what a starved drill still meets (N1358).
func TestAConfirmationOutlivesAFallbackThatRunsAnEarlierWithdrawal(t *testing.T) {
	knownbug.Open(t, "N1240")
	w, doomed, _ := overtaken(t)
	w.run(3 * untilFinal)
	w.wantFinal(doomed)
}

// N1358. The batch goes stale, and is overtaken by Carol's entries or not, but nothing has run Alice's.
func TestARebaseOverturnsNoVerdictForAnEntryThatStillWaits(t *testing.T) {
	for name, judge := range map[string]func(*world) (check func()){
		"a withdrawal after a payment": func(w *world) func() {
			id := w.confirm(w.order(pay, alice, bob, startingBalance))
			w.submit(w.request(burn, alice, alice, protocol.Everything))
			return func() { w.wantFinal(id) }
		},
		"a forced payment of what was confirmed": func(w *world) func() {
			w.confirm(w.order(pay, bob, alice, 1))
			forced := w.request(pay, alice, bob, startingBalance+1)
			w.submit(forced)
			return func() { w.wantFinal(forced.ID(w.genesis.Chain)) }
		},
		"a top-up after a decline": func(w *world) func() {
			fare := w.order(pay, alice, bob, startingBalance+1)
			w.wantCollect(fare, protocol.InsufficientFunds)
			w.submit(w.request(deposit, alice, alice, 500))
			w.mine(1)
			w.submit(fare)
			return func() { w.wantUncharged(fare) }
		},
	} {
		for _, outage := range []int{100, untilOverdue, int(protocol.MinDeadline) - 2} {
			t.Run(fmt.Sprintf("%s, and %d blocks", name, outage), func(t *testing.T) {
				for commands, crashed := 1, true; crashed; commands++ {
					w := newWorldWithOrders(t)
					w.force(3)
					w.run(50)
					check := judge(w)
					w.mine(outage)
					crashed = w.crashAfter(commands)
					w.run(untilFinal)
					check()
				}
			})
		}
	}
}

// N1412. Wallets have taken it for dead, and may have paid the bill in base money.
func TestARebaseRunsNothingLongAfterItsExpiry(t *testing.T) {
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, bob, 1)
	fare.Expiry = w.tip().Height + 10
	w.confirm(w.signed(fare))
	w.mine(3 * int(protocol.MinDeadline))
	w.run(untilFinal)
	w.wantUncharged(fare)
}

// Alice has an entry in every block, so each rebase stops at the first that it may. Its batch takes five blocks to arrive.
func TestARebaseThatLosesItsRacesWithFallbacksGivesWay(t *testing.T) {
	w := newWorldWithOrders(t)
	id := w.confirm(w.order(pay, alice, bob, 1))
	block := func() {
		w.submit(w.request(pay, alice, carol, 1))
		w.Post(t.Context(), protocol.NewFallback(w.genesis.Chain, w.genesis.Params.FallbackLimit(w.tip().Height)).Encoded)
		w.mine(1)
	}
	for range protocol.MinDeadline {
		block()
	}
	w.batcher.base = lossyBase{w}
	var sent [][]*protocol.Tx
	for i, before := 0, w.tip().Inbox.Batch; w.tip().Inbox.Batch == before; i++ {
		if i == 20 {
			t.Fatalf("nothing is posted: %v", w.syncStatuses)
		}
		w.round()
		sent = append(sent, load(t, w.batcher.view().Unfinalized...))
		for j := 0; i >= 5 && j < len(sent[i-5]); j++ {
			w.Post(t.Context(), sent[i-5][j].Encoded)
		}
		block()
	}
	w.run(untilFinal)
	w.wantFinal(id)
}

// Alice can pay both, in either order, so the rebase has no reason to stop at her entry and hold her next tap.
func TestARebaseGoesPastAnEntryThatItsSenderCanCover(t *testing.T) {
	w := newWorldWithOrders(t)
	w.force(3)
	w.run(50)
	id := w.confirm(w.order(pay, alice, bob, 1))
	w.submit(w.order(pay, alice, carol, 1))
	w.mine(untilOverdue)
	w.run(3)
	w.must(w.offer(w.order(pay, alice, bob, 1)))
	w.run(untilFinal)
	w.wantFinal(id)
}
