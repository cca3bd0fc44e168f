package office

import (
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1477. No statement has base money, so a sale whose order the payee has closed there stays kept out.
func TestTheOfficeRefundsOnlyIfThePayeesOrderWentElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		to                     int
		isBaseMoney, isRenewed bool
		byOffice, isRefunded   bool
	}{
		"a transfer":                 {isBaseMoney: true},
		"a later order's transfer":   {isBaseMoney: true, isRenewed: true},
		"a withdrawal":               {isRefunded: true},
		"a later order's withdrawal": {isRenewed: true, isRefunded: true},
		"a withdrawal to another":    {to: 1, byOffice: true, isRefunded: true},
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
			if c.isBaseMoney {
				w.baseOrders = append(w.baseOrders, order)
			} else {
				w.execute(protocol.Request{Kind: protocol.KindBurn, From: keptOut.To, To: rider(c.to).Key(), Amount: testFare, Nonce: order.Try(0)})
			}
			w.restart()
			for _, blocks := range []protocol.Height{0, 43_000, 2 * refundLife, 2 * refundLife} {
				w.pass(blocks)
			}
			if purse := w.balances[agencyKey.Key()]; (purse != 100_00) != c.byOffice {
				t.Errorf("the office has %v of its 100.00", purse)
			}
			want := Figures{Refused: 1, KeptOut: fares(1)}
			if c.isRefunded {
				want.Refunded = fares(1)
			}
			w.expect(want)
		})
	}
}
