package wallet

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAFullCursorCountsNoClaimAgainAndHidesNone(t *testing.T) {
	resume := func(text string) *feed {
		at, err := parseCursor(text, cursor{})
		wantCode(t, err, "")
		return &feed{at: at}
	}
	claim := func(n int, paid protocol.Height) *Status {
		return &Status{ID: protocol.Hash{1, byte(n), byte(n >> 8)}, State: StateClaimed, ClaimHeight: paid}
	}
	const claims = 3 * claimsInCursor
	paidAt := func(n int) protocol.Height { return protocol.Height(100 + n/100) }
	first := resume(strings.Repeat("x", 256))
	for n := range claims {
		first.admit(claim(n, paidAt(n)))
	}
	for position := range protocol.Position(unrecordedKept + 1) {
		first.admit(&Status{State: StateUnverified, Position: &position, unprovable: true})
	}
	text := first.at.String()
	if len(text) > 100_000 {
		t.Errorf("the cursor has %d bytes", len(text))
	}

	later := resume(resume(text).at.String())
	if !slices.Equal(later.at.unrecorded, first.at.unrecorded) {
		t.Error("the positions with no record have changed")
	}
	for n := range claims {
		if again := claim(n, paidAt(n)); later.admit(again) && (again.State != StateUnverified || again.Tier == TierFinal) {
			t.Fatalf("claim %d was counted again", n)
		}
	}
	if !later.admit(claim(claims, 100)) {
		t.Error("a new claim of an old block was not shown at all")
	}
	if news := claim(claims+1, paidAt(claims-1)); !later.admit(news) || news.State != StateClaimed {
		t.Error("a new claim of the last block was not counted")
	}

	_, err := parseCursor(text[:100]+text[104:], cursor{})
	wantCode(t, err, protocol.Malformed)
}
