package gateway

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/api"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// maxOpenTaps bounds one gate's requests whose answers it has not been sent.
	// Beyond it the stream is not read, so a slow reader hurts only itself.
	maxOpenTaps = 16 << 10
	queryTime   = 2 * time.Second
)

type tapStream = connect.BidiStream[kestrelv1.TapRequest, kestrelv1.TapResponse]

// outbox holds the answers that wait to be written to one gate. It is a slice
// and not a channel because 9,000 gates cannot each have the largest buffer.
type outbox struct {
	open  chan struct{} // one element for each unanswered request
	ready chan struct{}

	mu      sync.Mutex
	answers []answer
}

type answer struct {
	tag      uint64
	position protocol.Position
	err      error
}

func (o *outbox) put(a answer) {
	o.mu.Lock()
	o.answers = append(o.answers, a)
	o.mu.Unlock()
	signal(o.ready)
}

// swap returns the waiting answers, and keeps spare to hold the next.
func (o *outbox) swap(spare []answer) []answer {
	o.mu.Lock()
	defer o.mu.Unlock()
	answers := o.answers
	o.answers = spare[:0]
	return answers
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// Tap implements kestrelv1.GatewayServiceHandler.
func (g *gateway) Tap(ctx context.Context, stream *tapStream) error {
	g.streams.Inc()
	defer g.streams.Dec()
	out := &outbox{open: make(chan struct{}, maxOpenTaps), ready: make(chan struct{}, 1)}
	ended := make(chan error, 1)
	go func() { ended <- g.receiveTaps(ctx, stream, out) }()

	var answers []answer
	var response kestrelv1.TapResponse
	var result error
	// A gate that has closed its side, or sent something unreadable, is still owed its answers.
	for receiving := true; receiving || len(out.open) > 0; {
		select {
		case <-out.ready:
		case result = <-ended:
			receiving = false
		case <-ctx.Done():
			return ctx.Err()
		}
		answers = out.swap(answers)
		for _, a := range answers {
			response.Tag, response.Position, response.Failure = a.tag, uint64(a.position), api.Failure(a.err)
			if err := stream.Send(&response); err != nil {
				return err
			}
			<-out.open
		}
	}
	return result
}

func (g *gateway) receiveTaps(ctx context.Context, stream *tapStream, out *outbox) error {
	for {
		message, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case out.open <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		tag := message.GetTag()
		if tag == 0 && len(message.GetRequest()) == 0 {
			out.put(answer{})
			continue
		}
		g.admit(ctx, message.GetRequest(), func(position protocol.Position, err error) { out.put(answer{tag, position, err}) })
	}
}

// Pay implements kestrelv1.GatewayServiceHandler.
func (g *gateway) Pay(ctx context.Context, r *kestrelv1.PayRequest) (*kestrelv1.PayResponse, error) {
	answered := make(chan answer, 1)
	g.admit(ctx, r.GetRequest(), func(position protocol.Position, err error) { answered <- answer{position: position, err: err} })
	select {
	case a := <-answered:
		if a.err != nil {
			return nil, a.err
		}
		request, err := protocol.DecodeRequest(g.chain, r.GetRequest())
		return &kestrelv1.PayResponse{Id: request.ID(g.chain).String(), Position: uint64(a.position), Tier: kestrelv1.Tier_TIER_CONFIRMED}, err
	case <-ctx.Done():
		return nil, protocol.OutcomeUnknown.With("%v", ctx.Err())
	}
}

// GetTerms implements kestrelv1.GatewayServiceHandler.
func (g *gateway) GetTerms(context.Context, *kestrelv1.GetTermsRequest) (*kestrelv1.GetTermsResponse, error) {
	leader, height := g.uplink.current()
	if leader == nil {
		return nil, errNoSequencer
	}
	return &kestrelv1.GetTermsResponse{Chain: g.chain.String(), Params: g.params.Append(nil), Height: uint64(height)}, nil
}

// GetConfirmedAccount implements kestrelv1.GatewayServiceHandler.
func (g *gateway) GetConfirmedAccount(ctx context.Context, r *kestrelv1.GetConfirmedAccountRequest) (*kestrelv1.GetConfirmedAccountResponse, error) {
	answer, err := g.query(ctx, &kestrelv1.QueryRequest{Question: &kestrelv1.QueryRequest_Account{Account: r}})
	return answer.GetAccount(), err
}

// GetConfirmation implements kestrelv1.GatewayServiceHandler.
func (g *gateway) GetConfirmation(ctx context.Context, r *kestrelv1.GetConfirmationRequest) (*kestrelv1.GetConfirmationResponse, error) {
	answer, err := g.query(ctx, &kestrelv1.QueryRequest{Question: &kestrelv1.QueryRequest_Confirmation{Confirmation: r}})
	confirmation := answer.GetConfirmation()
	// A sequencer that started again from a checkpoint cannot tell whether a used
	// nonce was used by the request itself.
	if confirmation.GetDropped() == string(protocol.NonceUsed) {
		if position, found := g.archivist.positionOf(ctx, r.GetId()); found {
			return &kestrelv1.GetConfirmationResponse{Position: uint64(position)}, nil
		}
	}
	return confirmation, err
}

func (g *gateway) query(ctx context.Context, query *kestrelv1.QueryRequest) (*kestrelv1.QueryResponse, error) {
	leader, _ := g.uplink.current()
	if leader == nil {
		return nil, errNoSequencer
	}
	ctx, cancel := context.WithTimeout(ctx, queryTime)
	defer cancel()
	answer, err := leader.Query(ctx, query)
	if err = api.FromWire(err); protocol.CodeOf(err) == protocol.OutcomeUnknown {
		return nil, protocol.Unavailable.With("the sequencer did not answer")
	}
	return answer, err
}
