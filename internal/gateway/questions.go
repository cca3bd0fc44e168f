package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A question needs no key, and the node that it is passed to cannot tell whose it is. So the
// gateway bounds those that it passes on, and addresses take turns (journal/bugs/N330).
const (
	// maxQueries is how many questions a sequencer replica has at once. They fit on one connection.
	maxQueries   = 64
	queryTimeout = 2 * time.Second
	// turnTimeout is how long a question waits for its turn. The listener bounds how many do.
	turnTimeout = 2 * time.Second
)

var errNoTurn = protocol.Busy.With("this gateway is passing on all the questions that it can")

var errNobodyAnswers = protocol.Unavailable.With("the node that has the answer does not answer this gateway")

// silence tells turns that are all taken because of a crowd from those that are because their node has stopped.
type silence struct {
	since atomic.Pointer[time.Time] // when the first question after the last answer was passed on
}

func (s *silence) asked()    { s.since.CompareAndSwap(nil, new(time.Now())) }
func (s *silence) answered() { s.since.Store(nil) }

func (s *silence) whyNoTurn() error {
	if since := s.since.Load(); since != nil && time.Since(*since) > leaderlessTime {
		return errNobodyAnswers
	}
	return errNoTurn
}

// query asks the replica a question, in source's turn.
func (l *link) query(ctx context.Context, source fair.Source, query *kestrelv1.QueryRequest) (*kestrelv1.QueryResponse, error) {
	waiting, stopWaiting := context.WithTimeout(ctx, turnTimeout)
	defer stopWaiting()
	end, err := l.queryTurns.Begin(waiting, source)
	if err != nil {
		return nil, l.silence.whyNoTurn()
	}
	defer end()
	l.silence.asked()
	// The turn lasts as long as the replica's work. A caller who could end it by hanging up would be bound by nothing.
	asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
	defer cancel()
	answer, err := l.sequencer.Query(asking, query)
	err = rpc.FromWire(err)
	if protocol.CodeOf(err) == protocol.OutcomeUnknown {
		return nil, protocol.Unavailable.With("the sequencer did not answer")
	}
	if protocol.CodeOf(err) != protocol.Unavailable {
		l.silence.answered()
	}
	return answer, err // as it is: the sequencer's refusal is the answer to the client
}
