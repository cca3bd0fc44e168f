package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const testMessageSize = 1 << 20

// serve starts a server with a base service that does nothing, and returns its URL.
func serve(t *testing.T, adjust func(*Env, *Server)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	env := NewEnv("", slog.New(slog.DiscardHandler))
	env.Listen = func(string) (net.Listener, error) { return listener, nil }
	server := NewServer(env, func() *kestrelv1.GetNodeResponse { return new(kestrelv1.GetNodeResponse) })
	server.Handle(kestrelv1.NewBaseServiceHandler(kestrelv1.UnimplementedBaseServiceHandler{}, Options(testMessageSize)))
	adjust(env, server)
	go server.Run(t.Context())
	return "http://" + listener.Addr().String()
}

// codeOnTheWire does not guess from the status, as the Go client would.
func codeOnTheWire(err error) protocol.Code {
	if wire, ok := errors.AsType[*connect.Error](err); !ok || len(wire.Details()) == 0 {
		return ""
	}
	return protocol.CodeOf(rpc.FromWire(err))
}

// rawCodec sends the same bytes, whatever the message.
type rawCodec struct {
	name    string
	encoded []byte
}

func (c rawCodec) Name() string                { return c.name }
func (c rawCodec) Marshal(any) ([]byte, error) { return bytes.Clone(c.encoded), nil }
func (rawCodec) Unmarshal(encoded []byte, message any) error {
	return binaryCodec{}.Unmarshal(encoded, message)
}

func TestAMessageThatCannotBeReadGetsAStableCode(t *testing.T) {
	url := serve(t, func(*Env, *Server) {})
	emptyField := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), nil)
	for name, c := range map[string]struct {
		codec rawCodec
		want  protocol.Code
	}{
		"bad JSON":          {rawCodec{"json", []byte(`{"`)}, protocol.Malformed},
		"bad base64":        {rawCodec{"json", []byte(`{"transactions":["!"],"known":[1]}`)}, protocol.Malformed},
		"bad protobuf":      {rawCodec{"proto", []byte{0xff}}, protocol.Malformed},
		"oversized":         {rawCodec{"proto", make([]byte, testMessageSize+1)}, protocol.TooLarge},
		"empty fields":      {rawCodec{"proto", bytes.Repeat(emptyField, testMessageSize/2)}, protocol.TooLarge},
		"empty JSON fields": {rawCodec{"json", []byte(`{"transactions":[` + strings.Repeat(`"",`, testMessageSize/4) + `""]}`)}, protocol.TooLarge},
	} {
		for dialect, option := range map[string]connect.ClientOption{
			"Connect": connect.WithClientOptions(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb(),
		} {
			stub := kestrelv1.NewBaseServiceClient(&http.Client{Transport: rpc.NewTransport(nil)}, url, option, connect.WithCodec(c.codec))
			_, err := stub.Submit(t.Context(), &kestrelv1.SubmitRequest{})
			if codeOnTheWire(err) != c.want {
				t.Errorf("%s over %s: %v has the code %q", name, dialect, err, codeOnTheWire(err))
			}
			stream, err := stub.Subscribe(t.Context(), &kestrelv1.SubscribeRequest{})
			if err == nil {
				stream.Receive()
				err = stream.Err()
			}
			if codeOnTheWire(err) != c.want {
				t.Errorf("%s over a %s stream: %v has the code %q", name, dialect, err, codeOnTheWire(err))
			}
		}
	}
}

func TestAGetWithBadBase64GetsAStableCode(t *testing.T) {
	url := serve(t, func(*Env, *Server) {})
	response, err := http.Get(url + kestrelv1.BaseServiceGetChainProcedure + "?connect=v1&encoding=proto&base64=1&message=!!")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var body struct {
		Details []struct{ Debug struct{ Code protocol.Code } }
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || len(body.Details) != 1 || body.Details[0].Debug.Code != protocol.Malformed {
		t.Errorf("got %+v, %v", body, err)
	}
}

// hostListener makes each connection seem to come from the next of some addresses.
type hostListener struct {
	net.Listener
	hosts chan byte
}

type hostConn struct {
	net.Conn
	host byte
}

func (l hostListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return hostConn{conn, <-l.hosts}, nil
}

func (c hostConn) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host), Port: 1}
}

func TestOpenCallsAreBoundedAndMakeWayForAnotherAddress(t *testing.T) {
	const room = 4
	hosts := make(chan byte, 1)
	ended := make(chan error, 2*room)
	url := serve(t, func(env *Env, server *Server) {
		env.APIListener.Limits.Calls = room
		env.APIListener.Plaintext = func(netip.Addr) bool { return true }
		listener, _ := env.Listen("")
		env.Listen = func(string) (net.Listener, error) { return hostListener{listener, hosts}, nil }
		server.HandleFunc("/stuck", func(w http.ResponseWriter, r *http.Request) {
			w.(http.Flusher).Flush()
			_, _ = io.Copy(io.Discard, r.Body)
			ended <- context.Cause(r.Context())
		})
	})
	open := func(client *http.Client) int {
		body, never := io.Pipe()
		t.Cleanup(func() { never.Close() })
		response, err := client.Post(url+"/stuck", "text/plain", body)
		if err != nil {
			t.Fatal(err)
		}
		return response.StatusCode
	}
	hosts <- 1
	hog := &http.Client{Transport: rpc.NewTransport(nil)}
	for range room {
		open(hog)
	}
	if status := open(hog); status != http.StatusServiceUnavailable {
		t.Fatalf("one call too many got status %d", status)
	}
	hosts <- 2
	if status := open(&http.Client{Transport: rpc.NewTransport(nil)}); status != http.StatusOK {
		t.Fatalf("another address got status %d", status)
	}
	if cause := <-ended; !errors.Is(cause, protocol.Busy) {
		t.Errorf("a call ended because of %v", cause)
	}
}

func TestReflectionWorksAndItsRequestsAreBounded(t *testing.T) {
	url := serve(t, func(*Env, *Server) {})
	stream := grpcreflect.NewClient(&http.Client{Transport: rpc.NewTransport(nil)}, url).NewStream(t.Context())
	defer stream.Close()
	if files, err := stream.FileContainingSymbol(kestrelv1.BaseServiceName); err != nil || len(files) == 0 {
		t.Fatalf("got %d files: %v", len(files), err)
	}
	_, err := stream.FileContainingSymbol(protoreflect.FullName(strings.Repeat("a", 2*maxIntrospectionSize)))
	if codeOnTheWire(err) != protocol.TooLarge {
		t.Errorf("a long request got %.100v", err)
	}
}

func TestMetricsAreGatheredOneAtATime(t *testing.T) {
	var gathering atomic.Int32
	url := serve(t, func(env *Env, _ *Server) {
		env.Gauge("slow", "It takes a while.", func() float64 {
			if at := gathering.Add(1); at > 1 {
				t.Errorf("%d calls are taking a core each", at)
			}
			defer gathering.Add(-1)
			time.Sleep(10 * time.Millisecond)
			return 7
		})
	})
	var calls sync.WaitGroup
	for range 8 {
		calls.Go(func() {
			response, err := http.Get(url + "/metrics")
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if text, _ := io.ReadAll(response.Body); !bytes.Contains(text, []byte("slow 7")) {
				t.Errorf("the metrics are %.100q", text)
			}
		})
	}
	calls.Wait()
}

func TestACallCountsUntilItsShortAnswerIsRead(t *testing.T) {
	const room = 4
	url := serve(t, func(env *Env, _ *Server) { env.APIListener.Limits.Calls = room })
	slowReader := rpc.NewTransport(nil)
	slowReader.HTTP2.MaxReceiveBufferPerStream = 1
	for call := range room + 1 {
		response, err := (&http.Client{Transport: slowReader}).Get(url + "/healthz")
		if err == nil {
			defer response.Body.Close()
		}
		if served := err == nil && response.StatusCode == http.StatusOK; served != (call < room) {
			t.Errorf("call %d, with room for %d: served is %v", call+1, room, served)
		}
	}
}
