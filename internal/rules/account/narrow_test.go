package account_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/oracle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The window is full throughout, and narrows both as it gains gaps and as the balance falls.
func TestAFullWindowForgetsDeclinedOrdersFirst(t *testing.T) {
	widths := (&protocol.Fees{GapBond: 10}).Widths(true)
	random := rand.New(rand.NewPCG(3, 4))
	table := account.NewTable([]protocol.Amount{300})
	var want oracle.OrderWindow
	for step := range uint32(1500) {
		before := table.Clone()
		listedBefore := before.Nonces(0).Gaps
		try := protocol.NewOrder(0, step+random.Uint32N(200)).Try(random.IntN(3))
		switch what := random.IntN(100); {
		case what < 2:
			table.Take(0, table.Balance(0), widths)
		case want.Check(try) != "":
			table.Credit(0, 10)
		case what < int(step%500/5):
			table.Decline(0, try, 0, widths)
			want = want.Use(try, false, 0)
		default:
			table.Spend(0, try, min(3, table.Balance(0)), 0, widths)
			want = want.Use(try, true, 0)
		}
		width := widths.Orders(table.Balance(0))
		want = want.GiveUpDeclined(width).Keep(width)
		if got := table.Nonces(0).Gaps; !slices.Equal(got, want.Listed()) {
			t.Fatalf("after step %d it has %v, not %v", step, got, want.Listed())
		}
		if !slices.Equal(before.Nonces(0).Gaps, listedBefore) {
			t.Fatalf("step %d changed a clone", step)
		}
	}
}
