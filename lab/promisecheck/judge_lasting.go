//go:build linux

package main

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// judgeLasting checks the refusals that nothing excuses.
func (t *tapCourt) judgeLasting() {
	for id, taps := range t.tapsOf {
		for _, tap := range taps {
			if tap.Code == protocol.Expired {
				t.check(expiryLasts, t.final.payment(id) == nil, "it was told expired, and charged", "%v", t.tell(id))
			}
		}
	}
	for _, r := range t.final.receipts {
		if r.entry != nil {
			t.check(expiryLasts, r.failure != protocol.Expired, "it expired in the queue", "%v", r.id)
		}
	}
}

func (t *tapCourt) judgeBalanceLists() {
	for i := range t.Reads {
		read := &t.Reads[i]
		if read.Kind != "balances" || !t.steady(read.Span) {
			continue
		}
		isTrueOf := func(o order) bool {
			holdings, unopened := o.holdings(read.Key, o.from, o.to)
			if unopened {
				holdings = append(holdings, holding{})
			}
			return slices.ContainsFunc(holdings, func(h holding) bool { return fmt.Sprint("has ", h.balance) == read.Answer })
		}
		t.checkOnItsFork(balancesAreTrue, read.Span, isTrueOf, "a balance that the account did not have during the call", "%v", t.tellBalance(read))
	}
}
