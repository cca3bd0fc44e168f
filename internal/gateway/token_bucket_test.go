package gateway

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The clock stands still in it, so that a busy machine does not look like overload.
func TestForgeriesStayOutOfTheGroups(t *testing.T) { bubble.Test(t, forgeriesStayOutOfTheGroups) }

func forgeriesStayOutOfTheGroups(t *testing.T) {
	g := &gateway{uplink: new(uplink)}
	g.registerMetrics(prometheus.NewRegistry())
	request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	request.Sign(g.chain, devkeys.Numbered(0))
	honest := request.Encode(g.chain)
	request.Amount++
	forged := request.Encode(g.chain)

	gate := newTokenBucket()
	refused := 0
	// send stands in for the sequencer, and returns how many requests were passed on, or spoilt a group.
	send := func(encoded []byte, count int, verdict error) (grouped int) {
		for range count {
			g.accept(caller{ctx: t.Context(), tokens: gate}, &kestrelv1.TapRequest{Request: encoded}, func(a answer) {
				if protocol.CodeOf(a.err) == protocol.BadSignature {
					refused++
				}
			})
		}
		all := g.untrusted.take(g.unchecked.take(nil, count), count)
		for _, t := range g.dropForgeries(new(protocol.Verifier), slices.Clone(all)) {
			t.fail(verdict)
		}
		return len(slices.DeleteFunc(all, func(t *tap) bool { return t.forgery != nil && !t.staked }))
	}
	for _, step := range []struct {
		what        string
		encoded     []byte
		count, want int
		verdict     error
	}{
		{"a new stream's flood", forged, 100, 4, nil},
		{"its second flood", forged, 100, 0, nil},
		{"its honest taps", honest, 3 * groupCost, 3 * groupCost, nil},
		{"its declined taps", honest, 100, 100, protocol.InsufficientFunds},
		{"a flood on what it has earned", forged, 100, 3, nil},
	} {
		if got := send(step.encoded, step.count, step.verdict); got != step.want {
			t.Errorf("of %s, %d joined a group, want %d", step.what, got, step.want)
		}
	}
	send([]byte("oops"), invalidBurst+1, nil)
	if gate.invalid.Load() != invalidBurst+1 {
		t.Errorf("%d messages count as invalid, want %d", gate.invalid.Load(), invalidBurst+1)
	}
	if refused != 300 {
		t.Errorf("%d of 300 forgeries were answered with bad_signature", refused)
	}
}

// N731.
func TestAStreamThatSharesItsConnectionPaysInAdvanceAndForForgeries(t *testing.T) {
	untilCharged := func(b *tokenBucket, answer error) (messages int) {
		for ; messages < 100 && !b.mustPause(); messages++ {
			b.settle(answer)
		}
		b.fruitless.Store(0)
		return messages
	}
	for _, c := range []struct {
		answer               error
		first, later, onLine int
	}{
		{nil, 100, 100, 100},
		{protocol.Busy, 1, invalidBurst, invalidBurst},
		{protocol.BadSignature, 1, invalidBurst / fruitlessPerCall, 100},
		{errBadPayerProof, 1, invalidBurst / fruitlessPerCall, 100},
	} {
		shared := newTokenBucket()
		shared.multiplex()
		got := []int{untilCharged(shared, c.answer), untilCharged(shared, c.answer), untilCharged(newTokenBucket(), c.answer)}
		if want := []int{c.first, c.later, c.onLine}; !slices.Equal(got, want) {
			t.Errorf("with the answer %v, the address is charged after %v messages, want %v", c.answer, got, want)
		}
	}
}
