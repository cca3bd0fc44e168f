package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// linkSilence is forty of a replica's heartbeats. Failover does not depend on
	// it: it only clears away a connection that will never speak again.
	linkSilence = 2 * time.Second
	// pulseInterval is how often a replica is sent an empty request, so that it can say whether it hears us.
	pulseInterval = 25 * time.Millisecond
	redialPause   = 50 * time.Millisecond
	// maxVerdictsSize has room for the refusal of everything that a gateway can hold, twice over.
	maxVerdictsSize = maxHeld * 128
)

// link is the stream to one sequencer replica.
type link struct {
	uplink    *uplink
	log       *slog.Logger
	url       string
	lines     *http.Transport
	queries   *http.Transport
	sequencer kestrelv1.SequencerServiceClient
	wake      chan struct{}
	restUs    atomic.Uint64 // between groups, as the replica last asked

	// Each replica has turns of its own, so that a silent leader holds up no question to the next.
	queryTurns *fair.Scheduler
	silence    silence

	// As last heard. The uplink's lock guards them.
	term      uint64
	accepting bool
	// clockZero is when the replica's clock read 0, by ours, or zero if it does not say. It is late by as long as
	// the replica's last message took to come, which leaves that long for a verdict to do the same.
	clockZero time.Time
}

func newLink(env *node.Env, u *uplink, address string) *link {
	queries := rpc.NewTransport(env.Dial)
	queries.MaxConnsPerHost = 1 // or each question that finds no connection begins a handshake of its own
	lines := rpc.NewFramedTransport(env.Dial)
	dial := lines.DialContext
	lines.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		rpc.ExpectBursts(conn)
		return conn, err // as it is: DialFramed names the replica
	}
	return &link{
		uplink:    u,
		log:       env.Log.With("sequencer", address),
		wake:      make(chan struct{}, 1),
		url:       rpc.URL(address) + rpc.FramedOrderPath,
		lines:     lines,
		queries:   queries,
		sequencer: kestrelv1.NewSequencerServiceClient(rpc.Caller(queries), rpc.URL(address)),

		queryTurns: fair.NewScheduler(maxQueries),
	}
}

func (l *link) run(ctx context.Context) {
	for complained := false; ; {
		heard, err := l.stream(ctx)
		l.uplink.heard(l, &kestrelv1.OrderResponse{})
		l.queries.CloseIdleConnections()
		if ctx.Err() != nil {
			return
		}
		if heard || !complained {
			l.log.Warn("no stream to a sequencer replica", "error", rpc.FromWire(err))
		}
		complained = true
		await.Sleep(ctx, redialPause)
	}
}

// stream runs one stream until it fails, and reports whether the replica ever spoke.
func (l *link) stream(ctx context.Context) (heard bool, err error) {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	silence := time.AfterFunc(linkSilence, func() { hangUp(protocol.Unavailable.With("it has gone silent")) })
	defer silence.Stop()
	line, err := rpc.DialFramed(ctx, l.lines, l.url, maxVerdictsSize)
	if err != nil {
		return false, fmt.Errorf("connecting: %w", err)
	}
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		l.sendGroups(ctx, line)
	}()
	for ; ; heard = true {
		response := new(kestrelv1.OrderResponse)
		if err := line.Receive(response); err != nil {
			err = errors.Join(context.Cause(ctx), err)
			hangUp(err)
			<-sent
			return heard, err
		}
		silence.Reset(linkSilence)
		l.restUs.Store(response.GetRestUs())
		response.Accepting = response.Accepting && response.Protocol >= protocol.Version // an older leader's answers mean something else
		l.uplink.heard(l, response)
	}
}

func (l *link) sendGroups(ctx context.Context, line *rpc.FramedConn) {
	if line.Send(&kestrelv1.OrderRequest{Gateway: l.uplink.id, Site: l.uplink.site}) != nil || line.Flush() != nil {
		return
	}
	var request kestrelv1.OrderRequest
	for pulses := time.Tick(pulseInterval); ; {
		for l.uplink.nextGroup(l, &request) {
			if line.Send(&request) != nil || line.Flush() != nil {
				return // Receive will say why
			}
			l.rest(len(request.Requests) / tapwire.TapSize)
		}
		select {
		case <-l.wake:
		case <-pulses:
			if line.Send(&kestrelv1.OrderRequest{}) != nil || line.Flush() != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// rest pauses after a group, if the replica has so many gateways that it wants fewer than the sweep makes.
func (l *link) rest(taps int) {
	if rest := time.Duration(l.restUs.Load()) * time.Microsecond; rest > groupInterval && taps < maxGroupSize {
		time.Sleep(min(rest, pulseInterval))
	}
}
