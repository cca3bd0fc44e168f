package test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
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

	// This stands for the sequencer, a follower or a gate, which were there before the crowd.
	transport := rpc.NewTransport(strangerDial(30_000))
	defer transport.CloseIdleConnections()
	early := kestrelv1.NewBaseServiceClient(&http.Client{Transport: transport}, "http://"+address)
	blocks, err := early.Subscribe(w.ctx, &kestrelv1.SubscribeRequest{HeadersOnly: true})
	w.must(err)
	var cutOff atomic.Bool
	go func() {
		for blocks.Receive() {
		}
		cutOff.Store(true)
	}()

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

	waits := make([]protocol.Height, riders)
	var exiting sync.WaitGroup
	for number := range riders {
		exiting.Go(func() {
			base := client.NewBase([]string{address}, client.WithDial(strangerDial(20_000+number)))
			defer base.Close()
			exit := protocol.NewExit(w.chain, unlisted(1<<21+uint64(number)).Signer, height)
			patience, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			before, err := early.GetChain(patience, &kestrelv1.GetChainRequest{})
			if err != nil {
				t.Error(err)
				return
			}
			result := base.Submit(patience, exit.Encode(w.chain))[0]
			if result.Err != nil {
				t.Error(result.Err)
				return
			}
			waits[number] = result.Height - protocol.Height(before.GetTip().GetHeight())
		})
		time.Sleep(time.Second)
	}
	exiting.Wait()
	slices.Sort(waits)
	t.Logf("the exits were queued after %v blocks", waits)
	if waits[riders-1] > 3 {
		t.Errorf("an exit took %d blocks", waits[riders-1])
	}
	if cutOff.Load() {
		t.Error("the crowd displaced a subscriber that was there before it")
	}
}

// A reader that keeps up must not lose a long list to addresses that each leave a slightly smaller one unread.
func TestUnreadAnswersCannotCutOffOneThatIsRead(t *testing.T) {
	readBesideUnread(t, kestrelv1.FollowerServiceListAccountsProcedure, &kestrelv1.ListAccountsRequest{Limit: 65_000}, 1)
}

// These answers do not come in pages that shrink, so the follower has to cut somebody off.
func TestUnreadAnswersWithNoPagesCannotCutOffOneThatIsRead(t *testing.T) {
	if devnettest.RaceDetector() {
		t.Skip("a gigabyte of answers takes minutes under the race detector")
	}
	request := new(kestrelv1.GetClaimsRequest)
	for number := range 220 {
		request.Ids = append(request.Ids, protocol.Hash{byte(number), 1}.String())
	}
	readBesideUnread(t, kestrelv1.FollowerServiceGetClaimsProcedure, request, 60)
}

// readBesideUnread lists the accounts while each of a crowd makes so many calls, and reads no answer.
func readBesideUnread(t *testing.T, procedure string, request proto.Message, calls int) {
	const crowd, accounts = 480, 1 << 16
	w := productionWorld(t, devnet.Config{Base: 1, Followers: 1}, time.Second, accounts, deploy.Base, deploy.Follower)
	address := w.net.File().Followers[0]
	refusalsLeft := 0
	if devnettest.RaceDetector() { // which on a busy machine can starve the follower for a moment
		refusalsLeft = 10
	}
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
		follower := kestrelv1.NewFollowerServiceClient(&http.Client{Transport: transport}, "http://"+address)
		for from := 0; from < accounts; {
			page, err := follower.ListAccounts(w.ctx, &kestrelv1.ListAccountsRequest{FromIndex: uint64(from)})
			// A starved follower must refuse rather than be stale. That is a whole answer, and the page is still to be read.
			if err = rpc.FromWire(err); errors.Is(err, protocol.Unavailable) && strings.Contains(err.Error(), "catching up") && refusalsLeft > 0 {
				refusalsLeft--
				time.Sleep(time.Second)
				continue
			}
			if err != nil {
				return err
			}
			if len(page.Balances) == 0 {
				t.Fatalf("the list ends after %d accounts", from)
			}
			from += len(page.Balances)
		}
		return nil
	}
	w.must(read())

	question, err := proto.Marshal(request)
	w.must(err)
	var next atomic.Int64
	ask := func() {
		if conn, err := w.rawHTTP2(1+int(next.Add(1))%(2*crowd), deploy.Follower, address); err == nil {
			for range calls {
				conn.frame(frameData, flagEndStream, conn.post(procedure, "application/proto"), question)
			}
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
		if err := read(); err != nil {
			t.Log(err)
			cut++
		}
	}
	if cut > 0 {
		t.Errorf("with %d addresses that do not read, %d of 5 answers to one that reads 1 MB a second were cut off", crowd, cut)
	}
}
