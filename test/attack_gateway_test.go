package test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// honestFares is how honest payments fared.
type honestFares struct {
	mu       sync.Mutex
	sent     int
	waits    []time.Duration // of those that were confirmed
	failures map[protocol.Code]int
}

func (f *honestFares) note(began time.Time, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sent++
	if err == nil {
		f.waits = append(f.waits, time.Since(began))
	} else {
		f.failures[protocol.CodeOf(err)]++
	}
}

// inTime returns the share that was confirmed within a tap's 500 ms.
func (f *honestFares) inTime() float64 {
	slices.Sort(f.waits)
	prompt, _ := slices.BinarySearch(f.waits, 500*time.Millisecond)
	return float64(prompt) / float64(f.sent)
}

func (f *honestFares) String() string {
	text := fmt.Sprintf("%.0f%% of %d confirmed within 500 ms", 100*f.inTime(), f.sent)
	if len(f.waits) > 0 {
		text += fmt.Sprintf(" (median %v, longest %v)", f.waits[len(f.waits)/2].Round(time.Millisecond), f.waits[len(f.waits)-1].Round(time.Millisecond))
	}
	return fmt.Sprintf("%s; not confirmed in 2 s: %v", text, f.failures)
}

// rideFor makes 100 payments a second for a while, and gives each 2 s.
func (w *world) rideFor(span time.Duration, from *rider, pay func(ctx context.Context, number int, request []byte) error) *honestFares {
	fares := &honestFares{failures: map[protocol.Code]int{}}
	var paying sync.WaitGroup
	const interval = 10 * time.Millisecond
	start := time.Now()
	for number := range int(span / interval) {
		time.Sleep(time.Until(start.Add(time.Duration(number) * interval)))
		ticket := w.sign(protocol.KindPay, from, w.metro, 1).ticket()
		paying.Go(func() {
			ctx, cancel := context.WithTimeout(w.ctx, 2*time.Second)
			defer cancel()
			began := time.Now()
			fares.note(began, pay(ctx, number, ticket))
		})
	}
	paying.Wait()
	return fares
}

// honestGates connects 20 gates, each from an address of its own and with every gateway to choose from.
func (w *world) honestGates() func(context.Context, int, []byte) error {
	var urls []string
	for _, address := range w.net.File().Gateways {
		urls = append(urls, "https://"+address)
	}
	var gates []*client.Gate
	for number := range 20 {
		urls = append(urls[1:], urls[0])
		gate := client.NewGate(slices.Clone(urls), client.WithDial(strangerDial(1000+number)), w.net.File().Trust(deploy.Gateway), client.WithStandby())
		w.Cleanup(gate.Close)
		w.must(gate.Connect(w.ctx))
		gates = append(gates, gate)
	}
	return func(ctx context.Context, number int, request []byte) error {
		_, err := gates[number%len(gates)].Admit(ctx, request, client.NewAttempt())
		return err
	}
}

// pourTaps sends the same taps again and again down one stream from stranger 1, as fast as they are read.
func (w *world) pourTaps(ctx context.Context, gateway string, requests [][]byte, sent *atomic.Int64) {
	plain, err := strangerDial(1)(ctx, gateway)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { plain.Close() })()
	_ = plain.(*net.TCPConn).SetWriteBuffer(16 << 10)
	conn := tls.Client(plain, &tls.Config{ServerName: "127.0.0.1", RootCAs: w.net.File().Authority(deploy.Gateway)})
	_, _ = io.WriteString(conn, "GET "+rpc.FramedTapPath+" HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: kestrel-line/1\r\n\r\n")
	if _, err := conn.Read(make([]byte, 256)); err != nil {
		return
	}
	go io.Copy(io.Discard, plain)
	var burst []byte
	for _, request := range requests {
		message, _ := proto.Marshal(&kestrelv1.TapRequest{Tag: 1, Request: request, Protocol: protocol.Version})
		burst = protowire.AppendBytes(burst, message)
	}
	for {
		if _, err := conn.Write(burst); err != nil {
			return
		}
		sent.Add(int64(len(requests)))
	}
}

func skipUnderRaceDetector(t *testing.T) {
	if devnettest.RaceDetector() {
		t.Skip("this measures time at a gateway with no core to spare; internal/gateway/shares_test.go tests the shares themselves")
	}
}

// C8. Gates are not authenticated, and a copy of a posted payment costs its sender nothing.
func TestOneAddressThatReplaysAPaymentCannotStopTheGates(t *testing.T) {
	skipUnderRaceDetector(t)
	const streams = 1000 // to each gateway
	w := productionWorld(t, devnet.Config{Base: 1, Followers: 1}, time.Second, 0)
	gates := w.honestGates()
	t.Logf("before: %v", w.rideFor(3*time.Second, w.alice, gates))

	posted := w.sign(protocol.KindPay, w.bob, w.metro, 1)
	w.tap(posted)
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	var copies atomic.Int64
	requests := slices.Repeat([][]byte{posted.bytes}, 64)
	for _, gateway := range w.net.File().Gateways {
		for range streams {
			go w.pourTaps(ctx, gateway, requests, &copies)
		}
	}
	time.Sleep(5 * time.Second)
	copies.Store(0)
	began := time.Now()
	during := w.rideFor(10*time.Second, w.alice, gates)
	perSecond := float64(copies.Load()) / time.Since(began).Seconds()
	stop()
	t.Logf("%d streams to each gateway sent %.0f copies a second in all (%.0f Mbit/s)", streams, perSecond, perSecond*194*8/1e6)
	t.Logf("meanwhile: %v", during)
	time.Sleep(3 * time.Second)
	t.Logf("after: %v", w.rideFor(3*time.Second, w.alice, gates))
	if during.inTime() < 0.9 {
		t.Errorf("one address kept out the taps of 20 others")
	}
}

// C8. The pages pay with Pay, whose signature is always checked alone, as are those of every stream that forges.
func TestOneAddressThatForgesCannotStopTheWallets(t *testing.T) {
	skipUnderRaceDetector(t)
	const connections = 256 // of 128 streams each
	w := productionWorld(t, devnet.Config{Base: 1, Gateways: 1, Followers: 1}, time.Second, 0)
	gateway := w.net.File().Gateways[0]
	gates := w.honestGates()
	transport := rpc.WithRoots(w.net.File().Authority(deploy.Gateway), rpc.NewTransport(strangerDial(2000)))
	wallet := kestrelv1.NewGatewayServiceClient(&http.Client{Transport: transport}, "https://"+gateway)
	pay := func(ctx context.Context, _ int, request []byte) error {
		_, err := wallet.Pay(ctx, &kestrelv1.PayRequest{Request: request, Protocol: protocol.Version})
		return rpc.FromWire(err)
	}
	t.Logf("wallets before: %v", w.rideFor(2*time.Second, w.carol, pay))

	forged := w.sign(protocol.KindPay, w.bob, w.metro, 1)
	forged.Amount++
	message, err := proto.Marshal(&kestrelv1.TapRequest{Tag: 1, Request: forged.Encode(w.chain), Protocol: protocol.Version})
	w.must(err)
	enveloped := append([]byte{0, 0, 0, 0, byte(len(message))}, message...)
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	var sent atomic.Int64
	for range connections {
		conn, err := w.rawHTTP2(1, deploy.Gateway, gateway)
		w.must(err)
		conn.frame(frameSettings, 1, 0, nil)
		for range 128 {
			conn.frame(frameData, 0, conn.post(kestrelv1.GatewayServiceTapProcedure, "application/connect+proto"), slices.Repeat(enveloped, 2))
		}
		w.must(conn.flush())
		go func() { // each answer gets another forgery
			for ctx.Err() == nil {
				kind, flags, stream, _, err := conn.read()
				if err != nil {
					return
				}
				if kind == frameData && flags == 0 {
					sent.Add(1)
					conn.frame(frameData, 0, stream, enveloped)
					_ = conn.flush()
				}
			}
		}()
		time.Sleep(65 * time.Millisecond) // within 2,000 calls a second
	}
	time.Sleep(5 * time.Second)
	sent.Store(0)
	var tapped *honestFares
	var riding sync.WaitGroup
	riding.Go(func() { tapped = w.rideFor(8*time.Second, w.alice, gates) })
	paid := w.rideFor(8*time.Second, w.carol, pay)
	riding.Wait()
	t.Logf("%d forgeries a second", sent.Load()/10)
	t.Logf("wallets meanwhile: %v", paid)
	t.Logf("gates meanwhile: %v", tapped)
	if paid.inTime() < 0.9 || tapped.inTime() < 0.9 {
		t.Errorf("one address kept out the payments of others")
	}
}
