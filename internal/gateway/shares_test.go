package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	"github.com/kestrel-transit/kestrel/internal/rpc/poll"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func stranger(number byte) listener.Caller {
	return listener.Caller{Address: netip.AddrFrom4([4]byte{192, 0, 2, number})}
}

// sharedGateway is a gateway whose verifiers and sequencer the test stands in for.
type sharedGateway struct {
	*gateway
	honest, forged *kestrelv1.TapRequest
}

func newSharedGateway() sharedGateway {
	g := sharedGateway{gateway: &gateway{uplink: newUplink(nil, nil, nil, nil), started: time.Now()}}
	g.registerMetrics(prometheus.NewRegistry())
	g.uplink.links = []*link{{}}
	g.uplink.heard(g.uplink.links[0], &kestrelv1.OrderResponse{Term: 1, Accepting: true})
	request := protocol.Request{Kind: protocol.KindPay, To: devkeys.Numbered(1).Key(), Amount: 1}
	request.Sign(g.chain, devkeys.Numbered(0))
	g.honest = &kestrelv1.TapRequest{Request: request.Encode(g.chain), Protocol: protocol.Version}
	request.Amount++
	g.forged = &kestrelv1.TapRequest{Request: request.Encode(g.chain), Protocol: protocol.Version}
	return g
}

// offer sends a tap on a new stream, and reports whether it was let in.
func (g sharedGateway) offer(ctx context.Context, address byte) bool {
	letIn := true
	g.accept(caller{ctx: ctx, from: stranger(address), tokens: newTokenBucket()}, g.honest, func(answer) { letIn = false })
	return letIn
}

// flood has so many addresses, numbered from 1, send taps until none is let in.
func (g sharedGateway) flood(ctx context.Context, addresses byte) {
	for more := true; more; {
		more = false
		for address := range addresses {
			more = g.offer(ctx, address+1) || more
		}
	}
}

func TestFloodsLeaveRoomAndTurnsForAnotherAddress(t *testing.T) {
	bubble.Test(t, floodsLeaveRoomAndTurnsForAnotherAddress) // no verifier runs, so on a real clock the queue would stand, and the door shut
}

func floodsLeaveRoomAndTurnsForAnotherAddress(t *testing.T) {
	for _, flooders := range []byte{1, 20} {
		g := newSharedGateway()
		g.flood(t.Context(), flooders)
		if !g.offer(t.Context(), 0) {
			t.Fatalf("%d addresses kept out another", flooders)
		}
		next := g.unchecked.take(nil, int(flooders)+1)
		if !slices.ContainsFunc(next, func(next *tap) bool { return next.from == stranger(0) }) {
			t.Errorf("its tap waits for more than one of each of %d floods", flooders)
		}
	}
}

func TestForgeriesOnManyStreamsDoNotGoAheadOfAWallet(t *testing.T) {
	g := newSharedGateway()
	for range 50 {
		g.accept(caller{ctx: t.Context(), from: stranger(1), tokens: new(tokenBucket)}, g.forged, func(answer) {})
	}
	g.accept(caller{ctx: t.Context(), from: stranger(2), tokens: new(tokenBucket)}, g.honest, func(answer) {})
	if g.untrusted.take(nil, 2)[1].from != stranger(2) {
		t.Fatal("a wallet's payment waits behind all that another address has sent")
	}
}

func TestCopiesLeaveRoomForAnotherAddressAtTheDuplicateLookup(t *testing.T) {
	g := newSharedGateway()
	lookup := new(lookup)
	lookUp := func(address byte) bool {
		before := lookup.suspects.len()
		g.offer(t.Context(), address)
		lookup.enqueue(g.unchecked.take(nil, 1)[0], inquiry{judge: closedOrder{}.judge})
		return lookup.suspects.len() > before
	}
	for range maxQueued {
		lookUp(1)
	}
	if !lookUp(2) {
		t.Fatal("one address's copies kept another's from being looked up")
	}
}

func TestAnAddressGetsItsShareBackHoweverItsTapsEnd(t *testing.T) {
	for name, finish := range map[string]func(u *uplink, hangUp func()){
		"answered": func(u *uplink, _ func()) {
			u.nextGroup(u.leader, new(kestrelv1.OrderRequest))
			u.heard(u.leader, &kestrelv1.OrderResponse{Term: 1, Accepting: true, Verdicts: []*kestrelv1.Verdicts{confirming(1, 1)}})
		},
		"expired": func(u *uplink, _ func()) { u.expire(time.Now().Add(time.Hour)) },
		"hung up": func(u *uplink, hangUp func()) {
			hangUp()
			u.nextGroup(u.leader, new(kestrelv1.OrderRequest))
		},
	} {
		g := newSharedGateway()
		ctx, hangUp := context.WithCancel(t.Context())
		g.offer(ctx, 1)
		g.uplink.send(g.unchecked.take(nil, 1))
		finish(g.uplink, hangUp)
		hangUp()
		if g.uplink.held != 0 || len(g.unchecked.waiting) != 0 {
			t.Errorf("a tap that was %s is still counted", name)
		}
	}
}

func TestAFreshTapDoesNotExpireWithAFloodsOldOne(t *testing.T) {
	now := time.Now()
	reply := onError(func(err error) { t.Errorf("a tap of the group was told %v", err) })
	u := &uplink{sent: map[uint64][]*tap{1: {{arrived: now, reply: reply}, {arrived: now.Add(-2 * holdTime), reply: reply}}}}
	u.expire(now)
}

// A busy machine can only make this slower, and so cannot fail it.
func TestAnAddressesStreamsShareOneRateOfFruitlessMessages(t *testing.T) {
	const streams, pingsEach, callRate = 8, 100, 20
	socket := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	env := node.NewEnv(socket.Addr().String(), slog.New(slog.DiscardHandler))
	env.Listen = func(string) (net.Listener, error) { return poll.Listener{Listener: socket}, nil }
	env.APIListener.Limits.CallRate = callRate
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- Run(ctx, env, Config{Workers: 1}) }()
	defer func() { stop(); <-ended }()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	transport := rpc.NewFramedTransport(func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	})
	var lines []*rpc.FramedConn
	for range streams {
		lines = append(lines, must(rpc.DialFramed(ctx, transport, rpc.URL(env.Address)+rpc.FramedTapPath, maxMessageSize))(t))
	}

	began := time.Now()
	for range pingsEach {
		for _, line := range lines {
			if err := ping(line); err != nil {
				t.Fatal(err)
			}
		}
	}
	took := time.Since(began)
	if allowed := streams*invalidBurst + fruitlessPerCall*callRate*(1+took.Seconds()); streams*pingsEach > allowed {
		t.Fatalf("%d pings were answered in %v, in which the address may send %.0f", streams*pingsEach, took, allowed)
	}
}
