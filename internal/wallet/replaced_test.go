package wallet

import (
	"strings"
	"testing"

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
