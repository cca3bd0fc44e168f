package sequencer

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// repostAfter is how many blocks the inbox may ignore a batch before it is sent again.
	repostAfter protocol.Height = 4
	// postBytes is how much is on its way to the base chain at once. One batch at a
	// time carries 17 MB/s, and 300,000 payments a second need 23.
	postBytes = 16 << 20
)

// post sends the batches that are neither on the chain nor known to be in its pool. After any outage
// or reorg those are the very same bytes as before. An old tip only has it send some that are posted already.
func (l *leader) post(ctx context.Context, tip *protocol.Header) error {
	view := l.view()
	if view.Rejoining || l.appointedKey(tip, &view) != view.Key {
		return nil
	}
	inbox := tip.Inbox.Batch
	if !view.Holds(inbox) {
		inbox = view.Final
	}
	if inbox != l.inbox {
		l.inbox = inbox
		l.movedAt = tip.Height
	}
	lost := tip.Fork != l.sentOn || tip.Height >= l.movedAt+repostAfter
	if lost || l.sent.Number <= inbox.Number || !view.Holds(l.sent) {
		l.sent = inbox
		l.sentOn = tip.Fork
		l.movedAt = tip.Height
	}
	// The first goes alone, so that a base chain which is slow or full is not sent much.
	for limit := 0; len(view.After(l.sent)) > 0; limit = postBytes {
		oldest := l.sent == inbox
		if err := l.postNext(ctx, &view, limit); err != nil {
			return err
		}
		if oldest { // later batches do not count, or one a block would keep a lost one from being sent again
			l.movedAt = l.height()
		}
		if now, _ := l.tip.get(); now != nil && now != tip && (limit > 0 || now.Inbox.Batch.Number > l.sent.Number) {
			return nil // the rest may take many blocks to send, or be posted already, and the new tip has started another round
		}
	}
	return nil
}

// postNext sends the next batches, and meanwhile checks those that follow.
func (l *leader) postNext(ctx context.Context, view *machine.View, limit int) (err error) {
	batches, err := loadFirst(view.After(l.sent), limit)
	if err != nil {
		return err
	}
	for _, found := range l.findForgeries(view, batches) {
		l.env.Log.Error("a gateway has passed on a forged payment, so its key is stolen or its machine is bad", "batch", found.Batch.Number)
		l.metrics.rebases.WithLabelValues(forgedLabel).Inc()
		if err := l.replicate(ctx, view, found); err != nil {
			return fmt.Errorf("marking the forgeries in batch %d: %w", found.Batch.Number, err)
		}
	}
	parallel.Workers(l.Workers)(2, func(job int) {
		if job == 0 {
			err = l.send(ctx, batches)
		} else if next, _ := loadFirst(view.After(batches[len(batches)-1].BatchRef()), postBytes); len(next) > 0 {
			l.findForgeries(view, next) // this only saves their own turn the work
		}
	})
	return err
}

// findForgeries checks consecutive batches of a view, apart from those that some leader has checked (journal/bugs/C15).
func (l *leader) findForgeries(view *machine.View, batches []*protocol.Tx) (found []*machine.MarkForged) {
	checked := view.Posted
	if view.Holds(l.verified) {
		checked = max(checked, l.verified.Number)
	}
	batches = slices.DeleteFunc(slices.Clone(batches), func(tx *protocol.Tx) bool {
		pending := view.After(tx.Batch.Parent)[0]
		return tx.BatchRef().Number <= checked || pending.Marked || pending.Foreign
	})
	for i, forged := range settlement.FindForgeries(parallel.Workers(l.Workers), view.Keys, batches) {
		if slices.Contains(forged, true) {
			found = append(found, &machine.MarkForged{Batch: batches[i].BatchRef(), Forged: forged})
		} else if len(found) == 0 {
			l.verified = batches[i].BatchRef()
		}
	}
	return found
}

// loadFirst returns the first batch, and as many more as fit in limit bytes.
func loadFirst(batches []machine.Pending, limit int) (loaded []*protocol.Tx, err error) {
	size := 0
	for i, batch := range batches {
		size += batch.Size()
		if i > 0 && size > limit {
			break
		}
		tx, err := batch.Load()
		if err != nil {
			return nil, fmt.Errorf("loading a batch to post: %w", err)
		}
		loaded = append(loaded, tx)
	}
	return loaded, nil
}

// send posts batches together. They may overtake each other, which the pool puts right.
func (l *leader) send(ctx context.Context, batches []*protocol.Tx) error {
	var encoded [][]byte
	for _, batch := range batches {
		encoded = append(encoded, batch.Encoded)
	}
	l.posts.sending(batches[0], l.height())
	for i, result := range l.base.Post(ctx, encoded...) {
		l.posts.ended(result.Err)
		// WrongParent says that the inbox is past this number, and the next header will say by which batch.
		if result.Err != nil && protocol.CodeOf(result.Err) != protocol.WrongParent {
			return fmt.Errorf("posting batch %d: %w", batches[i].BatchRef().Number, result.Err)
		}
		l.sent = batches[i].BatchRef()
		l.metrics.posted.Add(float64(len(encoded[i])))
	}
	return nil
}
