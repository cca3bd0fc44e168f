package protocol_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAnOrderOfBaseMoneyIsNeverTakenForOneOfTheRollup(t *testing.T) {
	for _, name := range []protocol.OrderName{{Order: sampleOrder}, {Order: sampleOrder, BaseMoney: true}, {Order: sampleOrder, Row: true}} {
		if read, err := protocol.ParseOrderName(strings.ToUpper(name.String())); err != nil || read != name {
			t.Errorf("%v is read as %v: %v", name, read, err)
		}
	}
	ofBase := protocol.OrderName{Order: sampleOrder, BaseMoney: true}.String()
	for _, text := range []string{ofBase, "ord" + strings.TrimPrefix(ofBase, "base")} {
		if _, err := protocol.ParseOrder(text); !errors.Is(err, protocol.BadOrder) {
			t.Errorf("%s is read as an order of the rollup: %v", text, err)
		}
	}
}
