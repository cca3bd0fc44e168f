package office

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1477.
func TestTheOfficeRefundsOnlyIfThePayeesOrderWentElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		kind                 protocol.Kind // 0 if the order is forgotten
		to                   int
		isRenewed, isPruned  bool
		byOffice, isRefunded bool
	}{
		"a transfer":                   {kind: protocol.KindTransfer, isRefunded: true},
		"a deposit":                    {kind: protocol.KindDeposit, isRefunded: true},
		"a withdrawal":                 {kind: protocol.KindBurn, isRefunded: true},
		"a later order's transfer":     {kind: protocol.KindTransfer, isRenewed: true, isRefunded: true},
		"a later order's withdrawal":   {kind: protocol.KindBurn, isRenewed: true, isRefunded: true},
		"a transfer to another":        {kind: protocol.KindTransfer, to: 1, byOffice: true, isRefunded: true},
		"a withdrawal to another":      {kind: protocol.KindBurn, to: 1, byOffice: true, isRefunded: true},
		"forgotten":                    {byOffice: true, isRefunded: true},
		"a transfer in a pruned block": {kind: protocol.KindTransfer, isPruned: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.terms.Payee = rider(9).Key()
			w.restart()
			w.pass(0)
			keptOut := w.ticket(0)
			w.pass(300)
			w.journal(0, keptOut, gate.Sent, gate.Shut)
			w.execute(keptOut)
			order := amends.Sale{ID: keptOut.ID(w.office.chain), Block: w.height}.RefundOrder()
			w.pass(0)
			w.pass(100)
			if c.isRenewed {
				w.setWindow(keptOut.To, protocol.OrdersClosedBelow(w.height))
				order = protocol.NewOrder(w.height, order.Number())
			}
			if c.kind == protocol.KindBurn {
				w.execute(protocol.Request{Kind: c.kind, From: keptOut.To, To: rider(c.to).Key(), Amount: testFare, Nonce: order.Try(0)})
			} else {
				w.baseMoney = []fate.Payment{{Kind: c.kind, From: keptOut.To, To: rider(c.to).Key(), Amount: testFare, Order: &order, Height: w.height}}
			}
			w.restart()
			w.office.config.Blocks = floored{w, 0}
			if c.isPruned {
				w.office.config.Blocks = floored{w, w.height}
			}
			for _, blocks := range []protocol.Height{0, 43_000, 2 * refundLife, 2 * refundLife} {
				w.pass(blocks)
			}
			if purse := w.balances[agencyKey.Key()]; (purse != 100_00) != c.byOffice {
				t.Errorf("the office has %v of its 100.00", purse)
			}
			if c.isRefunded {
				w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
			} else if fault := w.office.Fault(); !strings.Contains(fault, "refunding") {
				t.Errorf("the office says %q", fault)
			}
		})
	}
}
