package test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// claimEveryStream has stranger 1, with one connection at a time, be counted for all of a base
// node's streams. After a GOAWAY net/http drops new streams without a word, and the listener counts them.
func (w *world) claimEveryStream(ctx context.Context, address string) {
	const everyStream = 32<<10 + 8<<10
	for ctx.Err() == nil {
		conn, err := w.rawHTTP2(1, deploy.Base, address)
		if err != nil {
			continue
		}
		conn.frame(frameSettings, 1, 0, nil)
		conn.post(kestrelv1.BaseServiceGetChainProcedure, "application/proto") // which keeps the connection open
		conn.frame(frameGoAway, 0, 0, make([]byte, 8))
		for stream := range uint32(everyStream) {
			conn.frame(frameHeaders, flagEndHeaders, 3+2*stream, nil)
		}
		_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
		_ = conn.flush()
		_, _ = io.Copy(io.Discard, conn)
		conn.Close()
		time.Sleep(time.Second)
	}
}

// slowLink is a connection that takes its time to read.
type slowLink struct {
	net.Conn
	perByte time.Duration
}

func (c slowLink) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 5000)])
	time.Sleep(time.Duration(n) * c.perByte)
	return n, err
}

// SECURITY.md: when something shared is full, the address that holds most loses.
func TestOneConnectionCannotEvictEveryOther(t *testing.T) {
	const subscribers = 50
	w := productionWorld(t, devnet.Config{Base: 1}, time.Second, 40_000, deploy.Base)
	address := w.net.File().BaseAPIs()[0]
	roots := w.net.File().Authority(deploy.Base)
	slowly := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := strangerDial(2)(ctx, address)
		if err != nil {
			return nil, err
		}
		return slowLink{conn, 10 * time.Microsecond}, conn.(*net.TCPConn).SetReadBuffer(32 << 10)
	}
	download := func(limit time.Duration) (time.Duration, error) {
		reader := client.NewBase([]string{"https://" + address}, client.WithDial(slowly), client.WithRoots(roots))
		defer reader.Close()
		ctx, cancel := context.WithTimeout(w.ctx, limit)
		defer cancel()
		began := time.Now()
		_, err := reader.Genesis(ctx)
		return time.Since(began), err
	}

	var cut atomic.Int64
	for number := range subscribers {
		transport := rpc.WithRoots(roots, rpc.NewTransport(strangerDial(100+number)))
		base := kestrelv1.NewBaseServiceClient(&http.Client{Transport: transport}, "https://"+address)
		stream, err := base.Subscribe(w.ctx, &kestrelv1.SubscribeRequest{HeadersOnly: true})
		w.must(err)
		go func() {
			for stream.Receive() {
			}
			cut.Add(1)
		}()
	}
	usual, err := download(time.Minute)
	w.must(err)
	t.Logf("with nobody attacking, the genesis takes %v, and %d subscribers are cut off", usual.Round(time.Second), cut.Load())

	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	go w.claimEveryStream(ctx, address)
	if took, err := download(3 * usual); err != nil {
		t.Errorf("beside one hostile connection, the genesis had not arrived after %v", took.Round(time.Second))
	}
	if cut.Load() > 0 {
		t.Errorf("one connection had %d of %d other addresses cut off, each of which held one stream", cut.Load(), subscribers)
	}
}
