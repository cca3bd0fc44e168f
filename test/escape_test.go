package test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestCensoredRiderLeavesThroughTheQueue(t *testing.T) {
	t.Parallel()
	for name, queue := range map[string]bool{"at the gates": false, "in the queue too": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, devnet.Config{})
			w.must(w.net.Censor(w.ctx, []protocol.Key{w.carol.Key()}, queue))
			gate := client.NewGate(w.net.File().Gateways)
			defer gate.Close()
			answer := make(chan error, 1)
			deadline, _ := w.ctx.Deadline()
			gate.Send(w.sign(protocol.KindPay, w.carol, w.metro, 275).bytes, deadline, func(_ protocol.Position, err error) { answer <- err })
			before := w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 1))

			burn := w.force(protocol.KindBurn, w.carol, w.carol, protocol.Everything)
			queuedAt := w.post(burn.bytes)
			receipt := w.final(burn)[0]
			w.wantInTime(receipt, queuedAt)
			if queue && receipt.Poster == "sequencer" {
				t.Errorf("the sequencer did not censor the queue: %v", receipt)
			}
			claim := w.claimFor(burn)
			w.post(claim.Encode(w.chain))
			w.wantBase(w.carol, startBase+startRollup)
			w.wantFinal(w.carol, 0)
			gate.Close()
			if err := <-answer; err == nil {
				t.Error("the censored tap was confirmed")
			}

			w.must(w.net.Censor(w.ctx, nil, false))
			w.final(before, w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 1)))
			w.wantFinal(w.metro, startRollup+2)
		})
	}
}

// wantInTime checks that a queue entry was processed once eligible (P2) and by its deadline (P3).
func (w *world) wantInTime(receipt *kestrelv1.Receipt, queuedAt protocol.Height) {
	w.Helper()
	if at := protocol.Height(receipt.GetBatchHeight()); at < queuedAt+protocol.FinalityDepth || at > queuedAt+w.net.Params().Deadline {
		w.Errorf("an entry of block %d was processed in block %d", queuedAt, at)
	}
}

func TestExitWithNoSequencerEverStarted(t *testing.T) {
	t.Parallel()
	for name, lastCall := range map[string]bool{"a follower posts": false, "nobody posts": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, devnet.Config{NoFallbacks: lastCall}, "base", "follower")
			newcomer := unlisted(0) // who has nothing on the base chain
			afterHerOpening := drawnAt(w.tip().Height + protocol.OrderLead)
			requests := []signed{
				w.sign(protocol.KindDeposit, w.alice, newcomer, 1000),
				w.force(protocol.KindPay, newcomer, w.metro, 275, afterHerOpening),
				w.force(protocol.KindBurn, newcomer, newcomer, protocol.Everything, afterHerOpening),
			}
			var heights []protocol.Height
			for _, request := range requests {
				heights = append(heights, w.post(request.bytes))
			}

			poster := map[bool]string{false: "fallback", true: "last-call"}[lastCall]
			for i, receipt := range w.final(requests...) {
				w.wantInTime(receipt, heights[i])
				if receipt.Poster != poster || receipt.GetPosition() != uint64(i) {
					t.Errorf("P3: want position %d, posted by %s, but got %v", i, poster, receipt)
				}
			}
			claim := w.claimFor(requests[2])
			w.post(claim.Encode(w.chain))
			w.wantBase(newcomer, 725)
			w.wantFinal(newcomer, 0)
			w.wantFinal(w.metro, startRollup+275)
			if batches := w.tip().Inbox.Batch.Number; batches != 0 {
				t.Errorf("a sequencer posted %d batches", batches)
			}
		})
	}
}

// An honest sequencer would stop, once it was this far behind the queue.
func TestACensorOfTheQueueGoesOnConfirmingOthers(t *testing.T) {
	genesis := testGenesis()
	genesis.Params.Deadline = 100_000 // so that nobody else processes the entry
	w := newWorld(t, devnet.Config{Genesis: genesis})
	w.must(w.net.Censor(w.ctx, []protocol.Key{w.carol.Key()}, true))
	burn := w.force(protocol.KindBurn, w.carol, w.carol, protocol.Everything)
	w.skipTo(w.post(burn.bytes) + 3*protocol.FinalityDepth)
	w.final(w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 1)))
	if processed := w.tip().Inbox.Processed; processed > 0 {
		t.Fatalf("the sequencer has processed %d entries", processed)
	}
	w.must(w.net.Censor(w.ctx, nil, false))
	w.final(burn)
}
