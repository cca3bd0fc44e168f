package wallet

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestWhichOrdersTwinsStop(t *testing.T) {
	rider := devkeys.Numbered(0).Key()
	payee := devkeys.Numbered(1).Key()
	for _, c := range []struct {
		name    string
		order   Order
		between protocol.Amount // of the request that shares the first one's nonce
		stopped bool
	}{
		{"a payment", Order{Kind: protocol.KindPay, To: payee, Amount: 5}, 6, true},
		{"a withdrawal to another key", Order{Kind: protocol.KindBurn, To: payee, Amount: 5}, 6, true},
		{"a withdrawal to herself", Order{Kind: protocol.KindBurn, To: rider, Amount: 5}, 6, false},
		{"a sweep", Order{Kind: protocol.KindTransfer, To: payee, Amount: 5, NewNonce: true}, 6, false},
		{"two bills", Order{Kind: protocol.KindPay, To: payee, Amount: 5}, 5, false},
	} {
		payer := accountOf(protocol.Hash{}, rider, c.order.Kind)
		declined := func(amount protocol.Amount, nonce protocol.Nonce) *outgoing {
			request := protocol.Request{Kind: c.order.Kind, To: c.order.To, Amount: amount}
			return &outgoing{Declined: true, request: request, slot: slot{account: payer, nonce: nonce}}
		}
		box := outbox{declined(5, 0), declined(c.between, 0), declined(5, 1)}
		if first, _ := box.twinsOf(payer, &c.order, new(Terms)); (first != nil) != c.stopped {
			t.Errorf("%s: stopped is %v", c.name, first != nil)
		}
	}
}
