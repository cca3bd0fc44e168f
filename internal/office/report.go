package office

import (
	"slices"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Sum is some fares, and their cents.
type Sum struct {
	Count  int64 `json:"count"`
	Amount int64 `json:"amount"`
}

// Figures account for every tap: Taps is Refused plus the counts of Paid, Unsettled, Owed, Repaid and ShownTwice.
// What has finally reached the payee for them is Paid, Repaid and KeptOut.
type Figures struct {
	Taps       int64 `json:"taps"`
	Refused    int64 `json:"refused"`
	Paid       Sum   `json:"paid"`
	Unsettled  Sum   `json:"unsettled"` // not final yet
	Owed       Sum   `json:"owed"`
	Repaid     Sum   `json:"repaid"`
	ShownTwice Sum   `json:"shownTwice"` // the passages after a ticket's first
	KeptOut    Sum   `json:"keptOut"`    // charged, and no gate opened
	Refunded   Sum   `json:"refunded"`
	Foreign    int64 `json:"foreign"` // records of payments that were never the agency's fare, which are left out
}

type totals struct {
	Figures
	Entered   arrival // the last upload that is in the books
	Lists     uint64  // of fares that are due, ever written
	Untold    int64   // fares
	Converted bool    // to format 2
}

func endsTap(event gate.Event) bool {
	return isOpening(event) || isRefusal(event)
}

func isRefusal(event gate.Event) bool {
	return event == gate.Declined || event == gate.Shut || event == gate.Rejected || event == gate.Unreadable
}

func (t *Figures) count(event gate.Event) {
	if endsTap(event) {
		t.Taps++
	}
	if isRefusal(event) {
		t.Refused++
	}
}

// add counts a fare, or with a sign of -1 takes it out again.
func (t *totals) add(f *fare, sign int64) {
	if f.unplaced {
		return
	}
	add := func(sum *Sum, times uint32) {
		sum.Count += sign * int64(times)
		sum.Amount += sign * int64(times) * int64(f.amount)
	}
	switch f.outcome() {
	case Paid:
		add(&t.Paid, 1)
	case Unsettled:
		add(&t.Unsettled, 1)
		if f.isCutOff() {
			t.Taps += sign
		} else if f.openings == 0 {
			t.Refused -= sign
		}
	case Owed:
		add(&t.Owed, 1)
	case Repaid:
		add(&t.Repaid, 1)
	case Refused:
		t.Refused += sign * int64(min(1, f.openings))
	case KeptOut, Refunded:
		add(&t.KeptOut, 1)
		t.Refused += sign * int64(min(1, f.openings)) // an opening that never reached the barrier
		if f.isCutOff() {
			t.Taps += sign
			t.Refused += sign
		}
	}
	add(&t.ShownTwice, f.furtherRides())
	t.Refused += sign * int64(max(1, f.openings)-1-f.furtherRides())
	if f.untold || f.untraced {
		t.Untold += sign
	}
	if f.inferred {
		t.Taps += sign
	}
	if f.refunded {
		add(&t.Refunded, 1)
	}
}

// Outcome is what has become of a tap.
type Outcome string

// The outcomes, as in [Figures].
const (
	Paid       Outcome = "paid"
	Unsettled  Outcome = "unsettled"
	Owed       Outcome = "owed"
	Repaid     Outcome = "repaid"
	ShownTwice Outcome = "shown_twice"
	Refused    Outcome = "refused"
	KeptOut    Outcome = "kept_out"
	Refunded   Outcome = "refunded"
)

// outcome is that of the fare's first opening or, if it has had none, of its refusals.
func (f *fare) outcome() Outcome {
	switch {
	case f.isKeptOut() && f.refunded:
		return Refunded
	case f.isKeptOut():
		return KeptOut
	case f.openings == 0 && f.untold: // she may have been charged
		return Unsettled
	case f.openings == 0:
		return Refused
	case f.paysForRide():
		return Paid
	case f.isDebt():
		return Owed
	case f.isUnpaid() && f.isRepaid():
		return Repaid
	case f.noRide:
		return Refused
	}
	return Unsettled
}

// Report is the state of the books.
type Report struct {
	Figures
	Height   protocol.Height `json:"height"`
	Entering bool            `json:"entering"`        // journals have arrived that are not in the figures yet
	Gates    int             `json:"gates"`           // enrolled
	Silent   []string        `json:"silent"`          // those whose whole journal has not come for 1,800 blocks, or since the start
	Stuck    []string        `json:"stuck,omitempty"` // the duties that keep failing, each with why
}

// Report does no I/O.
func (o *Office) Report() Report {
	o.intake.mu.Lock()
	arrived := o.intake.last
	o.intake.mu.Unlock()
	totals := o.books.summary()
	gates := o.config.Gates()
	report := Report{Figures: totals.Figures, Height: o.Height(), Entering: totals.Entered < arrived, Gates: len(gates), Silent: []string{}}
	for duty, why := range o.stuck() {
		report.Stuck = append(report.Stuck, duty+": "+why)
	}
	slices.Sort(report.Stuck)
	for name, height := range o.books.heardFrom(gates) {
		if height == 0 || height+seldom < report.Height {
			report.Silent = append(report.Silent, name)
		}
	}
	unheard, _ := o.unheardGates()
	for _, key := range unheard {
		report.Silent = append(report.Silent, gates[key])
	}
	slices.Sort(report.Silent)
	report.Silent = slices.Compact(report.Silent)
	return report
}
