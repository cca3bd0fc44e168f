package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/poll"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// filler stands for TLS key updates, which take work to read and yield nothing.
	filler = 0xff
	// cheapFiller is as much of it as the sweep can afford.
	cheapFiller = 1 << 10
)

// laboured is a layer that swallows filler, and takes for ever over more than cheapFiller.
type laboured struct {
	net.Conn
	life      context.Context
	stuck     context.CancelFunc
	swallowed int
}

func (l *laboured) NetConn() net.Conn { return l.Conn }

func (l *laboured) Read(p []byte) (int, error) {
	for {
		n, err := l.Conn.Read(p)
		if n == 0 || p[0] != filler {
			return n, err
		}
		l.swallowed += n
		if l.swallowed > cheapFiller {
			l.stuck()
			<-l.life.Done()
		}
	}
}

type labouredListener struct {
	net.Listener
	like laboured
}

func (l labouredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.like.Conn = conn
	return &l.like, err
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func TestBytesThatCarryNoTapsDoNotHoldUpTheSweep(t *testing.T) {
	for name, atOnce := range map[string]int{"a flood": 16 << 10, "a trickle": 100} {
		t.Run(name, func(t *testing.T) {
			life, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			working, stuck := context.WithCancel(life)
			address := serveLines(t, life, laboured{life: life, stuck: stuck})
			var attacker net.Conn
			dial := func(ctx context.Context, address string) (conn net.Conn, err error) {
				attacker, err = rpc.DialTCP(ctx, address)
				return attacker, err
			}
			hostile := must(rpc.DialFramed(life, rpc.NewFramedTransport(dial), address, maxMessageSize))(t)
			honest := must(rpc.DialFramed(life, rpc.NewFramedTransport(nil), address, maxMessageSize))(t)
			if err := ping(hostile); err != nil { // until then the HTTP server may be reading, and would use up cheapFiller
				t.Fatal(err)
			}

			for last := false; !last; {
				last = working.Err() != nil
				must(attacker.Write(bytes.Repeat([]byte{filler}, atOnce)))(t)
				if err := ping(honest); err != nil {
					t.Fatalf("another gate's ping was not answered: %v", err)
				}
			}
		})
	}
}

// For a while every tap was, since its message had outgrown a constant. That cost half as much again (journal/decisions/810).
func TestAnHonestGatesLineIsNeverLeftToAGoroutine(t *testing.T) {
	g := &gateway{uplink: new(uplink), poller: must(poll.New(time.Minute))(t), started: time.Now()}
	g.registerMetrics(prometheus.NewRegistry())
	life, stop := context.WithCancel(t.Context())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.tapLine(life, stranger(1), w, r) }))
	server.Listener = poll.Listener{Listener: server.Listener}
	server.StartTLS()
	defer server.Close()
	swept := make(chan error)
	go func() { swept <- g.sweep(life) }()
	defer func() { stop(); <-swept; g.poller.Close() }()

	line := must(rpc.DialFramed(life, server.Client().Transport, server.URL+rpc.FramedTapPath, maxMessageSize))(t)
	largest := &kestrelv1.TapRequest{Request: make([]byte, 200)} // it is malformed, and so answered at once
	fields := largest.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		values := map[protoreflect.Kind]any{
			protoreflect.BoolKind: true, protoreflect.Uint32Kind: uint32(math.MaxUint32),
			protoreflect.Uint64Kind: uint64(math.MaxUint64), protoreflect.Fixed64Kind: uint64(math.MaxUint64),
		}
		if value, isKnown := values[fields.Get(i).Kind()]; isKnown {
			largest.ProtoReflect().Set(fields.Get(i), protoreflect.ValueOf(value))
		}
	}
	for range invalidBurst - 1 {
		if err := errors.Join(line.Send(largest), line.Flush(), line.Receive(new(kestrelv1.TapResponse))); err != nil {
			t.Fatal(err)
		}
	}
	if times := g.setAside.Load(); times > 0 {
		t.Errorf("it was, %d times", times)
	}
}

func ping(line *rpc.FramedConn) error {
	return errors.Join(line.Send(new(kestrelv1.TapRequest)), line.Flush(), line.Receive(new(kestrelv1.TapResponse)))
}

// serveLines runs a gateway that has no sequencer, with a layer over each connection, and returns its URL.
func serveLines(t *testing.T, life context.Context, layer laboured) string {
	g := &gateway{uplink: new(uplink), poller: must(poll.New(time.Minute))(t)}
	g.registerMetrics(prometheus.NewRegistry())
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	go http.Serve(labouredListener{poll.Listener{Listener: listener}, layer}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.tapLine(life, stranger(1), w, r) }))
	swept := make(chan error)
	go func() { swept <- g.sweep(life) }()
	t.Cleanup(func() {
		if err := errors.Join(<-swept, listener.Close(), g.poller.Close()); err != nil {
			t.Error(err)
		}
	})
	return "http://" + listener.Addr().String()
}

// tallied is a listener whose connections count their writes.
type tallied struct {
	net.Listener
	writes *atomic.Int32
}

type talliedConn struct {
	net.Conn
	writes *atomic.Int32
}

func (l tallied) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return talliedConn{conn, l.writes}, err
}

func (c talliedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestAGroupsAnswersToOneGateTakeOneWrite(t *testing.T) {
	const gates, tapsEach = 3 * flushesPerCore, 5
	var writes atomic.Int32
	accepted := make(chan *line)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	go http.Serve(tallied{listener, &writes}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wire, _ := rpc.AcceptFramed(w, r, maxMessageSize) // the dial fails too
		accepted <- &line{wire: wire}
	}))
	var ends []*rpc.FramedConn
	group := make([]*tap, gates*tapsEach)
	verdicts := new(kestrelv1.Verdicts)
	for gate := range gates {
		ends = append(ends, must(rpc.DialFramed(t.Context(), rpc.NewFramedTransport(nil), "http://"+listener.Addr().String(), maxMessageSize))(t))
		l := <-accepted
		defer l.wire.Close()
		for place := gate; place < len(group); place += gates {
			group[place] = &tap{caller: caller{line: l}, reply: l.write}
		}
	}
	for place := range group {
		verdicts.Each = append(verdicts.Each, kestrelv1.Verdict_VERDICT_CONFIRMED)
		verdicts.Positions = append(verdicts.Positions, uint64(place))
	}

	writes.Store(0)
	u := &uplink{sent: map[uint64][]*tap{0: group}}
	u.heard(new(link), &kestrelv1.OrderResponse{Verdicts: []*kestrelv1.Verdicts{verdicts}})
	for place := range group {
		var response kestrelv1.TapResponse
		if err := ends[place%gates].Receive(&response); err != nil || response.GetPosition() != uint64(place) {
			t.Fatalf("tap %d was answered with %v, %v", place, &response, err)
		}
	}
	if writes.Load() != gates {
		t.Fatalf("%d gates took %d writes", gates, writes.Load())
	}
}

// N1151. The gate is still sending a message that is too large when the gateway has judged it.
func TestAGateThatSendsTooMuchHearsWhy(t *testing.T) {
	address := serveLines(t, t.Context(), laboured{})
	var conn net.Conn
	dial := func(ctx context.Context, address string) (_ net.Conn, err error) {
		conn, err = rpc.DialTCP(ctx, address)
		return conn, err
	}
	line := must(rpc.DialFramed(t.Context(), rpc.NewFramedTransport(dial), address, maxMessageSize))(t)
	const size = 16 << 10
	must(conn.Write(append(binary.AppendUvarint(nil, size), make([]byte, size/2)...)))(t)
	var response kestrelv1.TapResponse
	if err := line.Receive(&response); err != nil || response.GetFailure().GetCode() != string(protocol.TooLarge) {
		t.Fatalf("it is told %v, %v", &response, err)
	}
	must(conn.Write(make([]byte, size/2)))(t)
	if err := line.Receive(&response); err != io.EOF {
		t.Fatalf("the connection ends with %v, which can overtake answers", err)
	}
}
