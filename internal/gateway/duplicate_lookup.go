package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	suspectsPerCall = 256
	lookupTimeout   = 3 * time.Second
	// unjudgedTimeout is shorter, since nearly all that wait for it are new, and can only be told to try again.
	unjudgedTimeout = time.Second
	// longestTurn is how long one call keeps the next waiting. A follower that is behind refuses
	// a whole call for one request that is not final. With lookupTimeout it bounds the calls in progress.
	longestTurn = 100 * time.Millisecond
	// Followers have searchDelay before the blocks are searched too. The search is then asked once in each searchPoll.
	searchDelay = 150 * time.Millisecond
	searchPoll  = 25 * time.Millisecond
)

// errForgotten is not "try again": the request may well have taken effect.
var errForgotten = protocol.OutcomeUnknown.With("its nonce is used, and no follower could say whether by this request or another")

// outOfDate explains an answer that a sequencer gives in the place of a verdict.
func outOfDate(code protocol.Code) error {
	if code.Class() == protocol.Refused { // an earlier verdict
		return code
	}
	return code.With("the sequencer has been out of touch with the base chain for too long, and judges nothing until that ends")
}

// duplicateLookup asks followers about requests whose nonce is used. Each is either one that
// was confirmed long ago, sent again, or a different one that must be refused.
// The sequencer remembers only what is not yet final, which keeps its memory and
// disk bounded; followers keep what they have not pruned. It also asks about collects that have too
// long to live for the sequencer to judge them, or that a sequencer which is out of date cannot confirm,
// since the queue may have run those, and about admits whose attempt the sequencer has lost with its disks.
type duplicateLookup struct {
	chain     protocol.Hash
	followers *client.Follower
	search    *blockSearch // for what they cannot tell
	suspects  *lookupQueue
	// unjudged has calls of its own, or new collects would have a follower that has lost the base chain refuse resends too.
	unjudged *lookupQueue

	reviewRate  *fair.Limiter
	reviewTurns *fair.Scheduler
	silence     silence
}

// lookupQueue holds requests that may be duplicates of final ones.
type lookupQueue struct {
	tapQueue
	due chan struct{}
}

func newDuplicateLookup(env *node.Env, chain protocol.Hash, followers []string, blocks finalBlocks) *duplicateLookup {
	return &duplicateLookup{
		search:    newBlockSearch(blocks),
		chain:     chain,
		followers: client.NewFollower(followers, client.WithDial(env.Dial), env.Discover("follower")),
		suspects:  &lookupQueue{due: make(chan struct{}, 1)},
		unjudged:  &lookupQueue{due: make(chan struct{}, 1)},

		reviewRate:  fair.NewLimiter(reviewsPerSecond, maxReviews),
		reviewTurns: fair.NewScheduler(maxReviews),
	}
}

// enqueue takes over a tap, and returns at once.
func (l *duplicateLookup) enqueue(t *tap, forgottenBelow protocol.Position) {
	t.lookedUp = true
	t.forgottenBelow = forgottenBelow
	queue := l.suspects
	if t.isUnjudged() {
		queue = l.unjudged
	}
	if !queue.put(t) {
		t.reply(0, noVerdictOn(t))
	}
	await.Wake(queue.due)
}

func noVerdictOn(t *tap) error {
	switch {
	case t.tooEarly:
		return protocol.TooEarly
	case t.unlessFinal == protocol.Unavailable && t.uncertain:
		return errNoAnswer
	case t.unlessFinal != "":
		return outOfDate(t.unlessFinal)
	}
	return errForgotten
}

func (l *duplicateLookup) run(ctx context.Context) error {
	defer l.followers.Close()
	var queues sync.WaitGroup
	queues.Go(func() { l.serve(ctx, l.suspects, lookupTimeout) })
	queues.Go(func() { l.serve(ctx, l.unjudged, unjudgedTimeout) })
	queues.Go(func() { l.search.run(ctx) })
	queues.Wait()
	return nil
}

func (l *duplicateLookup) serve(ctx context.Context, queue *lookupQueue, timeout time.Duration) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		suspects := queue.take(nil, suspectsPerCall)
		if len(suspects) == 0 {
			select {
			case <-queue.due:
			case <-ctx.Done():
			}
			continue
		}
		turn, end := context.WithTimeout(ctx, longestTurn)
		calls.Go(func() {
			defer end()
			asking, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			l.settle(asking, suspects)
		})
		<-turn.Done()
	}
}

func (l *duplicateLookup) settle(ctx context.Context, suspects []*tap) {
	requests := make([]fate.Request, len(suspects))
	for i, t := range suspects {
		requests[i] = fate.Request{ID: t.Request.ID(l.chain), Signed: &t.Request, Below: t.forgottenBelow}
	}
	// confirmFound answers a tap that the search has found, and takes it from the suspects. Most that are unjudged are new, and not worth a search.
	confirmFound := func(i int) {
		if t := suspects[i]; t != nil && !t.isUnjudged() {
			if paid := l.search.ask(requests[i]); paid != nil {
				suspects[i] = nil
				t.reply(verdictOnPaid(t, *paid))
			}
		}
	}
	heard := make(chan []fate.Answer)
	go func() { heard <- l.lookUp(ctx, requests...) }()
	var answers []fate.Answer
	for wait := searchDelay; answers == nil; wait = searchPoll {
		select {
		case answers = <-heard:
		case <-time.After(wait):
			for i := range suspects {
				confirmFound(i)
			}
		}
	}
	for i, t := range suspects {
		if t == nil {
			continue
		}
		answers[i].Switch(
			func(paid fate.Paid) {
				l.search.forget(requests[i].ID)
				t.reply(verdictOnPaid(t, paid.Payment))
			},
			func(fate.Unpaid) {
				l.search.forget(requests[i].ID)
				t.reply(0, verdictOnUnpaid(t))
			},
			func(error) {
				confirmFound(i)
				if suspects[i] != nil {
					t.reply(0, noVerdictOn(t))
				}
			},
		)
	}
}

func (t *tap) isUnjudged() bool {
	return t.unlessFinal != "" && t.unlessFinal != protocol.OutcomeUnknown
}

func verdictOnPaid(t *tap, paid fate.Payment) (protocol.Position, error) {
	posted := uint64(paid.Attempt)
	isOwn := posted == uint64(t.confirmIfPostedWith) || slices.Contains(t.orPostedWith.GetAttempts(), posted)
	switch {
	case t.tooEarly && paid.Position >= t.forgottenBelow:
		return 0, protocol.TooEarly
	case t.unlessFinal != "" && !paid.Final:
		return 0, outOfDate(protocol.OutcomeUnknown)
	case t.spentOtherwise && !isOwn && (paid.Final || paid.Position >= t.forgottenBelow):
		return 0, protocol.Spent
	case t.confirmIfPostedWith != 0 && !(paid.Final && isOwn):
		return 0, protocol.OutcomeUnknown
	}
	return paid.Position, nil
}

func verdictOnUnpaid(t *tap) error {
	switch {
	case t.tooEarly, t.unlessFinal != "":
		return noVerdictOn(t)
	case t.confirmIfPostedWith != 0 && !t.spentOtherwise:
		return protocol.OutcomeUnknown
	case t.Purpose == ordering.Admit:
		return protocol.Spent
	}
	return protocol.NonceUsed
}

func needsReview(said *kestrelv1.GetConfirmationResponse) bool {
	return said.GetDropped() == string(protocol.NonceUsed)
}

// review checks a drop for a used nonce. A sequencer that started again
// from a checkpoint cannot tell whether the request used it itself.
func (l *duplicateLookup) review(ctx context.Context, id string, said *kestrelv1.GetConfirmationResponse) *kestrelv1.GetConfirmationResponse {
	if !needsReview(said) {
		return said
	}
	parsed, _ := protocol.ParseHash(id) // as the sequencer has
	type response = kestrelv1.GetConfirmationResponse
	l.silence.asked()
	return fate.Match(l.lookUp(ctx, fate.Request{ID: parsed})[0],
		func(paid fate.Paid) *response {
			l.silence.answered()
			return &response{Position: uint64(paid.Position)}
		},
		func(fate.Unpaid) *response {
			l.silence.answered()
			return said
		},
		func(error) *response { return &response{Dropped: said.GetDropped(), Provisional: true} },
	)
}

// lookUp asks one follower after another, until one can tell.
func (l *duplicateLookup) lookUp(ctx context.Context, requests ...fate.Request) []fate.Answer {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	return fate.Asker{Followers: fate.EachUrgent(l.followers)}.Requests(ctx, requests...)
}
