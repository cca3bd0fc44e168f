package gate

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// changeTerms has the office sign a new file, and returns what a phone reads in it.
func (w *world) changeTerms(overlap time.Duration, change func(*Agency)) *Agency {
	next := *w.agency
	next.Serial++
	change(&next)
	next.Succeed(w.agency, time.Now(), overlap)
	w.with(func() { w.agency = &next })
	return must(ParseAgency(must(w.File(w.Context()))))
}

func (g *running) expectOfPhone(file *Agency, rider int, want protocol.Code) {
	g.w.Helper()
	r := g.w.ride(rider, func(p *protocol.Request) {
		p.To = file.Payee
		p.Amount = file.Fare
	})
	code := NewRideCode(r.chain, r.payer, r.ticket, time.Now(), r.pass)
	code.Notice = file.Notice
	if verdict := g.Offer(code.Text(r.chain)); verdict.Code != want {
		g.w.Fatalf("the gate says %+v, want %q", verdict, want)
	}
}

func TestAChangeOfTermsShutsNobodyOutWhicheverIsBehind(t *testing.T) {
	for _, c := range []struct {
		change  func(*Agency)
		refusal protocol.Code
	}{
		{func(a *Agency) { a.Fare = 3_00 }, WrongFare},
		{func(a *Agency) { a.Fare = 1_00 }, WrongFare},
		{func(a *Agency) { a.Payee = named("carol").Key() }, WrongPayee},
	} {
		inWorld(t, func(w *world) {
			const overlap = 2 * time.Hour
			g := w.newGate()
			old := w.agency
			_ = g.stop() // so that it hears nothing
			changed := w.changeTerms(overlap, c.change)
			g.expectOfPhone(changed, 0, "")
			forged := *changed
			forged.Fare--
			g.expectOfPhone(&forged, 0, c.refusal)

			w.changeTerms(overlap, func(*Agency) {}) // the office restarts
			g = w.newGate()
			time.Sleep(overlap - time.Minute)
			g.expectOfPhone(old, 1, "")
			time.Sleep(2 * time.Minute)
			g.expectOfPhone(old, 2, c.refusal)

			w.changeTerms(0, func(a *Agency) { a.Fare = 9_00 })
			time.Sleep(time.Minute)
			g.expectOfPhone(changed, 3, WrongFare) // its notice is of an earlier file
		})
	}
}
