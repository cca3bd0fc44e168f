package settlement_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestACheckpointMustAgreeWithTheChainOnWhenOrdersBegan(t *testing.T) {
	const never = protocol.Never
	genesis := scenario.Genesis()
	owned := scenario.Genesis(scenario.WithOwner)
	for _, c := range []struct {
		claimed, real protocol.Height
		agree         bool
	}{{never, never, true}, {11, 11, true}, {never, 12, true}, {never, 11, false}, {5, never, false}, {5, 6, false}, {12, 12, false}} {
		checkpoint := settlement.Genesis(genesis)
		checkpoint.Height = 10
		checkpoint.State.StartOrders(c.claimed)
		encoded := codec.Encode(checkpoint.Write)
		if err := codec.Decode(encoded, func(r *codec.Reader) { checkpoint = settlement.ReadCheckpoint(r, genesis) }); err != nil {
			t.Fatal(err)
		}
		if err := checkpoint.CheckMandate(protocol.Mandate{OrdersFrom: c.real, Version5From: protocol.Never}); (err == nil) != c.agree {
			t.Errorf("%+v: %v", c, err)
		}
		if err := codec.Decode(encoded, func(r *codec.Reader) { settlement.ReadCheckpoint(r, owned) }); (err == nil) != (c.claimed == never) {
			t.Errorf("%+v, on a chain that began with orders: %v", c, err)
		}
	}
}
