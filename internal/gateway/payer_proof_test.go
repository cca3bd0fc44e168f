package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func ticketOf(payer uint64) protocol.Ticket {
	signer := devkeys.Numbered(payer)
	payment := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(0).Key(), Amount: 275}
	payment.Sign(protocol.Hash{}, signer)
	return protocol.NewTicket(protocol.Hash{}, signer, &payment)
}

// P11. All these taps are of one payment and one attempt, and collects have one signature where admits have two.
func TestNoAdmitIsPassedOnWithoutItsPayersProof(t *testing.T) {
	const admit, collect = kestrelv1.Purpose_PURPOSE_ADMIT, kestrelv1.Purpose_PURPOSE_COLLECT
	good := ticketOf(1)
	falseProof := protocol.NewTicket(protocol.Hash{}, devkeys.Numbered(2), &good.Request)
	forgery := good.Request
	forgery.Amount++
	forged := protocol.NewTicket(protocol.Hash{}, devkeys.Numbered(1), &forgery)
	cases := []struct {
		what    string
		purpose kestrelv1.Purpose
		shown   []byte
		want    protocol.Code
	}{
		{"a false proof", admit, falseProof.Encode(protocol.Hash{}), protocol.BadPayerProof},
		{"a collect", collect, good.Request.Encode(protocol.Hash{}), ""},
		{"the payer's ticket", admit, good.Encode(protocol.Hash{}), ""},
		{"no proof", admit, good.Request.Encode(protocol.Hash{}), protocol.NoPayerProof},
		{"a forgery that its payer has proved", admit, forged.Encode(protocol.Hash{}), protocol.BadSignature},
		{"a collect of a ticket", collect, falseProof.Encode(protocol.Hash{}), ""},
		{"a collect of a forged ticket", collect, forged.Encode(protocol.Hash{}), protocol.BadSignature},
	}
	cases = slices.Concat(cases, cases)
	for way, tokens := range map[string]int32{"in a group": maxTokens, "alone": 0} {
		bubble.Test(t, func(t *testing.T) {
			g := &gateway{uplink: new(uplink)}
			g.registerMetrics(prometheus.NewRegistry())
			from := caller{ctx: t.Context(), tokens: new(tokenBucket)}
			from.tokens.level.Store(tokens)
			told := slices.Repeat([]error{protocol.OutcomeUnknown}, len(cases))
			for i, c := range cases {
				g.accept(from, &kestrelv1.TapRequest{Request: c.shown, Attempt: 7, Purpose: c.purpose}, func(a answer) { told[i] = a.err })
			}
			for _, passed := range g.dropForgeries(new(protocol.Verifier), g.untrusted.take(g.unchecked.take(nil, len(cases)), len(cases))) {
				passed.fail(nil)
			}
			for i, c := range cases {
				if protocol.CodeOf(told[i]) != c.want {
					t.Errorf("%s, verified %s: %v, want %q", c.what, way, told[i], c.want)
				}
			}
		})
	}
}

// BenchmarkVerifyingATap shows what the payer's proof costs a gateway: a collect has none.
// At 30,000 taps a second, each of two gateways has groups of about 8.
func BenchmarkVerifyingATap(b *testing.B) {
	for _, size := range []int{1, 8, protocol.VerifyGroupSize} {
		for _, purpose := range []kestrelv1.Purpose{kestrelv1.Purpose_PURPOSE_COLLECT, kestrelv1.Purpose_PURPOSE_ADMIT} {
			b.Run(fmt.Sprintf("%v/%d", purpose, size), func(b *testing.B) {
				g := new(gateway)
				var group []*tap
				for payer := range uint64(size) {
					ticket := ticketOf(payer)
					t := &tap{caller: caller{tokens: newTokenBucket()}}
					if err := g.decode(&kestrelv1.TapRequest{Request: ticket.Encode(g.chain), Attempt: 7, Purpose: purpose}, t); err != nil {
						b.Fatal(err)
					}
					group = append(group, t)
				}
				var verifier protocol.Verifier
				for b.Loop() {
					g.dropForgeries(&verifier, group)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "µs/tap")
			})
		}
	}
}
