package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// overtake has a fallback run the queue ahead of the open batch. The operator hears of that at once, but posts so late that
// the fallback is final before the batch is fixed. Then the twin is restored from a snapshot, and the leader is not.
func (w *world) overtake(queue func()) {
	w.mute = true
	w.run(1)
	queue()
	for clock := w.chain.Tip().Inbox.Clock; w.chain.Tip().Inbox.Clock == clock; {
		w.mine(1)
	}
	depths := w.genesis.Params.Depths
	w.round()
	w.run(depths.Finality - depths.Reorg/2)
	w.mute = false
	w.run(depths.Reorg/2 + 2)
	w.twin = w.newMachine(w.snapshot())
}

func TestReplicasAgreeOnTheFloatOnceAForcedPaymentToItIsFinal(t *testing.T) {
	w := newRunningWorld(t, worldConfig{riders: 2, balance: 10 * fare, float: fare})
	w.wantGuaranteed(w.payment(w.riders[0], agency, fare), true)
	w.overtake(func() {
		w.queue(w.sign(w.riders[1], protocol.Request{Kind: protocol.KindPay, Forced: true, To: protocol.FloatKey, Amount: fare}))
	})
	w.wantGuaranteed(w.payment(w.riders[0], agency, fare), true)
	w.wantGuaranteed(w.payment(w.riders[0], agency, 1), false)
	w.run(110)
}

func TestReplicasAgreeOnWhoWaitsOnceAFallbackIsFinal(t *testing.T) {
	w := newRunningWorld(t, worldConfig{riders: 3, balance: 10 * fare, deadline: protocol.DefaultDeadline})
	giver := w.riders[0]
	friend := w.riders[1]
	w.wantGuaranteed(w.payment(giver, friend, 8*fare), false)
	w.overtake(func() {
		w.queue(w.sign(giver, protocol.Request{Kind: protocol.KindPay, Forced: true, To: kiosk.Key(), Amount: 8 * fare}))
		w.deposit(giver, 8*fare)
		w.mine(200)
		w.deposit(w.riders[2], fare) // which keeps the batch exposed
	})
	w.want(w.collect(w.payment(friend, kiosk, 18*fare)), machine.Confirmed, "")
	w.run(110)
}
