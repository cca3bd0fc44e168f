// Package tariff prices a rider's travel by an agency's GTFS fares, version 2 or 1, and its caps.
// docs/tariffs.md has the rules, and journal/decisions/582 what was chosen where GTFS is silent.
package tariff

import (
	"cmp"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// MaxLegs is the most that one call prices.
	MaxLegs = 5000
	// longestChange ends a journey. GTFS states its rules for one journey, and a rider's month holds many. So a
	// transfer or join with no time limit of its own applies only if she leaves within so long of arriving.
	longestChange = 2 * time.Hour
)

// Tariff is a feed's fares. It does not change, so any number of goroutines may use it.
type Tariff struct {
	Currency string    // ISO 4217
	Start    time.Time // of its first day, if the feed names one

	network    *network
	fares      fares
	categories set      // each that a rider may have
	usual      []string // those of a rider who has none
	media      set

	caps         []spendingCap
	missingExits []charge
	passes       []Pass

	categoryNames map[string]string
	kinds         kinds
}

// fares is one version's rules.
type fares interface {
	// cheapest returns what each leg adds to the lowest total, and false if some leg has no fare.
	cheapest(legs []leg, who *rider) ([]cents, bool)
	// dearest is at least what any leg costs by itself.
	dearest(usual *rider) cents
	// tellsApart reports whether some fare names a route.
	tellsApart(route string) bool
	// placeOf is the same for two stops if no fare can tell them apart.
	placeOf(*stop) string
	// linksOf is the same for two legs that differ only in their exits, if no transfer or through fare can tell them apart.
	linksOf(*leg, *rider) string
	timeframes() []timeframes
}

// Rider is who travels.
type Rider struct {
	Category string   // empty for the feed's default
	Media    []string // that she may use; empty for any
	AtGates  bool     // each leg is a passage between two gates, and no trip planner has made a journey of them
}

// rider is a [Rider] whose default has been filled in.
type rider struct {
	categories, media []string
	isAtGates         bool
}

func (r *rider) isIn(category string) bool {
	return category == "" || slices.Contains(r.categories, category)
}

func (r *rider) mayUse(medium string) bool {
	return medium == "" || len(r.media) == 0 || slices.Contains(r.media, medium)
}

// Leg is one ride, from an entry to an exit. Its names are the feed's IDs.
type Leg struct {
	Route, From, To    string
	Departure, Arrival time.Time
}

// Price is what some travel costs.
type Price struct {
	Known   bool // false if some leg has no fare for this rider. There is then nothing else
	Total   protocol.Amount
	Charges []Charge // in order of departure
}

// Charge is one leg's part of a price.
type Charge struct {
	Leg
	Amount protocol.Amount
	Capped bool // a cap lowered it
}

// fareFiles are the files that begin with "fare_" and are understood.
var fareFiles = strings.Fields(`fare_attributes.txt fare_rules.txt fare_rider_categories.txt fare_media.txt
	fare_products.txt fare_leg_rules.txt fare_leg_join_rules.txt fare_transfer_rules.txt`)

// Read reads a feed, from a directory or a zip file. It refuses whatever could change a price and is not understood.
func Read(feed fs.FS) (*Tariff, error) {
	feed, err := findFolder(feed)
	if err != nil {
		return nil, err
	}
	t := &Tariff{categories: set{}, media: set{}, categoryNames: map[string]string{}}
	t.network, err = readNetwork(feed)
	if err != nil {
		return nil, err
	}
	readings := []reading{
		{table{file: "rider_categories.txt", required: "rider_category_id", optional: anyColumn}, func(r *row) {
			t.categories[r.id("rider_category_id")] = true
			t.categoryNames[r.id("rider_category_id")] = cmp.Or(r.text("rider_category_name"), r.text("rider_category_description"))
			if r.flag("is_default_fare_category") {
				t.usual = append(t.usual, r.id("rider_category_id"))
			}
		}},
		{table{file: "feed_info.txt", optional: anyColumn}, func(r *row) {
			if r.text("feed_start_date") != "" {
				day := int(r.date("feed_start_date"))
				t.Start = StartOfDay(time.Date(day/1_00_00, time.Month(day/1_00%100), day%100, 0, 0, 0, 0, time.UTC), t.network.zone)
			}
		}},
		{table{file: "fare_media.txt", required: "fare_media_id", optional: anyColumn}, func(r *row) { t.media[r.id("fare_media_id")] = true }},
	}
	present, _ := fs.Glob(feed, "fare_*.txt") // the pattern is sound
	for _, file := range present {
		if !slices.Contains(fareFiles, file) {
			readings = append(readings, reading{table{file: file, optional: anyColumn}, func(r *row) {
				r.refuse("this file is not understood, and could change a price")
			}})
		}
	}
	if err := readTables(feed, readings...); err != nil {
		return nil, err
	}
	for _, version := range []func(fs.FS) (fares, error){t.readVersion2, t.readVersion1} {
		t.fares, err = version(feed)
		if err != nil {
			return nil, err
		}
		if t.fares != nil {
			t.findKinds()
			return t, t.readTerms(feed)
		}
	}
	return nil, protocol.Malformed.With("the feed has no fares: it needs a fare_leg_rules.txt or a fare_attributes.txt")
}

// takeCurrency holds a feed to one currency, since the chain has one.
func (t *Tariff) takeCurrency(r *row, column string) {
	currency := strings.ToUpper(r.id(column))
	t.Currency = cmp.Or(t.Currency, currency)
	switch {
	case len(currency) != 3 || strings.Trim(currency, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") != "":
		r.refuse("%s is %q, and must be a code such as USD", column, r.text(column))
	case currency != t.Currency:
		r.refuse("%s is %s, and an earlier price is in %s: a tariff has one currency", column, currency, t.Currency)
	}
}

// Price returns what a rider owes for all these legs, starting with no history. Their order, and any repeats, make no difference.
func (t *Tariff) Price(who Rider, travel []Leg) (Price, error) {
	if len(travel) > MaxLegs {
		return Price{}, protocol.TooLarge.With("there are %d legs, and at most %d are priced together", len(travel), MaxLegs)
	}
	r, err := t.findRider(who)
	if err != nil {
		return Price{}, err
	}
	travel = slices.Clone(travel)
	slices.SortFunc(travel, compareLegs)
	travel = slices.CompactFunc(travel, func(a, b Leg) bool { return compareLegs(a, b) == 0 })
	legs := make([]leg, len(travel))
	for i := range travel {
		legs[i], err = t.network.find(travel[i])
		if err != nil {
			return Price{}, err
		}
	}
	added, known := t.fares.cheapest(legs, r)
	if !known {
		return Price{}, nil
	}
	settleDiscounts(added)
	price := Price{Known: true, Charges: make([]Charge, len(legs))}
	var spent Spending
	for i := range legs {
		amount := spent.charge(t, r, &legs[i], added[i])
		price.Charges[i] = Charge{Leg: travel[i], Amount: protocol.Amount(amount), Capped: amount < added[i]}
		price.Total += protocol.Amount(amount)
	}
	return price, nil
}

func (t *Tariff) findRider(who Rider) (*rider, error) {
	for _, medium := range who.Media {
		if !t.media[medium] && len(t.media) > 0 {
			return nil, unlisted("fare medium", medium)
		}
	}
	switch {
	case who.Category != "" && !t.categories[who.Category]:
		return nil, unlisted("rider category", who.Category)
	case who.AtGates:
		return t.riderOf(who.Category), nil
	case who.Category == "":
		return &rider{categories: t.usual, media: who.Media}, nil
	}
	return &rider{categories: []string{who.Category}, media: who.Media}, nil
}

func compareLegs(a, b Leg) int {
	return cmp.Or(a.Departure.Compare(b.Departure), a.Arrival.Compare(b.Arrival), cmp.Compare(a.Route, b.Route), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}

// settleDiscounts takes what a leg gives back off the legs before it, so that none is negative.
func settleDiscounts(added []cents) {
	var owed cents
	for i := range slices.Backward(added) {
		sum := added[i] + owed
		added[i] = max(0, sum)
		owed = min(0, sum)
	}
}

// continues reports whether the second leg is a change within one journey.
func continues(before, after *leg) bool {
	return after.departure.Sub(before.arrival) <= longestChange
}
