package fate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// callTimeout bounds one call. A follower may wait 5 s for blocks before it denies anything.
	callTimeout = 6 * time.Second
	// hedgeDelay is how long a follower that is believed has, before the next is asked as well.
	hedgeDelay = 100 * time.Millisecond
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

// Asker puts questions to followers that are believed. The first that can tell gives the answer.
type Asker struct{ Followers []Follower }

// inquiry is one question, and what has been shown so far.
type inquiry struct {
	possible Blocks
	evidence []Evidence
}

func (q *inquiry) add(e Evidence) { q.evidence = append(q.evidence, e) }
func (q *inquiry) answer() Answer { return Judge(q.possible, q.evidence) }

// canvass gathers followers' evidence, one piece for each inquiry, until those are settled or all have been heard.
func (a Asker) canvass(ctx context.Context, inquiries []*inquiry, ask func(context.Context, Follower) []Evidence) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan []Evidence, len(a.Followers))
	isOpen := func(q *inquiry) bool { return !q.answer().isKnown() }
	asked := 0
	for heard := 0; heard < len(a.Followers) && slices.ContainsFunc(inquiries, isOpen); {
		var next <-chan time.Time
		if asked < len(a.Followers) {
			follower := a.Followers[asked]
			asked++
			asking.Go(func() { replies <- ask(ctx, follower) })
			next = time.After(hedgeDelay)
		}
		select {
		case <-next:
		case evidence := <-replies:
			heard++
			for i, q := range inquiries {
				q.add(evidence[i])
			}
		}
	}
}

// briefly bounds one call.
func briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(client.WithHedging(ctx), callTimeout)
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
