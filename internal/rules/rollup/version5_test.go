package rollup_test

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAFallbackExpiresNoTapAndACheckpointKeepsBothClocks(t *testing.T) {
	genesis := scenario.Genesis(scenario.WithVersion5(0))
	state := rollup.New(genesis)
	state.Advance(5, nil)
	state.Fallback(1000, nil)
	if err := codec.Decode(codec.Encode(state.Write), func(r *codec.Reader) { state = rollup.Read(r, genesis) }); err != nil {
		t.Fatal(err)
	}
	for expiry, want := range map[protocol.Height]protocol.Code{4: protocol.Expired, 5: ""} {
		op := protocol.Op{Kind: protocol.KindPay, To: 1, Amount: 1, Nonce: protocol.NewOrder(0, uint32(expiry)).Try(0), Expiry: expiry}
		if got := state.Run(&op).Failure; got != want || state.Clock() != 1000 {
			t.Errorf("at clock %d a tap that expires at %d gets %q, not %q", state.Clock(), expiry, got, want)
		}
	}
}

func TestNoGatewayCanOfferWhatOnlyTheQueueOrTheOperatorMay(t *testing.T) {
	fare := protocol.Request{Kind: protocol.KindPay, From: scenario.Alice.Key(), To: scenario.Bob.Key(), Amount: 1, Nonce: protocol.FirstTry}
	forced := fare
	forced.Forced = true
	refund := fare
	refund.Refund = true
	theft := fare
	theft.From = protocol.FloatKey
	old := rollup.New(scenario.Genesis(scenario.WithOwner))
	current := rollup.New(scenario.Genesis(scenario.WithVersion5(10)))
	for _, c := range []struct {
		state   *rollup.State
		request protocol.Request
		want    protocol.Code
	}{
		{current, forced, protocol.WrongKind},
		{current, theft, protocol.BadSignature},
		{old, refund, protocol.TooEarly},
		{current, refund, ""},
	} {
		if _, receipt := c.state.Preview(&c.request, 0); receipt.Failure != c.want || receipt.UsedTry {
			t.Errorf("%+v gets %q, not %q", c.request, receipt.Failure, c.want)
		}
	}
	if _, receipt := old.PreviewDraw(fare.To, 1, protocol.FirstTry, 0); receipt.Failure != protocol.TooEarly {
		t.Errorf("a draw before version 5 gets %q", receipt.Failure)
	}
}

func drawOperation(t *rapid.T) protocol.Op {
	account := rapid.SampledFrom([]protocol.AccountIndex{0, 1, 2})
	op := protocol.Op{
		Kind:   protocol.KindPay,
		Mode:   rapid.SampledFrom([]protocol.Mode{protocol.Plain, protocol.Covered, protocol.Draw, protocol.Void}).Draw(t, "mode"),
		From:   account.Draw(t, "from"),
		To:     account.Draw(t, "to"),
		Amount: protocol.Amount(rapid.IntRange(1, 700).Draw(t, "amount")),
		Nonce:  protocol.NewOrder(0, rapid.Uint32Range(0, 20).Draw(t, "number")).Try(rapid.IntRange(0, 1).Draw(t, "try")),
	}
	if op.Mode == protocol.Void && rapid.Bool().Draw(t, "names a key") {
		op.Void(protocol.UnknownPayee, scenario.Dave.Key())
	}
	return op
}

func TestRedoGivesTheSameStateInEveryMode(t *testing.T) {
	genesis := scenario.Genesis(scenario.WithVersion5(900))
	rapid.Check(t, func(t *rapid.T) {
		ops := rapid.SliceOfN(rapid.Custom(drawOperation), 0, 60).Draw(t, "ops")
		applied := rollup.New(genesis)
		redone := applied.Clone()
		var paid []bool
		for i := range ops {
			paid = append(paid, applied.Run(&ops[i]).Failure == "")
		}
		if !redone.Redo(ops, paid, parallel.Serial) || !bytes.Equal(codec.Encode(redone.Write), codec.Encode(applied.Write)) {
			t.Fatal("the states differ")
		}
	})
}

func TestLiveGapsAfterForetellsWhetherALiveOrderIsForgotten(t *testing.T) {
	const now = 2 * protocol.OrderLife
	genesis := scenario.Genesis(scenario.WithVersion5(0), scenario.WithFees(0, 0, 400))
	young := protocol.Nonce(protocol.NewOrder(now-protocol.OrderLife, 0))
	forgotten := 0
	rapid.Check(t, func(t *rapid.T) {
		state := rollup.New(genesis)
		state.Advance(now, nil)
		for range 150 {
			height := rapid.SampledFrom([]protocol.Height{now, now, now, now - 5, 7}).Draw(t, "height")
			op := protocol.Op{Kind: protocol.KindPay, To: 1, Amount: 6, Expiry: now}
			op.Nonce = protocol.NewOrder(height, rapid.Uint32Range(0, 2000).Draw(t, "number")).Try(0)
			if rapid.Bool().Draw(t, "is voided") {
				op.Mode = protocol.Void
			}
			if !state.Unused(0, op.Nonce) {
				continue
			}
			whole := state.Nonces(0).Orders().Use(op.Nonce, op.Mode != protocol.Void, now)
			gaps, width := state.LiveGapsAfter(&op)
			state.Run(&op)
			lost := false
			for _, gap := range whole.Gaps {
				lost = lost || gap.To > young && !state.Unused(0, gap.To-1)
			}
			if lost != (gaps > width) {
				t.Fatalf("it foretold %d gaps in a width of %d, and a live one is forgotten: %v", gaps, width, lost)
			}
			if lost {
				forgotten++
			}
		}
	})
	if forgotten == 0 {
		t.Error("no window ever filled")
	}
}
