package amends

import (
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

func TestARefundNeverLivesLongerThanAnOperatorAllows(t *testing.T) {
	sale := Sale{Block: 1000, Expiry: protocol.Never}
	if got := sale.RefundExpiry(); got != sale.Block+protocol.DefaultLifetime {
		t.Errorf("the refund of a sale that never expires does so at %d", got)
	}
}
