package protocol_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestABillAndAnOrderAreNeverTakenForEachOther(t *testing.T) {
	bill := sampleOrder.Bill()
	if read, err := protocol.ParseBill(strings.ToUpper(bill)); err != nil || read != sampleOrder || !protocol.IsBill(bill) {
		t.Errorf("%s is read as %v: %v", bill, read, err)
	}
	for _, text := range []string{bill, "ord" + strings.TrimPrefix(bill, "bill")} {
		if _, err := protocol.ParseOrder(text); !errors.Is(err, protocol.BadOrder) {
			t.Errorf("%s is read as an order: %v", text, err)
		}
	}
	if _, err := protocol.ParseBill(sampleOrder.String()); !errors.Is(err, protocol.BadOrder) {
		t.Errorf("an order is read as a bill: %v", err)
	}
}
