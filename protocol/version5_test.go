package protocol_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestNobodyCanSignForTheFloat(t *testing.T) {
	var point curve.EdwardsPoint
	if err := point.UnmarshalBinary(protocol.FloatKey[1:]); err == nil {
		t.Error("the float's key is a point of the curve")
	}
	if !protocol.FloatKey.Usable() {
		t.Error("no deposit can fund the float")
	}
}

func TestEachKindOfPaymentIsSignedApart(t *testing.T) {
	chain := protocol.Hash{1}
	pay := protocol.Request{Kind: protocol.KindPay, To: scenario.Bob.Key(), Amount: 5, Nonce: protocol.FirstTry, Expiry: 9}
	burn := pay
	burn.Kind = protocol.KindBurn
	refund, err := protocol.NewRefund(pay.To, pay.Amount, protocol.NewOrder(3, 4), pay.Nonce, pay.Expiry)
	if err != nil {
		t.Fatal(err)
	}
	var kinds []protocol.Kind
	for _, r := range []protocol.Request{pay, burn, refund} {
		for _, r.Forced = range []bool{false, true} {
			r.Sign(chain, scenario.Alice)
			encoded := r.Encode(chain)
			kinds = append(kinds, protocol.Kind(encoded[len(chain)]))
			tx, err := protocol.DecodeTx(chain, encoded)
			if err != nil || *tx.Request != r || tx.Kind != r.Kind || tx.ID != r.ID(chain) || len(encoded) != protocol.RequestSize {
				t.Fatalf("a %v decodes as %+v, %v", r.WireKind(), tx, err)
			}
			other := r
			other.Forced = !r.Forced
			if other.Verify(chain) {
				t.Errorf("the signature of a %v opens the other door", r.WireKind())
			}
			ticket := protocol.NewTicket(chain, scenario.Alice, &r)
			if _, err := protocol.DecodeTicket(chain, ticket.Encode(chain)); errors.Is(err, protocol.WrongKind) != (r.Forced || r.Refund) {
				t.Errorf("a ticket of a %v gives %v", r.WireKind(), err)
			}
		}
	}
	if want := []protocol.Kind{1, 12, 2, 13, 14, 15}; !slices.Equal(kinds, want) {
		t.Errorf("the kinds are %d, not %d", kinds, want)
	}
	refund.Sign(chain, scenario.Alice)
	refund.Sale = refund.Sale.Next()
	if refund.Verify(chain) {
		t.Error("a refund's signature does not cover its sale")
	}
}

func TestARefundThatDoesNotFitIsRefused(t *testing.T) {
	_, tooMuch := protocol.NewRefund(scenario.Bob.Key(), 1<<32, 0, 0, 0)
	_, tooLate := protocol.NewRefund(scenario.Bob.Key(), 1, 0, 0, 1<<32)
	if !errors.Is(tooMuch, protocol.Overflow) || !errors.Is(tooLate, protocol.Overflow) {
		t.Errorf("got %v and %v", tooMuch, tooLate)
	}
}

func TestEveryOperationHasOneEncodingWithinTheBound(t *testing.T) {
	var firstBytes []byte
	check := func(op protocol.Op) {
		t.Helper()
		encoded := op.Append(nil)
		firstBytes = append(firstBytes, encoded[0])
		if _, err := protocol.Ops(encoded).Shape(); err != nil || len(encoded) > protocol.MaxOpSize {
			t.Fatalf("%+v takes %d bytes, and gives %v", op, len(encoded), err)
		}
		for _, decoded := range protocol.Ops(encoded).All() {
			if *decoded != op {
				t.Errorf("%+v decodes as %+v", op, *decoded)
			}
		}
	}
	longest := protocol.Op{From: math.MaxUint32, Amount: math.MaxUint64, Nonce: math.MaxUint64, Expiry: math.MaxUint64}
	pay := longest
	pay.Kind = protocol.KindPay
	pay.To = math.MaxUint32
	burn := longest
	burn.Kind = protocol.KindBurn
	burn.Recipient = scenario.Bob.Key()
	refund := pay
	refund.Refund = true
	refund.Sale = math.MaxUint64
	refund.Amount = math.MaxUint32
	refund.Expiry = math.MaxUint32

	check(protocol.Advance(7))
	for _, op := range []protocol.Op{pay, burn, refund} {
		check(op)
		for _, reason := range []protocol.Code{protocol.InsufficientFunds, protocol.UnknownPayee, protocol.BelowFee} {
			void := op
			void.Void(reason, scenario.Bob.Key())
			check(void)
		}
	}
	for _, pay.Mode = range []protocol.Mode{protocol.Covered, protocol.Draw} {
		check(pay)
	}
	pay.Attempt = 1
	for _, pay.Mode = range []protocol.Mode{protocol.Plain, protocol.Covered} {
		check(pay)
	}

	for first := range 256 {
		decodes := false
		for size := range protocol.MaxOpSize {
			for _, filler := range []byte{0, 1} {
				_, err := protocol.Ops(append([]byte{byte(first)}, bytes.Repeat([]byte{filler}, size)...)).Shape()
				decodes = decodes || err == nil
			}
		}
		if decodes != slices.Contains(firstBytes, byte(first)) {
			t.Errorf("operations that start with %#x decode: %v", first, decodes)
		}
	}
}

func TestTheChainsIdentityCoversItsFirstVersion(t *testing.T) {
	g := scenario.Genesis(scenario.WithVersion5(70))
	decoded, err := protocol.DecodeGenesis(g.Encode())
	if err != nil || decoded.Mandate().Version5From != 0 || decoded.Keys[2] != protocol.FloatKey || decoded.Locked() != 1570 {
		t.Fatalf("it decodes as %+v, %v", decoded, err)
	}
	decoded.Version5 = false
	if _, err := protocol.DecodeGenesis(decoded.Encode()); err == nil {
		t.Error("the same chain can be read as one of version 4")
	}
	decoded.Version5 = true
	decoded.Owner = protocol.Key{}
	if err := decoded.Validate(); !errors.Is(err, protocol.BadKey) {
		t.Errorf("version 5 with no owner gives %v", err)
	}
}
