package sequencer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	alice, bob, carol, newcomer = 0, 1, 2, riders - 1

	pay, burn, deposit = protocol.KindPay, protocol.KindBurn, protocol.KindDeposit

	untilFinal   = int(protocol.FinalityDepth) + 10
	untilOverdue = int(protocol.MinDeadline - protocol.FallbackLead)
)

func TestResendGivesTheFirstConfirmation(t *testing.T) {
	w := newWorld(t)
	w.confirm(w.request(pay, bob, alice, 1))
	payment := w.request(pay, alice, bob, startingBalance)
	first := w.tap(payment)
	w.run(int(protocol.FinalityDepth))
	w.restart(w.snapshot())
	if again := w.tap(payment); again != first {
		t.Fatalf("sent again it got %+v, not %+v", again, first)
	}
	rival := *payment
	rival.Amount = 1
	rival.Sign(w.genesis.Chain, w.riders[alice])
	if verdict := w.tap(&rival); verdict.Failure != protocol.NonceUsed {
		t.Fatalf("another request with the same nonce got %+v", verdict)
	}
	for ; w.tip().Settled.Position <= first.Position; w.run(1) {
		w.round()
		if again := w.tap(payment); again != first {
			t.Fatalf("in block %d it is not yet final, and got %+v", w.tip().Height, again)
		}
	}
	w.run(untilFinal)
	final := w.deliver(ordering.Tap{Request: *payment})
	if final.Each[0].Failure != protocol.NonceUsed || final.ForgottenBelow <= first.Position {
		t.Fatalf("once it is final, the gateway must be told to ask a follower, not %+v", final)
	}
}

func TestLateCopyOfADeclinedTapIsDeclinedToo(t *testing.T) {
	w := newWorld(t)
	tap := ordering.Tap{Request: *w.request(pay, alice, bob, startingBalance+1), Attempt: 1 << 40}
	declined := w.deliver(tap).Each[0]
	w.confirm(w.request(pay, carol, alice, 1))
	w.restart(w.snapshot())
	if late := w.deliver(tap).Each[0]; declined.Failure != protocol.InsufficientFunds || late != declined {
		t.Fatalf("P8: the gate heard %+v, and the late copy got %+v", declined, late)
	}
	w.confirm(&tap.Request) // presented afresh, it is executed afresh
}

func TestDepositIsSpendableAt64AndNotAt63(t *testing.T) {
	w := newWorld(t)
	w.submit(w.request(deposit, alice, newcomer, 50))
	w.run(1 + 63)
	w.round()
	spend := w.request(pay, newcomer, bob, 50)
	if verdict := w.tap(spend); verdict.Failure != protocol.UnknownAccount {
		t.Fatalf("P2: at depth 63 the deposit's owner got %+v", verdict)
	}
	w.mine(1)
	w.round()
	w.confirm(spend)
}

func TestReorgsCostNoRebase(t *testing.T) {
	for _, orphans := range []chain.Orphans{chain.Remine, chain.Shuffle, chain.Drop} {
		w := newWorld(t)
		w.run(200)
		var confirmed []protocol.Hash
		for range 40 {
			confirmed = append(confirmed, w.confirm(w.request(pay, alice, bob, 1)))
			w.run(1)
		}
		posted := w.tip().Inbox.Batch
		w.reorg(chain.Reorg{Depth: 40, Growth: 8, Orphans: orphans})
		w.run(1)
		if now := w.batcher.view(); !now.Holds(posted) || w.tip().Inbox.Batch.Number < posted.Number {
			t.Fatalf("orphans %d: the same batches were not posted again in the next block", orphans)
		}
		w.run(untilFinal)
		for _, id := range confirmed {
			w.wantFinal(id)
		}
		if w.syncStatuses["stale"]+w.syncStatuses["diverged"] > 0 {
			t.Fatalf("orphans %d: %v", orphans, w.syncStatuses)
		}
	}
}

// overtaken confirms two payments, then stays away while a fallback processes a
// burn that leaves one of them unfunded.
func overtaken(t *testing.T) (w *world, doomed, survivor protocol.Hash) {
	w = newWorld(t)
	w.run(100)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	w.mine(1)
	entry := w.tip().Height
	doomed = w.confirm(w.request(pay, alice, bob, 10))
	survivor = w.confirm(w.request(pay, carol, bob, 10))
	w.mine(untilOverdue)
	w.Post(t.Context(), protocol.NewFallback(w.genesis.Chain, entry).Encoded)
	w.mine(1)
	if w.tip().Inbox.Processed != 1 {
		t.Fatal("the fallback was not taken")
	}
	return w, doomed, survivor
}

func TestRebaseDropsOnlyWhatNoLongerSucceeds(t *testing.T) {
	w, doomed, survivor := overtaken(t)
	w.run(1)
	w.wantDropped(doomed, protocol.InsufficientFunds, true)
	w.run(untilFinal)
	w.wantDropped(doomed, protocol.InsufficientFunds, false)
	w.wantFinal(survivor)
}

func TestRebasePutsOnlyWhatIsNearlyOverdueFirst(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	payment := w.confirm(w.request(pay, alice, bob, 10))
	w.mine(200)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	w.mine(70) // the burn is eligible, but far from overdue
	w.run(untilFinal)
	w.wantFinal(payment)
}

func TestAbandonedBatchMinedAfterAll(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	w.run(60)
	payment := w.confirm(w.request(pay, alice, bob, 10))
	w.run(1)
	abandoned := w.block(w.tip().Height).Txs[0]
	w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Drop})
	w.mine(85) // too long for that batch, by a few blocks
	w.run(2)
	w.wantDropped(payment, protocol.InsufficientFunds, true)
	later := w.confirm(w.request(pay, carol, bob, 10))

	w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Drop, Inject: []*protocol.Tx{abandoned}})
	if w.tip().Inbox.Batch != abandoned.BatchRef() {
		t.Fatal("the abandoned batch was not mined")
	}
	w.run(1)
	if status, err := w.batcher.machine.Confirmation(payment); err != nil || status.Dropped != "" {
		t.Fatalf("a payment that is posted has status %+v (%v)", status, err)
	}
	w.run(untilFinal)
	w.wantFinal(payment)
	w.wantFinal(later)
}

func TestLandsABatchWhileEntriesFallDueEveryBlock(t *testing.T) {
	w := newWorld(t)
	eagerPoster := func() {
		w.Post(t.Context(), protocol.NewFallback(w.genesis.Chain, w.genesis.Params.Overdue(w.tip().Height+1)).Encoded)
	}
	for range 300 {
		w.submit(w.request(deposit, alice, bob, 1))
		eagerPoster()
		w.mine(1)
	}
	eagerPoster()
	w.run(1)
	if tip := w.tip(); tip.Inbox.Batch.Number == 0 || tip.Inbox.Clock != w.genesis.Params.Eligible(tip.Height-1) {
		t.Fatalf("one block after its return the inbox is at %+v", tip.Inbox)
	}
}

func TestOldAndEmptyDisksContradictNothingPosted(t *testing.T) {
	for _, blocksSince := range []int{5, 200} { // within the unfinalized batches, and far beyond them
		for _, empty := range []bool{false, true} {
			w := newWorld(t)
			w.submit(w.request(deposit, alice, newcomer, 50))
			w.run(2)
			onBothDisks := w.confirm(w.request(pay, alice, bob, 100))
			old := w.snapshot()
			w.confirm(w.request(pay, alice, bob, 900))
			w.run(blocksSince)
			if empty {
				old = nil
			}
			w.restart(old)
			w.run(1)
			if verdict := w.tap(w.request(pay, alice, bob, 1)); verdict.Failure != protocol.InsufficientFunds {
				t.Fatalf("after %d blocks, empty %v: spent money was spent again: %+v", blocksSince, empty, verdict)
			}
			after := w.confirm(w.request(pay, bob, carol, 2*startingBalance))
			w.run(untilFinal)
			w.wantFinal(onBothDisks)
			w.wantFinal(after)
		}
	}
}

// sealUnchecked seals the open batch, and lets it be posted whatever it holds, as only a bug would.
func (w *world) sealUnchecked() {
	view := w.batcher.view()
	w.apply(ordering.Encode(view.Revision, view.Seen, &ordering.Step{Seal: true}))
	w.batcher.verified = w.batcher.machine.Head()
}

func TestHaltsIfAForgeryIsPostedAllTheSame(t *testing.T) {
	w := newWorld(t)
	forgery := w.request(pay, alice, bob, 10)
	forgery.Amount++
	w.confirm(forgery)
	w.sealUnchecked()
	for range untilFinal {
		w.round()
		w.mine(1)
	}
	if w.auditErr == nil {
		t.Fatal("the sequencer did not notice that settlement disagrees with it")
	}
}

func TestAdoptsAForgeryAsSettlementExecutesIt(t *testing.T) {
	w := newWorld(t)
	forgery := w.request(pay, alice, bob, 10)
	forgery.Amount++
	w.confirm(forgery)
	w.sealUnchecked()
	w.run(2)
	w.restart(nil)
	w.run(1)
	w.restart(w.snapshot())
	everything := w.confirm(w.request(pay, alice, bob, startingBalance))
	w.run(untilFinal)
	w.wantFinal(everything)
}

func TestAnAdoptedForgeryIsNotRunAgain(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	forgery := w.request(pay, alice, bob, 10)
	forgery.Amount++
	before := w.confirm(w.request(pay, carol, bob, 1))
	w.confirm(forgery)
	after := w.confirm(w.request(pay, carol, bob, 2))
	w.sealUnchecked()
	w.run(2)
	w.restart(nil)
	w.run(1)
	w.reorg(chain.Reorg{Depth: 5, Orphans: chain.Drop})
	w.mine(200) // the adopted batch goes stale
	w.run(1)
	everything := w.confirm(w.request(pay, alice, bob, startingBalance))
	w.run(untilFinal)
	if w.syncStatuses["diverged"] == 0 || w.syncStatuses["stale"] == 0 {
		t.Fatalf("the batch was not adopted and then abandoned: %v", w.syncStatuses)
	}
	for _, id := range []protocol.Hash{before, after, everything} {
		w.wantFinal(id)
	}
}

// TestRandomHistories mixes taps, queue entries, outages, fallbacks, reorgs and
// restarts. Every confirmation must end up final or be reported as dropped.
func TestRandomHistories(t *testing.T) { playRandomHistories(t, false) }

// The leader also crashes in the middle of its rounds, so that the chain moves on under unfinished rebases.
func TestRandomHistoriesWithInterruptedRebases(t *testing.T) { playRandomHistories(t, true) }

func playRandomHistories(t *testing.T, interrupted bool) {
	reached := map[string]int{}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t)
			random := rand.New(rand.NewPCG(seed, 0))
			if interrupted {
				w.limits.CheckpointAfter = seed % 2
				w.restart(nil)
			}
			var confirmed []protocol.Hash
			for range 150 {
				if interrupted && random.IntN(2) == 0 {
					w.crashAfter(1 + random.IntN(6))
				}
				confirmed = append(confirmed, w.randomMove(random)...)
				if !interrupted && w.batcher.view().Rebasing {
					t.Fatal("a rebase that nothing interrupted is unfinished, and taps would be turned away")
				}
			}
			w.run(untilFinal)
			for _, id := range confirmed {
				status, _ := w.batcher.machine.Confirmation(id)
				position, final := w.outcomes[id]
				if final && interrupted && position < w.unseenBelow && status.Dropped == protocol.NonceUsed && !status.Provisional {
					continue // it lies inside a checkpoint, and a gateway asks a follower about such a drop
				}
				if final == (status.Dropped != "") || status.Provisional {
					t.Fatalf("P7: request %v: final %v, status %+v", id, final, status)
				}
				if status.Dropped != "" {
					reached["dropped"]++
				}
			}
			for syncStatus, count := range w.syncStatuses {
				reached[syncStatus] += count
			}
		})
	}
	if reached["stale"] == 0 || reached["diverged"] == 0 || reached["dropped"] == 0 || interrupted && reached["unfinished"] == 0 {
		t.Fatalf("the histories were too tame: %v", reached)
	}
}

func (w *world) randomMove(random *rand.Rand) (confirmed []protocol.Hash) {
	request := func(kinds ...protocol.Kind) *protocol.Request {
		return w.request(kinds[random.IntN(len(kinds))], random.IntN(riders), random.IntN(riders), protocol.Amount(random.IntN(600)))
	}
	switch random.IntN(11) {
	case 0, 1, 2:
		for range 4 {
			r := request(pay, pay, pay, burn)
			if !w.batcher.view().Rebasing && w.tap(r).Failure == "" {
				confirmed = append(confirmed, r.ID(w.genesis.Chain))
			}
			if random.IntN(8) == 0 {
				w.submit(r) // the same bytes by both roads
			}
		}
	case 3:
		w.submit(request(pay, burn, deposit))
		w.submit(request(deposit))
	case 4, 5:
		w.run(1 + random.IntN(20))
	case 6:
		w.mine(random.IntN(110))
	case 7:
		for clock := w.tip().Inbox.Clock; clock <= w.genesis.Params.Overdue(w.tip().Height+1); clock++ {
			w.Post(w.t.Context(), protocol.NewFallback(w.genesis.Chain, clock).Encoded)
		}
		w.mine(1)
	case 8:
		if w.tip().Height < 40 {
			break
		}
		reorg := chain.Reorg{
			Depth: protocol.Height(1 + random.IntN(40)), Growth: protocol.Height(random.IntN(9)), Orphans: chain.Orphans(random.IntN(3)),
		}
		if random.IntN(2) == 0 {
			reorg.Inject = w.everPosted[max(0, len(w.everPosted)-60):]
		}
		w.reorg(reorg)
	case 9:
		w.restart(w.snapshot())
	case 10: // batches go stale by a hair, are abandoned, and then turn up in a reorg
		w.run(5)
		w.reorg(chain.Reorg{Depth: 4, Orphans: chain.Drop})
		abandoned := w.everPosted[max(0, len(w.everPosted)-5):]
		w.mine(85)
		w.run(1 + random.IntN(5))
		w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Orphans(random.IntN(3)), Inject: abandoned[:random.IntN(len(abandoned)+1)]})
	}
	return confirmed
}
