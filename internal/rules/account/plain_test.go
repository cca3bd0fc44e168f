package account

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The window grows and shrinks across wideWindow many times: by filling gaps, and by a balance that narrows it.
func TestPlainWindowsAgreeWithTheProtocolsWhetherPackedOrNot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	fees := &protocol.Fees{GapBond: 100}
	table := NewTable([]protocol.Amount{0})
	var want protocol.Nonces
	crossings := 0
	for step := range 20_000 {
		nonce := want.Next + protocol.Nonce(random.Uint64N(3)<<random.IntN(40))
		if filling := step/200%2 == 1; len(want.Gaps) > 0 && (filling || random.IntN(4) == 0) {
			gap := want.Gaps[random.IntN(len(want.Gaps))]
			nonce = gap.From + protocol.Nonce(random.Uint64N(min(uint64(gap.To-gap.From), 2)))
		} else if step/2000%2 == 0 {
			nonce = want.Next + 2
		}
		left := protocol.Amount(100 * 2 * wideWindow)
		if random.IntN(50) == 0 {
			left = protocol.Amount(random.Uint64N(uint64(left)))
		}
		before := want
		var clone Table
		if step%3 == 0 {
			clone = table.Clone()
		}
		table.SetBalance(0, left+1)
		fresh := table.Unused(0, nonce)
		table.Spend(0, nonce, 1, 0, fees.Widths(false))
		want, _ = want.Spend(nonce)
		want = want.Narrow(fees.Window(left))
		if got := table.Nonces(0); !fresh || table.Unused(0, nonce) || got.Next != want.Next || !slices.Equal(got.Gaps, want.Gaps) {
			t.Fatalf("after nonce %d, the window is %v, and not %v", nonce, got, want)
		}
		if table.GapsHash(0) != want.GapsHash() || clone.Len() > 0 && !slices.Equal(clone.Nonces(0).Gaps, before.Gaps) {
			t.Fatalf("nonce %d left the wrong hash, or changed a clone", nonce)
		}
		if len(before.Gaps) >= wideWindow && len(want.Gaps) < wideWindow {
			crossings++
		}
	}
	if crossings < 50 {
		t.Errorf("the window was packed again only %d times", crossings)
	}
}
