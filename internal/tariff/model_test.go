package tariff

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// modelRule is a transfer between two of the town's groups, in cents and minutes.
type modelRule struct {
	from, to                            string
	count, limit, limitType, kind, cost int
}

var (
	modelGroups = map[string]string{"bus": "street", "rail": "rail"}
	modelFares  = map[string]int{"street": 200, "rail": 350}
)

// lowestByTryingAll prices legs[next:] in every way, given that her present run of transfers began at a leg.
func lowestByTryingAll(rules []modelRule, legs []Leg, began, next int) int {
	if next == len(legs) {
		return 0
	}
	group := func(i int) string { return modelGroups[legs[i].Route] }
	lowest := modelFares[group(next)] + lowestByTryingAll(rules, legs, next, next+1)
	if next == 0 {
		return lowest
	}
	first := next - 1
	for first > began && group(first-1) == group(next) && group(first) == group(next) {
		first--
	}
	starts := []time.Time{legs[first].Departure, legs[first].Departure, legs[first].Arrival, legs[first].Arrival}
	stops := []time.Time{legs[next].Arrival, legs[next].Departure, legs[next].Departure, legs[next].Arrival}
	fitting := slices.DeleteFunc(slices.Clone(rules), func(r modelRule) bool {
		late := stops[r.limitType].Sub(starts[r.limitType]) > time.Duration(r.limit)*time.Minute
		if r.limit == 0 {
			late = legs[next].Departure.Sub(legs[next-1].Arrival) > 2*time.Hour
		}
		return late || r.from != group(next-1) || r.to != group(next) || r.count < next-first
	})
	for _, r := range fitting {
		if slices.ContainsFunc(fitting, func(other modelRule) bool { return other.count < r.count }) {
			continue
		}
		cost := r.cost
		if r.kind == 1 {
			cost += modelFares[group(next)]
		}
		if r.kind == 2 && began == next-1 {
			cost -= modelFares[group(began)]
		}
		lowest = min(lowest, cost+lowestByTryingAll(rules, legs, began, next+1))
	}
	return lowest
}

func randomRules(random *rand.Rand) (rules []modelRule, feed files) {
	products := map[int]string{0: "", 50: "extra", 350: "two"}
	rows := ""
	for range random.IntN(7) {
		r := modelRule{
			from: []string{"street", "rail"}[random.IntN(2)], to: []string{"street", "rail"}[random.IntN(2)], count: math.MaxInt32,
			limit: 30 * random.IntN(5), limitType: random.IntN(4), kind: random.IntN(3), cost: []int{0, 50, 350}[random.IntN(3)],
		}
		count := ""
		limit := ","
		if r.from == r.to && random.IntN(2) == 0 {
			r.count = 1 + random.IntN(3)
			count = fmt.Sprint(r.count)
		}
		if r.limit > 0 {
			limit = fmt.Sprintf("%d,%d", 60*r.limit, r.limitType)
		}
		rules = append(rules, r)
		rows += fmt.Sprintf(" %s,%s,%s,%s,%d,%s", r.from, r.to, count, limit, r.kind, products[r.cost])
	}
	return rules, town.with(transfers(rows))
}

func randomLegs(random *rand.Rand, count int) (legs []Leg) {
	now := time.Date(2027, 1, 4, 23, 0, 0, 0, time.UTC)
	for range count {
		departure := now.Add(time.Duration([]int{5, 10, 30, 125}[random.IntN(4)]) * time.Minute)
		now = departure.Add(time.Duration(5+5*random.IntN(5)) * time.Minute)
		legs = append(legs, Leg{Route: []string{"bus", "bus", "rail"}[random.IntN(3)], From: "hub", To: "park", Departure: departure, Arrival: now})
	}
	return legs
}

func TestThePriceIsTheLowestOfEveryWayInWhateverOrderTheLegsCome(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		rules, feed := randomRules(random)
		tariff, err := feed.read()
		if err != nil {
			t.Fatal(err)
		}
		legs := randomLegs(random, 1+random.IntN(8))
		price, err := tariff.Price(Rider{}, legs)
		if want := lowestByTryingAll(rules, legs, 0, 0); err != nil || !price.Known || price.Total != protocol.Amount(want) {
			t.Fatalf("seed %d: got %v (%v), want %d cents, for %+v and %v", seed, price.Total, err, want, rules, legs)
		}
		jumbled := slices.Concat(legs, legs[:random.IntN(len(legs))])
		random.Shuffle(len(jumbled), reflect.Swapper(jumbled))
		if again, _ := tariff.Price(Rider{}, jumbled); !reflect.DeepEqual(again, price) {
			t.Fatalf("seed %d: got %+v for the same legs, jumbled, and %+v before", seed, again, price)
		}
	}
}

func BenchmarkPrice(b *testing.B) {
	tariff, err := town.with(transfers("street,street,-1,5400,1,0, street,rail,,5400,1,0,extra")).
		with(files{"caps.csv": "period,amount,currency day,8,CAD month,120,CAD"}).read()
	if err != nil {
		b.Fatal(err)
	}
	for _, count := range []int{2, 100, MaxLegs} {
		legs := randomLegs(rand.New(rand.NewPCG(1, 0)), count)
		b.Run(fmt.Sprint(count, " legs"), func(b *testing.B) {
			for b.Loop() {
				if _, err := tariff.Price(Rider{}, legs); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
