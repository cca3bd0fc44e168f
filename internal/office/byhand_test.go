package office

import (
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1477, N1691.
func TestTheOfficeRefundsOnlyIfThePayeesOrderWentElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		kind                protocol.Kind // 0 if the order is forgotten
		to                  int
		isRenewed, isPruned bool
		byOffice            bool
	}{
		"a transfer":                   {kind: protocol.KindTransfer},
		"a deposit":                    {kind: protocol.KindDeposit},
		"a withdrawal":                 {kind: protocol.KindBurn},
		"a later order's transfer":     {kind: protocol.KindTransfer, isRenewed: true},
		"a later order's withdrawal":   {kind: protocol.KindBurn, isRenewed: true},
		"a transfer to another":        {kind: protocol.KindTransfer, to: 1, byOffice: true},
		"a withdrawal to another":      {kind: protocol.KindBurn, to: 1, byOffice: true},
		"forgotten":                    {byOffice: true},
		"a transfer in a pruned block": {kind: protocol.KindTransfer, isPruned: true},
		"forgotten in a pruned block":  {isPruned: true, byOffice: true},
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
			w.pass(100)
			if c.isRenewed {
				w.setWindow(keptOut.To, protocol.OrdersClosedBelow(w.height))
				order = protocol.NewOrder(w.height, order.Number())
			}
			byHand := protocol.Request{Kind: c.kind, From: keptOut.To, To: rider(c.to).Key(), Amount: testFare, Nonce: order.Try(0)}
			if c.kind == protocol.KindBurn {
				w.execute(byHand)
			} else {
				w.baseMoney = []run{{Request: byHand, height: w.height}}
			}
			w.restart()
			if c.isPruned {
				w.baseFloor = w.height
			}
			for _, blocks := range []protocol.Height{0, 43_000, 2 * refundLife, 2 * refundLife} {
				w.pass(blocks)
			}
			if c.isPruned {
				w.expectFault("finding")
				w.expect(Figures{Refused: 1, KeptOut: fares(1)})
				w.baseFloor = 0
				w.pass(2 * refundLife)
				w.pass(2 * refundLife)
			}
			if purse := w.balances[agencyKey.Key()]; (purse != 100_00) != c.byOffice {
				t.Errorf("the office has %v of its 100.00", purse)
			}
			w.expect(Figures{Refused: 1, KeptOut: fares(1), Refunded: fares(1)})
			w.expectFault("")
		})
	}
}
