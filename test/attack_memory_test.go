package test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// unfinishedBody is a body that gives so many bytes, and then nothing until its context ends.
type unfinishedBody struct {
	ctx  context.Context
	left int
	sent func()
}

func (b *unfinishedBody) Read(p []byte) (int, error) {
	if b.left == 0 {
		b.sent()
		<-b.ctx.Done()
		return 0, b.ctx.Err()
	}
	n := min(len(p), b.left)
	b.left -= n
	return n, nil
}

// P10. One address begins 3,072 of the 65,536 calls that it may have, and finishes none of their requests.
func TestUnfinishedRequestsCannotFillAFollowersMemory(t *testing.T) {
	const (
		connections, callsEach = 24, 128
		bodySize               = 511 << 10
		// Far above all that docs/bounds.md lists for a follower's requests.
		mostMiB = 768
	)
	w := productionWorld(t, devnet.Config{Base: 1, Followers: 1}, time.Second, 0, deploy.Base, deploy.Follower)
	follower := w.net.File().Followers[0]
	before := w.liveMiB(deploy.Follower, follower)

	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	var uploads sync.WaitGroup
	for range connections {
		transport := rpc.WithRoots(w.net.File().Authority(deploy.Follower), rpc.NewTransport(strangerDial(1)))
		transport.MaxConnsPerHost = 1
		for range callsEach {
			uploads.Add(1)
			sent := sync.OnceFunc(uploads.Done)
			go func() {
				defer sent()
				body := &unfinishedBody{ctx: ctx, left: bodySize, sent: sent}
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+follower+kestrelv1.FollowerServiceGetStatusProcedure, body)
				request.Header.Set("Content-Type", "application/proto")
				if response, err := transport.RoundTrip(request); err == nil {
					response.Body.Close()
				}
			}()
		}
		uploads.Wait()
		time.Sleep(70 * time.Millisecond) // within 2,000 calls a second
	}
	time.Sleep(time.Second)
	grown := w.liveMiB(deploy.Follower, follower) - before
	t.Logf("%d unfinished calls hold %.0f MiB; 65,536 would hold %.0f GiB", connections*callsEach, grown, grown*65536/(connections*callsEach)/1024)
	if grown > mostMiB {
		t.Errorf("one address made the follower's live heap grow by %.0f MiB", grown)
	}
}

// SECURITY.md: a request's body has one minute, and is then closed.
func TestABodyOfNoStatedLengthHasOneMinute(t *testing.T) {
	w := productionWorld(t, devnet.Config{Base: 1, Followers: 1}, time.Second, 0, deploy.Base, deploy.Follower)
	conn, err := w.rawHTTP2(1, deploy.Follower, w.net.File().Followers[0])
	w.must(err)
	call := conn.post(kestrelv1.FollowerServiceGetStatusProcedure, "application/proto")
	conn.frame(frameData, 0, call, []byte{0x0a})
	w.must(conn.flush())
	w.must(conn.SetReadDeadline(time.Now().Add(90 * time.Second)))
	for {
		kind, flags, stream, payload, err := conn.read()
		if timeout, _ := err.(net.Error); timeout != nil && timeout.Timeout() {
			t.Fatal("the follower still waits for the body of a unary call after 90 s")
		}
		if err != nil || stream == call && kind != frameWindow {
			return
		}
		if (kind == framePing || kind == frameSettings) && flags == 0 {
			conn.frame(kind, 1, 0, payload[:map[byte]int{framePing: 8}[kind]])
			w.must(conn.flush())
		}
	}
}

// P10. Strangers fill a gateway's connections with gates' streams, have some evicted, and all leave.
func TestAGatewayForgetsTheStreamsThatItEvicts(t *testing.T) {
	const (
		room    = 1536 // the gateway's connections, with 2,048 files
		rounds  = 20
		perTurn = 500
	)
	w := productionWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1}, time.Second, 0, deploy.Base, deploy.Sequencer)
	gateway := w.net.File().Gateways[0]
	w.startWithFileLimit(deploy.Gateway, 2048)
	w.untilReady("gateway:0")
	before := w.liveMiB(deploy.Gateway, gateway)

	// A TLS record of the largest size leaves the connection with a buffer as large.
	upgrade := "GET " + rpc.FramedTapPath + " HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: kestrel-line/1\r\nPadding: "
	for len(upgrade) < 16000 {
		upgrade += "0123456789"
	}
	upgrade += "\r\n\r\n"
	config := &tls.Config{
		ServerName: "127.0.0.1", RootCAs: w.net.File().Authority(deploy.Gateway),
		CurvePreferences: []tls.CurveID{tls.X25519}, DynamicRecordSizingDisabled: true,
	}
	var opened atomic.Int64
	open := func(stranger, count int) (hangUp func()) {
		conns := make([]net.Conn, count)
		var dialling sync.WaitGroup
		for worker := range 4 {
			dialling.Go(func() {
				for i := worker; i < count; i += 4 {
					plain, err := strangerDial(stranger)(w.ctx, gateway)
					if err != nil {
						continue
					}
					conns[i] = plain
					conn := tls.Client(plain, config)
					if _, err := io.WriteString(conn, upgrade); err == nil {
						if _, err := conn.Read(make([]byte, 256)); err == nil {
							opened.Add(1)
						}
					}
				}
			})
		}
		dialling.Wait()
		return func() {
			for _, conn := range conns {
				if conn != nil {
					conn.Close()
				}
			}
		}
	}
	began := time.Now()
	hangUps := []func(){open(1, room/2), open(2, room/2)}
	for range rounds {
		open(3, perTurn)() // which evicts as many of the other two's
		time.Sleep(20 * time.Millisecond)
		hangUps = append(hangUps, open(1, perTurn/2), open(2, perTurn/2))
	}
	took := time.Since(began)
	for _, hangUp := range hangUps {
		hangUp()
	}
	// A stream that was missed is kept for ever, so the wait hides none.
	holdsWithin(time.Minute, func() bool { return w.readMetric(gateway, "kestrel_gateway_streams") == 0 })

	evicted := w.readMetric(gateway, `kestrel_connections_refused_total{reason="`+string(listener.Evicted)+`"}`)
	streams := w.readMetric(gateway, "kestrel_gateway_streams")
	grown := w.liveMiB(deploy.Gateway, gateway) - before
	t.Logf("%d streams were opened in %v, and %.0f evicted", opened.Load(), took.Round(time.Second), evicted)
	if evicted == 0 {
		t.Fatal("none was evicted, so the test shows nothing")
	}
	if streams > 0 {
		t.Errorf("with every connection closed (%.0f open files), the gateway keeps %.0f streams and %.0f MiB more than before",
			w.readMetric(gateway, "process_open_fds"), streams, grown)
	}
}

// startWithFileLimit starts node 0 of a role with a limit on its open files.
func (w *world) startWithFileLimit(role string, files int) {
	w.Helper()
	script := fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, files)
	command := exec.Command("sh", "-c", script, devnettest.Binary(w), role, "0", "--dir", w.net.File().Dir(), "--workers=2", "--supervised")
	lifeline, err := command.StdinPipe()
	w.must(errors.Join(err, command.Start()))
	w.Cleanup(func() {
		lifeline.Close()
		_ = command.Wait()
	})
}
