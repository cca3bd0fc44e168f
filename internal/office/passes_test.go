package office

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAPassOfTheTariffIsSoldOnceAndRenewedFromItsEnd(t *testing.T) {
	her := newTown(t, 0, "").newWallet(0)
	sell := func(id byte, name string) error {
		return her.office.SellPass(t.Context(), her.key.Key(), protocol.Hash{id}, name, "ann")
	}
	if err := sell(1, "Gold"); protocol.CodeOf(err) != protocol.NotFound {
		t.Errorf("a pass that the tariff lacks gave %v", err)
	}
	for _, id := range []byte{1, 1, 2, 1, 2} {
		her.check(sell(id, "Rail week"))
	}
	var days []string
	for _, e := range must(her.office.sheetOf(t.Context(), her.key.Key())).Entitlements {
		days = append(days, fmt.Sprint(e.Networks, e.From.Sub(her.timeAt(midnight)).Hours()/24, e.Until.Sub(her.timeAt(midnight)).Hours()/24))
	}
	if want := []string{"[rail] 0 7", "[rail] 7 14"}; !slices.Equal(days, want) {
		t.Errorf("she has %q, want %q", days, want)
	}
	her.journey(north, southExit)
	her.expectPrices("0.00 pass")
}
