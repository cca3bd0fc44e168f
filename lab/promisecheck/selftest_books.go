//go:build linux

package main

import (
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

var bookCorruptions = []corruption{
	{name: "a statement had another length", breaks: statementIsWhole, corrupt: changeRead("statement", " lines", "1 lines")},
	{name: "a paid request was told that it had expired", breaks: expiryLasts, corrupt: changeTap("collect", "", func(_ *Record, t *Tap) { t.Code = protocol.Expired })},
	{name: "one of a list of balances was wrong", breaks: balancesAreTrue, corrupt: func(r *Record) (found bool) {
		for i := range r.Reads {
			if r.Reads[i].Kind == "balances" { // all of them, since none near a fallback is judged
				r.Reads[i].Answer += "1"
				found = true
			}
		}
		return found
	}},
	{name: "a live backup failed", breaks: liveBackupIsWhole, corrupt: func(r *Record) bool {
		r.Commands = append(r.Commands, Command{Name: "backup", Status: statusRefused})
		return true
	}},
	{name: "a fork had a fallback too soon", breaks: noEarlyFallback, corrupt: forgeFork(func(b *protocol.Block) {
		b.Txs = append(b.Txs, protocol.NewFallback(chainOf(b), b.Height))
	})},
	{name: "a tap with no attempt was confirmed", breaks: malformedIsRefused, corrupt: changeRead("malformed", "malformed", "")},
	{name: "a refusal had the status of a failure", breaks: codesHaveTheirStatus, corrupt: changeRead("wire status", "400", "500")},
	{name: "a busy sender's nonce was used", breaks: busySenderIsServed, corrupt: changeTap("busy", "", func(_ *Record, t *Tap) { t.Code = protocol.NonceUsed })},
	{name: "an overload lost a confirmation", breaks: overloadIsShed, corrupt: changeTap("fare", "", loseToAnOverload)},
	{name: "a bill was paid with another amount", breaks: watchedBillIsTrue, corrupt: changeRead("bill", ".", "1.")},
	{name: "both gates opened across a loss of disks", breaks: knownLossOpensNothing, corrupt: changeTap("resend", "", func(r *Record, t *Tap) {
		other := &r.Taps[len(r.Taps)-1]
		*other = *t
		other.Admit = true
		other.Attempt++
		other.Span = stallAfterTheRun(r, 0, 1)
		end := r.Tips[len(r.Tips)-1].End
		r.Faults = append(r.Faults, Fault{Span: Span{Start: end, End: end + time.Second}, DisksLost: true})
	})},
	{name: "a try was charged after unknown_account", breaks: noAccountLasts, corrupt: answerTries("bill", "", protocol.UnknownAccount)},
	{name: "a sender had another burn", breaks: ownBurnsAreListed, corrupt: changeRead("own burns", "[", "[#0")},
	{name: "a feed from a time began late", breaks: timedFeedIsWhole, corrupt: func(r *Record) (found bool) {
		for _, s := range r.Streams {
			if s.Since != 0 {
				s.Events = s.Events[len(s.Events)/2:]
				found = true
			}
		}
		return found
	}},
	{name: "a fixed balance was wrong", breaks: fixedIsTrue, corrupt: changeRead("fixed balance", "fixed ", "fixed 1")},
	{name: "an order's payment was at another position", breaks: paymentsAreFound, corrupt: changeRead("payments", "@", "@1")},
	{name: "a paid order was forgotten", breaks: orderStateIsTrue, corrupt: changeRead("order state", "PAID", "FORGOTTEN")},
	{name: "a list of accounts had another length", breaks: accountsAreListed, corrupt: changeRead("account list", " accounts", "1 accounts")},
}
