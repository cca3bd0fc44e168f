package drill

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxAnswerSize = 4 << 10
	// A slow reader sends invalidPerFlush messages each flushPause. It counts as
	// held back once a flush has been stuck for blockedAfter.
	invalidPerFlush = 4096
	flushPause      = 80 * time.Millisecond
	// socketBufferSize keeps what a node will not read from piling up in this machine's kernel.
	socketBufferSize = 16 << 10
	blockedAfter     = time.Second
	// reopenPause is how long a half-open connection stays closed.
	reopenPause = 100 * time.Millisecond
	// arrivalTime spreads the attack clients' arrival, as a network would.
	arrivalTime = time.Second
)

// openings are what a half-open connection says before it falls silent: nothing,
// the start of a TLS handshake, and the start of a request.
var openings = []string{"", "\x16\x03\x01\x02\x00\x01", "POST / HTTP/1.1\r\nHost:"}

// attackClients are the outsiders in a siege. They have no key and no certificate.
type attackClients struct {
	rate                           int // forgeries a second, in all
	forgers, slowReaders, halfOpen int // connections

	forged, refused, blocked, cutOff, opened atomic.Int64
	lasted                                   time.Duration // until the last forgery was answered

	file  *deploy.File
	lines http.RoundTripper
}

// quota returns how many forgeries each forger sends.
func (a *attackClients) quota(span time.Duration) int {
	return int(span.Seconds()*float64(a.rate)) / a.forgers
}

// besiege attacks for a span, and then for as long as it takes for every forgery
// to be answered and every slow reader to be held back.
func (a *attackClients) besiege(ctx context.Context, file *deploy.File, span time.Duration) error {
	lines := rpc.WithRoots(file.Roots(deploy.Gateway), rpc.NewFramedTransport(dialNarrow))
	lines.MaxConnsPerHost = 0 // unlike a gate, it dials many at once
	a.file = file
	a.lines = lines
	ctx, cancel := context.WithTimeout(ctx, span+leastTimeout)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	launch := func(count int, attack func(n int)) {
		for n := range count {
			clients.Go(func() {
				for wait := arrivalTime * time.Duration(n) / time.Duration(count); await.Sleep(ctx, wait); wait = reopenPause {
					attack(n)
				}
			})
		}
	}
	ports := file.Addresses()
	launch(a.halfOpen, func(n int) { a.slowloris(ctx, ports[n%len(ports)], openings[(n+n/len(ports))%len(openings)]) })
	launch(a.slowReaders, func(n int) { a.slowReader(ctx, n) })

	var forgers errgroup.Group
	began := time.Now()
	for n := range a.forgers {
		forgers.Go(func() error { return a.forge(ctx, n, began, span) })
	}
	err := forgers.Wait()
	a.lasted = time.Since(began)
	for err == nil && (int(a.blocked.Load()) < a.slowReaders || int(a.opened.Load()) < a.halfOpen) {
		await.Sleep(ctx, pollInterval)
		err = ctx.Err()
	}
	return err
}

func dialNarrow(ctx context.Context, address string) (net.Conn, error) {
	conn, err := rpc.DialTCP(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("opening an attacker's connection: %w", err)
	}
	return conn, conn.(*net.TCPConn).SetWriteBuffer(socketBufferSize)
}

// dial opens the nth Line, which lasts no longer than ctx.
func (a *attackClients) dial(ctx context.Context, n int) (*rpc.FramedConn, error) {
	return rpc.DialFramed(ctx, a.lines, "https://"+a.file.Gateways[n%len(a.file.Gateways)]+rpc.FramedTapPath, maxAnswerSize)
}

// forge sends the costliest kind of forgery: a real signature on other terms,
// which is not found out until the whole computation has been done.
func (a *attackClients) forge(ctx context.Context, n int, began time.Time, span time.Duration) error {
	line, err := a.dial(ctx, n)
	if err != nil {
		return fmt.Errorf("a forger could not connect: %w", err)
	}
	quota := a.quota(span)
	var both errgroup.Group
	both.Go(func() error {
		request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(0).Key(), Amount: 1, Expiry: protocol.DefaultLifetime}
		request.Sign(a.file.Chain, devkeys.Numbered(uint64(n+1)))
		for i := range quota {
			time.Sleep(time.Until(began.Add(span / time.Duration(quota*a.forgers) * time.Duration(i*a.forgers+n))))
			request.Nonce++
			_ = line.Send(&kestrelv1.TapRequest{Tag: uint64(i + 1), Request: request.Encode(a.file.Chain), Protocol: protocol.Version}) // it only queues
			if err := line.Flush(); err != nil {
				return fmt.Errorf("sending a forgery: %w", err)
			}
			a.forged.Add(1)
		}
		return nil
	})
	both.Go(func() error {
		var answer kestrelv1.TapResponse
		for range quota {
			if err := line.Receive(&answer); err != nil {
				return fmt.Errorf("a forger lost its connection: %w", err)
			}
			if answer.GetFailure().GetCode() == string(protocol.BadSignature) {
				a.refused.Add(1)
			}
		}
		return nil
	})
	return both.Wait()
}

// slowReader sends short requests that earn longer refusals, and reads none of them.
func (a *attackClients) slowReader(ctx context.Context, n int) {
	line, err := a.dial(ctx, n)
	if err != nil {
		return
	}
	defer line.Close()
	invalid := &kestrelv1.TapRequest{Tag: 1, Request: make([]byte, 64)}
	count := sync.OnceFunc(func() { a.blocked.Add(1) })
	for err == nil && await.Sleep(ctx, flushPause) {
		for range invalidPerFlush {
			_ = line.Send(invalid) // it only queues
		}
		stuck := time.AfterFunc(blockedAfter, count)
		err = line.Flush()
		stuck.Stop()
	}
	if ctx.Err() == nil {
		a.cutOff.Add(1)
	}
}

// slowloris holds a connection until the node hangs up.
func (a *attackClients) slowloris(ctx context.Context, address, opening string) {
	conn, err := rpc.DialTCP(ctx, address)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := io.WriteString(conn, opening); err == nil {
		a.opened.Add(1)
		_, _ = io.Copy(io.Discard, conn)
	}
}
