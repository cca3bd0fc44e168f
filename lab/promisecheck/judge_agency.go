//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// sighting is one ticket at one gate.
type sighting struct {
	gate string
	id   protocol.Hash
}

// agencyCourt holds what barriers did, and what the books say, against each other and the final chain.
type agencyCourt struct {
	*tapCourt
	scansOf map[protocol.Hash][]*Scan
}

func (t *tapCourt) judgeAgency() {
	if t.Agency == nil || len(t.Agency.Scans) == 0 {
		return
	}
	a := &agencyCourt{tapCourt: t, scansOf: map[protocol.Hash][]*Scan{}}
	for i := range a.Agency.Scans {
		scan := &a.Agency.Scans[i]
		a.scansOf[scan.ID] = append(a.scansOf[scan.ID], scan)
	}
	for i := range a.Agency.Scans {
		a.judgeScan(&a.Agency.Scans[i])
	}
	a.judgeOpenings()
	a.judgeOfficeRefunds()
	for i := range a.Agency.Books {
		a.judgeRows(&a.Agency.Books[i])
	}
	lastScan := a.Agency.Scans[len(a.Agency.Scans)-1]
	last := len(a.Agency.Books) - 1
	if a.check(booksAreTrue, last >= 0 && a.Agency.Books[last].Start > lastScan.End, "the books could not be read in the end", "after %v", lastScan.Span) {
		a.judgeClosedBooks(&a.Agency.Books[last])
		a.judgeTotals(&a.Agency.Books[last])
	}
}

func (s *Scan) verdict() string {
	switch {
	case !s.Answered:
		return "nothing"
	case s.AtRisk:
		return "open at risk"
	case s.Open:
		return "open"
	}
	return "shut: " + string(s.Code)
}

func (a *agencyCourt) tellRide(id protocol.Hash) lazy {
	return func() string {
		text := id.String() + ":"
		for _, scan := range a.scansOf[id] {
			text += fmt.Sprintf(" %v %q at %s, %s %s;", scan.Span, scan.Story, scan.Gate, scan.verdict(), a.during(scan.Span))
		}
		return fmt.Sprintf("%s in the end %s", text, a.final.statusAnswers(id))
	}
}

func (a *agencyCourt) openings(id protocol.Hash) (count int) {
	for _, scan := range a.scansOf[id] {
		if scan.Open {
			count++
		}
	}
	return count
}

// afterCrash sets a breach apart from those that had no such cause. It is a breach all the same.
func (a *agencyCourt) afterCrash(id protocol.Hash) string {
	if slices.ContainsFunc(a.scansOf[id], func(scan *Scan) bool { return scan.Killed }) {
		return ", after its gate was killed"
	}
	return ""
}

func (a *agencyCourt) judgeScan(scan *Scan) {
	story := a.tellRide(scan.ID)
	if !scan.Answered && scan.Killed {
		return
	}
	if !a.check(eachScanIsAnswered, scan.Answered && scan.Open == (scan.Code == ""), "it said "+scan.verdict(), "%v", story) {
		return
	}
	charged := a.final.payment(scan.ID) != nil
	switch {
	case scan.Flaw != "":
		a.check(onlyTheFareOpens, scan.Code == scan.Flaw, "a code with "+string(scan.Flaw)+" got "+scan.verdict(), "%v", story)
		a.check(onlyTheFareOpens, !charged, "a code with "+string(scan.Flaw)+" was charged", "%v", story)
	case scan.Story == "commute":
		a.check(honestRiderPasses, scan.Open || scan.Code == gate.KeyLimit && a.ridesAtRisk(scan) >= keyLimitAtGate, "she was told "+scan.verdict()+a.afterLostDisks(Span{End: scan.End}), "%v", story)
	case scan.Story == "broke":
		a.check(riskIsBounded, !scan.Open, "it opened for a rider with less than a fare", "%v", story)
	case !scan.HasPass:
		a.check(riskIsBounded, !scan.AtRisk, "it opened at risk with no pass", "%v", story)
	}
	if scan.Open && scan.HasPass && scan.Story != "cheat" {
		a.check(noHonestFareIsLost, charged, "a ride was never paid"+a.afterLostDisks(Span{Start: scan.Start, End: math.MaxInt64}), "%v", story)
	}
}

// ridesAtRisk counts how often that gate had opened at risk for that rider.
func (a *agencyCourt) ridesAtRisk(scan *Scan) (count int) {
	for _, earlier := range a.Agency.Scans {
		if earlier.AtRisk && earlier.Gate == scan.Gate && earlier.Request.From == scan.Request.From && earlier.Start < scan.Start {
			count++
		}
	}
	return count
}

// judgeOpenings counts how often each order opened each gate, and how often one key rode at risk.
func (a *agencyCourt) judgeOpenings() {
	type passage struct {
		purchase
		gate string // empty for all that had the operator's verdict
	}
	type spree struct {
		key protocol.Key
		cut int
	}
	passages := map[passage]int{}
	sprees := map[spree]int{}
	atRisk := 0
	for _, scan := range a.Agency.Scans {
		if !scan.Open {
			continue
		}
		count := func(place, way string) {
			at := passage{purchaseOf(&scan.Request), place}
			passages[at]++
			a.check(ticketOpensOnce, passages[at] == 1, way+a.afterCrash(scan.ID), "%v", a.tellRide(scan.ID))
		}
		count(scan.Gate, "one order opened a gate twice")
		if !scan.AtRisk {
			count("", "one order was confirmed at two gates")
			continue
		}
		atRisk++
		cut := slices.IndexFunc(a.Agency.LineCuts, func(cut Span) bool { return cut.Start <= scan.Start && scan.End <= cut.End })
		if cut >= 0 && scan.Story == "greedy" {
			at := spree{scan.Request.From, cut}
			sprees[at]++
			a.check(riskIsBounded, sprees[at] <= keyLimitAtGate, "one key rode beyond its limit", "%v", a.tellRide(scan.ID))
		}
	}
	a.remark(honestRiderPasses, "%d scans, of which %d opened at risk", len(a.Agency.Scans), atRisk)
}

// refundsOf returns the office's payments that are numbered as refunds of a ticket.
func (a *agencyCourt) refundsOf(id protocol.Hash) (refunds []*receipt) {
	number := (uint64(id[0])<<24 | uint64(id[1])<<16 | uint64(id[2])<<8 | uint64(id[3])) >> 4
	for _, r := range a.officePayments() {
		if uint64(r.request.Nonce)%(1<<heightShift)/uint64(lastTryMask+1) == number {
			refunds = append(refunds, r)
		}
	}
	return refunds
}

func (a *agencyCourt) officePayments() []*receipt {
	history := cmp.Or(a.final.account(a.Agency.Office), &account{}).history
	return slices.DeleteFunc(slices.Clone(history), func(r *receipt) bool { return r.request.From != a.Agency.Office || r.failure != "" })
}

func (a *agencyCourt) judgeOfficeRefunds() {
	rightful := map[*receipt]bool{}
	keptOut := 0
	for id, scans := range a.scansOf {
		if a.final.effect(id) == nil || a.openings(id) > 0 {
			continue
		}
		keptOut++
		if refunds := a.refundsOf(id); len(refunds) > 0 {
			rightful[refunds[0]] = refunds[0].request.To == scans[0].Request.From && refunds[0].amount == ridePrice
		}
	}
	for _, r := range a.officePayments() {
		a.check(keptOutIsRefunded, rightful[r], "the office paid what it did not owe", "%v to %v, at position %d", r.amount, r.request.To, r.position)
	}
	a.remark(keptOutIsRefunded, "%d were charged and kept out, and %d of them refunded before the run ended", keptOut, len(rightful))
}

// judgeRows checks that no row says more than was true when it was read.
func (a *agencyCourt) judgeRows(books *Books) {
	final := a.tips.ceiling(books.End).Height.Minus(protocol.FinalityDepth)
	for _, row := range books.Rows {
		effect := a.final.effect(row.ID)
		finallyCharged := effect != nil && effect.height <= final
		p := booksAreTrue
		right := len(a.scansOf[row.ID]) > 0 || row.ID == protocol.Hash{} && row.Outcome == "refused"
		switch row.Outcome {
		case "paid", "kept_out": // which of them depends on the gates that have reported so far
			right = right && finallyCharged
		case "refunded":
			p = keptOutIsRefunded
			right = right && finallyCharged && (len(a.refundsOf(row.ID)) > 0 || a.openings(row.ID) == 0 && a.isSetOff(books, row.ID))
		case "owed":
			right = right && effect == nil && a.openings(row.ID) > 0
		case "repaid":
			right = right && effect == nil && a.openings(row.ID) > 0 && a.isSetOff(books, row.ID) // nobody here repays in any other way
		}
		a.check(p, right, "a tap is wrongly "+row.Outcome, "%v: %v", books.Span, a.tellRide(row.ID))
	}
}

// isSetOff reports whether the rider of a ticket has as many rows that are repaid as are refunded with no payment.
func (a *agencyCourt) isSetOff(books *Books, id protocol.Hash) bool {
	var repaid, setOff int
	for _, row := range books.Rows {
		switch scans := a.scansOf[row.ID]; {
		case len(scans) == 0 || scans[0].Request.From != a.scansOf[id][0].Request.From:
		case row.Outcome == "repaid":
			repaid++
		case row.Outcome == "refunded" && len(a.refundsOf(row.ID)) == 0:
			setOff++
		}
	}
	return repaid == setOff
}

// judgeClosedBooks checks that in the end the rows are exactly what the barriers did.
func (a *agencyCourt) judgeClosedBooks(books *Books) {
	rowsAt := map[sighting]int{}
	outcomes := map[protocol.Hash]map[string]int{}
	for _, row := range books.Rows {
		rowsAt[sighting{row.Gate, row.ID}]++
		if outcomes[row.ID] == nil {
			outcomes[row.ID] = map[string]int{}
		}
		outcomes[row.ID][row.Outcome]++
	}
	forged := map[string]int{} // or not codes at all
	for _, name := range a.Agency.Probes {
		forged[name]++
	}
	for _, scans := range a.scansOf {
		for _, scan := range scans {
			if scan.Flaw == protocol.BadSignature {
				forged[scan.Gate]++
			}
		}
	}
	for at, count := range rowsAt {
		if at == (sighting{at.gate, protocol.Hash{}}) {
			a.check(booksAreTrue, count <= forged[at.gate], "a forged code is in the books twice", "%s has %d rows with no ID", at.gate, count)
		}
	}
	for id, scans := range a.scansOf {
		rows := outcomes[id]
		check := func(p promise, right bool, way string) {
			a.check(p, right, way+a.afterCrash(id), "the books have %v of %v", rows, a.tellRide(id))
		}
		shown := map[string]int{}
		answered := map[string]int{}
		for _, scan := range scans {
			if scan.Flaw != protocol.BadSignature { // whose row has no ID
				shown[scan.Gate]++
				if scan.Answered {
					answered[scan.Gate]++
				}
			}
		}
		for _, scan := range scans {
			count := rowsAt[sighting{scan.Gate, id}]
			check(booksAreTrue, count <= shown[scan.Gate], "a tap is in the books twice")
			check(journalsReachTheBooks, count >= answered[scan.Gate], "a tap is not in the books")
		}
		openings := a.openings(id)
		charged := a.final.effect(id) != nil
		check(booksAreTrue, rows["shown_twice"] == max(0, openings-1), "the openings after the first are miscounted")
		switch {
		case openings > 0 && charged:
			check(booksAreTrue, rows["paid"] == 1 || scans[0].Story == "cheat" && rows["unsettled"] == 1, "a ride that was paid is not booked so")
		case openings > 0:
			check(booksAreTrue, rows["owed"]+rows["unsettled"]+rows["repaid"] == 1, "a ride that was not paid is not booked so")
		case charged:
			check(keptOutIsRefunded, rows["paid"] == 0, "a rider who was kept out is booked as having ridden")
		}
	}
}

func (a *agencyCourt) judgeTotals(books *Books) {
	rows := map[string]int{}
	for _, row := range books.Rows {
		rows[row.Outcome]++
	}
	sum := func(count int) BookSum { return BookSum{count, protocol.Amount(count) * ridePrice} }
	want := books.Totals
	want.Taps = len(books.Rows)
	want.Paid = sum(rows["paid"])
	want.Unsettled = sum(rows["unsettled"])
	want.Owed = sum(rows["owed"])
	want.ShownTwice = sum(rows["shown_twice"])
	want.KeptOut = sum(rows["kept_out"] + rows["refunded"])
	want.Refused = rows["refused"] + want.KeptOut.Count
	a.check(booksAreTrue, books.Totals == want, "the totals are not those of the rows", "%+v, and the rows are %v", books.Totals, rows)
	a.remark(booksAreTrue, "%v", rows)
}
