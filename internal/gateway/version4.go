package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The files named version4 serve the sequencer of protocol 4, whose answers a gateway has to complete and to witness.

const (
	// unjudgedTimeout is short, since nearly all that wait for it are new, and can only be told to try again.
	unjudgedTimeout = time.Second
	// maxReviews is how many questions the followers have at once. They fit on one connection, beside the lookups for taps.
	maxReviews = 32
	// reviewsPerSecond leaves most of what a follower allows the gateway's address to those lookups.
	reviewsPerSecond = 500
)

var errInDoubt = protocol.OutcomeUnknown.With("the sequencer has no verdict yet: the queue or a rebase may still pay it, as just after its expiry, or the sequencer has lost records; send it again with the current height")

// outOfDate explains an answer that a sequencer gives in the place of a verdict.
func outOfDate(code protocol.Code) error {
	if code.Class() == protocol.Refused { // an earlier verdict
		return code
	}
	return code.With("the sequencer has been out of touch with the base chain for too long, and judges nothing until that ends")
}

type version4Lookup struct {
	// unjudged has calls of its own, or new collects would have a follower that has lost the base chain refuse resends too.
	unjudged *lookupQueue

	reviewRate  *fair.Limiter
	reviewTurns *fair.Scheduler
	silence     silence
}

func newVersion4Lookup() version4Lookup {
	return version4Lookup{unjudged: newLookupQueue(), reviewRate: fair.NewLimiter(reviewsPerSecond, maxReviews), reviewTurns: fair.NewScheduler(maxReviews)}
}

func (u *uplink) answerVersion4(t *tap, place int, verdicts *kestrelv1.Verdicts) {
	failure := protocol.Code(verdicts.GetFailures()[uint32(place)])
	if failure == "" && place < len(verdicts.GetPositions()) {
		t.reply(answer{position: protocol.Position(verdicts.GetPositions()[place])})
		return
	}
	s := suspicion{tap: t, forgottenBelow: protocol.Position(verdicts.GetForgottenBelow())}
	switch {
	case failure == protocol.Unavailable && t.Purpose == ordering.Collect:
		s.unlessFinal = cmp.Or(protocol.Code(verdicts.GetUnlessFinal()[uint32(place)]), protocol.OutcomeUnknown)
		s.lookUp(u.lookup)
	case failure == "" || t.uncertain && failure.Class() == protocol.TryAgain:
		t.fail(errNoAnswer)
	case failure == protocol.OutcomeUnknown && verdicts.GetUnlessFinal()[uint32(place)] == string(protocol.Declined):
		t.fail(protocol.ErrWithheld)
	case failure == protocol.OutcomeUnknown && t.Purpose == ordering.Collect:
		// Only the gate knows that it is still waiting, so only the gate may raise the tap's height.
		_, height := u.current()
		t.reply(answer{err: errInDoubt, resendWith: height})
	case failure == protocol.OutcomeUnknown && slices.Contains(verdicts.GetShownBefore(), uint32(place)):
		t.fail(failure.PutOff())
	case verdicts.GetConfirmIfPostedWith()[uint32(place)] != 0:
		s.spentOtherwise = failure == protocol.Spent
		s.confirmIfPostedWith = verdicts.GetConfirmIfPostedWith()[uint32(place)]
		s.orPostedWith = verdicts.GetOrPostedWith()[uint32(place)]
		s.lookUp(u.lookup)
	case failure == protocol.NonceUsed && s.forgottenBelow > 0:
		s.lookUp(u.lookup)
	case failure == protocol.TooEarly && s.forgottenBelow > 0 && t.Purpose == ordering.Collect:
		s.tooEarly = true
		s.lookUp(u.lookup)
	case failure == protocol.Unavailable:
		t.fail(outOfDate(failure))
	case failure == protocol.Busy && time.Now().After(t.deadline):
		u.turnDown(t, failure)
	default:
		t.fail(u.explain(t, failure))
	}
}

// explain returns a failure that the sequencer gave to one tap of a group.
func (u *uplink) explain(t *tap, failure protocol.Code) error {
	switch {
	case failure == protocol.Busy, failure == protocol.BacklogFull,
		failure == protocol.OutcomeUnknown && !u.doubtsNewRides(),
		failure == protocol.TooEarly && t.Request.Nonce.IsTry() && !u.orders.Load():
		return failure.PutOff()
	case failure == protocol.OutcomeUnknown:
		return protocol.ErrAllDoubted
	}
	return failure
}

// doubtsNewRides reports whether the sequencer has lost records so lately that it judges no ride that a wallet signs.
func (u *uplink) doubtsNewRides() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.height+protocol.RideLifetime <= u.doubtsThrough
}

// suspicion is why a tap is looked up. Besides those whose nonce is used, that is a collect that has too long to live for the sequencer
// to judge it, or that a sequencer which is out of date cannot confirm, and an admit whose attempt the sequencer has lost with its disks.
type suspicion struct {
	*tap
	forgottenBelow protocol.Position // as in ordering.Verdicts
	tooEarly       bool              // the sequencer would not judge it, so the lookup may confirm it, and may not refuse it
	// unlessFinal is set if the sequencer cannot tell whether a fallback has paid it. The lookup confirms it if it is final, and otherwise says this.
	unlessFinal protocol.Code
	// confirmIfPostedWith is as in ordering.Verdict. If it is set, the lookup may confirm the tap on no other ground.
	confirmIfPostedWith uint64
	orPostedWith        *kestrelv1.EncryptedAttempts
	spentOtherwise      bool // without this it may not refuse it either
}

func (s suspicion) lookUp(l *lookup) {
	queue := l.suspects
	if s.unlessFinal != "" && s.unlessFinal != protocol.OutcomeUnknown {
		queue = l.unjudged
	}
	lookUp(queue, s.tap, inquiry{below: s.forgottenBelow, judge: s.judge})
}

func (s suspicion) judge(found finding) answer {
	switch {
	case found.isPaid:
		return s.judgePaid(found)
	case s.tooEarly:
		return answer{err: protocol.TooEarly}
	case s.unlessFinal == protocol.Unavailable && s.uncertain:
		return answer{err: errNoAnswer}
	case s.unlessFinal != "":
		return answer{err: outOfDate(s.unlessFinal)}
	case !found.isKnown:
		return answer{err: errForgotten}
	case s.confirmIfPostedWith != 0 && !s.spentOtherwise:
		return answer{err: protocol.OutcomeUnknown}
	case s.Purpose == ordering.Admit:
		return answer{err: protocol.Spent}
	}
	return answer{err: protocol.NonceUsed}
}

func (s suspicion) judgePaid(paid finding) answer {
	isOwn := paid.attempt == s.confirmIfPostedWith || slices.Contains(s.orPostedWith.GetAttempts(), paid.attempt)
	switch {
	case s.tooEarly && paid.position >= s.forgottenBelow:
		return answer{err: protocol.TooEarly}
	case s.unlessFinal != "" && !paid.isFinal:
		return answer{err: outOfDate(protocol.OutcomeUnknown)}
	case s.spentOtherwise && !isOwn && (paid.isFinal || paid.position >= s.forgottenBelow):
		return answer{err: protocol.Spent}
	case s.confirmIfPostedWith != 0 && !(paid.isFinal && isOwn):
		return answer{err: protocol.OutcomeUnknown}
	}
	return answer{position: paid.position}
}

func needsReview(said *kestrelv1.GetConfirmationResponse) bool {
	return said.GetDropped() == string(protocol.NonceUsed)
}

// review checks a drop for a used nonce. A sequencer that started again
// from a checkpoint cannot tell whether the request used it itself.
func (l *lookup) review(ctx context.Context, id string, said *kestrelv1.GetConfirmationResponse) *kestrelv1.GetConfirmationResponse {
	parsed, _ := protocol.ParseHash(id) // as the sequencer has
	l.silence.asked()
	found := l.find(ctx, lookupTimeout, []sought{{id: parsed}})[0]
	if !found.isKnown {
		return &kestrelv1.GetConfirmationResponse{Dropped: said.GetDropped(), Provisional: true}
	}
	l.silence.answered()
	if found.isPaid {
		return &kestrelv1.GetConfirmationResponse{Position: uint64(found.position)}
	}
	return said
}

// inReviewTurn runs a call to the followers in source's turn. As with a query, the call outlasts
// a caller who hangs up, so it needs a timeout of its own.
func (l *lookup) inReviewTurn(ctx context.Context, source fair.Source, call func(context.Context)) error {
	waiting, stopWaiting := context.WithTimeout(ctx, turnTimeout)
	defer stopWaiting()
	if err := l.reviewRate.Wait(waiting, source, 1); err != nil {
		return l.silence.whyNoTurn()
	}
	if err := l.reviewTurns.Do(waiting, source, func() { call(context.WithoutCancel(ctx)) }); err != nil {
		return l.silence.whyNoTurn()
	}
	return nil
}
