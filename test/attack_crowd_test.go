package test

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// SECURITY.md: a request has 128 header fields, and is "closed if the head is unfinished". The listener takes
// any connection that begins with PRI for HTTP/2, and net/http serves "PRINT / HTTP/1.1" as HTTP/1.1.
func TestTheLimitsOfHTTP1HoldWhateverTheFirstMethod(t *testing.T) {
	const connections = 1000
	w := productionWorld(t, devnet.Config{Base: 1}, time.Second, 0, deploy.Base)
	address := w.net.File().BaseAPIs()[0]
	head := []byte("GET /healthz HTTP/1.1\r\n")
	for name := uint64(0); len(head) < 19<<10; name++ {
		head = append(strconv.AppendUint(head, name, 36), ":\n"...)
	}
	for stranger, method := range []string{"PAINT", "PRINT"} {
		before := w.liveMiB(deploy.Base, address)
		var conns []net.Conn
		for range connections {
			plain, err := strangerDial(1+stranger)(w.ctx, address)
			w.must(err)
			defer plain.Close()
			conn := tls.Client(plain, &tls.Config{ServerName: "127.0.0.1", RootCAs: w.net.File().Authority(deploy.Base)})
			_, err = io.WriteString(conn, method+" /nothing HTTP/1.1\r\nHost: node\r\n\r\n")
			w.must(err)
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				conns = append(conns, conn)
			}
		}
		for _, conn := range conns {
			_, _ = conn.Write(head)
		}
		time.Sleep(2 * time.Second)
		each := (w.liveMiB(deploy.Base, address) - before) * 1024 / connections
		t.Logf("after %s, a connection with an unfinished head holds %.0f KiB", method, each)
		if each > 200 {
			t.Errorf("that is %.1f GiB for 16,384, where docs/bounds.md has 1.6 GB", each*16384/(1<<20))
		}
	}
}

// P9: an exit is queued within three blocks. This is an eighth of a base node's 16,384 connections, and of a crowd of
// 24,000 from 60,000 addresses, who each hold theirs until it is displaced.
func TestACrowdOfConnectionsCannotDelayAnExit(t *testing.T) {
	knownbug.Open(t, "C11")
	const (
		files, crowd, addresses = 2736, 3000, 7500
		triesPerSecond          = 1000
		riders                  = 20
		blockTime               = 2 * time.Second
	)
	w := productionWorld(t, devnet.Config{Base: 1}, blockTime, riders, deploy.Base)
	w.do("kill", deploy.Base)
	address := w.net.File().BaseAPIs()[0]
	w.startWithFileLimit(deploy.Base, files)
	w.untilReady("base:0")
	height := w.tip().Height

	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	tries := time.NewTicker(10 * time.Millisecond)
	defer tries.Stop()
	idle := make(chan struct{}, crowd)
	go func() {
		for next := 0; ctx.Err() == nil; <-tries.C {
			for range min(triesPerSecond/100, crowd-len(idle)) {
				idle <- struct{}{}
				next++
				dial := strangerDial(1 + next%addresses)
				go func() {
					defer func() { <-idle }()
					if conn, err := dial(ctx, address); err == nil {
						defer conn.Close()
						defer context.AfterFunc(ctx, func() { conn.Close() })()
						_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
						_, _ = io.Copy(io.Discard, conn)
					}
				}()
			}
		}
	}()
	time.Sleep(12 * time.Second)

	waits := make([]time.Duration, riders)
	var exiting sync.WaitGroup
	for number := range riders {
		exiting.Go(func() {
			base := client.NewBase([]string{address}, client.WithDial(strangerDial(20_000+number)))
			defer base.Close()
			exit := protocol.NewExit(w.chain, unlisted(1<<21+uint64(number)).Signer, height)
			began := time.Now()
			patience, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			if err := base.Submit(patience, exit.Encode(w.chain))[0].Err; err != nil && patience.Err() == nil {
				t.Error(err)
			}
			waits[number] = time.Since(began).Round(100 * time.Millisecond)
		})
		time.Sleep(time.Second)
	}
	exiting.Wait()
	slices.Sort(waits)
	t.Logf("the exits were queued after %v", waits)
	if waits[riders-1] > 3*blockTime {
		t.Errorf("an exit took %v", waits[riders-1])
	}
}

// A reader that keeps up loses a large answer to addresses that each leave a slightly smaller one unread.
func TestUnreadAnswersCannotCutOffOneThatIsRead(t *testing.T) {
	knownbug.Open(t, "C11")
	const crowd = 480
	w := productionWorld(t, devnet.Config{Base: 1, Followers: 1}, time.Second, 1<<16, deploy.Base, deploy.Follower)
	address := w.net.File().Followers[0]
	read := func() error {
		slowly := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := strangerDial(20_000)(ctx, address)
			if err != nil {
				return nil, err
			}
			return slowLink{conn, time.Microsecond}, conn.(*net.TCPConn).SetReadBuffer(64 << 10)
		}
		transport := rpc.NewTransport(slowly)
		defer transport.CloseIdleConnections()
		_, err := kestrelv1.NewFollowerServiceClient(&http.Client{Transport: transport}, "http://"+address).ListAccounts(w.ctx, &kestrelv1.ListAccountsRequest{})
		return err
	}
	w.must(read())

	question, err := proto.Marshal(&kestrelv1.ListAccountsRequest{Limit: 65_000})
	w.must(err)
	var next atomic.Int64
	ask := func() {
		if conn, err := w.rawHTTP2(1+int(next.Add(1))%(2*crowd), deploy.Follower, address); err == nil {
			conn.frame(frameData, flagEndStream, conn.post(kestrelv1.FollowerServiceListAccountsProcedure, "application/proto"), question)
			_ = conn.flush()
		}
	}
	for range crowd {
		ask()
	}
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			ask()
		}
	}()
	time.Sleep(2 * time.Second)
	cut := 0
	for range 5 {
		if read() != nil {
			cut++
		}
	}
	if cut > 0 {
		t.Errorf("with %d addresses that do not read, %d of 5 answers to one that reads 1 MB a second were cut off", crowd, cut)
	}
}
