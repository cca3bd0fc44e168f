package fate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// callTimeout bounds one call. A follower may wait 5 s for blocks before it denies anything.
	callTimeout = 6 * time.Second
	// hedgeDelay is how long a follower that is believed has, before the next is asked as well.
	hedgeDelay = 100 * time.Millisecond
	// grace is how long the other followers have to dispute an answer that rests on one's word.
	grace = 2 * time.Second
	// callsAtOnce bounds the questions that [AskEach] has open.
	callsAtOnce = 16
)

// Follower is one follower, alone. [client.Follower] implements it.
type Follower interface {
	Status(context.Context, ...protocol.Hash) (*kestrelv1.GetStatusResponse, error)
	FindPayments(context.Context, client.PaymentSearch) (*kestrelv1.FindPaymentsResponse, error)
	History(ctx context.Context, key protocol.Key, cursor string, limit int) (*kestrelv1.GetHistoryResponse, error)
}

// Each returns the followers that a client knows of now. The client may be nil.
func Each(followers *client.Follower) (each []Follower) {
	if followers == nil {
		return nil
	}
	for _, follower := range followers.Each() {
		each = append(each, follower)
	}
	return each
}

// EachUrgent is [Each] for a caller who cannot wait for a follower that trails, and sets [Request.Below] instead.
func EachUrgent(followers *client.Follower) (each []Follower) {
	for _, follower := range followers.Each() {
		each = append(each, urgent{follower})
	}
	return each
}

type urgent struct{ *client.Follower }

func (u urgent) Status(ctx context.Context, ids ...protocol.Hash) (*kestrelv1.GetStatusResponse, error) {
	return u.UrgentStatus(ctx, ids...)
}

// Asker puts questions to the nodes in reach.
type Asker struct {
	Followers []Follower
	// Base checks what followers say, and all of them are asked before one's denial counts.
	// If it is nil they are believed, and the first that can tell gives the answer.
	Base *client.Base
	// Audits has an [Audit] answer for a closed order that no follower explains. It takes as long as the context allows.
	Audits bool
}

// inquiry is one question, and what has been shown so far.
type inquiry struct {
	possible Blocks
	evidence []Evidence
}

func (q *inquiry) add(e Evidence) { q.evidence = append(q.evidence, e) }
func (q *inquiry) answer() Answer { return Judge(q.possible, q.evidence) }

// isSettled reports whether no other follower's word is needed.
func (a Asker) isSettled(q *inquiry) bool {
	return Match(q.answer(),
		func(paid Paid) bool { return paid.Proved || a.Base == nil },
		func(unpaid Unpaid) bool { return unpaid.Proved || a.Base == nil },
		func(error) bool { return false },
	)
}

// canvass gathers followers' evidence, one piece for each inquiry, until those are settled or all have been heard.
func (a Asker) canvass(ctx context.Context, inquiries []*inquiry, ask func(context.Context, Follower) []Evidence) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan []Evidence, len(a.Followers))
	isOpen := func(q *inquiry) bool { return !a.isSettled(q) }
	asked := 0
	for heard := 0; heard < len(a.Followers) && slices.ContainsFunc(inquiries, isOpen); {
		var next <-chan time.Time
		if asked < len(a.Followers) {
			follower := a.Followers[asked]
			asked++
			asking.Go(func() { replies <- ask(ctx, follower) })
			if a.Base != nil {
				continue
			}
			next = time.After(hedgeDelay)
		}
		select {
		case <-next:
		case evidence := <-replies:
			heard++
			for i, q := range inquiries {
				q.add(evidence[i])
			}
			if a.Base != nil && len(inquiries) == 1 && inquiries[0].answer().isKnown() {
				time.AfterFunc(grace, cancel)
			}
		}
	}
}

// tip returns the newest header, which is zero without a base node.
func (a Asker) tip(ctx context.Context) (protocol.Header, error) {
	if a.Base == nil {
		return protocol.Header{}, nil
	}
	ctx, cancel := briefly(ctx)
	defer cancel()
	_, tip, err := a.Base.Chain(ctx)
	return tip, err // as it is: the caller says whose it is
}

// briefly bounds one call.
func briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(client.WithHedging(ctx), callTimeout)
}

// AskEach makes a number of brief calls, several at a time, until one fails.
func AskEach(ctx context.Context, count int, ask func(ctx context.Context, i int) error) error {
	calls, asking := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for i := range count {
		if asking.Err() != nil {
			return cmp.Or(calls.Wait(), ctx.Err())
		}
		calls.Go(func() error {
			ctx, cancel := briefly(asking)
			defer cancel()
			return ask(ctx, i)
		})
	}
	return calls.Wait()
}

// silence is the evidence of a party that gave no answer.
func silence(party string, err error) Evidence {
	type joinedError interface {
		error
		Unwrap() []error
	}
	if joined, is := errors.AsType[joinedError](err); is { // with the note of a context's end
		err = joined.Unwrap()[0]
	}
	return Evidence{Err: fmt.Errorf("%s: %w", party, err)}
}

// denial is the evidence of a follower that found nothing in the blocks that it keeps.
func denial(pruned, tip uint64) Evidence {
	e := Evidence{None: &Blocks{protocol.Height(pruned) + 1, heightOf(tip)}}
	if pruned > 0 {
		e.Err = fmt.Errorf("a follower keeps no receipts up to block %d", pruned)
	}
	return e
}

// heightOf reads a follower's tip, which must not pass for "for ever".
func heightOf(tip uint64) protocol.Height { return min(protocol.Height(tip), protocol.Never-1) }
