package sequencer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// roundTime bounds a series of rounds, so that nothing is planned from a very old tip.
	roundTime = 2 * time.Minute
	// firstHeaderTime is how long a leader waits for its first header before it posts without one.
	firstHeaderTime = 5 * time.Second
	retryPause      = 100 * time.Millisecond
)

// leader is the leader's dealings with the base chain. For each new tip, batch or page of entries it does a round:
// rejoin if the inbox would refuse the next batch, step, and post. What it remembers only saves work, so a new leader needs none of it.
type leader struct {
	*replica

	sent    protocol.BatchRef // the newest batch in the base chain's pool
	sentOn  uint64            // the fork: a reorg may have dropped what came before
	movedAt protocol.Height   // when the oldest of those was sent, or the inbox last moved
	inbox   protocol.BatchRef // where it moved to

	verified     protocol.BatchRef                   // every forgery up to it is marked
	lateBlocks   map[protocol.Hash][]machine.Landing // those that the last survey had to read
	forksChecked uint64                              // the forks below this have been searched for lost batches
	checkpointAt protocol.Height                     // before which it asks for no checkpoint that it can do without
	staged       *stagedCheckpoint                   // the last one, or nil
	leading      context.Context                     // ends with the term, and not with a round. A simulation has none
}

func (l *leader) run(ctx context.Context) error {
	for {
		leadershipChanged := l.raft.Changed()
		_, tipChanged := l.tip.get()
		_, batchSealed := l.sealed.get()
		_, fed := l.feed.changes.get()
		_, appointed := l.mandate.get()
		_, asked := l.hasAsked.get()
		_, keyAdded := l.keys.held.get()
		var retry <-chan time.Time
		if status := l.raft.Status(); status.Leading {
			err := l.whileLeading(ctx, leadershipChanged, status.Term)
			if err != nil && ctx.Err() == nil {
				l.env.Log.Warn("could not follow the base chain; trying again", "height", l.height(), "error", err)
				retry = time.After(retryPause)
			}
		}
		select {
		case <-leadershipChanged:
		case <-tipChanged:
		case <-batchSealed:
		case <-fed:
		case <-appointed:
		case <-asked:
		case <-keyAdded:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

func (l *leader) whileLeading(ctx context.Context, leadershipChanged <-chan struct{}, term uint64) error {
	leading, resign := context.WithCancel(ctx)
	defer resign()
	go func() {
		select {
		case <-leadershipChanged:
			resign()
		case <-leading.Done():
		}
	}()
	l.leading = leading
	ctx, cancel := context.WithTimeout(leading, roundTime)
	defer cancel()
	if err := l.convert(ctx); err != nil {
		return fmt.Errorf("converting an earlier release's log: %w", err)
	}
	if tip, heard := l.tip.get(); tip == nil {
		select {
		case <-heard:
		case <-time.After(firstHeaderTime):
			return l.post(ctx, new(protocol.Header))
		case <-ctx.Done():
			return nil
		}
	}
	return l.rounds(ctx, term)
}

// rounds does rounds, each for the newest tip, until there is nothing to do.
func (l *leader) rounds(ctx context.Context, term uint64) error {
	if hasAsked, _ := l.hasAsked.get(); !hasAsked {
		return nil
	}
	for ctx.Err() == nil {
		tip, _ := l.tip.get()
		again, err := l.round(ctx, term, l.forkOf(tip))
		if err != nil || !again {
			return err
		}
	}
	return ctx.Err()
}

func (l *leader) round(ctx context.Context, term uint64, chain *fork) (again bool, err error) {
	tip := chain.tip
	view := l.view()
	key := l.appointedKey(tip, &view)
	switch {
	case l.keys.find(key) == nil: // it could not execute its own commands
		l.readyTerm.set(0)
		return false, nil
	case machine.TipOf(tip).Before(view.Seen): // an earlier leader has acted on a later tip
		if !view.Rejoining && view.Seen.Height < tip.Height+l.params.Depths.Reorg {
			err = l.becomeReady(ctx, term, chain)
		}
		return false, errors.Join(err, l.post(ctx, tip))
	case missingFrom(tip, &view) != "":
		l.readyTerm.set(0)
		return false, l.checkFinality(ctx, chain)
	case l.mustRejoin(tip, &view, key):
		l.readyTerm.set(0)
		return true, l.rejoin(ctx, chain, &view, key)
	case l.group.Status().WentBack:
		err = l.recordRestore(ctx)
		if err == nil {
			l.group.LossRecorded()
		}
		return true, err
	case l.findsLostBatch(tip, &view):
		l.readyTerm.set(0)
		err = l.replicate(ctx, &view, &machine.Fence{Salt: l.salt()})
		if err == nil {
			l.forksChecked = tip.Fork
		}
		return true, err
	case !view.Terms.Equal(&l.Terms):
		return true, l.replicate(ctx, &view, &l.Terms)
	}
	again, err = l.step(ctx, chain, &view)
	caughtUp := !view.MayLack(l.params.Eligible(tip.Height), tip) || !again && l.feed.hasEnded() || l.ignoresQueue()
	if caughtUp && !view.Rejoining && !errors.Is(err, machine.ErrOvertaken) {
		err = errors.Join(err, l.becomeReady(ctx, term, chain))
	}
	return again, errors.Join(err, l.post(ctx, tip))
}

// becomeReady lets the policy decide from now on. A new leader first processes every eligible entry that it can read,
// or after an outage it would guarantee payments against balances that forced requests have long since spent.
func (l *leader) becomeReady(ctx context.Context, term uint64, chain *fork) error {
	if readyTerm, _ := l.readyTerm.get(); readyTerm == term {
		return nil
	}
	ctx, cancel := l.within(ctx, askTimeout)
	defer cancel()
	if err := l.checkFinality(ctx, chain); err != nil {
		return fmt.Errorf("comparing the machine with the chain: %w", err)
	}
	l.readyTerm.set(term)
	return nil
}

// appointedKey returns the key that the block after a tip demands, or else the machine's.
// So the leader goes back to the old key if a reorg undoes an appointment (journal/decisions/112).
func (l *leader) appointedKey(tip *protocol.Header, view *machine.View) protocol.Key {
	heard, _ := l.mandate.get()
	if heard == nil || heard.fork != tip.Fork || heard.Height > tip.Height {
		return view.Key
	}
	return heard.Sequencer
}

// findsLostBatch looks for one that the machine never held, and that a reorg has dropped since it last saw the chain.
// A fork's last batch stands for all of its batches. A survey takes the machine past those forks, so this comes first.
func (l *leader) findsLostBatch(tip *protocol.Header, view *machine.View) bool {
	forks := l.endedForks.Load()
	from := max(view.Seen.Fork, l.forksChecked)
	if forks == nil || from >= tip.Fork {
		return false
	}
	for _, ended := range *forks {
		if from <= ended.Fork && ended.Fork < tip.Fork && l.neverHeld(ended.LastBatch) {
			return true
		}
	}
	return false
}

// step takes in such eligible entries as are at hand, and surveys the chain once it has them all. It never waits for
// entries, so that what is confirmed is posted even if none can be read. It reports whether it left some for another step.
func (l *leader) step(ctx context.Context, chain *fork, view *machine.View) (more bool, err error) {
	// The tip and not the next block, for not even an unsafe credit may be early (P2).
	eligible := l.params.Eligible(chain.tip.Height)
	step := l.planStep(view, max(eligible, view.NeededThrough), eligible)
	progresses := len(step.Entries) > 0 || step.Through > view.Known.Through || step.Clock > view.Clock && !view.Rejoining
	more = progresses && (step.Clock < eligible || step.Through < view.NeededThrough)
	fresh := view.Rejoining || view.Seen != machine.TipOf(chain.tip)
	if !fresh && !progresses {
		return false, nil
	}
	var surveyErr error
	if max(step.Clock, view.Clock) >= chain.tip.Inbox.Clock && step.Through >= view.NeededThrough && (step.Clock == eligible || !progresses) {
		surveying, cancel := l.within(ctx, askTimeout)
		step.Survey, surveyErr = l.survey(surveying, chain, view)
		cancel()
	}
	if errors.Is(surveyErr, protocol.Pruned) && chain.tip.Height >= l.checkpointAt {
		return true, l.skipToCheckpoint(ctx, chain, view, view.Key)
	}
	step.Seal = view.OpenRequests > 0 && (step.Survey != nil || !more)
	if step.Survey == nil && !step.Seal && !progresses {
		return false, surveyErr
	}
	return more, errors.Join(l.replicate(ctx, view, &step), surveyErr)
}

// planStep returns the next Step towards knowing the queue up to one height, and processing it up to another.
func (l *leader) planStep(view *machine.View, know, process protocol.Height) (step machine.Step) {
	most := l.stepEntries()
	if _, accepting := l.accepting(); accepting {
		most = min(most, stepEntriesAmongTaps)
	}
	step.Entries, step.Through = l.feed.peek(view.Known, know, most)
	step.Starts = l.feed.startsBy(step.Through)
	l.mu.Lock()
	defer l.mu.Unlock()
	step.Clock = l.machine.Reach(min(process, step.Through), most)
	return step
}

// replicate commits a command that was planned from a view, and brings that up to date.
func (l *leader) replicate(ctx context.Context, view *machine.View, command machine.Command) error {
	revision := view.Revision
	err := l.commit(ctx, machine.Encode(revision, command))
	if err != nil {
		return err
	}
	*view = l.view()
	if view.Revision != revision+1 {
		return machine.ErrOvertaken
	}
	return nil
}
