package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/flow"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// gatewayTimeout is how long a gateway gets to answer a question.
	gatewayTimeout = 3 * time.Second
	// defaultTapTime bounds a Tap whose context has no deadline.
	defaultTapTime = time.Minute
)

// Gate sends payments and burns to the operator for confirmation. It keeps a
// stream open, and sends a copy of a tap to the next gateway when the answer is late.
// Over TLS it learns of the gateways that it was not given. It is safe for use by many goroutines.
type Gate struct {
	gateways  *endpoints[kestrelv1.GatewayServiceClient]
	transport http.RoundTripper
	epoch     time.Time // of the machine's clock

	life, connected context.Context
	stop, connect   context.CancelFunc

	mu      sync.Mutex
	machine *flow.Machine
	streams map[*flow.Line]*stream
	timer   *time.Timer
}

func withJitter(random func() float64) Option {
	return func(o *options) { o.jitter = random }
}

// NewGate returns a gate that tries the gateways in the order given, or [WithStandby] those of the nearest site first.
func NewGate(addresses []string, opts ...Option) *Gate {
	// A confirmation is believed on the gateway's word, so a follower's or sequencer's key must not do.
	opts = append([]Option{withRole("gateway"), withJitter(rand.Float64)}, opts...)
	o := gatherOptions(opts)
	g := &Gate{
		gateways:  newEndpoints(addresses, opts, untrusted(kestrelv1.NewGatewayServiceClient, maxReplySize)),
		transport: o.secure(rpc.NewFramedTransport(o.dial)),
		epoch:     time.Now().Add(-time.Second),
		streams:   map[*flow.Line]*stream{},
	}
	g.machine = flow.New(urlsOf(addresses), 1+o.standbys, o.jitter)
	g.life, g.stop = context.WithCancel(context.Background())
	g.connected, g.connect = context.WithCancel(context.Background())
	g.timer = time.AfterFunc(time.Hour, func() { g.step(nil, g.machine.Tick) })
	g.timer.Stop()
	return g
}

func urlsOf(addresses []string) (urls []string) {
	for _, address := range addresses {
		urls = append(urls, rpc.URL(address))
	}
	return urls
}

// Close ends the stream. Taps that are still pending fail.
func (g *Gate) Close() {
	g.step(nil, func(now flow.Time) {
		g.stop()
		g.machine.Stop(now)
	})
	g.timer.Stop()
	g.gateways.close()
}

// Connect opens the stream, so that the first tap does not have to wait for it.
func (g *Gate) Connect(ctx context.Context) error {
	g.step(nil, func(flow.Time) {})
	select {
	case <-g.connected.Done():
		return nil
	case <-ctx.Done():
		return protocol.Unavailable.With("no gateway answered: %v", ctx.Err())
	}
}

// InService reports, without waiting, whether some gateway is connected, answers, and is in touch with the sequencer.
// Only a tap shows that a connection has fallen silent. The gate finds out by itself when service is back.
func (g *Gate) InService() (serving bool) {
	g.step(nil, func(now flow.Time) {
		serving = g.machine.InService(now)
		if !serving {
			g.machine.AskAfter()
		}
	})
	return serving
}

// Starting reports whether the gate has no connection only because its first dials are still under way.
func (g *Gate) Starting() (starting bool) {
	g.step(nil, func(flow.Time) { starting = g.machine.Starting() })
	return starting
}

// Send collects an encoded request or ticket: it asks for it to be confirmed, and returns at once. It
// sends the same bytes again as often as need be until deadline. It calls done
// exactly once, and done must be quick, as it holds up the answers behind it.
// The caller must never change request again, not even after done.
//
// A confirmation says that the request has been paid, now or long ago, whoever
// sent it first. To decide whether to let a rider through, use [Gate.SendAdmit].
func (g *Gate) Send(request []byte, deadline time.Time, done func(protocol.Position, error)) {
	g.enqueue(&flow.Tap{Request: request, Attempt: uint64(NewAttempt()), Done: done}, deadline)
}

// SendAdmit is Send for a gate that opens on a confirmation. It takes an encoded [protocol.Ticket]:
// a payment alone fails with [protocol.NoPayerProof], as anyone may have copied it. Of all the attempts
// to admit one payment, at any gates, only the one that executed it is confirmed,
// and that as often as it is sent, at least until the ticket expires. Any other
// fails with [protocol.AlreadyUsed], or with [protocol.Spent] once the payment is final.
//
// Keep the attempt until the gate has opened or the payment is refused, and use it if the
// same payment is shown again: one whose outcome was unknown may have been paid.
// After a refusal take a new one, since a declined attempt stays declined. But
// [protocol.NoPayerProof] and [protocol.BadPayerProof] refuse only whoever showed the payment,
// and say nothing of its fate: an attempt that the gate had kept is still the payer's.
func (g *Gate) SendAdmit(ticket []byte, attempt Attempt, deadline time.Time, done func(protocol.Position, error)) {
	g.enqueue(&flow.Tap{Request: ticket, Attempt: uint64(attempt), Admit: true, Done: done}, deadline)
}

// Presentation is a request as [Gate.Send] takes it, or with Admit a ticket and its attempt as [Gate.SendAdmit] does.
type Presentation struct {
	Request []byte
	Admit   bool
	Attempt Attempt // a collect draws one if this is 0
}

// Present is [Gate.Send] or [Gate.SendAdmit] for a caller who wants to know whether a confirmation is guaranteed.
func (g *Gate) Present(p Presentation, deadline time.Time, done func(Confirmation, error)) {
	if p.Attempt == 0 && !p.Admit {
		p.Attempt = NewAttempt()
	}
	t := &flow.Tap{Request: p.Request, Attempt: uint64(p.Attempt), Admit: p.Admit}
	t.Done = func(position protocol.Position, err error) {
		done(Confirmation{Position: position, Guaranteed: err == nil && t.Guaranteed}, err)
	}
	g.enqueue(t, deadline)
}

// Confirm is [Gate.Present] for callers that want to wait.
func (g *Gate) Confirm(ctx context.Context, p Presentation) (Confirmation, error) {
	guaranteed := make(chan bool, 1)
	position, err := awaitVerdict(ctx, func(deadline time.Time, done func(protocol.Position, error)) {
		g.Present(p, deadline, func(confirmed Confirmation, err error) {
			guaranteed <- confirmed.Guaranteed
			done(confirmed.Position, err)
		})
	})
	if err != nil {
		return Confirmation{}, err
	}
	return Confirmation{Position: position, Guaranteed: <-guaranteed}, nil
}

func (g *Gate) enqueue(t *flow.Tap, deadline time.Time) {
	if len(t.Request) > protocol.TicketSize { // a gateway would hang up on it, and on the taps around it
		t.Done(0, protocol.TooLarge.With("a request has %d bytes and a ticket %d, not %d", protocol.RequestSize, protocol.TicketSize, len(t.Request)))
		return
	}
	added := false
	g.step(nil, func(now flow.Time) {
		// Not from the epoch: a deadline may be by the wall clock, and that may have been set since.
		t.Deadline = now + min(max(time.Until(deadline), 0), flow.Never-now)
		added = g.machine.Add(t, now)
	})
	if !added {
		t.Done(0, protocol.Unavailable.With("the gate is closed, or has too many taps pending"))
	}
}

// Ping makes a round trip to the gateway that taps are now sent to, and returns
// at once. The sequencer has no part in it, though a gateway that is cut off from the
// sequencer says so. It is not retried and has no deadline: done is called once, when
// the answer comes or the stream ends, and must be quick.
//
// A gateway leaves a stream unread for a moment after every 32 pings, taps and
// all, so ping sparingly.
func (g *Gate) Ping(done func(error)) {
	queued := false
	g.step(nil, func(now flow.Time) {
		if s := g.streams[g.machine.Choose(&flow.Tap{Deadline: flow.Never}, now)]; s != nil && len(s.pings) < maxOpenPings {
			s.post(flow.Message{}, done)
			queued = true
		}
	})
	if !queued {
		done(protocol.Unavailable.With("no stream is open, or it has too many pings unanswered"))
	}
}

// Tap is Send for callers that want to wait. It too keeps request. It returns the
// request's position in the rollup's order of execution.
func (g *Gate) Tap(ctx context.Context, request []byte) (protocol.Position, error) {
	return awaitVerdict(ctx, func(deadline time.Time, done func(protocol.Position, error)) {
		g.Send(request, deadline, done)
	})
}

// Admit is SendAdmit for callers that want to wait. Open the gate only if it returns no error.
func (g *Gate) Admit(ctx context.Context, ticket []byte, attempt Attempt) (protocol.Position, error) {
	return awaitVerdict(ctx, func(deadline time.Time, done func(protocol.Position, error)) {
		g.SendAdmit(ticket, attempt, deadline, done)
	})
}

func awaitVerdict(ctx context.Context, send func(deadline time.Time, done func(protocol.Position, error))) (protocol.Position, error) {
	deadline, bounded := ctx.Deadline()
	if !bounded {
		deadline = time.Now().Add(defaultTapTime)
	}
	var position protocol.Position
	answered := make(chan error, 1)
	send(deadline, func(p protocol.Position, err error) {
		position = p
		answered <- err
	})
	select {
	case err := <-answered:
		return position, err
	case <-ctx.Done():
	}
	if ctx.Err() == context.Canceled {
		return 0, protocol.OutcomeUnknown.With("the caller stopped waiting")
	}
	err := <-answered // due within a tick, and it knows whether the bytes ever left
	return position, err
}

// Terms returns what a wallet needs in order to sign: the chain's parameters,
// and its height, to set an expiry from.
func (g *Gate) Terms(ctx context.Context) (protocol.Params, protocol.Height, error) {
	terms, err := g.SigningTerms(ctx)
	return terms.Params, terms.Height, err
}

// Account returns a confirmed balance, and the lowest nonce above all used ones.
func (g *Gate) Account(ctx context.Context, key protocol.Key) (protocol.Amount, protocol.Nonce, error) {
	account, err := call(ctx, g.gateways, gatewayTimeout, kestrelv1.GatewayServiceClient.GetConfirmedAccount,
		&kestrelv1.GetConfirmedAccountRequest{Key: key.Hex()})
	return protocol.Amount(account.GetBalance()), protocol.Nonce(account.GetNextNonce()), err
}

// Confirmation is what the operator says of a request that it once confirmed.
type Confirmation struct {
	Position protocol.Position // where it took effect, unless it was dropped
	// Guaranteed says that its payee is paid whatever its payer does, by the operator's float if need be.
	Guaranteed bool
	// Dropped is empty unless the request had to be run again, after a fallback
	// or a long outage, and then failed. It is the reason.
	Dropped     protocol.Code
	Provisional bool // a reorg could still bring back a batch that holds the dropped request
}

// ErrRecordsLost stands for protocol.RecordsLost, which only an operator on an earlier release says. Do as for protocol.NotFound.
var ErrRecordsLost = protocol.OutcomeUnknown.With("the operator has lately lost records, and may have confirmed it; if it is in no block, send the same bytes again")

// Confirmation says whether a request is confirmed or was dropped. It fails with
// protocol.NotFound if neither, or if the request is final.
func (g *Gate) Confirmation(ctx context.Context, id protocol.Hash) (Confirmation, error) {
	request := &kestrelv1.GetConfirmationRequest{Id: id.String()}
	response, err := call(ctx, g.gateways, gatewayTimeout, kestrelv1.GatewayServiceClient.GetConfirmation, request)
	if protocol.CodeOf(err) == protocol.RecordsLost {
		return Confirmation{}, ErrRecordsLost
	}
	if err != nil {
		return Confirmation{}, err
	}
	return Confirmation{
		Position:    protocol.Position(response.GetPosition()),
		Guaranteed:  response.GetGuaranteed(),
		Dropped:     protocol.Code(response.GetDropped()),
		Provisional: response.GetProvisional(),
	}, nil
}
