package sequencer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// reorgUntilStale has no node fail. Each reorg drops the batches that were posted again after the last, until they are
// stale, and if need be overtaken. Before that Alice forced all her money to Carol, and paid the same money to Bob at a gate.
// It returns the abandoned batches.
func reorgUntilStale(t *testing.T, overtaken bool) (w *world, abandoned []*protocol.Tx) {
	w = newWorldWithOrders(t)
	w.submit(w.request(pay, alice, carol, startingBalance))
	w.run(60)
	w.confirm(w.request(pay, alice, bob, startingBalance))
	w.run(1)
	if overtaken { // so that her entry is overdue as soon as the first batch that a reorg drops is stale
		w.run(int(protocol.MaxReorgDepth) - 1)
	}
	for reorgs := 0; w.syncStatuses["stale"] == 0; reorgs++ {
		if reorgs == 100 {
			t.Fatal("no batch went stale")
		}
		abandoned = load(t, w.batcher.view().Unfinalized...)
		w.reorg(chain.Reorg{Depth: protocol.MaxReorgDepth, Growth: protocol.MaxReorgGrowth, Orphans: chain.Drop})
		if view := w.batcher.view(); overtaken && view.SyncStatus(&w.genesis.Params, new(w.tip())) == ordering.Stale {
			for w.tip().Inbox.Processed == 0 {
				w.mineFallbacks()
			}
		}
		w.round()
		w.mine(1)
	}
	return w, abandoned
}

// N112. Carol has Alice's money now, and Bob has it if one more reorg mines the abandoned batches. In each block
// she spends it: once as the sequencer allows, and if that is turned away, once more past its hold.
func TestAfterASeriesOfReorgsTapsWaitJustAsLongAsOneCouldBeDropped(t *testing.T) {
	for _, waited := range []int{0, 15, 16, 34, 35, int(protocol.MaxReorgDepth)} {
		w, abandoned := reorgUntilStale(t, true)
		w.run(waited)
		w.round()
		fare := w.request(pay, carol, dave, 2*startingBalance)
		held := w.offer(fare) != nil
		id := w.confirm(fare)
		w.worstReorg(abandoned...)
		w.run(2 * untilFinal)
		_, paid := w.outcomes[id]
		if held == paid || waited <= 16 && !held {
			t.Errorf("after %d blocks: held %v, and it would have been paid %v", waited, held, paid)
		}
	}
}

// Dave's fare rests on nothing that one more reorg could change.
func TestTapsAreConfirmedWithin30SecondsOfASeriesOfReorgs(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		w, _ := reorgUntilStale(t, overtaken)
		w.wantConfirmedWithin30Seconds(dave, 1)
	}
}

func TestMoneyThatAReorgCouldTakeBackIsSpentWithin30Seconds(t *testing.T) {
	knownbug.Open(t, "N112")
	w, _ := reorgUntilStale(t, true)
	w.wantConfirmedWithin30Seconds(carol, 2*startingBalance)
}

func (w *world) wantConfirmedWithin30Seconds(rider int, amount protocol.Amount) {
	waited := time.Duration(0)
	for ; w.offer(w.request(pay, rider, bob, amount)) != nil && waited < time.Hour; waited += protocol.DefaultBlockTime {
		w.run(1)
	}
	if waited > 30*time.Second {
		w.t.Fatalf("after the last reorg, taps were turned away for %v", waited)
	}
}

func TestASeriesOfReorgsThatNoFallbackFollowsDropsNothing(t *testing.T) {
	w, _ := reorgUntilStale(t, false)
	w.run(untilFinal)
	w.must(w.offer(w.request(pay, bob, dave, 2*startingBalance)))
}

// Riders pay, force and deposit at random before an outage that ends in a hold. In that, each spends all that she is let.
func TestNoTapThatPassesAHoldIsDroppedByAReorg(t *testing.T) {
	passed := 0
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { passed += playHold(newWorldWithOrders(t), rand.New(rand.NewPCG(seed, 0))) })
	}
	if passed < 60 {
		t.Errorf("only %d taps passed a hold", passed)
	}
}

func playHold(w *world, random *rand.Rand) (passed int) {
	const open = riders - 2
	sign := func(kind protocol.Kind) *protocol.Request {
		request := w.order(kind, random.IntN(open), random.IntN(open), startingBalance/2*protocol.Amount(1+random.IntN(3)))
		if random.IntN(2) == 0 {
			request.Nonce = w.nonce
		}
		if random.IntN(3) == 0 {
			request.Expiry = w.tip().Height + 2
		}
		return w.signed(request)
	}
	w.submit(sign([]protocol.Kind{pay, burn, deposit}[random.IntN(3)]))
	w.run(40 + random.IntN(24))
	for range 1 + random.IntN(2) {
		w.tap(sign(pay))
	}
	w.batcher.base = lossyBase{w}
	w.round()
	view := w.batcher.view()
	leaked := load(w.t, view.After(w.tip().Inbox.Batch)...)
	for range 70 + random.IntN(45) {
		w.mineFallbacks()
	}
	w.restart(w.snapshot())

	var confirmed []protocol.Hash
	w.run(2 + random.IntN(4))
	w.round()
	for rider := range open {
		account, err := w.batcher.machine.Account(new(w.riders[rider].Key()))
		w.must(err)
		if all := w.order(burn, rider, rider, max(account.Balance, 1)); w.batcher.pauseReason() == errReorgHold && w.offer(all) == nil {
			confirmed = append(confirmed, all.ID(w.genesis.Chain))
		}
	}
	w.worstReorg(leaked[:random.IntN(2)*len(leaked)]...)
	w.run(untilFinal)
	for _, id := range confirmed {
		w.wantFinal(id)
	}
	return len(confirmed)
}

// Carol's forced payment becomes eligible during the hold, and takes money that she has in only one order.
func TestAnEntryThatRunsDuringAHoldMakesItsPayeeWait(t *testing.T) {
	w := newWorldWithOrders(t)
	w.confirm(w.request(pay, alice, carol, startingBalance))
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	w.mine(60)
	w.submit(w.request(pay, carol, dave, 2*startingBalance))
	w.mine(50)
	w.run(3)
	w.must(w.offer(w.request(pay, dave, bob, 1)))
	for w.batcher.view().Processed.Length < 2 {
		w.run(1)
	}
	if said := w.offer(w.request(pay, dave, bob, 2*startingBalance)); said != protocol.OutcomeUnknown {
		t.Fatalf("Dave spends it, and is told %v", said)
	}
}
