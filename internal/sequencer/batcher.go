package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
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

// batcher is the leader's dealings with the base chain. For each new tip, batch or page of
// entries it does a round: rebase if the inbox would refuse the next batch, advance and seal, post.
// What it remembers only saves work, so a new leader needs none of it.
type batcher struct {
	*sequencer
	commit func(ctx context.Context, command []byte) error

	sent    protocol.BatchRef // the newest batch in the base chain's pool
	fork    uint64            // on which it was sent: a reorg may have dropped what came before
	movedAt protocol.Height   // when the oldest of those was sent, or the inbox last moved
	inbox   protocol.BatchRef // where it moved to
	misses  int               // rebases since then
	rebased bool              // no Step has followed the last one yet

	verified protocol.BatchRef // neither it nor an ancestor holds a forgery that the machine has executed
	forged   protocol.BatchRef // the last that was found to hold one

	heard *heardMandate // as it was when this round began

	checkpointAt protocol.Height // before which an unfinished rebase asks for no other checkpoint
}

func (b *batcher) run(ctx context.Context) error {
	for {
		leadershipChanged := b.replica.Changed()
		_, tipChanged := b.tip.get()
		_, batchSealed := b.sealed.get()
		_, fed := b.feed.changes.get()
		_, appointed := b.mandate.get()
		_, keyAdded := b.keys.held.get()
		var retry <-chan time.Time
		if status := b.replica.Status(); status.Leading {
			err := b.whileLeading(ctx, leadershipChanged, status.Term)
			if err != nil && ctx.Err() == nil {
				b.env.Log.Warn("could not follow the base chain; trying again", "height", b.height(), "error", err)
				retry = time.After(retryPause)
			}
		}
		select {
		case <-leadershipChanged:
		case <-tipChanged:
		case <-batchSealed:
		case <-fed:
		case <-appointed:
		case <-keyAdded:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

func (b *batcher) whileLeading(ctx context.Context, leadershipChanged <-chan struct{}, term uint64) error {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	go func() {
		select {
		case <-leadershipChanged:
			cancel()
		case <-ctx.Done():
		}
	}()
	if tip, heard := b.tip.get(); tip == nil {
		select {
		case <-heard:
		case <-time.After(firstHeaderTime):
			return b.postUnheard(ctx, new(protocol.Header))
		case <-ctx.Done():
			return nil
		}
	}
	if err := b.raiseNewGroup(ctx); err != nil {
		return err
	}
	return b.rounds(ctx, term)
}

// rounds does rounds, each for the newest tip, until there is nothing to do.
func (b *batcher) rounds(ctx context.Context, term uint64) error {
	for ctx.Err() == nil {
		tip, _ := b.tip.get()
		again, err := b.round(ctx, term, tip)
		if err != nil || !again {
			return err
		}
	}
	return ctx.Err()
}

func (b *batcher) round(ctx context.Context, term uint64, tip *protocol.Header) (again bool, err error) {
	if b.group.Status().WentBack {
		return true, b.recordWentBack(ctx)
	}
	b.publishForTip()
	if tip.Inbox.Batch != b.inbox {
		b.inbox = tip.Inbox.Batch
		b.movedAt = tip.Height
		b.misses = 0
	}
	view := b.view()
	syncStatus := view.SyncStatus(b.params, tip)
	if lost, found := b.lostOnEndedFork(&view, tip); found && syncStatus != ordering.Ahead {
		return true, b.replicate(ctx, &view, tip, &ordering.Step{Header: *tip, Orphaned: lost})
	}
	b.heard, _ = b.mandate.get()
	if b.heard != nil && b.heard.Epoch > 0 {
		err := b.raiseForAppointment(ctx)
		if err != nil {
			return false, err
		}
	}
	if b.keys.find(cmp.Or(b.newKey(&view, tip), view.Key)) == nil {
		b.caughtUpTerm.set(0) // it could not execute its own commands
		return false, nil
	}
	if (syncStatus == ordering.InSync || syncStatus == ordering.Unfinished) && b.mustSignAgain(&view, tip) {
		b.caughtUpTerm.set(0)
		return true, b.rewindToSign(ctx, &view, tip)
	}
	switch syncStatus {
	case ordering.Ahead:
		b.setAccepting(term, !view.Rebasing && b.caughtUp(term, b.standInFor(view.Seen, tip)))
		return false, b.postUnheard(ctx, tip)
	case ordering.Stale, ordering.Diverged, ordering.Unfinished:
		least, _ := ordering.RebaseClocks(b.params, tip, 0)
		if syncStatus == ordering.Stale && !view.Rebasing && b.feed.endsBelow(least) && !(b.feed.isPruned() && tip.Height >= b.checkpointAt) {
			b.setAccepting(term, false) // no rebase could make a batch that the inbox takes
			return false, nil
		}
		b.caughtUpTerm.set(0)
		b.rebased = true
		return true, b.rebase(ctx, &view, syncStatus, tip)
	}
	if b.holdsForgery(&view) {
		b.caughtUpTerm.set(0)
		return true, b.rewindForgery(ctx, &view, tip)
	}
	if !b.caughtUp(term, tip) {
		b.setAccepting(term, false)
	}
	again, err = b.step(ctx, term, &view, tip)
	if err != nil {
		return false, err
	}
	b.setAccepting(term, b.caughtUp(term, tip))
	err = b.post(ctx, tip)
	if err == nil {
		err = b.checkFence(ctx, tip)
	}
	view = b.view()
	return again || b.holdsForgery(&view), err
}

// caughtUp reports whether taps may be confirmed, as far as the queue goes. To begin in a term, or
// after a rebase or a long lag, that takes every eligible entry. To go on, it takes all but the newest.
func (b *batcher) caughtUp(term uint64, tip *protocol.Header) bool {
	progress, _ := b.progress.get()
	if caughtUpTerm, _ := b.caughtUpTerm.get(); caughtUpTerm == term {
		return !b.farBehind(progress, tip)
	}
	return !progress.MayLack(b.params.Eligible(tip.Height), tip)
}

// standInFor returns what an older header shows of the tip that the machine last acted on, as far as caughtUp needs it.
func (b *batcher) standInFor(seen ordering.Tip, older *protocol.Header) *protocol.Header {
	header := *older
	header.Height = seen.Height
	if b.params.Eligible(seen.Height) > older.Height.Minus(b.params.Depths.Reorg) {
		header.Queue.Length = math.MaxUint64 // an eligible entry may be in a block that it does not cover
	}
	return &header
}

func (b *batcher) setAccepting(term uint64, caughtUp bool) {
	// A drill's fault hooks may have it confirm though it is behind, but never in the middle of a rebase.
	if caughtUp || (b.unlessOverruled(errCatchingUp) == nil && !b.view().Rebasing) {
		b.caughtUpTerm.set(term)
	} else {
		b.caughtUpTerm.set(0)
	}
}

// step takes in such eligible entries as are at hand, and seals the batch if it is time to. It
// never waits for entries, so that what is confirmed is posted even if none can be read. It
// reports whether it left some of them for another step.
func (b *batcher) step(ctx context.Context, term uint64, view *ordering.View, tip *protocol.Header) (more bool, err error) {
	// The tip and not the next block, for not even an unsafe credit may be early (P2).
	eligible := b.params.Eligible(tip.Height)
	step, progresses := b.planStep(view, eligible, eligible)
	fresh := b.rebased || view.Seen.Before(ordering.TipOf(tip))
	if !fresh && !progresses {
		return false, nil
	}
	// A batch is sealed once it has every eligible entry, since its clock is what keeps it valid.
	// Requests do not wait for that.
	caughtUpTerm, _ := b.caughtUpTerm.get()
	requestsAreDue := view.Open.Requests > 0 && (fresh || caughtUpTerm != term)
	step.Seal = step.Clock == eligible || requestsAreDue
	step.Header = *tip
	step.Posted = b.everPosted(tip)
	heldUntil := b.heldUntil()
	err = b.replicate(ctx, view, tip, &step)
	if err != nil {
		return false, err
	}
	b.listContested(term, tip.Height, heldUntil)
	b.rebased = false
	return progresses && step.Clock < eligible, nil
}

// planStep returns the next Step towards knowing the queue up to one height and processing it
// up to another, and whether that gets any further.
func (b *batcher) planStep(view *ordering.View, know, process protocol.Height) (step ordering.Step, progresses bool) {
	step.Entries, step.Through = b.feed.peek(view.Known, know, b.stepEntries())
	if from := b.feed.ordersBegin(); view.OrdersFrom == protocol.Never && from <= step.Through+1 {
		step.OrdersFrom = from
	}
	b.mu.Lock()
	step.Clock = b.machine.Reach(min(process, step.Through), b.stepEntries())
	b.mu.Unlock()
	return step, len(step.Entries) > 0 || step.Through > view.Known.Through || step.Clock > view.Clock
}

// everPosted returns the machine's newest batch that this replica has seen on any fork, the tip's included.
func (b *batcher) everPosted(tip *protocol.Header) protocol.BatchRef {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.measureBacklog(tip.Inbox.Batch)
	return b.posted
}

// replicate commits a command that was planned from a view, and brings that up to date.
func (b *batcher) replicate(ctx context.Context, view *ordering.View, tip *protocol.Header, command ordering.Command) error {
	if ordering.NeedsLevel2(command) {
		err := b.raiseForAppointment(ctx)
		if err != nil {
			return err
		}
	}
	b.hold.note(command, tip.Height)
	revision := view.Revision
	err := b.commit(ctx, ordering.Encode(revision, ordering.TipOf(tip), command))
	if err != nil {
		return err
	}
	*view = b.view()
	if view.Revision != revision+1 {
		return ordering.ErrOvertaken
	}
	return nil
}

// postUnheard posts for a leader that has not heard of the newest tips. What it has heard, if
// anything, only spares it sending batches that are posted already.
func (b *batcher) postUnheard(ctx context.Context, heard *protocol.Header) error {
	view := b.view()
	guess := *heard
	if !view.Holds(guess.Inbox.Batch) {
		guess.Inbox.Batch = view.Final
	}
	return b.post(ctx, &guess)
}

// post sends the batches that are neither on the chain nor known to be in its
// pool. After a reorg those are the very same bytes as before.
func (b *batcher) post(ctx context.Context, tip *protocol.Header) error {
	view := b.view()
	if key, _ := b.appointedKey(tip); cmp.Or(key, view.Key) != view.Key {
		return nil // the inbox would refuse them
	}
	lost := tip.Fork != b.fork || tip.Height >= b.movedAt+repostAfter
	if lost || b.sent.Number <= tip.Inbox.Batch.Number || !view.Holds(b.sent) {
		b.sent = tip.Inbox.Batch
		b.fork = tip.Fork
		b.movedAt = tip.Height
	}
	if !view.Holds(b.sent) {
		return ordering.ErrOvertaken
	}
	// The first goes alone, so that a base chain which is slow or full is not sent much.
	for limit := 0; len(view.After(b.sent)) > 0; limit = postBytes {
		oldest := b.sent == tip.Inbox.Batch
		batches, err := loadFirst(view.After(b.sent), limit)
		if err != nil {
			return err
		}
		sound, err := b.verify(&view, batches)
		if err != nil || len(sound) == 0 {
			return err
		}
		parallel.Workers(b.Workers)(2, func(job int) {
			if job == 0 {
				err = b.postSome(ctx, sound)
			} else {
				b.verifyAfter(sound[len(sound)-1].BatchRef())
			}
		})
		if err != nil {
			return err
		}
		if oldest { // later batches do not count, or one a block would keep a lost one from being sent again
			b.movedAt = b.height()
		}
		if b.hasNews(&view, tip) {
			return nil
		}
	}
	return nil
}

// hasNews reports whether a header has come since tip, by which the batches that are left to send are in blocks already,
// or can no longer land. They may take many blocks to send, so the next round should know at once, and that header starts it.
func (b *batcher) hasNews(view *ordering.View, tip *protocol.Header) bool {
	now, _ := b.tip.get()
	if now == nil {
		return false
	}
	alreadyPosted := view.Holds(now.Inbox.Batch) && now.Inbox.Batch.Number > b.sent.Number
	return alreadyPosted || now.Fork != tip.Fork || view.SyncStatus(b.params, now) == ordering.Stale
}

// loadFirst returns the first batch, and as many more as fit in limit bytes.
func loadFirst(batches []*ordering.Sealed, limit int) (loaded []*protocol.Tx, err error) {
	size := 0
	for i, batch := range batches {
		size += batch.Size()
		if i > 0 && size > limit {
			break
		}
		tx, err := batch.Load()
		if err != nil {
			return nil, fmt.Errorf("loading batch %d: %w", batch.BatchRef().Number, err)
		}
		loaded = append(loaded, tx)
	}
	return loaded, nil
}

// postSome sends batches together. They may overtake each other, which the pool puts right.
func (b *batcher) postSome(ctx context.Context, batches []*protocol.Tx) error {
	var encoded [][]byte
	for _, batch := range batches {
		encoded = append(encoded, batch.Encoded)
	}
	b.posts.sending(batches[0], b.height())
	for i, result := range b.base.Post(ctx, encoded...) {
		b.posts.ended(result.Err)
		// WrongParent says that the inbox is past this number, and the next header will say by which batch.
		if result.Err != nil && protocol.CodeOf(result.Err) != protocol.WrongParent {
			return fmt.Errorf("posting batch %d: %w", batches[i].BatchRef().Number, result.Err)
		}
		b.sent = batches[i].BatchRef()
		b.metrics.posted.Add(float64(len(encoded[i])))
	}
	return nil
}
