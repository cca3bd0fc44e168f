package sequencer

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	smallBacklog = 16 << 10
	// A posted payment is its signature and a little more.
	fewestInBacklog, mostInBacklog = smallBacklog / 128, smallBacklog / 64
)

// fillBacklog follows the tip, taps until it is told that the backlog is full, and returns what was confirmed.
func (w *world) fillBacklog() (confirmed []protocol.Request) {
	w.t.Helper()
	w.leader.MaxBacklog = smallBacklog
	w.round()
	for order := protocol.NewOrder(w.height(), uint32(w.leader.view().Revision)<<10); len(confirmed) <= mostInBacklog; order = order.Next() {
		payment := w.sign(w.riders[0], protocol.Request{Kind: protocol.KindPay, To: kiosk.Key(), Amount: 1, Nonce: order.Try(0)})
		verdict := w.collect(payment)
		if verdict.Failure == protocol.BacklogFull {
			return confirmed
		}
		w.want(verdict, machine.Confirmed, "")
		confirmed = append(confirmed, payment)
	}
	w.t.Fatalf("%d payments were confirmed into a backlog of %d bytes", len(confirmed), smallBacklog)
	return nil
}

func TestOnlyWhatWasNeverPostedFillsTheBacklog(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	var confirmed []protocol.Request
	for range 3 {
		confirmed = append(confirmed, w.fillBacklog()...)
		w.run(3)
	}
	w.mute = true
	w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Drop})
	more := w.fillBacklog()
	if len(more) < fewestInBacklog {
		t.Fatalf("after the reorg the backlog was full with only %d new payments", len(more))
	}
	for range 3 {
		w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Drop})
		if beyond := w.fillBacklog(); len(beyond) > 0 {
			t.Fatalf("%d payments were confirmed into a full backlog", len(beyond))
		}
		w.restart(w.snapshot())
	}
	w.mute = false
	w.run(70)
	w.wantPaid(append(confirmed, more...)...)
}

func TestAFloodOfVoidsLeavesRoomForFares(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	w.leader.MaxBacklog = smallBacklog
	w.mute = true
	kinds := map[machine.Kind]int{}
	for order := w.newOrder(); kinds[machine.Retry] < 10*mostInBacklog; order = order.Next() {
		kinds[w.collect(w.sign(w.riders[0], protocol.Request{Kind: protocol.KindPay, To: kiosk.Key(), Amount: 1 << 40, Nonce: order.Try(0)})).Kind]++
	}
	if kinds[machine.Refused] == 0 || kinds[machine.Refused] > mostInBacklog/8 {
		t.Errorf("the verdicts, by kind, are %v", kinds)
	}
	w.wantGuaranteed(w.payment(w.riders[1], agency, fare), true)
}

func (w *world) burn(rider protocol.Signer, amount protocol.Amount, order protocol.Order) protocol.Request {
	return w.sign(rider, protocol.Request{Kind: protocol.KindBurn, To: rider.Key(), Amount: amount, Nonce: order.Try(0)})
}

// N291. Base nodes keep 7.7 KB free for each burn that is not claimed.
func TestOneAccountsUnclaimedBurnsDoNotShutTheGates(t *testing.T) {
	w := newRunningWorld(t, worldConfig{riders: 2, balance: 3 * machine.BurnBurst})
	var taps []machine.Tap
	order := protocol.NewOrder(w.height(), 0)
	for ; len(taps) < machine.BurnBurst+100; order = order.Next() {
		taps = append(taps, machine.Tap{Request: w.burn(w.riders[0], 1, order)})
	}
	wantConfirmed := func(want int) {
		t.Helper()
		for i, verdict := range w.deliver(taps...).Each {
			if i < want {
				w.want(verdict, machine.Confirmed, "")
			} else {
				w.want(verdict, machine.Retry, protocol.QuotaExceeded)
			}
		}
	}
	for range 2 { // a repeat is confirmed again, though she has no allowance left
		wantConfirmed(machine.BurnBurst)
		w.restart(w.snapshot())
		w.round()
	}
	w.wantGuaranteed(w.burn(w.riders[1], 1, order), false)
	w.wantGuaranteed(w.payment(w.riders[0], kiosk, fare), false)
	w.run(machine.BurnRefill)
	wantConfirmed(machine.BurnBurst + 1)
}

func TestNobodyUsesUpARidersBurnsWithCopies(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	paid := machine.Tap{Request: w.burn(w.riders[0], 1, w.newOrder())}
	overdraft := machine.Tap{Request: w.burn(w.riders[0], 1<<40, w.newOrder())}
	w.deliver(slices.Repeat([]machine.Tap{paid, overdraft}, machine.BurnBurst)...)
	w.wantGuaranteed(w.burn(w.riders[0], protocol.Everything, w.newOrder()), false)
}
