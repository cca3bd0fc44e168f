package rpc

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// trickle gives back what was written, a byte at a time, with a timeout before each.
type trickle struct {
	bytes.Buffer
	waited bool
}

func (t *trickle) Close() error { return nil }

func (t *trickle) Read(p []byte) (int, error) {
	t.waited = !t.waited
	if t.waited {
		return 0, os.ErrDeadlineExceeded
	}
	return t.Buffer.Read(p[:1])
}

func receive(l *FramedConn) (*kestrelv1.TapRequest, error) {
	for message := new(kestrelv1.TapRequest); ; {
		if err := l.Receive(message); !errors.Is(err, os.ErrDeadlineExceeded) {
			return message, err
		}
	}
}

func TestATimeoutInsideAMessageLosesNothing(t *testing.T) {
	l := &FramedConn{conn: new(trickle), maxSize: 1 << 10}
	sizes := []int{187, 0, 1000, 1}
	for _, size := range sizes {
		if err := errors.Join(l.Send(&kestrelv1.TapRequest{Request: bytes.Repeat([]byte{7}, size)}), l.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	for _, size := range sizes {
		if message, err := receive(l); err != nil || bytes.Count(message.GetRequest(), []byte{7}) != size {
			t.Fatalf("in place of %d bytes came %d, and %v", size, len(message.GetRequest()), err)
		}
	}
	if _, err := receive(l); err != io.EOF {
		t.Fatal(err)
	}
}

func TestBadFramesGetTheirCodes(t *testing.T) {
	for frame, want := range map[string]protocol.Code{
		"\x81\x08":                             protocol.TooLarge,
		"\xff\xff\xff\xff\xff\xff\xff\xff\x7f": protocol.TooLarge,
		"\x01\xff":                             protocol.Malformed,
		"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff": protocol.Malformed,
	} {
		if _, err := receive(&FramedConn{conn: &trickle{Buffer: *bytes.NewBufferString(frame)}, maxSize: 1 << 10}); protocol.CodeOf(err) != want {
			t.Errorf("%q gave %v, not %v", frame, err, want)
		}
	}
}

func TestAClosedFramedConnectionDoesNotKeepItsPort(t *testing.T) {
	accepted := make(chan struct{})
	ended := make(chan error)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		framed, err := AcceptFramed(w, r, 1)
		close(accepted)
		if err == nil {
			defer framed.Close()
			err = framed.Receive(new(kestrelv1.TapRequest))
		}
		ended <- err
	}))
	defer server.Close()
	framed, err := DialFramed(t.Context(), NewFramedTransport(nil), server.URL, 1)
	if err != nil {
		t.Fatal(err)
	}
	<-accepted // a reset is reported to one read only, and until now that could be the HTTP server's
	if err := errors.Join(framed.Close(), <-ended); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("it ended with %v, and only a reset frees the port at once", err)
	}
}
