package bench

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Beyond some 50,000 taps a second, one machine cannot both send a workload and
// audit it. So a referee audits, and leaves the taps to deputies on other machines.
// Each deputy has one connection to it, on which it says hello once it is ready,
// is told when to start, and in the end hands in its answers.

const (
	// startNotice is how long before the start the deputies are told of it.
	startNotice = time.Second
	// answersPerMessage keeps a message to about a megabyte.
	answersPerMessage = 1 << 16
)

type hello struct {
	Share    Share
	Workload string // see run.identity
	Echo     Floor
}

// handIn is the next answers to a deputy's rows, in row order.
type handIn struct {
	Answers []handedAnswer
	Usage   *devnet.Usage // since the start, and only in the last message
}

type handedAnswer struct {
	Sent     bool
	AtUs     int64
	LateUs   uint32
	Position protocol.Position
	Failure  protocol.Code // empty if it was confirmed
}

// identity tells apart the workloads and chains that are likely to be mixed up.
func (r *run) identity() string {
	w := r.workload
	return fmt.Sprintf("%q, %d rows in %v, on chain %v", w.Name, len(w.Rows), w.Span(), r.History.Genesis.Chain)
}

// peer is the other end of a connection between a referee and a deputy.
type peer struct {
	*gob.Encoder
	*gob.Decoder
}

// newPeer takes over a connection until ctx ends.
func newPeer(ctx context.Context, conn net.Conn) *peer {
	context.AfterFunc(ctx, func() { conn.Close() })
	return &peer{gob.NewEncoder(conn), gob.NewDecoder(conn)}
}

// awaitDeputies returns once each share has a deputy that is ready. The floor is that of the slowest.
func (r *run) awaitDeputies(ctx context.Context) error {
	if r.Deputies == 0 {
		return nil
	}
	r.enter("waiting for the deputies")
	defer context.AfterFunc(ctx, func() { r.Listener.Close() })()
	r.deputies = make([]*peer, r.Deputies)
	for range r.Deputies {
		conn, err := r.Listener.Accept()
		if err != nil {
			return err
		}
		var said hello
		deputy := newPeer(ctx, conn)
		if err := deputy.Decode(&said); err != nil {
			return fmt.Errorf("greeting the deputy at %v: %w", conn.RemoteAddr(), err)
		}
		switch share := said.Share; {
		case said.Workload != r.identity():
			return protocol.Malformed.With("the deputy at %v has %s, and the referee %s", conn.RemoteAddr(), said.Workload, r.identity())
		case share.Of != r.Deputies || share.Index >= share.Of || r.deputies[share.Index] != nil:
			return protocol.Malformed.With("the deputy at %v has share %d/%d, which is taken or not one of %d", conn.RemoteAddr(), share.Index, share.Of, r.Deputies)
		}
		r.deputies[said.Share.Index] = deputy
		if said.Echo.P99 >= r.floors.Echo.P99 {
			r.floors.Echo = said.Echo
		}
	}
	r.StartAt = time.Now().Add(startNotice)
	for _, deputy := range r.deputies {
		// How long, and not when, so that the machines' clocks need not agree.
		if err := deputy.Encode(time.Until(r.StartAt)); err != nil {
			return err
		}
	}
	return nil
}

// collectAnswers returns once every deputy has handed in its answers or has failed.
func (r *run) collectAnswers() {
	var collectors sync.WaitGroup
	for i, deputy := range r.deputies {
		collectors.Go(func() {
			if err := r.collect(deputy, Share{Index: uint32(i), Of: r.Deputies, part: onlyTaps}); err != nil {
				r.Auditor.Violate(audit.Run, "deputy %d did not hand in its answers: %v", i, err)
			}
		})
	}
	collectors.Wait()
}

func (r *run) collect(deputy *peer, share Share) error {
	for row := 0; ; {
		var message handIn
		if err := deputy.Decode(&message); err != nil {
			return err
		}
		if message.Usage != nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.deputiesUsed = together(r.deputiesUsed, *message.Usage)
			return nil
		}
		for _, answer := range message.Answers {
			for row < len(r.workload.Rows) && !share.Plays(r.workload, row) {
				row++
			}
			if row == len(r.workload.Rows) {
				return protocol.Malformed.With("it has more answers than rows")
			}
			r.takeAnswer(row, &answer)
			row++
		}
	}
}

func (r *run) takeAnswer(row int, answer *handedAnswer) {
	if !answer.Sent {
		return
	}
	var err error
	if answer.Failure != "" {
		err = answer.Failure
	}
	r.History.Answers[row].LateUs = answer.LateUs
	r.History.Record(row, answer.AtUs, answer.Position, err)
	r.sent.Add(1)
	r.answered.Add(1)
}

func together(a, b devnet.Usage) devnet.Usage {
	return devnet.Usage{CPU: a.CPU + b.CPU, PeakRSS: max(a.PeakRSS, b.PeakRSS)}
}
