// Package censor makes a sequencer ignore chosen riders, or the queue, so that
// drills can show them getting out all the same. It works from outside, on what
// the honest sequencer hears from gateways and from the base chain.
package censor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/sequencer"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxOrderBytes is room for the keys of some sixteen million riders.
const maxOrderBytes = 512 << 20

// Switch is a sequencer.FaultHooks that obeys CensorService. It starts out honest.
type Switch struct {
	order atomic.Pointer[order]
}

type order struct {
	victims map[protocol.Key]bool
	queue   bool
}

// New returns a Switch that is off.
func New() *Switch {
	s := &Switch{}
	s.order.Store(&order{})
	return s
}

// Serve implements sequencer.FaultHooks.
func (s *Switch) Serve(server *node.Server) {
	server.HandleAdmin(kestrelv1.NewCensorServiceHandler(s, node.Options(maxOrderBytes)))
}

// Censor implements kestrelv1.CensorServiceHandler.
func (s *Switch) Censor(_ context.Context, r *kestrelv1.CensorRequest) (*kestrelv1.CensorResponse, error) {
	if len(r.GetKeys())%protocol.KeySize != 0 {
		return nil, protocol.Malformed.With("%d bytes are not a whole number of keys", len(r.GetKeys()))
	}
	next := &order{victims: map[protocol.Key]bool{}, queue: r.GetQueue()}
	for key := range slices.Chunk(r.GetKeys(), protocol.KeySize) {
		next.victims[protocol.Key(key)] = true
	}
	s.order.Store(next)
	return &kestrelv1.CensorResponse{}, nil
}

// WrapOrder implements sequencer.FaultHooks. Victims are told to try again, for ever.
func (s *Switch) WrapOrder(honest sequencer.Order) sequencer.Order {
	return func(taps []machine.Tap, done func(machine.Verdicts, error)) {
		victims := s.order.Load().victims
		honest.Except(func(place int) bool { return victims[taps[place].Request.From] }, machine.Verdict{Kind: machine.Retry, Failure: protocol.Unavailable}, taps, done)
	}
}

// IgnoresQueue implements sequencer.FaultHooks.
func (s *Switch) IgnoresQueue() bool { return s.order.Load().queue }

// WrapBase implements sequencer.FaultHooks.
func (s *Switch) WrapBase(honest sequencer.Base) sequencer.Base { return censoredBase{honest, s} }

type censoredBase struct {
	sequencer.Base
	censor *Switch
}

var errWithheld = errors.New("the next entry is withheld")

func (b censoredBase) SubscribeQueuePages(ctx context.Context, from protocol.Height, next protocol.QueueIndex, handle func(client.QueuePage) error) error {
	return b.Base.SubscribeQueuePages(ctx, from, next, b.censor.withhold(ctx, b.State, handle))
}

// withhold ends the queue before the first entry that nobody else has processed.
// That is the most that a censor can do and still get its batches accepted.
func (s *Switch) withhold(ctx context.Context, ask func(context.Context) (client.ChainState, error), handle func(client.QueuePage) error) func(client.QueuePage) error {
	return func(page client.QueuePage) error {
		if len(page.Entries) == 0 || !s.order.Load().queue {
			return handle(page)
		}
		state, err := ask(ctx)
		if err != nil {
			return fmt.Errorf("asking how far the inbox has processed the queue: %w", err)
		}
		first := slices.IndexFunc(page.Entries, func(e protocol.Entry) bool { return e.Height > state.Tip.Inbox.Clock })
		if first < 0 {
			return handle(page)
		}
		page.Through = page.Entries[first].Height - 1
		page.Entries = page.Entries[:first]
		return cmp.Or(handle(page), errWithheld)
	}
}
