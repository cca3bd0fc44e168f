package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// TapLinePath is where a gateway offers GatewayService.Tap as a Line.
	TapLinePath = "/kestrel.v1.GatewayService/Tap/line"
	// OrderLinePath is where a sequencer replica takes a gateway's checked taps.
	OrderLinePath = "/kestrel.v1.SequencerService/Order/line"

	lineProtocol = "kestrel-line/1"
	// lineBufferSize is small because a gateway has one for each of its gates.
	lineBufferSize = 2 << 10
)

// Line carries a stream's messages over a connection of its own, each preceded
// by its length as a varint. It starts as an HTTP/1.1 upgrade, so it shares the
// API's port and its TLS. A message costs one system call at each end, where an
// HTTP/2 stream also passes it through several goroutines.
//
// One goroutine may receive while another sends.
type Line struct {
	conn    io.ReadWriteCloser
	in      *bufio.Reader
	out     []byte
	maxSize int
}

func newLine(conn io.ReadWriteCloser, in io.Reader, maxSize int) *Line {
	return &Line{conn: conn, in: bufio.NewReaderSize(in, lineBufferSize), maxSize: maxSize}
}

// DialLine opens a Line that takes messages of up to maxSize bytes. The transport
// must speak HTTP/1.1. ctx bounds only the opening.
func DialLine(ctx context.Context, transport http.RoundTripper, url string, maxSize int) (*Line, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", lineProtocol)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	conn, upgraded := response.Body.(io.ReadWriteCloser)
	if !upgraded {
		code := protocol.Unavailable
		if response.StatusCode == http.StatusForbidden {
			code = protocol.Forbidden
		}
		return nil, errors.Join(code.With("%s answered %s", url, response.Status), response.Body.Close())
	}
	return newLine(conn, conn, maxSize), nil
}

// AcceptLine takes over a request's connection. If it fails, it has answered the request.
func AcceptLine(w http.ResponseWriter, r *http.Request, maxSize int) (*Line, error) {
	w.Header().Set("Upgrade", lineProtocol)
	if r.ProtoMajor != 1 || r.Header.Get("Upgrade") != lineProtocol {
		http.Error(w, "this path is for an HTTP/1.1 upgrade to "+lineProtocol, http.StatusUpgradeRequired)
		return nil, protocol.Malformed
	}
	w.Header().Set("Connection", "Upgrade")
	w.WriteHeader(http.StatusSwitchingProtocols)
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	early := io.LimitReader(buffered, int64(buffered.Reader.Buffered()))
	return newLine(conn, io.MultiReader(early, conn), maxSize), conn.SetDeadline(time.Time{})
}

// Receive reads the next message. It returns io.EOF if the other end has finished.
func (l *Line) Receive(into proto.Message) error {
	err := protodelim.UnmarshalOptions{MaxSize: int64(l.maxSize)}.UnmarshalFrom(l.in, into)
	if _, tooLarge := errors.AsType[*protodelim.SizeTooLargeError](err); tooLarge {
		return protocol.TooLarge.With("%v", err)
	} else if errors.Is(err, proto.Error) {
		return protocol.Malformed.With("%v", err)
	}
	return err
}

// Send queues a message for the next Flush.
func (l *Line) Send(message proto.Message) (err error) {
	l.out = protowire.AppendVarint(l.out, uint64(proto.Size(message)))
	l.out, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(l.out, message)
	return err
}

// Flush writes the queued messages.
func (l *Line) Flush() error {
	if len(l.out) == 0 {
		return nil
	}
	_, err := l.conn.Write(l.out)
	if l.out = l.out[:0]; cap(l.out) > lineBufferSize {
		l.out = nil // a burst must not leave every gate with a large buffer
	}
	return err
}

// Close ends the Line, and any call that is waiting on it.
func (l *Line) Close() error { return l.conn.Close() }
