package gates

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/flow"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// gateway confirms each tap at the position of its attempt, and reads nothing while it cannot write.
// It hangs up on a line after so many messages.
func gateway(t *testing.T, messages int) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := rpc.AcceptFramed(w, r, 1<<20)
		if err != nil {
			return
		}
		defer conn.Close()
		var tap kestrelv1.TapRequest
		for n := 0; conn.Receive(&tap) == nil && n < messages; n++ {
			padding := []*kestrelv1.GatewayAddress{{Site: string(tap.GetRequest())}}
			_ = conn.Send(&kestrelv1.TapResponse{Tag: tap.GetTag(), Position: tap.GetAttempt(), Gateways: padding})
			_ = conn.Flush()
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func newFleet(t *testing.T, maxLines int) *Fleet {
	fleet, err := NewFleet(Config{Loops: 1, MaxLines: maxLines})
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

func confirmAll(t *testing.T, gateways []string, taps int, request []byte) {
	fleet := newFleet(t, 10)
	defer fleet.Close()
	gate := fleet.Add(gateways)
	if err := gate.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	var pending sync.WaitGroup
	pending.Add(taps)
	for attempt := range uint64(taps) {
		gate.Send(&flow.Tap{Request: request, Attempt: attempt, Done: func(position protocol.Position, err error) {
			defer pending.Done()
			if err != nil || uint64(position) != attempt {
				t.Errorf("tap %d got position %d: %v", attempt, position, err)
			}
		}}, time.Now().Add(5*time.Minute))
	}
	pending.Wait()
}

func TestTapsOutliveTheirGateway(t *testing.T) {
	confirmAll(t, []string{gateway(t, 0), gateway(t, 1<<30)}, 20, []byte("fare"))
}

func TestAGateReadsWhileItCannotWrite(t *testing.T) {
	confirmAll(t, []string{gateway(t, 1<<30)}, 500, make([]byte, 32<<10))
}

func TestAGateWithNoRoomForALineFailsItsTapsOnClosing(t *testing.T) {
	fleet := newFleet(t, 0)
	ended := make(chan error, 1)
	tap := &flow.Tap{Done: func(_ protocol.Position, err error) { ended <- err }}
	fleet.Add([]string{gateway(t, 1)}).Send(tap, time.Now().Add(5*time.Minute))
	time.Sleep(100 * time.Millisecond) // in which a line would have opened
	fleet.Close()
	if err := <-ended; protocol.CodeOf(err) != protocol.Unavailable {
		t.Errorf("the tap ended with %v", err)
	}
}

func TestALoopsJobHearsAnswersAndCanBeWoken(t *testing.T) {
	fleet := newFleet(t, 1)
	defer fleet.Close()
	gate := fleet.Add([]string{gateway(t, 1<<30)})
	if err := gate.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 2)
	send := func() {
		gate.Send(&flow.Tap{Done: func(_ protocol.Position, err error) { ended <- err }}, time.Now().Add(5*time.Minute))
	}
	loop := fleet.Loop(0)
	loop.Do(func() {
		send()
		for len(ended) == 0 {
			loop.Idle(time.Hour)
		}
		fleet.Wake()
		loop.Idle(time.Hour)
		send() // which the loop reads by itself
	})
	for range 2 {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
}

func TestASleepingLoopEndsATapAtItsDeadline(t *testing.T) {
	fleet := newFleet(t, 0)
	defer fleet.Close()
	ended := make(chan error, 1)
	tap := &flow.Tap{Done: func(_ protocol.Position, err error) { ended <- err }}
	fleet.Add([]string{gateway(t, 1)}).Send(tap, time.Now().Add(50*time.Millisecond))
	if err := <-ended; protocol.CodeOf(err) != protocol.Unavailable {
		t.Errorf("the tap ended with %v", err)
	}
}
