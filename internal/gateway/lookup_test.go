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
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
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
	suspicion{tap: sent, forgottenBelow: finalAt + 1}.lookUp(a)
	return verdict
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

// B10.
func TestAnAdmitInDoubtIsConfirmedOnlyIfItIsFinalWithItsAttempt(t *testing.T) {
	const own, final = 99, kestrelv1.Stage_STAGE_FINAL
	at := new(uint64(finalAt))
	for name, test := range map[string]struct {
		receipt *kestrelv1.Receipt
		want    protocol.Code
	}{
		"its own":   {&kestrelv1.Receipt{Stage: final, Position: at, EncryptedAttempt: own}, ""},
		"another's": {&kestrelv1.Receipt{Stage: final, Position: at, EncryptedAttempt: own + 1}, protocol.OutcomeUnknown},
		"collected": {&kestrelv1.Receipt{Stage: final, Position: at}, protocol.OutcomeUnknown},
		"failed":    {&kestrelv1.Receipt{Stage: final, Position: at, EncryptedAttempt: own, Failure: "expired"}, protocol.OutcomeUnknown},
		"not final": {&kestrelv1.Receipt{Stage: kestrelv1.Stage_STAGE_POSTED, Position: at, EncryptedAttempt: own}, protocol.OutcomeUnknown},
		"unknown":   {&kestrelv1.Receipt{}, protocol.OutcomeUnknown},
	} {
		lookup := startLookup(t, []string{serveHandler(t, fixedFollower{receipt: test.receipt})}, nil)
		verdict := make(chan error, 1)
		sent := &tap{reply: onError(func(err error) { verdict <- err })}
		sent.Purpose = ordering.Admit
		suspicion{tap: sent, forgottenBelow: finalAt + 1, confirmIfPostedWith: own}.lookUp(lookup)
		if err := <-verdict; protocol.CodeOf(err) != test.want {
			t.Errorf("%s: the gate is told %v, not %q", name, err, test.want)
		}
	}
}

// P11. The sequencer no longer has the attempts of payments as old as this one.
func TestAnOldAdmitIsSpentOnlyIfItsBatchLacksItsAttempt(t *testing.T) {
	const own, final = 99, kestrelv1.Stage_STAGE_FINAL
	at := new(uint64(finalAt))
	for name, test := range map[string]struct {
		follower kestrelv1.FollowerServiceHandler
		want     protocol.Code
	}{
		"its own":   {fixedFollower{receipt: &kestrelv1.Receipt{Stage: final, Position: at, EncryptedAttempt: own}}, ""},
		"another's": {fixedFollower{receipt: &kestrelv1.Receipt{Stage: final, Position: at, EncryptedAttempt: own + 1}}, protocol.Spent},
		"collected": {fixedFollower{receipt: &kestrelv1.Receipt{Stage: final, Position: at}}, protocol.Spent},
		"unknown":   {fixedFollower{receipt: &kestrelv1.Receipt{}}, protocol.Spent},
		"behind":    {emptyFollower{}, protocol.OutcomeUnknown},
		"silent":    {stubFollower{before: silent}, protocol.OutcomeUnknown},
	} {
		lookup := startLookup(t, []string{serveHandler(t, test.follower)}, nil)
		verdict := make(chan error, 1)
		sent := &tap{reply: onError(func(err error) { verdict <- err })}
		sent.Purpose = ordering.Admit
		u := &uplink{lookup: lookup}
		u.answer(sent, 0, &kestrelv1.Verdicts{
			Failures: map[uint32]string{0: string(protocol.Spent)}, ConfirmIfPostedWith: map[uint32]uint64{0: own}, ForgottenBelow: finalAt + 1,
		})
		if err := <-verdict; protocol.CodeOf(err) != test.want {
			t.Errorf("%s: the gate is told %v, not %q", name, err, test.want)
		}
	}
}

// B7. The sequencer sends an admit here if it is the attempt of a payment that may lie inside a checkpoint.
func TestAnAdmitThatWasNotPaidIsSpentAndACollectHasItsNonceUsed(t *testing.T) {
	a := startLookup(t, []string{serveHandler(t, emptyFollower{})}, nil)
	for purpose, want := range map[ordering.Purpose]protocol.Code{ordering.Admit: protocol.Spent, ordering.Collect: protocol.NonceUsed} {
		verdict := make(chan error, 1)
		sent := &tap{reply: onError(func(err error) { verdict <- err })}
		sent.Purpose = purpose
		suspicion{tap: sent, forgottenBelow: finalAt}.lookUp(a)
		if err := <-verdict; protocol.CodeOf(err) != want {
			t.Errorf("purpose %d got %v, not %s", purpose, err, want)
		}
	}
}

func TestTheGateIsToldThatAFollowerWasAsked(t *testing.T) {
	g := &gateway{uplink: new(uplink)}
	g.registerMetrics(prometheus.NewRegistry())
	request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	request.Sign(g.chain, devkeys.Numbered(0))
	answered := make(chan answer, 1)
	message := &kestrelv1.TapRequest{Request: request.Encode(g.chain)}
	g.accept(caller{ctx: t.Context(), tokens: newTokenBucket()}, message, func(a answer) { answered <- a })

	suspicion{tap: g.unchecked.take(nil, 1)[0], forgottenBelow: finalAt + 1}.lookUp(startLookup(t, []string{serveFollower(t, well)}, nil))
	if told := (<-answered).describe(new(kestrelv1.TapResponse)); !told.LookedUp || told.Position != finalAt {
		t.Fatalf("the gate was told %v", told)
	}
}

// After a checkpoint the sequencer cannot tell whether a request used its nonce itself.
func TestADropForAUsedNonceIsCertainOnlyIfAFollowerAgrees(t *testing.T) {
	said := &kestrelv1.GetConfirmationResponse{Dropped: string(protocol.NonceUsed)}
	id := protocol.Hash{1}.String()
	if got := startLookup(t, []string{serveFollower(t, well)}, nil).review(t.Context(), id, said); got.Position != finalAt || got.Dropped != "" {
		t.Errorf("a follower knows that it took effect, and the answer is %v", got)
	}
	if got := startLookup(t, []string{serveFollower(t, silent)}, nil).review(t.Context(), id, said); got.Dropped != said.Dropped || !got.Provisional {
		t.Errorf("no follower answers, and the answer is %v", got)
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

// N280. The sequencer has forgotten what is final, and gives no verdict on a long-lived request that it does not hold.
func TestALongLivedCollectIsConfirmedIfItIsFinalAndNeverRefused(t *testing.T) {
	paid := serveFollower(t, well)
	for name, test := range map[string]struct {
		follower       string
		purpose        ordering.Purpose
		forgottenBelow uint64
		want           protocol.Code
	}{
		"it is final":                    {paid, ordering.Collect, finalAt + 1, ""},
		"it is an admit":                 {paid, ordering.Admit, finalAt + 1, protocol.TooEarly},
		"only the follower has it there": {paid, ordering.Collect, finalAt, protocol.TooEarly},
		"it is unpaid":                   {serveHandler(t, emptyFollower{}), ordering.Collect, finalAt, protocol.TooEarly},
		"no follower answers":            {serveFollower(t, silent), ordering.Collect, finalAt + 1, protocol.TooEarly},
	} {
		u := &uplink{lookup: startLookup(t, []string{test.follower}, nil)}
		verdict := make(chan error, 1)
		sent := &tap{reply: onError(func(err error) { verdict <- err })}
		sent.Purpose = test.purpose
		u.answer(sent, 0, &kestrelv1.Verdicts{Failures: map[uint32]string{0: string(protocol.TooEarly)}, ForgottenBelow: test.forgottenBelow})
		if err := <-verdict; protocol.CodeOf(err) != test.want {
			t.Errorf("%s, and it got %v, not %q", name, err, test.want)
		}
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
	verdict := make(chan error, 1)
	admit := &tap{reply: onError(func(err error) { verdict <- err })}
	admit.Request = old
	admit.Purpose = ordering.Admit
	suspicion{tap: admit, forgottenBelow: finalAt + 1, spentOtherwise: true, confirmIfPostedWith: 99}.lookUp(alone)
	if err := <-verdict; !errors.Is(err, protocol.OutcomeUnknown) {
		t.Errorf("the admit may be the one that paid, and is told %v", err)
	}
	dropped := &kestrelv1.GetConfirmationResponse{Dropped: string(protocol.NonceUsed)}
	if got := alone.review(t.Context(), protocol.Hash{1}.String(), dropped); !got.Provisional {
		t.Errorf("no follower can tell, and the drop is certain: %v", got)
	}
}
