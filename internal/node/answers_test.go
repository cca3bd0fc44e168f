package node

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// A call of a few bytes can ask for megabytes, and HTTP/2 lets the caller leave them unread.
func TestUnreadAnswersAreBounded(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	env := NewEnv("", slog.New(slog.DiscardHandler))
	env.Listen = func(string) (net.Listener, error) { return listener, nil }
	const room, calls = 16, 40
	answer := make([]byte, env.APIListener.Limits.Unread/room)
	ended := make(chan error, calls)
	server := NewServer(env, func() *kestrelv1.GetNodeResponse { return new(kestrelv1.GetNodeResponse) })
	server.HandleFunc("/block", func(w http.ResponseWriter, _ *http.Request) {
		_, err := w.Write(answer)
		ended <- err
	})
	go server.Run(t.Context())

	var newest *http.Response
	for range calls {
		if newest, err = (&http.Client{Transport: rpc.NewTransport(nil)}).Get("http://" + listener.Addr().String() + "/block"); err != nil {
			t.Fatal(err)
		}
		defer newest.Body.Close()
	}
	for held := calls; held > room; held-- {
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatalf("the node holds %d MiB for callers who do not read", held*len(answer)>>20)
		}
	}
	if n, err := io.Copy(io.Discard, newest.Body); n != int64(len(answer)) {
		t.Errorf("the newest caller got %d bytes: %v", n, err)
	}
}
