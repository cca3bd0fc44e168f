package tariff

import (
	"io/fs"
	"time"
)

// spendingCap is the most that a category of rider pays on a network in a period. An empty name stands for all.
type spendingCap struct {
	category, network string
	period            func(local time.Time) date // which names the period that a time is in
	amount            cents
}

var periods = map[string]func(time.Time) date{
	"day":   dateOf,
	"week":  func(t time.Time) date { return dateOf(t.AddDate(0, 0, -(int(t.Weekday())+6)%7)) },
	"month": func(t time.Time) date { return dateOf(t) / 100 },
}

func (t *Tariff) readCaps(feed fs.FS) error {
	networks := set{}
	for _, r := range t.network.routes {
		networks[r.network] = true
	}
	return table{file: "caps.csv", required: "period amount currency", optional: "rider_category_id network_id"}.read(feed, func(r *row) {
		t.takeCurrency(r, "currency")
		period := periods[r.text("period")]
		if period == nil {
			r.refuse("period is %q, and must be day, week or month", r.text("period"))
		}
		t.caps = append(t.caps, spendingCap{
			category: among(r, "rider_category_id", t.categories),
			network:  among(r, "network_id", networks),
			period:   period,
			amount:   r.price("amount"),
		})
	})
}

// meters counts what one rider has paid towards each of her caps. It is given her legs in order.
type meters struct {
	zone *time.Location
	each []meter
}

type meter struct {
	*spendingCap
	current date
	paid    cents // in the current period: 0 <= paid <= amount
}

func (t *Tariff) metersFor(who *rider) *meters {
	m := &meters{zone: t.network.zone}
	for i := range t.caps {
		if who.isIn(t.caps[i].category) {
			m.each = append(m.each, meter{spendingCap: &t.caps[i]})
		}
	}
	return m
}

// charge returns as much of a leg's fare as every cap leaves room for, and counts it.
func (m *meters) charge(l *leg, fare cents) cents {
	var running []*meter
	for i := range m.each {
		meter := &m.each[i]
		if meter.network != "" && meter.network != l.route.network {
			continue
		}
		if period := meter.period(l.departure.In(m.zone)); period != meter.current {
			meter.current = period
			meter.paid = 0
		}
		fare = min(fare, meter.amount-meter.paid)
		running = append(running, meter)
	}
	for _, meter := range running {
		meter.paid += fare
	}
	return fare
}
