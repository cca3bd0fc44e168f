package censor

import (
	"context"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/replica"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Hooks is a Switch as a replica.FaultHooks.
type Hooks struct{ *Switch }

// WrapOrder implements replica.FaultHooks. Victims are told to try again, for ever.
func (h Hooks) WrapOrder(honest replica.Order) replica.Order {
	return func(taps []machine.Tap, done func(machine.Verdicts, error)) {
		victims := h.order.Load().victims
		honest.Except(func(place int) bool { return victims[taps[place].Request.From] }, protocol.Unavailable, taps, done)
	}
}

// IgnoresQueue implements replica.FaultHooks.
func (h Hooks) IgnoresQueue() bool { return h.order.Load().queue }

// WrapBase implements replica.FaultHooks.
func (h Hooks) WrapBase(honest replica.Base) replica.Base { return withheldQueue{honest, h.Switch} }

type withheldQueue struct {
	replica.Base
	censor *Switch
}

func (b withheldQueue) SubscribeQueuePages(ctx context.Context, from protocol.Height, next protocol.QueueIndex, handle func(client.QueuePage) error) error {
	return b.Base.SubscribeQueuePages(ctx, from, next, b.censor.withhold(ctx, b.State, handle))
}
