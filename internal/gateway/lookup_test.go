package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/node"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const finalAt = 7

// stubFollower says that everything took effect at finalAt, once before has let it.
type stubFollower struct {
	kestrelv1.UnimplementedFollowerServiceHandler
	before func(ctx context.Context, ids []string) error
}

func (f stubFollower) GetStatus(ctx context.Context, request *kestrelv1.GetStatusRequest) (*kestrelv1.GetStatusResponse, error) {
	if err := f.before(ctx, request.Ids); err != nil {
		return nil, err
	}
	receipt := &kestrelv1.Receipt{Stage: kestrelv1.Stage_STAGE_FINAL, Position: new(uint64(finalAt))}
	return &kestrelv1.GetStatusResponse{Receipts: slices.Repeat([]*kestrelv1.Receipt{receipt}, len(request.Ids))}, nil
}

func serveFollower(t *testing.T, before func(ctx context.Context, ids []string) error) (address string) {
	return serveHandler(t, stubFollower{before: before})
}

func serveHandler(t *testing.T, follower kestrelv1.FollowerServiceHandler) (address string) {
	mux := http.NewServeMux()
	mux.Handle(kestrelv1.NewFollowerServiceHandler(follower, node.Options(1<<20)))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func well(context.Context, []string) error { return nil }

func silent(ctx context.Context, _ []string) error {
	<-ctx.Done()
	return ctx.Err()
}

func startLookup(t *testing.T, followers, newcomers []string) *lookup {
	env := node.NewEnv("", slog.New(slog.DiscardHandler))
	env.AddedNodes = func(string) []string { return newcomers }
	a := newLookup(env, protocol.Hash{}, followers)
	go a.run(t.Context())
	return a
}

func onError(hear func(error)) func(answer) { return func(a answer) { hear(a.err) } }

// resend hands the lookup a payment, and returns where its verdict will come.
func resend(a *lookup, request protocol.Request) <-chan error {
	verdict := make(chan error, 1)
	sent := &tap{reply: func(a answer) {
		if a.err == nil && a.position != finalAt {
			a.err = errors.New("confirmed at another position")
		}
		verdict <- a.err
	}}
	sent.Request = request
	lookUpClosed(a, sent)
	return verdict
}

func lookUpClosed(a *lookup, sent *tap) {
	(&uplink{lookup: a}).answer(sent, 0, verdictOf(kestrelv1.Verdict_VERDICT_LOOK_UP, protocol.NonceUsed))
}

func TestAFinalPaymentIsConfirmedAgainWhileOneFollowerIsWell(t *testing.T) {
	recovering := func(context.Context, []string) error { return protocol.Unavailable.With("catching up") }
	for name, ill := range map[string]func(context.Context, []string) error{"silent": silent, "recovering": recovering} {
		t.Run("the other is "+name, func(t *testing.T) {
			a := startLookup(t, []string{serveFollower(t, ill), serveFollower(t, well)}, nil)
			if err := <-resend(a, protocol.Request{Kind: protocol.KindPay}); err != nil {
				t.Fatal(err)
			}
		})
		t.Run("it is new, and the old ones are "+name, func(t *testing.T) {
			a := startLookup(t, []string{serveFollower(t, ill), serveFollower(t, ill)}, []string{serveFollower(t, well)})
			if err := <-resend(a, protocol.Request{Kind: protocol.KindPay}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// emptyFollower has come as far as finalAt, and knows of no request.
type emptyFollower struct {
	kestrelv1.UnimplementedFollowerServiceHandler
}

func (emptyFollower) GetStatus(context.Context, *kestrelv1.GetStatusRequest) (*kestrelv1.GetStatusResponse, error) {
	return &kestrelv1.GetStatusResponse{Receipts: []*kestrelv1.Receipt{{}}, PostedPosition: finalAt}, nil
}

// fixedFollower has one receipt for every request.
type fixedFollower struct {
	kestrelv1.UnimplementedFollowerServiceHandler
	receipt *kestrelv1.Receipt
}

func (f fixedFollower) GetStatus(context.Context, *kestrelv1.GetStatusRequest) (*kestrelv1.GetStatusResponse, error) {
	return &kestrelv1.GetStatusResponse{Receipts: []*kestrelv1.Receipt{f.receipt}, PostedPosition: finalAt + 1}, nil
}

func TestTheGateIsToldThatAFollowerWasAsked(t *testing.T) {
	g := &gateway{uplink: new(uplink)}
	g.registerMetrics(prometheus.NewRegistry())
	request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	request.Sign(g.chain, devkeys.Numbered(0))
	answered := make(chan answer, 1)
	message := &kestrelv1.TapRequest{Request: request.Encode(g.chain)}
	g.accept(caller{ctx: t.Context(), tokens: newTokenBucket()}, message, func(a answer) { answered <- a })

	lookUpClosed(startLookup(t, []string{serveFollower(t, well)}, nil), g.unchecked.take(nil, 1)[0])
	if told := new(stream).describe(<-answered, new(kestrelv1.TapResponse)); !told.LookedUp || told.Position != finalAt {
		t.Fatalf("the gate was told %v", told)
	}
}

// A follower that is behind answers for what is final, and for nothing else.
func TestALookupThatNobodyCanSettleHoldsUpNoLaterOne(t *testing.T) {
	unknown := protocol.Request{Kind: protocol.KindPay, Amount: 1}
	final := protocol.Request{Kind: protocol.KindPay, Amount: 2}
	var seen atomic.Bool
	asked := make(chan struct{})
	a := startLookup(t, []string{serveFollower(t, func(_ context.Context, ids []string) error {
		if !slices.Contains(ids, unknown.ID(protocol.Hash{}).String()) {
			return nil
		}
		if !seen.Swap(true) {
			close(asked)
		}
		return protocol.Unavailable.With("catching up")
	})}, nil)

	first := resend(a, unknown)
	<-asked
	if err := <-resend(a, final); err != nil || len(first) > 0 {
		t.Fatalf("the final payment got %v, after %d earlier verdicts", err, len(first))
	}
	if err := <-first; !errors.Is(err, protocol.OutcomeUnknown) {
		t.Fatalf("the other got %v", err)
	}
}

// prunedFollower is up to date, and keeps no receipt up to block 1,000.
type prunedFollower struct {
	kestrelv1.UnimplementedFollowerServiceHandler
}

func (prunedFollower) GetStatus(context.Context, *kestrelv1.GetStatusRequest) (*kestrelv1.GetStatusResponse, error) {
	return &kestrelv1.GetStatusResponse{Receipts: []*kestrelv1.Receipt{{}}, PostedPosition: finalAt + 1, PrunedHeight: 1000, Height: 2000}, nil
}

// R1.
func TestWhatAFollowerHasPrunedIsNotCalledUnpaid(t *testing.T) {
	pruned := serveHandler(t, prunedFollower{})
	old := protocol.Request{Kind: protocol.KindPay, Nonce: protocol.NewOrder(900, 0).Try(0)}
	recent := protocol.Request{Kind: protocol.KindPay, Nonce: protocol.NewOrder(1500, 0).Try(0)}
	if err := <-resend(startLookup(t, []string{pruned, serveFollower(t, well)}, nil), old); err != nil {
		t.Errorf("the second follower has it, and the gate is told %v", err)
	}

	alone := startLookup(t, []string{pruned}, nil)
	if err := <-resend(alone, old); !errors.Is(err, protocol.OutcomeUnknown) {
		t.Errorf("no follower can tell, and the gate is told %v", err)
	}
	if err := <-resend(alone, recent); !errors.Is(err, protocol.NonceUsed) {
		t.Errorf("it is too new to have been pruned, and the gate is told %v", err)
	}
}
