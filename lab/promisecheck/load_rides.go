//go:build linux

package main

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/lab/hosts"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ride is a ticket on a phone.
type ride struct {
	Scan
	rider *person
}

// rideStories go in turn, so that a short run has each.
var rideStories = []func(*world, *rand.Rand, *person){
	(*world).commute, (*world).rideTwice, (*world).commute, (*world).rideAtTwoGates, (*world).commute, (*world).rideOnAnotherTry,
	(*world).commute, (*world).rideWithFlaw, (*world).commute, (*world).rideBroke, (*world).commute, (*world).rideWithNoPass,
}

func (w *world) startRides() {
	a := w.agency
	a.rides.Go(func() {
		random := w.random(51)
		for turn := 0; w.awaitBlocks(w.loading, 1); turn++ {
			own := split(random)
			a.rides.Go(func() { rideStories[turn%len(rideStories)](w, own, a.commuters[turn%len(a.commuters)]) })
		}
	})
	a.rides.Go(w.spoilLine)
	a.rides.Go(func() {
		for w.awaitBlocks(w.loading, 20) {
			w.readBooks()
		}
	})
}

// spoilLine parts the last gate from the gateways again and again, so that every run has rides at the agency's risk.
// Every other time only the answers are lost.
func (w *world) spoilLine() {
	a := w.agency
	random := w.random(52)
	remote := a.turnstiles[len(a.turnstiles)-1]
	for turn := 0; w.awaitBlocks(w.loading, 10+random.IntN(60)); turn++ {
		heal := w.cut(bothWays(hostsOf(w.gateways...), []string{remote.host.Address})[:1+turn%2]...)
		start := w.now()
		w.show(remote, w.newShortRide(random))
		if turn < len(a.greedy) {
			for range keyLimitAtGate + 2 {
				w.show(remote, w.newRide("greedy", random, a.greedy[turn]))
			}
			w.cheat(random, remote, a.cheats[turn])
		}
		w.show(remote, w.newRide("broke", random, pick(random, a.broke)))
		w.awaitBlocks(w.loading, 10+random.IntN(40))
		w.note(func(r *Record) { r.Agency.LineCuts = append(r.Agency.LineCuts, w.since(start)) })
		heal()
	}
}

func (w *world) newRide(story string, random *rand.Rand, rider *person) ride {
	request := protocol.Request{
		Kind: protocol.KindPay, To: w.agency.payee.Key(), Amount: ridePrice, Nonce: w.drawOrder(random, w.tip()).Try(0), Expiry: w.tip() + protocol.RideLifetime,
	}
	return ride{rider: rider, Scan: Scan{Story: story, Request: request, HasPass: true}}
}

// newShortRide has no pass, so it can be charged and kept out, and it expires soon enough for the office to refund it.
func (w *world) newShortRide(random *rand.Rand) ride {
	r := w.newRide("no pass", random, pick(random, w.agency.visitors))
	r.HasPass = false
	r.Request.Expiry = w.tip() + protocol.FinalityDepth
	return r
}

func (w *world) show(t *turnstile, r ride) Scan {
	t.mu.Lock()
	defer t.mu.Unlock()
	return w.showAlone(t, r)
}

// showAlone signs a ride's code, shows it at a gate that the caller holds, and records the verdict.
func (w *world) showAlone(t *turnstile, r ride) Scan {
	scan := r.Scan
	scan.Gate = t.name
	scan.Request.Sign(w.chain, r.rider.Signer)
	scan.ID = scan.Request.ID(w.chain)
	shownAt := time.Now()
	if scan.Flaw == gate.StaleCode {
		shownAt = shownAt.Add(-31 * time.Second)
	}
	code := gate.NewRideCode(w.chain, r.rider.Signer, protocol.NewTicket(w.chain, r.rider.Signer, &scan.Request), shownAt, nil)
	if scan.HasPass {
		code.Pass = w.agency.passes[r.rider.Key()]
	}
	if scan.Flaw == protocol.BadSignature {
		code.Time = code.Time.Add(time.Second)
	}
	start := w.now()
	verdict, answered := t.scan(code.Text(w.chain))
	scan.Span = w.since(start)
	scan.Answered = answered
	scan.Open = verdict.Open
	scan.AtRisk = verdict.AtRisk
	scan.Code = verdict.Code
	w.note(func(r *Record) { r.Agency.Scans = append(r.Agency.Scans, scan) })
	return scan
}

func (w *world) commute(random *rand.Rand, rider *person) {
	w.show(pick(random, w.agency.turnstiles), w.newRide("commute", random, rider))
}

// rideTwice shows a ticket again, at once or long after, where it was used and then anywhere.
func (w *world) rideTwice(random *rand.Rand, rider *person) {
	t := pick(random, w.agency.turnstiles)
	r := w.newRide("commute", random, rider)
	w.show(t, r)
	w.awaitBlocks(w.loading, pick(random, []int{0, random.IntN(200)}))
	r.Story = "again"
	w.show(t, r)
	w.show(pick(random, w.agency.turnstiles), r)
}

func (w *world) rideAtTwoGates(random *rand.Rand, rider *person) {
	r := w.newRide("two gates", random, rider)
	gates := random.Perm(turnstileCount)
	together(func() { w.show(w.agency.turnstiles[gates[0]], r) }, func() { w.show(w.agency.turnstiles[gates[1]], r) })
}

func (w *world) rideOnAnotherTry(random *rand.Rand, rider *person) {
	t := pick(random, w.agency.turnstiles)
	r := w.newRide("commute", random, rider)
	if w.show(t, r).Open {
		r.Story = "another try"
		r.Request.Nonce++
		w.show(t, r)
	}
}

func (w *world) rideWithFlaw(random *rand.Rand, rider *person) {
	r := w.newRide("flawed", random, rider)
	r.Flaw = pick(random, []protocol.Code{gate.WrongFare, gate.WrongPayee, gate.StaleCode, protocol.BadSignature})
	switch r.Flaw {
	case gate.WrongFare:
		r.Request.Amount = pick(random, []protocol.Amount{ridePrice - 1, ridePrice + 1})
	case gate.WrongPayee:
		r.Request.To = pick(random, w.vendors).Key()
	}
	w.show(pick(random, w.agency.turnstiles), r)
}

func (w *world) rideBroke(random *rand.Rand, _ *person) {
	r := w.newRide("broke", random, pick(random, w.agency.broke))
	for range 2 {
		w.show(pick(random, w.agency.turnstiles), r)
	}
}

func (w *world) rideWithNoPass(random *rand.Rand, _ *person) {
	w.show(pick(random, w.agency.turnstiles), w.newShortRide(random))
}

// cheat rides at the agency's risk, and closes the order with another payment before the gate can settle.
func (w *world) cheat(random *rand.Rand, t *turnstile, rider *person) {
	rival := w.show(t, w.newRide("cheat", random, rider)).Request
	rival.To = pick(random, w.vendors).Key()
	w.tap(pick(random, w.gates), collectOf(w.sign("nonce race", rider, rival)))
}

// gateHosts returns the addresses of the gates, and of the recorder, which plays many more.
func (w *world) gateHosts() []string {
	list := []string{hosts.Own}
	if w.agency != nil {
		for _, t := range w.agency.turnstiles {
			list = append(list, t.host.Address)
		}
	}
	return list
}
