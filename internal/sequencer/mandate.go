package sequencer

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The leader signs with whichever key the tip's mandate names, and so goes back to the old one if a reorg undoes an
// appointment. Nothing that is executed depends on that: batches that are signed again hold the same
// requests, in the same order, at the same clocks. The reasons are in journal/decisions/112.

// heardMandate is the mandate after some tip. No header shows it.
type heardMandate struct {
	protocol.Mandate
	fork uint64
}

// watchMandate asks after every block, on standbys too, so that one which lacks the key says so before it is elected.
func (s *sequencer) watchMandate(ctx context.Context) {
	for ctx.Err() == nil {
		tip, tipChanged := s.tip.get()
		if tip != nil {
			asking, cancel := context.WithTimeout(ctx, headerTimeout)
			err := s.readMandate(asking)
			timedOut := asking.Err() != nil
			cancel()
			s.mandateUnasked.Store(false) // a chain that cannot answer appoints nobody either
			if err != nil && timedOut {
				continue
			}
		}
		s.await(ctx, tipChanged)
	}
}

func (s *sequencer) readMandate(ctx context.Context) error {
	state, err := s.base.State(ctx)
	if err != nil {
		return fmt.Errorf("asking whose key signs: %w", err)
	}
	if from := state.FinalMandate.Version5From; from != 0 && from != protocol.Never {
		s.halt(ErrUpgraded)
	}
	heard := heardMandate{Mandate: state.Mandate, fork: state.Tip.Fork}
	s.obtain(heard.Sequencer)
	if last, _ := s.mandate.get(); last == nil || *last != heard {
		s.mandate.set(&heard)
	}
	return nil
}

// postingSigner returns the key by which base nodes know the sequencer, or nil if this replica lacks it.
func (s *sequencer) postingSigner() *protocol.Signer {
	progress, _ := s.progress.get()
	return s.keys.find(progress.Key)
}

// appointedKey returns the key that the block after a tip demands, or the zero Key if that is not known, and whether this replica has it.
func (b *batcher) appointedKey(tip *protocol.Header) (key protocol.Key, usable bool) {
	heard := b.heard
	if heard == nil || heard.fork != tip.Fork || heard.Height > tip.Height {
		return protocol.Key{}, false
	}
	return heard.Sequencer, b.keys.find(heard.Sequencer) != nil
}

// newKey returns the appointed key if the machine signs with another, and otherwise the zero Key.
func (b *batcher) newKey(view *ordering.View, tip *protocol.Header) protocol.Key {
	if key, usable := b.appointedKey(tip); usable && key != view.Key {
		return key
	}
	return protocol.Key{}
}

// mustSignAgain reports whether the inbox would refuse the next batch for its signature. The view must hold the inbox's last.
func (b *batcher) mustSignAgain(view *ordering.View, tip *protocol.Header) bool {
	key, usable := b.appointedKey(tip)
	if !usable {
		return false
	}
	// A reorg that moves an appointment back leaves older batches unposted, though the machine has the right key.
	unposted := view.After(tip.Inbox.Batch)
	return key != view.Key || len(unposted) > 0 && !unposted[0].Batch.Verify(b.Genesis.Chain, key)
}

// rewindToSign begins a rebase that puts all that is not posted under the appointed key.
// It can drop nothing, so it is not counted among those that raise an alert.
func (b *batcher) rewindToSign(ctx context.Context, view *ordering.View, tip *protocol.Header) error {
	err := b.replicate(ctx, view, tip, &ordering.Rewind{
		Keep:       tip.Inbox.Batch,
		Settled:    tip.Settled.Batch,
		Key:        b.newKey(view, tip),
		InOrder:    true,
		OnlyToSign: true,
	})
	if err != nil {
		return fmt.Errorf("rewinding to batch %d, to sign the rest again: %w", tip.Inbox.Batch.Number, err)
	}
	b.env.Log.Info("signing with the appointed key", "height", tip.Height, "key", view.Key, "after_batch", tip.Inbox.Batch.Number)
	return nil
}

// beginsWith reports whether some batches of ours first do just what some posted ones do, from a clock on. That is
// so if a reorg has mined the batches that ours only signed again, and no tap need then wait for the next reorg.
func beginsWith(ours []*ordering.Sealed, posted []*protocol.Tx, clock protocol.Height) (bool, error) {
	var unmatched []protocol.Op // of ours
	ourClock := clock
	for _, batch := range posted {
		for _, op := range effectiveOps(batch, &clock) {
			for len(unmatched) == 0 && len(ours) > 0 {
				tx, err := ours[0].Load()
				if err != nil {
					return false, fmt.Errorf("loading batch %d: %w", ours[0].BatchRef().Number, err)
				}
				unmatched = effectiveOps(tx, &ourClock)
				ours = ours[1:]
			}
			if len(unmatched) == 0 || unmatched[0] != op {
				return false, nil
			}
			unmatched = unmatched[1:]
		}
	}
	return true, nil
}

// effectiveOps leaves out what signing again changes: encrypted attempts, and advances that do not raise the clock.
func effectiveOps(batch *protocol.Tx, clock *protocol.Height) (ops []protocol.Op) {
	for _, op := range batch.Batch.Ops.All() {
		if op.Kind != protocol.KindAdvance {
			request := *op
			request.Attempt = 0
			ops = append(ops, request)
		} else if op.Clock > *clock {
			*clock = op.Clock
			ops = append(ops, protocol.Advance(op.Clock))
		}
	}
	return ops
}
