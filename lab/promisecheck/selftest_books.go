//go:build linux

package main

import "github.com/kestrel-transit/kestrel/protocol"

var bookCorruptions = []corruption{
	{name: "a statement had another length", breaks: statementIsWhole, corrupt: changeRead("statement", " lines", "1 lines")},
	{name: "a paid request was told that it had expired", breaks: expiryLasts, corrupt: changeTap("collect", "", func(_ *Record, t *Tap) { t.Code = protocol.Expired })},
	{name: "one of a list of balances was wrong", breaks: balancesAreTrue, corrupt: func(r *Record) (found bool) {
		for i := range r.Reads {
			if r.Reads[i].Kind == "balances" { // all of them, since none near a rebase is judged
				r.Reads[i].Answer += "1"
				found = true
			}
		}
		return found
	}},
	{name: "a fixed balance was wrong", breaks: fixedIsTrue, corrupt: changeRead("fixed balance", "fixed ", "fixed 1")},
	{name: "an order's payment was at another position", breaks: paymentsAreFound, corrupt: changeRead("payments", "@", "@1")},
	{name: "a list of accounts had another length", breaks: accountsAreListed, corrupt: changeRead("account list", " accounts", "1 accounts")},
}
