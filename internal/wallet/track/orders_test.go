package track

import (
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestOnlyTheBaseChainsWordEndsAPurchase(t *testing.T) {
	request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 5, Nonce: protocol.NewOrder(9, 7).Try(0), Expiry: 500}
	request.Sign(protocol.Hash{}, devkeys.Numbered(0))
	hers := &client.Payment{Kind: request.Kind, To: request.To, Amount: request.Amount, Height: 100}
	covered := &client.Payment{Kind: request.Kind, To: request.To, Amount: request.Amount, Failure: protocol.NonceUsed}
	elsewhere := &client.Payment{Kind: request.Kind, To: request.From, Amount: request.Amount}
	madeUp := &client.Payment{Kind: request.Kind, To: request.To, Amount: request.Amount, Height: 1 << 50}
	for name, c := range map[string]struct {
		from    purchase.State
		answers []client.OrderAnswer
		want    purchase.State
	}{
		"nobody can tell":                       {purchase.Unanswered, []client.OrderAnswer{{Closed: true}}, purchase.Unanswered},
		"a follower cannot stop a forced try":   {purchase.Unanswered, []client.OrderAnswer{{State: client.OrderPaid, Paid: hers}}, purchase.Unanswered},
		"but may say what closed an order":      {purchase.Closed, []client.OrderAnswer{{State: client.OrderPaid, Paid: hers}}, purchase.Posted},
		"a block that it made up does not last": {purchase.Closed, []client.OrderAnswer{{State: client.OrderPaid, Paid: madeUp}, {State: client.OrderOpen, Height: 60}}, purchase.Unanswered},
		"it cannot decline a try":               {purchase.Confirmed, []client.OrderAnswer{{State: client.OrderOpen, PostedNext: 1}}, purchase.Confirmed},
		"a reorg can reopen a forgotten order":  {purchase.Closed, []client.OrderAnswer{{State: client.OrderForgotten, Proved: true}}, purchase.Closed},
		"a tap outlives the queue's clock":      {purchase.Unanswered, []client.OrderAnswer{{State: client.OrderOpen, Clock: 900, BatchClock: 500}}, purchase.Unanswered},
		"and not that of the batches":           {purchase.Unanswered, []client.OrderAnswer{{State: client.OrderOpen, Clock: 900, BatchClock: 501}}, purchase.Lapsed},
		"she paid what the float covered too":   {purchase.Confirmed, []client.OrderAnswer{{State: client.OrderPaid, Proved: true, Final: true, Paid: hers, Covered: covered}}, purchase.Paid},
		"she forced its order to somebody else": {purchase.Confirmed, []client.OrderAnswer{{State: client.OrderPaid, Proved: true, Final: true, Paid: elsewhere, Covered: covered}}, purchase.Covered},
	} {
		record := outbox.RecordOf(protocol.Hash{}, &request, false, c.from)
		for _, answer := range c.answers {
			seen := sighting{Record: record}
			seen.takeAnswer(&answer, &protocol.Header{Height: 100})
			for _, event := range seen.events {
				record.Purchase, _ = purchase.Step(record.Purchase, event)
			}
		}
		if record.State != c.want {
			t.Errorf("%s: it is %s, not %s", name, record.State, c.want)
		}
	}
}
