package account_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestSpendRanksItsFailures(t *testing.T) {
	table := account.NewTable([]protocol.Amount{100})
	for i, step := range []struct {
		nonce   protocol.Nonce
		amount  protocol.Amount
		expired bool
		want    protocol.Code
		left    protocol.Amount
	}{
		{nonce: 1, amount: 40, left: 60},
		{nonce: 1, amount: 1, want: protocol.NonceUsed, left: 60},
		{nonce: 1, amount: 61, expired: true, want: protocol.NonceUsed, left: 60},
		{nonce: 0, amount: 1, expired: true, want: protocol.Expired, left: 60},
		{nonce: 0, amount: 61, expired: true, want: protocol.Expired, left: 60},
		{nonce: 0, amount: 61, want: protocol.InsufficientFunds, left: 60},
		{nonce: 0, amount: 0, want: protocol.InsufficientFunds, left: 60},
		{nonce: 0, amount: 60, left: 0},
		{nonce: 0, amount: 1, want: protocol.NonceUsed, left: 0}, // the last gap has closed
	} {
		got := spend(&table, 0, step.nonce, step.amount, step.expired, &protocol.Fees{})
		if got != step.want || table.Balance(0) != step.left {
			t.Fatalf("step %d gives %q and leaves %v", i, string(got), table.Balance(0))
		}
	}
}

func TestGapsBeyondTheFreeOnesNeedABalance(t *testing.T) {
	fees := &protocol.Fees{GapBond: 100}
	table := account.NewTable([]protocol.Amount{350})
	for i := range protocol.Nonce(2 * protocol.FreeGaps) {
		spend(&table, 0, 2*i+1, 1, false, fees)
	}
	before := table.Nonces(0)
	if len(before.Gaps) != protocol.FreeGaps+3 {
		t.Errorf("three bonds keep %d gaps", len(before.Gaps))
	}
	table.Take(0, table.Balance(0), fees.Widths(false))
	after := table.Nonces(0)
	if table.Balance(0) != 0 || len(after.Gaps) != protocol.FreeGaps || after.Next != before.Next {
		t.Errorf("an emptied account has %v and %v", table.Balance(0), after)
	}
}

func TestEachPageHasItsOwnSum(t *testing.T) {
	balances := make([]protocol.Amount, account.PageSize+1)
	balances[0] = 1
	balances[account.PageSize-1] = 2
	balances[account.PageSize] = 4
	table := account.NewTable(balances)
	if table.SumOfPage(0) != 3 || table.SumOfPage(1) != 4 {
		t.Errorf("the sums are %v and %v", table.SumOfPage(0), table.SumOfPage(1))
	}
}

func TestABalanceNeverWrapsAround(t *testing.T) {
	table := account.NewTable([]protocol.Amount{math.MaxUint64})
	defer func() {
		if recover() == nil || table.Balance(0) != math.MaxUint64 {
			t.Errorf("a cent too many leaves %v, and the node goes on", table.Balance(0))
		}
	}()
	table.Credit(0, 1)
}

func TestReadTableRefusesMoreMoneyThanThereCanBe(t *testing.T) {
	for last, fits := range map[protocol.Amount]bool{1: true, 2: false} {
		table := account.NewTable([]protocol.Amount{math.MaxUint64 - 1, last})
		err := codec.Decode(codec.Encode(table.Write), func(r *codec.Reader) { table = account.ReadTable(r) })
		if (err == nil) != fits {
			t.Errorf("with a last balance of %v, reading gives %v", last, err)
		}
		if changed := table.TakeChanged(); len(changed) > 0 {
			t.Errorf("reading changes accounts %v", changed)
		}
	}
}

// A wide window is changed in place. Neither a clone nor a window that was handed out may see that.
func TestWideWindowsAreSharedWithNobody(t *testing.T) {
	type modelled struct {
		table account.Table
		want  protocol.Nonces
	}
	fees := &protocol.Fees{GapBond: 10}
	random := rand.New(rand.NewPCG(1, 2))
	tables := []*modelled{{table: account.NewTable([]protocol.Amount{2000})}}
	widest := 0
	for step := range 20_000 {
		m := tables[random.IntN(len(tables))]
		if step%1000 == 999 {
			tables = append(tables, &modelled{table: m.table.Clone(), want: m.want})
		}
		before := m.want
		handedOut := m.table.Nonces(0)
		nonce := m.want.Next + 6 - protocol.Nonce(random.IntN(8))
		if random.IntN(4) == 0 {
			nonce = protocol.Nonce(random.IntN(int(m.want.Next) + 1))
		}
		m.table.Credit(0, protocol.Amount(random.IntN(20)))
		failure := spend(&m.table, 0, min(nonce, m.want.Next+6), protocol.Amount(1+random.IntN(20)), false, fees)
		if failure == "" {
			m.want, _ = m.want.Spend(min(nonce, m.want.Next+6))
			m.want = m.want.Narrow(fees.Window(m.table.Balance(0)))
		}
		widest = max(widest, len(m.want.Gaps))
		if !slices.Equal(handedOut.Gaps, before.Gaps) {
			t.Fatalf("step %d changes a window that was handed out", step)
		}
		for n, other := range tables {
			if got := other.table.Nonces(0); got.Next != other.want.Next || !slices.Equal(got.Gaps, other.want.Gaps) {
				t.Fatalf("after step %d, table %d has %v, not %v", step, n, got, other.want)
			}
		}
	}
	if widest < 200 {
		t.Errorf("no window had more than %d gaps", widest)
	}
}

// spend is what the bridge does with a transfer.
func spend(table *account.Table, i protocol.AccountIndex, nonce protocol.Nonce, amount protocol.Amount, expired bool, fees *protocol.Fees) protocol.Code {
	fault := table.CheckSpend(i, nonce, amount, expired)
	if fault == "" {
		table.Spend(i, nonce, amount, 0, fees.Widths(false))
	}
	return fault
}
