package sequencer

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// entriesPerStep keeps a backlog of queue entries from stalling taps: the
	// entries of one block are never split, but a step ends soon after this many.
	entriesPerStep = 2048
	// Steps double up to mostEntriesPerStep while a backlog lasts. No batch is sealed
	// until it is gone, and after an outage each step waits behind every waiting tap.
	mostEntriesPerStep = 32 << 10
	// repostAfter is how many blocks the inbox may ignore a batch before it is
	// sent again.
	repostAfter protocol.Height = 4
	// postBytes is how much is on its way to the base chain at once. One batch at a
	// time carries 17 MB/s, and 300,000 payments a second need 23.
	postBytes = 16 << 20
	// roundTime bounds one round, so that nothing is planned from a very old tip.
	roundTime  = 2 * time.Minute
	retryPause = 100 * time.Millisecond
)

// steward is the leader's dealings with the base chain. For each new tip or batch
// it does a round: rebase if the inbox would refuse the tail, advance and seal, post.
// What it remembers only saves work, so a new leader needs none of it.
type steward struct {
	*sequencer
	commit func(ctx context.Context, command []byte) error

	sent     protocol.BatchRef // the newest batch in the base chain's pool
	fork     uint64            // on which it was sent: a reorg may have dropped what came before
	progress protocol.Height   // when it was sent, or the inbox last moved
	inbox    protocol.BatchRef // where it moved to
	misses   int               // rebases since then
}

func (w *steward) run(ctx context.Context) error {
	for {
		leadershipChanged := w.replica.Changed()
		tip, tipChanged := w.tip.get()
		_, batchSealed := w.sealed.get()
		var retry <-chan time.Time
		if status := w.replica.Status(); status.Leading && tip != nil {
			if err := w.roundWhileLeading(ctx, leadershipChanged, status.Term, tip); err != nil && ctx.Err() == nil {
				w.env.Log.Warn("could not follow the base chain; trying again", "height", tip.Height, "error", err)
				retry = time.After(retryPause)
			}
		}
		select {
		case <-leadershipChanged:
		case <-tipChanged:
		case <-batchSealed:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

func (w *steward) roundWhileLeading(ctx context.Context, leadershipChanged <-chan struct{}, term uint64, tip *protocol.Header) error {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	go func() {
		select {
		case <-leadershipChanged:
			cancel()
		case <-ctx.Done():
		}
	}()
	return w.round(ctx, term, tip)
}

func (w *steward) round(ctx context.Context, term uint64, tip *protocol.Header) error {
	if tip.Inbox.Batch != w.inbox {
		w.inbox, w.progress, w.misses = tip.Inbox.Batch, tip.Height, 0
	}
	outlook := w.outlook()
	standing := outlook.Standing(w.params, tip)
	proceed, fresh := standing != ordering.Ahead, outlook.Seen.Before(ordering.TipOf(tip))
	if standing == ordering.Stale || standing == ordering.Diverged {
		w.inStep.set(0) // what it confirmed now would only have to be run again
		var err error
		if proceed, err = w.rebase(ctx, &outlook, standing, tip); err != nil {
			return err
		}
		fresh = true
	}
	w.inStep.set(term)
	if !proceed {
		return nil
	}
	if fresh {
		if err := w.step(ctx, tip); err != nil {
			return err
		}
	}
	return w.post(ctx, tip)
}

// step takes in every eligible entry, and seals the batch.
func (w *steward) step(ctx context.Context, tip *protocol.Header) error {
	// The tip and not the next block, for not even a soft credit may be early (P2).
	eligible := w.params.Eligible(tip.Height)
	for limit := entriesPerStep; ; limit = min(2*limit, mostEntriesPerStep) {
		outlook := w.outlook()
		step := ordering.Step{Plan: ordering.Plan{Revision: outlook.Revision, Tip: ordering.TipOf(tip), Through: outlook.Known}}
		if outlook.Known < eligible {
			var err error
			if step.Entries, step.Through, err = w.base.Queue(ctx, outlook.Known+1, eligible, limit); err != nil {
				return err
			}
		}
		step.Clock = min(step.Through, eligible)
		if step.Clock == eligible || step.Through == outlook.Known {
			step.Header = tip
		}
		if err := w.commit(ctx, step.Encode()); err != nil || step.Header != nil {
			return err
		}
	}
}

// post sends the batches that are neither on the chain nor known to be in its
// pool. After a reorg those are the very same bytes as before.
func (w *steward) post(ctx context.Context, tip *protocol.Header) error {
	outlook := w.outlook()
	lost := tip.Fork != w.fork || tip.Height >= w.progress+repostAfter
	if lost || w.sent.Number <= tip.Inbox.Batch.Number || !outlook.Holds(w.sent) {
		w.sent, w.fork, w.progress = tip.Inbox.Batch, tip.Fork, tip.Height
	}
	if !outlook.Holds(w.sent) {
		return ordering.ErrOvertaken
	}
	// The first goes alone, so that a base chain which is slow or full is not sent much.
	for limit := 0; len(outlook.After(w.sent)) > 0; limit = postBytes {
		if err := w.postSome(ctx, outlook.After(w.sent), limit); err != nil {
			return err
		}
		// A long tail takes many blocks to send. If the rest can no longer land, the
		// next round should know at once, and the new tip is what starts it.
		if now, _ := w.tip.get(); now != nil && (now.Fork != tip.Fork || outlook.Standing(w.params, now) == ordering.Stale) {
			return nil
		}
	}
	return nil
}

// postSome sends the first batch, and as many more as fit in limit bytes. They may
// overtake each other, which the pool puts right.
func (w *steward) postSome(ctx context.Context, batches []*protocol.Tx, limit int) error {
	encoded, size := [][]byte{batches[0].Encoded}, len(batches[0].Encoded)
	for _, batch := range batches[1:] {
		if size += len(batch.Encoded); size > limit {
			break
		}
		encoded = append(encoded, batch.Encoded)
	}
	for i, result := range w.base.Post(ctx, encoded...) {
		if result.Err != nil {
			return result.Err
		}
		w.sent, w.progress = batches[i].BatchRef(), w.height()
		w.metrics.posted.Add(float64(len(encoded[i])))
	}
	return nil
}
