package sequencer

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (w *world) askAboutBill(payee, order string) (amounts []uint64, err error) {
	question := &kestrelv1.QueryRequest_Bill{Bill: &kestrelv1.WatchBillRequest{Payee: payee, Order: order}}
	answer, err := (&service{replica: w.leader.replica}).Query(w.t.Context(), &kestrelv1.QueryRequest{Question: question})
	for _, payment := range answer.GetBill().GetPayments() {
		amounts = append(amounts, payment.GetAmount())
	}
	return amounts, err
}

// wantBill is for one of the kiosk's.
func (w *world) wantBill(order protocol.Order, want ...uint64) {
	w.t.Helper()
	got, err := w.askAboutBill(kiosk.Key().String(), order.String())
	if err != nil || !slices.Equal(got, want) {
		w.t.Fatalf("the bill has the payments %v, want %v (%v)", got, want, err)
	}
}

func (w *world) payBill(from, to protocol.Signer, amount protocol.Amount, nonce protocol.Nonce) machine.Verdict {
	return w.collect(w.sign(from, protocol.Request{Kind: protocol.KindPay, To: to.Key(), Amount: amount, Nonce: nonce}))
}

// N772.
func TestATillSeesTheConfirmedPaymentsOfItsBillAndNoOthers(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	bill := w.newOrder()
	w.wantBill(bill)
	w.want(w.payBill(w.riders[0], kiosk, 1, bill.Next().Try(0)), machine.Confirmed, "")
	w.want(w.payBill(w.riders[1], agency, 2, bill.Try(0)), machine.Confirmed, "")
	w.want(w.payBill(w.riders[2], kiosk, 1<<40, bill.Try(0)), machine.Refused, protocol.InsufficientFunds)
	w.wantBill(bill)

	for range 2 {
		w.want(w.payBill(w.riders[0], kiosk, 3, bill.Try(0)), machine.Confirmed, "")
	}
	w.wantBill(bill, 3) // with no block since
	w.want(w.payBill(w.riders[2], kiosk, 5, bill.Try(1)), machine.Confirmed, "")
	w.wantBill(bill, 3, 5)

	if _, err := w.askAboutBill(kiosk.Key().String(), "ord1"); !errors.Is(err, protocol.BadOrder) {
		t.Errorf("a bad order gives %v", err)
	}
	if _, err := w.askAboutBill("kes1", bill.String()); !errors.Is(err, protocol.BadAddress) {
		t.Errorf("a bad payee gives %v", err)
	}
}

func TestABillsPaymentThatIsDroppedIsNoLongerShown(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	bill := w.newOrder()
	w.wantBill(bill)
	w.want(w.payBill(w.riders[0], kiosk, 3, bill.Try(0)), machine.Confirmed, "")
	w.wantBill(bill, 3)
	w.must(w.exit(w.riders[0]))
	w.mine(3 * protocol.MinDeadline) // with the operator away
	w.run(2)
	w.wantBill(bill)
}

func TestBillsAreBounded(t *testing.T) {
	var b bills
	name := func(n int) billName { return billName{order: protocol.NewOrder(1, uint32(n))} }
	b.watch(name(0))
	taps := make([]machine.Tap, 2*maxBillPayments)
	for i := range taps {
		taps[i].Request = protocol.Request{Kind: protocol.KindPay, Amount: protocol.Amount(i), Nonce: name(0).order.Try(i)}
	}
	b.note(b.match(protocol.Hash{}, taps), slices.Repeat([]machine.Verdict{{Kind: machine.Confirmed}}, len(taps)))
	if noted := b.watch(name(0)); len(noted) != maxBillPayments {
		t.Fatalf("a bill has %d payments", len(noted))
	}
	for n := range maxBills {
		b.watch(name(1 + n))
	}
	if noted := b.watch(name(0)); len(noted) != 0 {
		t.Fatal("the oldest bill is kept")
	}
}

// BenchmarkMatchingBills is what a full table of bills adds to a tap that pays none of them.
func BenchmarkMatchingBills(b *testing.B) {
	var watched bills
	for n := range maxBills {
		watched.watch(billName{order: protocol.NewOrder(1, uint32(n))})
	}
	for name, purpose := range map[string]tapwire.Purpose{"admit": tapwire.Admit, "collect": tapwire.Collect} {
		b.Run(name, func(b *testing.B) {
			taps := make([]machine.Tap, 64)
			for n := 0; n < b.N; n += len(taps) {
				for i := range taps {
					taps[i].Purpose = purpose
					taps[i].Request.Kind = protocol.KindPay
					taps[i].Request.Nonce = protocol.NewOrder(2, uint32(n+i)).Try(0)
				}
				watched.match(protocol.Hash{}, taps)
			}
		})
	}
}
