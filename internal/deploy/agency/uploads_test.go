package agency

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/node"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// G7.
func TestUnfinishedUploadsShareAQuota(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	env := node.NewEnv("", slog.New(slog.DiscardHandler))
	env.Listen = func(string) (net.Listener, error) { return listener, nil }
	server := node.NewServer(env, func() *kestrelv1.GetNodeResponse { return new(kestrelv1.GetNodeResponse) })
	const most = maxUploads / gate.MaxUploadSize
	isHeld := make(chan bool, 1)
	server.HandlePublic("/", limitUploads(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, err := io.CopyN(io.Discard, r.Body, gate.MaxUploadSize-1)
		isHeld <- err == nil
		_, _ = io.Copy(io.Discard, r.Body)
	})))
	go server.Run(t.Context())
	body := make([]byte, gate.MaxUploadSize-1)
	for held := range most + most/8 {
		caller, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer caller.Close()
		fmt.Fprintf(caller, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", gate.MaxUploadSize)
		go caller.Write(body)
		if !<-isHeld {
			if held < most {
				t.Errorf("only %d were taken", held)
			}
			return
		}
	}
	t.Error("all are held")
}
