package account_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Windows here grow wide and narrow again, and age, beside their neighbours on a shelf and in clones.
func TestWindowsOfOrdersAgreeWithTheModel(t *testing.T) {
	accounts := [...]protocol.AccountIndex{0, 1, 31, 32, account.PageSize + 1}
	type modelled struct {
		table account.Table
		want  [len(accounts)]oracle.OrderWindow
		last  [len(accounts)]protocol.Order
	}
	fees := &protocol.Fees{GapBond: 10}
	random := rand.New(rand.NewPCG(1, 2))
	tables := []*modelled{{table: account.NewTable(slices.Repeat([]protocol.Amount{300}, account.PageSize+2))}}
	widths := map[int]bool{}
	check := func(step int, m *modelled) {
		for n, i := range accounts {
			got := m.table.Nonces(i)
			if want := m.want[n].Listed(); !slices.Equal(got.Gaps, want) || got.GapsHash() != m.table.GapsHash(i) {
				t.Fatalf("after step %d, account %d has %v, not %v", step, i, got.Gaps, want)
			}
			widths[len(got.Gaps)] = true
		}
	}
	var time protocol.Height
	for step := range 12_000 {
		m := tables[random.IntN(len(tables))]
		if step%200 == 199 {
			time += []protocol.Height{0, 1, 30_000}[random.IntN(3)]
			clone := &modelled{m.table.Clone(), m.want, m.last}
			if random.IntN(3) == 0 {
				if err := codec.Decode(codec.Encode(m.table.Write), func(r *codec.Reader) { clone.table = account.ReadTable(r) }); err != nil {
					t.Fatal(err)
				}
			}
			tables = []*modelled{m, clone}
		}
		n := random.IntN(len(accounts))
		i := accounts[n]
		// Numbers just below 2^19 and 2^28 have counting pass a record's anchor, and a height.
		order := protocol.NewOrder(time+protocol.Height(random.IntN(3)), uint32(1)<<(19+9*random.IntN(2))-random.Uint32N(12))
		if way := random.IntN(4); way < 2 && m.last[n] != 0 {
			order = m.last[n] + protocol.Order(way)*protocol.Tries
		}
		m.last[n] = order
		try := order.Try([]int{0, 1, 2, protocol.Tries - 1}[random.IntN(4)])
		want := m.want[n].Check(try)
		if got := m.table.CheckNonce(i, try); got != want || m.table.Nonces(i).Unused(try) != (want == "") {
			t.Fatalf("in step %d a try gets %q, not %q", step, string(got), string(want))
		}
		switch what := random.IntN(100); {
		case what == 0:
			m.table.Take(i, m.table.Balance(i), fees.Widths(false))
		case what < 5:
			m.table.Spend(i, m.table.Next(i), m.table.Balance(i)/3, time, fees.Widths(false))
		case want != "":
			m.table.Credit(i, 25)
		case what < 40:
			m.table.Decline(i, try, time, fees.Widths(false))
			m.want[n] = m.want[n].Use(try, false, time)
		default:
			m.table.Spend(i, try, min(3, m.table.Balance(i)), time, fees.Widths(false))
			m.want[n] = m.want[n].Use(try, true, time)
		}
		m.want[n] = m.want[n].Keep(fees.Window(m.table.Balance(i)))
		check(step, m)
	}
	for width := 2; width < 30; width++ {
		if !widths[width] {
			t.Errorf("no account ever listed %d gaps", width)
		}
	}
}

// commute has each rider pay 650 fares a day for three days, and draw an order twice a day.
func commute(table *account.Table, fees *protocol.Fees) (next protocol.Order) {
	random := rand.New(rand.NewPCG(1, 2))
	for time := protocol.Height(5_000_000); time < 5_000_000+6*21_600; time += 21_600 {
		for i := range protocol.AccountIndex(table.Len()) {
			next = protocol.NewOrder(time, random.Uint32())
			for range 325 {
				table.Spend(i, next.Try(0), 1, time, fees.Widths(false))
				next = next.Next()
			}
		}
	}
	return next
}

func TestAnOrdinaryRidersOrdersAreSmallAndAllocateNothing(t *testing.T) {
	const riders, withoutOrders, most = 4 * account.PageSize, 16, 52
	account.KeepFlat(t, riders/account.PageSize)
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	fees := &protocol.Fees{GapBond: 1_00}
	before := heap()
	table := account.NewTable(slices.Repeat([]protocol.Amount{50_00}, riders))
	order := commute(&table, fees)
	each := (heap()-before)/riders - withoutOrders
	t.Logf("a window of orders takes %d bytes", each)
	if each > most {
		t.Errorf("that is more than %d", most)
	}
	allocations := testing.AllocsPerRun(100, func() {
		if table.CheckSpend(riders-1, order.Try(0), 1, false) != "" {
			t.Fatal("the next order is refused")
		}
		table.Spend(riders-1, order.Try(0), 1, order.Height(), fees.Widths(false))
		table.GapsHash(riders - 1)
		order = order.Next()
	})
	if allocations > 0 {
		t.Errorf("a counted fare and its hash make %v allocations", allocations)
	}
	allocations = testing.AllocsPerRun(100, func() {
		order = order.Next().Next()
		table.Decline(riders-1, order.Try(0), order.Height(), (&protocol.Fees{GapBond: protocol.MaxFee}).Widths(false))
	})
	if allocations > 0 {
		t.Errorf("P9: each try that adds a gap makes %v allocations", allocations)
	}
}

func TestReadTableRefusesAWindowOfOrdersThatNoAccountHas(t *testing.T) {
	const first, end = protocol.FirstTry, math.MaxUint64
	for name, edges := range map[string][]protocol.Nonce{
		"":                        {1, 2, first, first + 32, first + 64, end},
		"it has not moved":        {first, end},
		"it has no end":           {first, first + 32},
		"a gap spans both spaces": {1, first + 32, first + 64, end},
		"its gaps touch":          {first, first + 32, first + 32, end},
		"a gap is empty":          {first + 32, first + 32, first + 64, end},
		"a plain gap follows":     {first + 32, end, 1, 2},
	} {
		encoded := codec.Encode(func(w *codec.Writer) {
			for _, field := range append([]protocol.Nonce{1, 0, 3, protocol.Nonce(len(edges) / 2)}, edges...) {
				w.Uint(uint64(field))
			}
		})
		if err := codec.Decode(encoded, func(r *codec.Reader) { account.ReadTable(r) }); (err == nil) != (name == "") {
			t.Errorf("%q: reading gives %v", name, err)
		}
	}
}
