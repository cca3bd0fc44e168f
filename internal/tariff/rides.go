package tariff

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Gates see less than a leg: a bus knows no stop, a station no route, and she may not tap out.
// Whatever they do not say, or say in names that the feed lacks, is taken to be the dearest that it could have been.

// Rules is the version of the rules by which this package prices. It changes whenever a price would.
const Rules = 1

// maxGuesses bounds those that a tariff remembers.
const maxGuesses = 1 << 16

// Sighting is what gates have seen of one leg. Any name may be empty.
type Sighting struct {
	Line               string // a route, or else a network
	From, To           string
	Departure, Arrival time.Time
}

// Ride is a sighting that has a fare.
type Ride struct {
	leg
	Alone     protocol.Amount // what it costs with no transfer or cap
	NeedsExit bool            // it has none, and one could have changed her price

	// With no exit she might gain a transfer that the true one would not give. So such a ride has none, and nor has one at a published price.
	isApart bool
}

// Network returns the ID of the ride's, which may be empty.
func (r *Ride) Network() string { return r.route.network }

// Operator returns the ID of the agency that runs a ride.
func (t *Tariff) Operator(r *Ride) string { return cmp.Or(r.route.agency, t.network.operator) }

// kinds has one of each kind of stop and route that the fares can tell apart.
type kinds struct {
	stops     []*stop // with no names
	routes    []*route
	ofNetwork map[string][]*route
	clocks    []*stop // one in each time zone

	mu      sync.RWMutex
	guesses map[question]guess
}

// question has nil, or an empty network, for what is not known.
type question struct {
	category, network string
	route             *route
	from, to          *stop
	timeframes        string // which of them hold at each end
}

type guess struct {
	route       *route
	from, to    *stop
	least, most cents
	links       string
	linksDiffer bool // from one exit to another
}

func (g *guess) dependsOnExit() bool { return g.least < g.most || g.linksDiffer }

func (t *Tariff) findKinds() {
	k := &t.kinds
	k.ofNetwork = map[string][]*route{}
	k.guesses = map[question]guess{}
	seen := set{}
	isNew := func(what ...any) bool {
		name := fmt.Sprintf("%q", what)
		defer func() { seen[name] = true }()
		return !seen[name]
	}
	for _, id := range slices.Sorted(maps.Keys(t.network.stops)) {
		s := t.network.stops[id]
		if isNew("stop", t.fares.placeOf(s), s.zone.String()) {
			k.stops = append(k.stops, &stop{fareZone: s.fareZone, areas: s.areas, zone: s.zone})
		}
		if station := t.network.stops[s.station]; s.isPlatform && station != nil && station != s && isNew("platform", station.id, t.fares.placeOf(s)) {
			station.platforms = append(station.platforms, &stop{id: station.id, station: station.station, fareZone: s.fareZone, areas: s.areas, zone: station.zone})
		}
		if isNew("clock", s.zone.String()) {
			k.clocks = append(k.clocks, s)
		}
	}
	if len(k.stops) == 0 {
		k.stops = []*stop{{zone: t.network.zone}}
		k.clocks = k.stops
	}
	for _, id := range slices.Sorted(maps.Keys(t.network.routes)) {
		if r := t.network.routes[id]; t.fares.tellsApart(id) || isNew("route", r.network, r.agency) {
			k.routes = append(k.routes, r)
			k.ofNetwork[r.network] = append(k.ofNetwork[r.network], r)
		}
	}
}

// EntryCharge is at least the dearest fare of one leg, the price of a missing exit, and a cent.
func (t *Tariff) EntryCharge() protocol.Amount {
	most := max(1, t.fares.dearest(t.riderOf("")))
	for _, c := range t.missingExits {
		most = max(most, c.amount)
	}
	return protocol.Amount(most)
}

// riderOf may also pay what a rider with no concession does. A category that the feed lacks gets nothing more.
func (t *Tariff) riderOf(category string) *rider {
	if category == "" {
		return &rider{categories: t.usual, isAtGates: true}
	}
	return &rider{categories: append([]string{category}, t.usual...), isAtGates: true}
}

// Ride returns the dearest that a sighting can have been, and false if nothing like it has a fare.
func (t *Tariff) Ride(category string, seen Sighting) (Ride, bool) {
	q := question{category: category, route: t.network.routes[seen.Line], from: t.network.stops[seen.From], to: t.network.stops[seen.To]}
	if q.route == nil && len(t.kinds.ofNetwork[seen.Line]) > 0 {
		q.network = seen.Line
	}
	ride := t.rideOf(q, seen.Departure, seen.Arrival)
	return ride, ride.route != nil
}

func (t *Tariff) rideOf(q question, departure, arrival time.Time) Ride {
	ride := Ride{leg: leg{departure: departure, arrival: arrival}}
	if ride.arrival.Before(ride.departure) {
		ride.arrival = ride.departure
	}
	q.timeframes = t.timeframesAt(ride.departure, ride.arrival)
	g := t.guess(q, ride.leg)
	if g.route == nil && q.to != nil { // no fare leads there
		q.to = nil
		g = t.guess(q, ride.leg)
	}
	ride.route = g.route
	ride.from = g.from
	ride.to = g.to
	ride.Alone = protocol.Amount(max(0, g.most))
	ride.NeedsExit = q.to == nil && g.route != nil && g.dependsOnExit()
	ride.isApart = ride.NeedsExit && g.linksDiffer
	if ride.NeedsExit && ride.Alone > 0 && len(t.missingExits) > 0 {
		if published := t.missingExit(t.riderOf(q.category), g.route.network); published > 0 {
			ride.Alone = protocol.Amount(published)
			ride.isApart = true
		}
	}
	return ride
}

func (t *Tariff) timeframesAt(times ...time.Time) string {
	var holding []byte
	for _, group := range t.fares.timeframes() {
		for _, clock := range t.kinds.clocks {
			var bits byte
			for i, at := range times {
				if group.admit(at, clock) {
					bits |= 1 << i
				}
			}
			holding = append(holding, bits)
		}
	}
	return string(holding)
}

func (t *Tariff) guess(q question, timed leg) guess {
	k := &t.kinds
	k.mu.RLock()
	best, isKnown := k.guesses[q]
	k.mu.RUnlock()
	if isKnown {
		return best
	}
	who := t.riderOf(q.category)
	for _, timed.route = range k.routesFor(q) {
		for _, timed.from = range k.stopsFor(q.from) {
			if g := t.guessExit(timed, who, k.stopsFor(q.to)); g.route != nil && (best.route == nil || g.most > best.most) {
				best = g
			}
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.guesses) == maxGuesses {
		clear(k.guesses)
	}
	k.guesses[q] = best
	return best
}

func (t *Tariff) guessExit(l leg, who *rider, exits []*stop) guess {
	g := guess{from: l.from, least: maxPrice}
	for _, l.to = range exits {
		added, hasFare := t.fares.cheapest([]leg{l}, who)
		if !hasFare {
			continue
		}
		g.least = min(g.least, added[0])
		if len(exits) > 1 && !g.linksDiffer {
			links := t.fares.linksOf(&l, who)
			g.linksDiffer = g.route != nil && links != g.links
			g.links = links
		}
		if g.route == nil || added[0] > g.most {
			g.route = l.route
			g.to = l.to
			g.most = added[0]
		}
	}
	return g
}

func (k *kinds) routesFor(q question) []*route {
	switch {
	case q.route != nil:
		return []*route{q.route}
	case q.network != "":
		return k.ofNetwork[q.network]
	}
	return k.routes
}

func (k *kinds) stopsFor(known *stop) []*stop {
	switch {
	case known == nil:
		return k.stops
	case len(known.platforms) > 0:
		return known.platforms
	}
	return []*stop{known}
}

// IsOnePlace reports whether the feed has a stop, and it is not a station whose platforms are in different zones or areas.
func (t *Tariff) IsOnePlace(id string) bool {
	s := t.network.stops[id]
	return s != nil && len(s.platforms) <= 1
}

// Fares returns what each of one rider's rides, in order, adds to the lowest total. No cap applies.
func (t *Tariff) Fares(category string, rides []Ride) []protocol.Amount {
	fares := make([]protocol.Amount, 0, len(rides))
	for {
		apart := slices.IndexFunc(rides, func(r Ride) bool { return r.isApart })
		if apart < 0 {
			return append(fares, t.faresTogether(category, rides)...)
		}
		fares = append(append(fares, t.faresTogether(category, rides[:apart])...), rides[apart].Alone)
		rides = rides[apart+1:]
	}
}

func (t *Tariff) faresTogether(category string, rides []Ride) []protocol.Amount {
	legs := make([]leg, len(rides))
	for i := range rides {
		legs[i] = rides[i].leg
	}
	added, hasFare := t.fares.cheapest(legs, t.riderOf(category))
	if !hasFare && len(rides) > 1 { // the feed joins some that have no fare together
		return t.faresApart(category, rides)
	}
	settleDiscounts(added)
	fares := make([]protocol.Amount, len(rides))
	for i := range added {
		fares[i] = protocol.Amount(added[i])
	}
	return fares
}

// faresApart cuts at the longest wait near the middle, so that only the journey at fault is likely to lose a transfer.
func (t *Tariff) faresApart(category string, rides []Ride) []protocol.Amount {
	wait := func(i int) time.Duration { return rides[i].departure.Sub(rides[i-1].arrival) }
	margin := max(1, len(rides)/8)
	cut := margin
	for i := cut; i <= len(rides)-margin; i++ {
		if wait(i) > wait(cut) {
			cut = i
		}
	}
	return append(t.faresTogether(category, rides[:cut]), t.faresTogether(category, rides[cut:])...)
}

// Cap returns as much of a ride's fare as every cap leaves room for, and counts it.
func (t *Tariff) Cap(spent *Spending, category string, r *Ride, fare protocol.Amount) protocol.Amount {
	return protocol.Amount(spent.charge(t, t.riderOf(category), &r.leg, cents(fare)))
}

// IsCapped reports whether she has reached a cap that covers a network.
func (t *Tariff) IsCapped(spent *Spending, category, network string, at time.Time) bool {
	return spent.room(t, t.riderOf(category), network, at) == 0
}

// IsFreeTransfer reports whether, after some rides, any one more on a network would cost her nothing, however long it took.
func (t *Tariff) IsFreeTransfer(category string, before []Ride, network string, at time.Time) bool {
	who := t.riderOf(category)
	legs := make([]leg, 0, len(before)+1)
	for i := range before {
		legs = append(legs, before[i].leg)
		if before[i].isApart {
			legs = legs[:0]
		}
	}
	total := func(legs []leg) (sum cents, hasFare bool) {
		added, hasFare := t.fares.cheapest(legs, who)
		for _, amount := range added {
			sum += amount
		}
		return sum, hasFare
	}
	paid, _ := total(legs)
	hasAny := false
	for _, route := range t.kinds.ofNetwork[network] {
		for _, from := range t.kinds.stops {
			// The dearest exit stands for all, unless the ride is apart, as it then is until her exit is reported.
			q := question{category: category, route: route, from: from}
			next := t.rideOf(q, at, at.Add(longestChange))
			if next.isApart || t.rideOf(q, at, at).isApart {
				return false
			}
			if next.route == nil {
				continue
			}
			sum, hasFare := total(append(legs, next.leg))
			if sum > paid {
				return false
			}
			hasAny = hasAny || hasFare
		}
	}
	return hasAny
}

// Named is one of a feed's IDs, and what people call it.
type Named struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// Networks returns those that have a route, in order. One has an empty ID if some route is in none.
func (t *Tariff) Networks() []Named { return named(t.kinds.ofNetwork, t.network.networkNames) }

// Categories returns those of riders, in order.
func (t *Tariff) Categories() []Named { return named(t.categories, t.categoryNames) }

func named[V any](ids map[string]V, names map[string]string) (all []Named) {
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		all = append(all, Named{id, cmp.Or(names[id], id)})
	}
	return all
}

// Stops returns the stations, and the stops that are in none, in order.
func (t *Tariff) Stops() (all []Named) {
	for _, id := range slices.Sorted(maps.Keys(t.network.stops)) {
		if s := t.network.stops[id]; s.station == id {
			all = append(all, Named{id, cmp.Or(s.name, id)})
		}
	}
	return all
}

// StopName returns what people call a stop, or nothing if the feed lacks it.
func (t *Tariff) StopName(id string) string {
	if s := t.network.stops[id]; s != nil {
		return cmp.Or(s.name, id)
	}
	return ""
}

// LineName is StopName for a route or a network.
func (t *Tariff) LineName(id string) string {
	if r := t.network.routes[id]; r != nil {
		return cmp.Or(r.name, id)
	}
	if len(t.kinds.ofNetwork[id]) > 0 {
		return cmp.Or(t.network.networkNames[id], id)
	}
	return ""
}

// Zone returns the agency's time zone.
func (t *Tariff) Zone() *time.Location { return t.network.zone }
