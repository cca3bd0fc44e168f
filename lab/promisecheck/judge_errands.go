//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The exit statuses of kestrel.
const statusRefused, statusTryAgain, statusUnknown = 1, 3, 4

// timesPaid counts how often the final chain has a payer's money reach a key, by any way on either layer.
func (c *court) timesPaid(payer protocol.Key) map[Due]int {
	times := map[Due]int{}
	for _, r := range c.final.account(payer).history {
		if r.request.Kind == protocol.KindPay && r.request.From == payer && r.failure == "" {
			times[Due{r.request.To, r.amount}]++
		}
	}
	for _, e := range c.final.included {
		if !e.request.Kind.OnRollup() && e.request.From == payer {
			times[Due{e.request.To, e.request.Amount}]++
		}
	}
	return times
}

func (c *court) judgeErrands() {
	for _, errand := range c.Errands {
		times := c.timesPaid(errand.Payer)
		succeeded := slices.ContainsFunc(errand.Runs, func(run Command) bool { return run.Status == 0 })
		runs := lazy(func() string { return c.tellCommands(errand.Runs) })
		isSaleLost := errand.Kind == "refund" && c.final.effect(errand.Sale) == nil // which promises 15 and 16 judge
		for _, due := range errand.Dues {
			paid := times[due]
			check := func(p promise, right bool, way string) {
				c.check(p, right, way, "%v to %v was paid %d times: %v", due.Amount, due.To, paid, runs)
			}
			switch errand.Kind {
			case "idle payout":
				check(payoutChecksFirst, paid == 0, "it paid a row")
			case "payout":
				check(payoutPaysOnce, paid <= 1, "a row was paid twice")
				check(payoutPaysAll, paid > 0 || !succeeded, "it ended well with a row unpaid")
			case "refund":
				check(refundedOnce, paid == 0 || !isSaleLost, "a sale that was never charged was refunded")
				check(refundedOnce, paid <= 1, "a sale was refunded twice")
				check(refundedOnce, paid > 0 || !succeeded, "it ended well, and refunded nothing")
			case "bill":
				check(oneLayerPays, paid <= 1, "it was paid on both layers")
			}
		}
		// Each has the money and is run again when it says so.
		switch errand.Kind {
		case "payout":
			c.check(payoutPaysAll, succeeded, "it never ended well"+lastCode(errand), "%v", runs)
		case "refund":
			c.check(refundedOnce, succeeded || isSaleLost, "it never ended well"+lastCode(errand), "%v", runs)
		}
	}
}

func lastCode(errand *Errand) string {
	var out printed
	for _, run := range errand.Runs {
		_ = json.Unmarshal([]byte(run.Output), &out) // one that was killed has printed nothing
	}
	return fmt.Sprintf(", and last said %q", string(out.Error.Code))
}
