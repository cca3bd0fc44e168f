package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// stubGateway answers each tap as it is told to, or not at all if that is nil.
type stubGateway struct {
	address string
	streams atomic.Int32
	attempt atomic.Uint64 // of the last tap
}

func newStubGateway(t *testing.T, answer func() *kestrelv1.TapResponse) *stubGateway {
	return newStubGatewayFor(t, func(*kestrelv1.TapRequest) *kestrelv1.TapResponse { return answer() })
}

func newStubGatewayFor(t *testing.T, answer func(*kestrelv1.TapRequest) *kestrelv1.TapResponse) *stubGateway {
	stub := &stubGateway{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stub.streams.Add(1)
		line, err := rpc.AcceptFramed(w, r, 1<<10)
		if err != nil {
			return
		}
		defer line.Close()
		for tap := new(kestrelv1.TapRequest); line.Receive(tap) == nil; {
			if tap.Tag != 0 {
				stub.attempt.Store(tap.Attempt)
			}
			if response := answer(tap); response != nil {
				response.Tag = tap.Tag
				_ = line.Send(response)
				_ = line.Flush()
			}
		}
	}))
	t.Cleanup(server.Close)
	stub.address = server.URL
	return stub
}

func silence() *kestrelv1.TapResponse { return nil }
func confirm() *kestrelv1.TapResponse { return &kestrelv1.TapResponse{Position: 7} }

func fail(code protocol.Code) func() *kestrelv1.TapResponse {
	return func() *kestrelv1.TapResponse { return &kestrelv1.TapResponse{Failure: rpc.Failure(code)} }
}

func connectGate(t *testing.T, addresses []string, opts ...Option) *Gate {
	gate := NewGate(addresses, opts...)
	t.Cleanup(gate.Close)
	if err := gate.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	return gate
}

func TestGateLeavesAGatewayThatDoesNotHelp(t *testing.T) {
	for name, unhelpful := range map[string]func() *kestrelv1.TapResponse{"silent": silence, "cut off": fail(protocol.Unavailable)} {
		for _, opts := range [][]Option{nil, {WithStandby()}} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				first := newStubGateway(t, unhelpful)
				second := newStubGateway(t, confirm)
				gate := connectGate(t, []string{first.address, second.address}, opts...)
				if ready := int(second.streams.Load()); ready != len(opts) {
					t.Fatalf("%d standby streams are open before the failure", ready)
				}
				if position, err := gate.Tap(t.Context(), []byte("request")); position != 7 || err != nil {
					t.Fatalf("got %d, %v", position, err)
				}
				if first.attempt.Load() == 0 || first.attempt.Load() != second.attempt.Load() {
					t.Fatal("the retry is not marked as the same attempt")
				}
			})
		}
	}
}

// Only the pings get an answer at once, for a gateway holds taps in case a leader turns up.
func TestGateLeavesAGatewayThatFailsPingsAndReturnsWhenItIsWell(t *testing.T) {
	var well atomic.Bool
	first := newStubGatewayFor(t, func(tap *kestrelv1.TapRequest) *kestrelv1.TapResponse {
		switch {
		case well.Load():
			return &kestrelv1.TapResponse{Position: 1}
		case tap.Tag == 0:
			return fail(protocol.Unavailable)()
		}
		return nil
	})
	gate := connectGate(t, []string{first.address, newStubGateway(t, confirm).address}, WithStandby())
	if position, err := gate.Tap(t.Context(), []byte("request")); position != 7 || err != nil {
		t.Fatalf("got %d, %v", position, err)
	}
	well.Store(true)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(tickInterval) {
		if position, _ := gate.Tap(t.Context(), []byte("request")); position == 1 {
			return
		}
	}
	t.Fatal("the gate stayed on its standby")
}

func TestGateKeepsItsThreeKindsOfFailureApart(t *testing.T) {
	var calls atomic.Int32
	lostThenBusy := func() *kestrelv1.TapResponse {
		if calls.Add(1) == 1 {
			return fail(protocol.OutcomeUnknown)()
		}
		return fail(protocol.Busy)()
	}
	for _, c := range []struct {
		answer func() *kestrelv1.TapResponse
		want   protocol.Code
	}{
		{fail(protocol.InsufficientFunds), protocol.InsufficientFunds},
		{silence, protocol.OutcomeUnknown},
		{lostThenBusy, protocol.OutcomeUnknown},
	} {
		gate := connectGate(t, []string{newStubGateway(t, c.answer).address})
		answered := make(chan error)
		gate.Send([]byte("request"), time.Now().Add(3*time.Second), func(_ protocol.Position, err error) { answered <- err })
		if err := <-answered; !errors.Is(err, c.want) {
			t.Errorf("got %v, not %v", err, c.want)
		}
	}

	nowhere := NewGate([]string{"127.0.0.1:1"})
	defer nowhere.Close()
	answered := make(chan error)
	nowhere.Send([]byte("request"), time.Now(), func(_ protocol.Position, err error) { answered <- err })
	if err := <-answered; protocol.CodeOf(err).Class() != protocol.TryAgain {
		t.Errorf("a tap that never left got %v", err)
	}
}

func TestEachPingEndsOnce(t *testing.T) {
	ended := make(chan error, 2*maxOpenPings)
	ping := func(gate *Gate, times int) {
		for range times {
			gate.Ping(func(err error) { ended <- err })
		}
	}
	want := func(times int, want error) {
		t.Helper()
		for range times {
			if err := <-ended; !errors.Is(err, want) {
				t.Fatalf("got %v, not %v", err, want)
			}
		}
	}
	ping(connectGate(t, []string{newStubGateway(t, confirm).address}), maxOpenPings)
	want(maxOpenPings, nil)

	unheard := connectGate(t, []string{newStubGateway(t, silence).address})
	ping(unheard, maxOpenPings+1)
	if len(ended) != 1 {
		t.Fatalf("%d pings have ended, where only the one over the limit should", len(ended))
	}
	unheard.Close()
	want(maxOpenPings+1, protocol.Unavailable)
}

func TestEachDepartureDoublesThePatienceUntilThereIsCalm(t *testing.T) {
	var w watch
	now := time.Now()
	ticksToLeave := func() (ticks int) {
		w.silent = 0
		for leave := false; !leave; ticks++ {
			now = now.Add(tickInterval)
			_, leave = w.tick(&tapBook{sent: 1}, now)
		}
		return ticks
	}
	first := ticksToLeave()
	second := ticksToLeave()
	third := ticksToLeave()
	now = now.Add(10 * time.Second)
	if calm := ticksToLeave(); first != silentTicks || second != 2*first || third != 4*first || calm != first {
		t.Fatalf("it left after %d, %d, %d and then %d ticks", first, second, third, calm)
	}
}

// A gateway that is cut off soon holds all that it may, and then says "busy".
func TestAGateThatIsToldToTryAgainAsksWhetherItsGatewayIsWell(t *testing.T) {
	var w watch
	pings := 0
	for range silentTicks {
		if ping, _ := w.tick(&tapBook{parked: []*tap{{}}}, time.Now()); ping {
			pings++
		}
	}
	if pings != 1 {
		t.Fatalf("it sent %d pings", pings)
	}
}

// Or a gateway that failed soon after an outage would keep its gates for 8 s.
func TestQuickVerdictsEndThePatienceThatAnOutageLeft(t *testing.T) {
	w := watch{doublings: mostDoublings, doubled: time.Now()}
	w.noteVerdict(time.Second)
	if w.doublings != mostDoublings {
		t.Fatal("a slow verdict was taken for good news")
	}
	for range 2 * mostDoublings {
		w.noteVerdict(time.Millisecond)
	}
	ticks := 0
	for leave := false; !leave; ticks++ {
		_, leave = w.tick(&tapBook{sent: 1}, w.doubled)
	}
	if ticks != silentTicks {
		t.Fatalf("it left after %d ticks", ticks)
	}
}

// As when a final payment is sent again, and the gateway waits for a follower.
func TestATapThatGetsNoAnswerHoldsUpNoOther(t *testing.T) {
	gateway := newStubGatewayFor(t, func(tap *kestrelv1.TapRequest) *kestrelv1.TapResponse {
		if string(tap.Request) == "slow" {
			return nil
		}
		return confirm()
	})
	gate := connectGate(t, []string{gateway.address})
	gate.Send([]byte("slow"), time.Now().Add(time.Hour), func(protocol.Position, error) {})
	time.Sleep(2 * lateAfter)
	if position, err := gate.Tap(t.Context(), []byte("request")); position != 7 || err != nil {
		t.Fatalf("got %d, %v", position, err)
	}
}

func TestAVerdictCountsThoughTheGateHasLeftItsLine(t *testing.T) {
	var answered atomic.Bool
	second := newStubGateway(t, silence)
	first := newStubGateway(t, func() *kestrelv1.TapResponse {
		if answered.Swap(true) {
			return nil
		}
		for second.attempt.Load() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return confirm()
	})
	gate := connectGate(t, []string{first.address, second.address}, WithStandby())
	if position, err := gate.Tap(t.Context(), []byte("request")); position != 7 || err != nil {
		t.Fatalf("got %d, %v", position, err)
	}
}

// When one gateway of two has died, the other is slow, and would not survive a handshake from every gate.
func TestAGateWithNowhereElseToGoIsSlowToHangUp(t *testing.T) {
	for _, gate := range []*Gate{NewGate([]string{"first", "standby"}, WithStandby()), NewGate([]string{"only"})} {
		defer gate.Close()
		gate.mu.Lock()
		defer gate.mu.Unlock()
		hungUp := false
		ticks := 0
		gate.active = gate.lines[0]
		gate.lines[0].hangUp = func() { hungUp = true }
		for now := time.Now(); !hungUp && ticks < 1000; ticks++ {
			if _, leave := gate.watch.tick(&tapBook{sent: 1}, now); leave {
				gate.leave()
			}
		}
		if waited := time.Duration(ticks) * tickInterval; waited < 3*time.Second || !hungUp {
			t.Errorf("with %d lines, after %v of silence, hung up is %v", len(gate.lines), waited, hungUp)
		}
	}
}

// A gateway that is restarted may leave idle lines that still look open.
func TestAGateThatFindsItsStandbyDeadDialsItAgainAndUsesIt(t *testing.T) {
	gate := NewGate([]string{"silent", "restarted"}, WithStandby())
	defer gate.Close()
	first := gate.lines[0]
	standby := gate.lines[1]
	gate.opened(first, func() {})
	gate.opened(standby, func() {})
	gate.watch.depart(time.Now())
	gate.taps.add(&tap{done: func(protocol.Position, error) {}})
	gate.leave()
	if !gate.closed(standby, true) {
		t.Error("it is in no hurry to dial")
	}
	if gate.closed(standby, false) {
		t.Error("it would go on dialling a gateway that is down")
	}
	gate.opened(standby, func() {})
	if gate.active != standby {
		t.Error("it stays with the gateway that it gave up on")
	}
}

func TestAGatewayThatIsSlowButAliveIsPingedLessAndLess(t *testing.T) {
	var pings atomic.Int32
	gateway := newStubGatewayFor(t, func(tap *kestrelv1.TapRequest) *kestrelv1.TapResponse {
		if tap.Tag != 0 {
			return nil
		}
		pings.Add(1)
		return confirm()
	})
	gate := connectGate(t, []string{gateway.address})
	ended := make(chan struct{})
	gate.Send([]byte("slow"), time.Now().Add(80*tickInterval), func(protocol.Position, error) { close(ended) })
	<-ended
	if pings.Load() > 20 { // a slow machine only makes it fewer
		t.Fatalf("it was pinged %d times", pings.Load())
	}
}
