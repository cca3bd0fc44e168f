package rpc_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"github.com/kestrel-transit/kestrel/internal/rpc"
)

// stuckBody is a body whose first read lasts as long as the test, and whose caller gives up when it is closed.
type stuckBody struct {
	test    context.Context
	reading chan struct{}
	giveUp  context.CancelFunc
}

func (b stuckBody) Read([]byte) (int, error) {
	close(b.reading)
	<-b.test.Done()
	return 0, io.ErrUnexpectedEOF
}

func (b stuckBody) Close() error {
	b.giveUp()
	return nil
}

func TestACallThatEndsAsItsNodeGoesAwayIsNotRewound(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	body := stuckBody{test: t.Context(), reading: make(chan struct{}), giveUp: giveUp}
	near, node := net.Pipe()
	defer node.Close()
	go func() { _, _ = io.Copy(io.Discard, node) }()
	go func() {
		frames := http2.NewFramer(node, nil)
		_ = frames.WriteSettings() // a failure shows in the call
		<-body.reading
		_ = frames.WriteGoAway(0, http2.ErrCodeNo, nil)
	}()

	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://127.0.0.1:1", body)
	if err != nil {
		t.Fatal(err)
	}
	request.GetBody = func() (io.ReadCloser, error) {
		t.Error("the body was rewound while the first try was reading it")
		return io.NopCloser(strings.NewReader("")), nil
	}
	transport := rpc.NewTransport(func(context.Context, string) (net.Conn, error) { return near, nil })
	if _, err := rpc.Caller(transport).Do(request); !errors.Is(err, context.Canceled) {
		t.Errorf("the call ended with %v", err)
	}
}
