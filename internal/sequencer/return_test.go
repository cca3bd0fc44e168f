package sequencer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

const dave = 3

// lossyBase takes batches and loses them.
type lossyBase struct{ *world }

func (lossyBase) Post(_ context.Context, txs ...[]byte) []client.Result {
	return make([]client.Result, len(txs))
}

// force queues payments of a cent from Carol to Dave, in as few blocks as will hold them.
func (w *world) force(count int) {
	for i := range count {
		w.submit(w.request(pay, carol, dave, 1))
		if i == count-1 || (i+1)%int(w.genesis.Params.Space.ForcedPerAccount) == 0 {
			w.mine(1)
		}
	}
}

// fallbacks returns one for each block whose entries could be overdue by a height, oldest first.
func (w *world) fallbacks(by protocol.Height) (txs []*protocol.Tx) {
	for height := protocol.Height(1); height <= w.genesis.Params.Overdue(by); height++ {
		if len(w.block(height).Entries()) > 0 {
			txs = append(txs, protocol.NewFallback(w.genesis.Chain, height))
		}
	}
	return txs
}

// worstReorg drops the last 40 blocks, and gives every fallback that is due its chance before the sequencer hears of it.
func (w *world) worstReorg(inject ...*protocol.Tx) {
	w.reorg(chain.Reorg{Depth: protocol.MaxReorgDepth, Growth: protocol.MaxReorgGrowth, Orphans: chain.Drop, Inject: inject})
	w.mineFallbacks()
}

// mineFallbacks mines a block with every fallback that is due.
func (w *world) mineFallbacks() {
	for _, fallback := range w.fallbacks(w.tip().Height + 1) {
		w.Post(w.t.Context(), fallback.Encoded)
	}
	w.mine(1)
}

// P10. The three ways back are through the entries, through batches to adopt, and through a checkpoint.
func TestNoCommandGrowsWithTheBacklog(t *testing.T) {
	const entries, perStep = 600, 16
	for name, away := range map[string]func(*world){
		"an outage": func(w *world) {
			w.force(entries)
			w.mine(200)
		},
		"old disks": func(w *world) {
			old := w.snapshot()
			for range 30 {
				for range perStep {
					w.confirm(w.request(pay, dave, carol, 1))
				}
				w.run(1)
			}
			w.restart(old)
		},
		"empty disks": func(w *world) {
			w.run(100)
			w.force(entries)
			w.mine(70)
			w.restart(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.limits.StepEntries = perStep
			w.restart(nil)
			w.run(100)
			away(w)
			largest := 0
			w.afterCommand = func(command []byte) error {
				largest = max(largest, len(command))
				return nil
			}
			w.run(3)
			if limit := perStep*protocol.EntrySize + 2*protocol.HeaderSize; largest > limit {
				t.Errorf("a command had %d bytes, and the limit is %d", largest, limit)
			}
			if tip := w.tip(); w.syncStatuses["stale"]+w.syncStatuses["diverged"] == 0 || tip.Inbox.Processed != tip.Queue.Length {
				t.Errorf("with the sync statuses %v, %d entries of %d are processed", w.syncStatuses, tip.Inbox.Processed, tip.Queue.Length)
			}
			if name != "an outage" {
				w.run(int(protocol.MaxReorgDepth)) // until no reorg can bring back a lost batch (N130)
			}
			w.must(w.offer(w.request(pay, alice, bob, 1)))
		})
	}
}

// P10. However many entries the fallbacks processed, the sequencer neither replicates nor keeps them.
func TestALongBacklogThatFallbacksProcessedIsSkipped(t *testing.T) {
	const entries = 600
	w := newWorld(t)
	w.limits.CheckpointAfter = entries - 1
	w.restart(nil)
	w.run(100)
	before := w.confirm(w.request(pay, alice, bob, 10))
	w.force(entries)
	w.mine(int(protocol.MinDeadline) + untilFinal)
	replicated := 0
	w.afterCommand = func(command []byte) error {
		replicated += len(command)
		return nil
	}
	w.round()
	if limit := entries * protocol.EntrySize / 10; replicated > limit || len(w.snapshot()) > limit {
		t.Errorf("%d bytes were replicated, and a snapshot has %d", replicated, len(w.snapshot()))
	}
	after := w.confirm(w.request(pay, dave, bob, startingBalance+entries))
	w.run(untilFinal)
	w.wantFinal(before)
	w.wantFinal(after)
}

// P7 and P8.
func TestARebaseSurvivesACrashAfterEveryCommand(t *testing.T) {
	for _, checkpointAfter := range []uint64{0, 1} {
		commands := 1
		for crashed := true; crashed; commands++ {
			w, doomed, survivor := overtaken(t)
			w.limits.CheckpointAfter = checkpointAfter
			w.restart(w.snapshot())
			w.force(5)
			w.mine(int(protocol.MinDeadline) + untilFinal)
			w.force(5)
			w.mine(100)
			crashed = w.crashAfter(commands)
			if w.batcher.view().Rebasing {
				_, err := w.batcher.machine.Confirmation(survivor)
				refusal, _ := w.apply(ordering.Order([]ordering.Tap{{Request: *w.request(pay, bob, carol, 1)}}, 0)).(error)
				if protocol.CodeOf(err) != protocol.Unavailable || protocol.CodeOf(refusal) != protocol.Unavailable {
					t.Fatalf("in the middle of a rebase a question got %v, and a tap %v", err, refusal)
				}
			}
			w.run(untilFinal)
			w.wantDropped(doomed, protocol.InsufficientFunds, false)
			w.wantFinal(survivor)
			if (w.checkpoints > 0) != (checkpointAfter > 0) {
				t.Fatalf("%d checkpoints were fetched", w.checkpoints)
			}
		}
		if commands < 7 {
			t.Fatalf("the rebase took only %d commands", commands)
		}
	}
}

// P7. Alice's exit is eligible, so there is no moment at which a tap may still spend her money.
func TestEveryEligibleEntryComesBeforeTheFirstTap(t *testing.T) {
	for _, blocksBefore := range []int{0, 200} { // with and without a rebase
		w := newWorld(t)
		w.run(100)
		w.restart(w.snapshot())
		w.mine(blocksBefore)
		w.force(10)
		exit := protocol.NewExit(w.genesis.Chain, w.riders[alice], w.tip().Height)
		w.submit(&exit)
		w.mine(1 + int(protocol.FinalityDepth))
		w.afterCommand = func([]byte) error {
			if w.offer(w.request(pay, alice, bob, 1)) == nil {
				t.Fatalf("after %d blocks a tap was confirmed ahead of the payer's exit", blocksBefore)
			}
			return nil
		}
		w.run(2)
		if refusal := w.offer(w.request(pay, alice, bob, 1)); refusal != protocol.InsufficientFunds {
			t.Fatalf("after her exit Alice's tap got %v", refusal)
		}
		w.run(untilFinal) // the audit agrees with settlement about the exit
		if burned := w.tip().Settled.Burned; burned != startingBalance {
			t.Fatalf("%v was burned", burned)
		}
	}
}

// A new leader has the entries at hand, and one on a quiet chain needs none.
func TestAFailoverAsksTheBaseChainNothing(t *testing.T) {
	for _, entries := range []int{0, 5} {
		w := newWorld(t)
		w.run(100)
		w.force(entries)
		w.run(int(protocol.FinalityDepth) - 1)
		w.round()
		w.mine(1) // the old leader does not see the block that makes them eligible
		if entries == 0 {
			w.restart(w.snapshot())
		}
		w.batcher.caughtUpTerm.set(0)
		w.unreadable = true
		w.round()
		w.must(w.offer(w.request(pay, dave, bob, protocol.Amount(startingBalance+entries))))
	}
}

// P7. Alice forces a burn, and pays with the same money for as long as the sequencer lets her.
func TestWithoutTheQueueItPostsAndThenStopsConfirming(t *testing.T) {
	const deadline = 300 // at the least one, the batches would soon be too old for a reorg, and that would stop it first
	w := newWorldWithDeadline(t, deadline)
	w.run(100)
	w.unreadable = true
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	w.mine(1)
	eligible := w.tip().Height + protocol.FinalityDepth
	var confirmed []protocol.Hash
	for range deadline + 10 {
		_ = w.tryRound() // it may well complain
		payment := w.request(pay, alice, bob, 1)
		if w.offer(payment) == nil {
			confirmed = append(confirmed, payment.ID(w.genesis.Chain))
			if w.tip().Height >= eligible+protocol.FinalityDepth {
				t.Errorf("a tap was confirmed %d blocks after the burn became eligible", w.tip().Height-eligible)
			}
		}
		w.mine(1)
	}
	w.unreadable = false
	w.run(untilFinal)
	if len(confirmed) < int(protocol.FinalityDepth) {
		t.Fatalf("only %d taps were confirmed", len(confirmed))
	}
	for _, id := range confirmed {
		w.wantFinal(id)
	}
	w.must(w.offer(w.request(pay, bob, carol, 1)))
}

// P7. The rebases that follow, each of which seals fresh batches, must not start the count again.
func TestItStopsConfirmingWhileNothingIsPosted(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.batcher.base = lossyBase{w}
	sealed := w.tip().Height
	for range 300 {
		w.round()
		refusal := w.offer(w.request(pay, alice, bob, 1))
		if age := w.tip().Height - sealed; (refusal == nil) != (age < protocol.FinalityDepth) {
			t.Fatalf("%d blocks after a batch was sealed and lost, a tap got %v", age, refusal)
		}
		w.mine(1)
	}
	w.batcher.base = w
	w.run(int(repostAfter) + 2)
	w.must(w.offer(w.request(pay, alice, bob, 1)))
}

// P7. Before the outage Alice forced all her money to Carol, and paid the same money to Bob at a
// gate. Which of the two has it may depend on the fork. After the return each tries to spend it, in every block.
func TestNoTapAfterAnOutageIsDroppedByAReorg(t *testing.T) {
	for outage := 10; outage <= 200; outage += 10 {
		for _, burnAt := range []int{0, 20, 45} {
			for _, reorgAfter := range []int{1, 20, 39} {
				t.Run(fmt.Sprintf("outage %d, burn at %d, reorg after %d", outage, burnAt, reorgAfter), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t)
					w.run(100)
					// The entries are queued in the last 64 blocks, so that they soon stand against the sequencer's last clock.
					w.run(burnAt)
					w.submit(w.request(pay, alice, carol, startingBalance))
					w.run(60 - burnAt)
					w.confirm(w.request(pay, alice, bob, startingBalance))
					w.tapAfterOutage(outage, reorgAfter, map[int]protocol.Amount{bob: 2 * startingBalance, carol: 2 * startingBalance})
				})
			}
		}
		// The queue is empty, but her payment to Bob may have expired when it is run again.
		for _, life := range []protocol.Height{0, 15} {
			for _, reorgAfter := range []int{1, 39} {
				t.Run(fmt.Sprintf("outage %d, a life of %d, reorg after %d", outage, life, reorgAfter), func(t *testing.T) {
					t.Parallel()
					w := newWorldWithOrders(t)
					fare := w.request(pay, alice, bob, startingBalance)
					fare.Expiry = w.tip().Height + life
					w.confirm(w.signed(fare))
					w.mine(1)
					w.tapAfterOutage(outage, reorgAfter, map[int]protocol.Amount{alice: startingBalance, bob: 2 * startingBalance})
				})
			}
		}
	}
}

// Only an outage of about D−112 blocks makes taps wait for a reorg to be out of reach.
func TestAfterALongOutageTapsNeitherWaitNorAreRunAgain(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.confirm(w.request(pay, alice, bob, 1))
	for range 300 {
		w.force(1)
	}
	for range protocol.MaxReorgDepth - 1 {
		w.round()
		w.must(w.offer(w.request(pay, alice, bob, 1)))
		w.force(1)
	}
	w.worstReorg()
	w.run(untilFinal)
	if w.syncStatuses["stale"] != 1 {
		t.Fatalf("the reorg cost another rebase: %v", w.syncStatuses)
	}
}

// tapAfterOutage takes what each of two riders has, if the fork is one that favours her.
func (w *world) tapAfterOutage(outage, reorgAfter int, riches map[int]protocol.Amount) {
	w.batcher.base = lossyBase{w}
	w.round()
	leaked := load(w.t, w.batcher.view().Unfinalized...)
	w.mine(outage)
	w.restart(w.snapshot())

	var confirmed []protocol.Hash
	spendEverything := func() {
		w.round()
		for _, rich := range slices.Sorted(maps.Keys(riches)) {
			payment := w.request(pay, rich, dave, riches[rich])
			if w.offer(payment) == nil {
				confirmed = append(confirmed, payment.ID(w.genesis.Chain))
			}
		}
		w.mine(1)
	}
	for range reorgAfter {
		spendEverything()
	}
	if w.syncStatuses["stale"] > 0 {
		w.worstReorg(leaked[len(leaked)-1]) // the batch that was abandoned
	} else {
		w.worstReorg()
	}
	for range 2 * protocol.MaxReorgDepth {
		spendEverything()
	}
	w.run(untilFinal)
	if len(confirmed) == 0 {
		w.t.Fatal("no tap was confirmed")
	}
	for _, id := range confirmed {
		w.wantFinal(id)
	}
}

// N1410. The old leader crashes as its rebase ends, and the new one has yet to hear of the outage's last blocks.
func TestALeaderWithAnOldTipAppliesWhatWasEligibleAtTheRebase(t *testing.T) {
	for commands, crashed := 1, true; crashed; commands++ {
		w := newWorldWithOrders(t)
		w.confirm(w.order(pay, carol, dave, 1))
		w.mine(20)
		old := w.tip()
		fare := w.order(pay, alice, bob, 1)
		w.submit(w.request(burn, alice, alice, protocol.Everything))
		w.mine(int(protocol.FinalityDepth) + 1)
		crashed = w.crashAfter(commands)
		w.batcher.tip.set(&old)
		w.must(w.batcher.rounds(t.Context(), 1))
		if w.offer(fare) == nil {
			t.Fatalf("after %d commands a tap was confirmed ahead of its payer's burn", commands)
		}
	}
}
