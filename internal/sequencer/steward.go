package sequencer

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// repostAfter is how many blocks the inbox may ignore a batch before it is
	// sent again.
	repostAfter protocol.Height = 4
	// postBytes is how much is on its way to the base chain at once. One batch at a
	// time carries 17 MB/s, and 300,000 payments a second need 23.
	postBytes = 16 << 20
	// roundTime bounds a series of rounds, so that nothing is planned from a very old tip.
	roundTime = 2 * time.Minute
	// firstHeaderTime is how long a leader waits for its first header before it posts without one.
	firstHeaderTime = 5 * time.Second
	retryPause      = 100 * time.Millisecond
)

// steward is the leader's dealings with the base chain. For each new tip, batch or page of
// entries it does a round: rebase if the inbox would refuse the tail, advance and seal, post.
// What it remembers only saves work, so a new leader needs none of it.
type steward struct {
	*sequencer
	commit func(ctx context.Context, command []byte) error

	sent    protocol.BatchRef // the newest batch in the base chain's pool
	fork    uint64            // on which it was sent: a reorg may have dropped what came before
	movedAt protocol.Height   // when the oldest of those was sent, or the inbox last moved
	inbox   protocol.BatchRef // where it moved to
	misses  int               // rebases since then
	rebased bool              // no Step has followed the last one yet
}

func (w *steward) run(ctx context.Context) error {
	for {
		leadershipChanged := w.replica.Changed()
		_, tipChanged := w.tip.get()
		_, batchSealed := w.sealed.get()
		_, fed := w.feed.changes.get()
		var retry <-chan time.Time
		if status := w.replica.Status(); status.Leading {
			err := w.whileLeading(ctx, leadershipChanged, status.Term)
			if err != nil && ctx.Err() == nil {
				w.env.Log.Warn("could not follow the base chain; trying again", "height", w.height(), "error", err)
				retry = time.After(retryPause)
			}
		}
		select {
		case <-leadershipChanged:
		case <-tipChanged:
		case <-batchSealed:
		case <-fed:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

func (w *steward) whileLeading(ctx context.Context, leadershipChanged <-chan struct{}, term uint64) error {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	go func() {
		select {
		case <-leadershipChanged:
			cancel()
		case <-ctx.Done():
		}
	}()
	if tip, heard := w.tip.get(); tip == nil {
		select {
		case <-heard:
		case <-time.After(firstHeaderTime):
			return w.postUnheard(ctx, new(protocol.Header))
		case <-ctx.Done():
			return nil
		}
	}
	return w.rounds(ctx, term)
}

// rounds does rounds, each for the newest tip, until there is nothing to do.
func (w *steward) rounds(ctx context.Context, term uint64) error {
	for ctx.Err() == nil {
		tip, _ := w.tip.get()
		again, err := w.round(ctx, term, tip)
		if err != nil || !again {
			return err
		}
	}
	return ctx.Err()
}

func (w *steward) round(ctx context.Context, term uint64, tip *protocol.Header) (again bool, err error) {
	if tip.Inbox.Batch != w.inbox {
		w.inbox = tip.Inbox.Batch
		w.movedAt = tip.Height
		w.misses = 0
	}
	outlook := w.outlook()
	switch standing := outlook.Standing(w.params, tip); standing {
	case ordering.Ahead:
		w.admitTaps(term, !outlook.Rebasing && w.caughtUp(term, tip))
		return false, w.postUnheard(ctx, tip)
	case ordering.Stale, ordering.Diverged, ordering.Unfinished:
		least, _ := ordering.RebaseClocks(w.params, tip, 0)
		if standing == ordering.Stale && !outlook.Rebasing && w.feed.endsBelow(least) {
			w.admitTaps(term, false) // no rebase could make a batch that the inbox takes
			return false, nil
		}
		w.inStep.set(0)
		w.rebased = true
		return true, w.rebase(ctx, &outlook, standing, tip)
	}
	if !w.caughtUp(term, tip) {
		w.admitTaps(term, false)
	}
	again, err = w.step(ctx, term, &outlook, tip)
	if err != nil {
		return false, err
	}
	w.admitTaps(term, w.caughtUp(term, tip))
	return again, w.post(ctx, tip)
}

// caughtUp reports whether taps may be confirmed, as far as the queue goes. To begin in a term, or
// after a rebase or a long lag, that takes every eligible entry. To go on, it takes all but the newest.
func (w *steward) caughtUp(term uint64, tip *protocol.Header) bool {
	progress, _ := w.progress.get()
	if inStep, _ := w.inStep.get(); inStep == term {
		return !w.farBehind(progress, tip)
	}
	return !progress.MayLack(w.params.Eligible(tip.Height), tip)
}

func (w *steward) admitTaps(term uint64, caughtUp bool) {
	if caughtUp || w.heed(errCatchingUp) == nil && !w.outlook().Rebasing {
		w.inStep.set(term)
	} else {
		w.inStep.set(0)
	}
}

// step takes in such eligible entries as are at hand, and seals the batch if it is time to. It
// never waits for entries, so that what is confirmed is posted even if none can be read. It
// reports whether it left some of them for another step.
func (w *steward) step(ctx context.Context, term uint64, outlook *ordering.Outlook, tip *protocol.Header) (more bool, err error) {
	// The tip and not the next block, for not even a soft credit may be early (P2).
	eligible := w.params.Eligible(tip.Height)
	step, progresses := w.planStep(outlook, eligible, eligible)
	fresh := w.rebased || outlook.Seen.Before(ordering.TipOf(tip))
	if !fresh && !progresses {
		return false, nil
	}
	// A batch is sealed once it has every eligible entry, since its clock is what keeps it valid.
	// Requests do not wait for that.
	inStep, _ := w.inStep.get()
	step.Seal = step.Clock == eligible || outlook.Open.Requests > 0 && (fresh || inStep != term)
	step.Header = *tip
	step.Posted = w.everPosted(tip)
	err = w.replicate(ctx, outlook, tip, &step)
	if err != nil {
		return false, err
	}
	w.rebased = false
	return progresses && step.Clock < eligible, nil
}

// planStep returns the next Step towards knowing the queue up to one height and processing it
// up to another, and whether that gets any further.
func (w *steward) planStep(outlook *ordering.Outlook, know, process protocol.Height) (step ordering.Step, progresses bool) {
	step.Entries, step.Through = w.feed.peek(outlook.Known, know, w.stepEntries())
	w.mu.Lock()
	step.Clock = w.machine.Reach(min(process, step.Through), w.stepEntries())
	w.mu.Unlock()
	return step, len(step.Entries) > 0 || step.Through > outlook.Known.Through || step.Clock > outlook.Clock
}

// everPosted returns the machine's newest batch that this replica has seen on any fork, the tip's included.
func (w *steward) everPosted(tip *protocol.Header) protocol.BatchRef {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.measureBacklog(tip.Inbox.Batch)
	return w.posted
}

// replicate commits a command that was planned from an outlook, and brings that up to date.
func (w *steward) replicate(ctx context.Context, outlook *ordering.Outlook, tip *protocol.Header, command ordering.Command) error {
	revision := outlook.Revision
	err := w.commit(ctx, ordering.Encode(revision, ordering.TipOf(tip), command))
	if err != nil {
		return err
	}
	*outlook = w.outlook()
	if outlook.Revision != revision+1 {
		return ordering.ErrOvertaken
	}
	return nil
}

// postUnheard posts for a leader that has not heard of the newest tips. What it has heard, if
// anything, only spares it sending batches that are posted already.
func (w *steward) postUnheard(ctx context.Context, heard *protocol.Header) error {
	outlook := w.outlook()
	guess := *heard
	if !outlook.Holds(guess.Inbox.Batch) {
		guess.Inbox.Batch = outlook.Final
	}
	return w.post(ctx, &guess)
}

// post sends the batches that are neither on the chain nor known to be in its
// pool. After a reorg those are the very same bytes as before.
func (w *steward) post(ctx context.Context, tip *protocol.Header) error {
	outlook := w.outlook()
	lost := tip.Fork != w.fork || tip.Height >= w.movedAt+repostAfter
	if lost || w.sent.Number <= tip.Inbox.Batch.Number || !outlook.Holds(w.sent) {
		w.sent = tip.Inbox.Batch
		w.fork = tip.Fork
		w.movedAt = tip.Height
	}
	if !outlook.Holds(w.sent) {
		return ordering.ErrOvertaken
	}
	// The first goes alone, so that a base chain which is slow or full is not sent much.
	for limit := 0; len(outlook.After(w.sent)) > 0; limit = postBytes {
		oldest := w.sent == tip.Inbox.Batch
		err := w.postSome(ctx, outlook.After(w.sent), limit)
		if err != nil {
			return err
		}
		if oldest { // later batches do not count, or one a block would keep a lost one from being sent again
			w.movedAt = w.height()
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
	encoded := [][]byte{batches[0].Encoded}
	size := len(batches[0].Encoded)
	for _, batch := range batches[1:] {
		size += len(batch.Encoded)
		if size > limit {
			break
		}
		encoded = append(encoded, batch.Encoded)
	}
	for i, result := range w.base.Post(ctx, encoded...) {
		// WrongParent says that the inbox is past this number, and the next header will say by which batch.
		if result.Err != nil && protocol.CodeOf(result.Err) != protocol.WrongParent {
			return result.Err
		}
		w.sent = batches[i].BatchRef()
		w.metrics.posted.Add(float64(len(encoded[i])))
	}
	return nil
}
