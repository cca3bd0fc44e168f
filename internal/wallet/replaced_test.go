package wallet

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

func unansweredBill(try int) *outgoing {
	bill := payment(anOrder.Try(try), 20_00, true)
	bill.Told = choose.Unanswered
	bill.Bill = true
	return bill
}

// N1640, N1641 and N1642. The table is that of journal/bugs/N1640-*.md.
func TestABillWithNoVerdictStopsRepeatsUntilItIsTakenOrCanNeverBe(t *testing.T) {
	const (
		open  = "may yet be"
		taken = "has been taken"
		over  = ""
	)
	const short = protocol.InsufficientFunds
	for name, row := range map[string]struct {
		status *Status
		isVoid bool
		want   string
	}{
		"silence, an error, not found or pooled": {want: open},
		"expired for good":                       {isVoid: true, want: over},
		"queued":                                 {status: &Status{State: StateObserved, Source: SourceBase}, want: taken},
		"unjudged":                               {status: &Status{State: StatePosted, Source: SourceBase, Unjudged: true}, want: open},
		"confirmed":                              {status: &Status{State: StateConfirmed, Source: SourceOperator}, want: taken},
		"posted":                                 {status: &Status{State: StatePosted, Source: SourceFollower}, want: taken},
		"said to be final":                       {status: &Status{State: StateUnverified, Source: SourceFollower}, want: taken},
		"final":                                  {status: &Status{State: StateFinal, Source: SourceBase}, want: taken},
		"claimed":                                {status: &Status{State: StateClaimed, Source: SourceBase}, want: taken},
		"claimed, and went back":                 {status: &Status{State: StateClaimed, Source: SourceBase, Returned: true}, want: "went back"},
		"failed, which ends its try":             {status: &Status{State: StateFinal, Source: SourceBase, Failure: short}, want: over},
		"failed, on a follower's word":           {status: &Status{State: StatePosted, Source: SourceFollower, Failure: short}, want: open},
		"failed, and still valid":                {status: &Status{State: StateFinal, Source: SourceBase, Failure: protocol.UnknownAccount}, want: open},
		"failed, and expired for good":           {status: &Status{State: StateFinal, Source: SourceBase, Failure: protocol.UnknownAccount}, isVoid: true, want: over},
		"one run failed":                         {status: &Status{State: StateFinal, Source: SourceBase, RunFailure: protocol.NonceUsed, Unjudged: true}, want: open},
		"provisionally dropped":                  {status: &Status{State: StateDropped, Source: SourceOperator, Failure: short, Provisional: true}, want: open},
		"dropped":                                {status: &Status{State: StateDropped, Source: SourceOperator, Failure: short}, want: open},
		"its batch reverted":                     {status: &Status{State: StateReverted, Source: SourceFollower, Reverts: StatePosted}, want: open},
		"its place in the queue reverted":        {status: &Status{State: StateReverted, Source: SourceFollower, Reverts: StateObserved}, want: open},
		"its claim reverted":                     {status: &Status{State: StateReverted, Source: SourceFollower, Reverts: StateClaimed}, want: open},
	} {
		t.Run(name, func(t *testing.T) {
			bill := unansweredBill(0)
			if row.status != nil {
				row.status.ID = bill.id
				row.status.restate(&bill.request)
				row.status.advise()
			}
			wantGoingOn := func(after string, w *Wallet, want bool) {
				t.Helper()
				if action, _ := decideOn(t, w, Purchase{Amount: 20_00}); (action == choose.Sign) != want {
					t.Errorf("after %s, a repeat chose to %s", after, action)
				}
			}

			w := walletWith(t, bill)
			err := (&buyer{Wallet: w}).settle([]finding{{outgoing: bill, status: row.status, isVoid: row.isVoid}})
			if row.want == over {
				wantCode(t, err, "")
			} else if protocol.CodeOf(err) != CheckUnanswered || !strings.Contains(err.Error(), row.want) || !strings.Contains(err.Error(), "--new") {
				t.Errorf("got %v, and wanted a stop that says %q", err, row.want)
			}
			wantGoingOn("a stop", w, row.want != open)
			if action, _ := decideOn(t, w, Purchase{Amount: 20_00, New: true}); action != choose.Sign {
				t.Errorf("--new chose to %s", action)
			}
			if row.want != open {
				return
			}

			w = walletWith(t, bill)
			if row.status == nil {
				wantCode(t, w.Store.noteUnpaid(bill.id), "")
			} else {
				wantCode(t, w.Store.noteFate(row.status), "")
				wantCode(t, w.Store.noteRuns([]*Status{row.status}), "")
			}
			wantGoingOn("`status` and `history`", w, false)
		})
	}
}

// N1640.
func TestAnOrderIsOpenWhileAnyTryWithNoVerdictIs(t *testing.T) {
	first := unansweredBill(0)
	second := unansweredBill(1)
	b := buyer{Wallet: walletWith(t, first, second)}
	wantCode(t, b.settle([]finding{{outgoing: first}, {outgoing: second, isVoid: true}}), CheckUnanswered)
}

// N1646.
func TestAnOldBillHidesNoLaterPurchase(t *testing.T) {
	bill := unansweredBill(0)
	lost := payment(anOrder.Next().Try(0), 5_00, true)
	lost.Told = choose.Unanswered
	declined := payment(anOrder.Next().Next().Try(0), 6_00, true)
	w := walletWith(t, bill, lost, declined)
	b := buyer{Wallet: w, Purchase: Purchase{Kind: protocol.KindPay}, payer: payer}
	stop := b.settle([]finding{{outgoing: bill}}).Error()
	for _, item := range []*outgoing{bill, lost, declined} {
		if !strings.Contains(stop, "--order "+item.request.Nonce.Order().String()) {
			t.Errorf("%q does not name the order of %v", stop, item.request.Amount)
		}
	}
	if action, signed := decideOn(t, w, Purchase{Amount: 5_00}); action != choose.Settle || signed.ID != lost.id {
		t.Errorf("the repeat of 5.00 chose to %s %v", action, signed.Amount)
	}
}

// N1647.
func TestARefusalOfItsNamedRepeatDoesNotSettleABill(t *testing.T) {
	for _, amount := range []protocol.Amount{20_00, 21_00} { // the same bytes, and the next try
		for _, answer := range []error{ErrNonceUsed, protocol.NonceUsed, protocol.Expired, protocol.Busy} {
			w := walletWith(t, unansweredBill(0))
			_, signed := decideOnBill(t, w, amount)
			_ = w.noteAnswer(signed, &Status{}, answer)
			if action, _ := decideOn(t, w, Purchase{Amount: amount}); action != choose.Settle {
				t.Errorf("after %v for %v, a repeat chose to %s", answer, amount, action)
			}
		}
	}
}

// N1650.
func TestATryForAnotherPurchaseHidesNoBillWithNoVerdict(t *testing.T) {
	for _, other := range []Purchase{{Kind: protocol.KindBurn}, {Kind: protocol.KindPay, To: devkeys.Numbered(7).Key()}} {
		bill := unansweredBill(0)
		w := walletWith(t, bill)
		other.Amount = 20_00
		other.Order = &anOrder
		b := buyer{Wallet: w, Purchase: other, signer: devkeys.Numbered(0), payer: payer}
		_, signed, err := b.decide(b.Order)
		wantCode(t, err, "")
		_ = w.noteAnswer(signed, &Status{}, ErrNonceUsed)
		if action, settled := decideOn(t, w, Purchase{Amount: 20_00}); action != choose.Settle || settled.ID != bill.id {
			t.Errorf("after a %v to %v, a repeat chose to %s %v", other.Kind, other.To, action, settled.ID)
		}
	}
}

// N1648.
func TestABillThatIsSaidToHaveFailedGetsItsNextTry(t *testing.T) {
	bill := unansweredBill(0)
	w := walletWith(t, bill)
	wantCode(t, w.Store.noteFate(&Status{ID: bill.id, State: StatePosted, Source: SourceFollower, Failure: protocol.InsufficientFunds}), "")
	if action, signed := decideOnBill(t, w, 20_00); action != choose.Sign || signed.Nonce != anOrder.Try(1) {
		t.Errorf("it chose to %s try %d", action, signed.Nonce.Try())
	}
}

func decideOnBill(t *testing.T, w *Wallet, amount protocol.Amount) (choose.Action, *Signed) {
	t.Helper()
	b := buyer{Wallet: w, Purchase: Purchase{Kind: protocol.KindPay, Amount: amount, Order: &anOrder}, signer: devkeys.Numbered(0), payer: payer}
	action, signed, err := b.decide(b.Order)
	wantCode(t, err, "")
	return action, signed
}
