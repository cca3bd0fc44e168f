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
// audit it. So a coordinator audits, and leaves the taps to workers on other machines.
// Each worker has one connection to it, on which it says hello once it is ready,
// is told when to start, and in the end uploads its answers.

const (
	// startNotice is how long before the start the workers are told of it.
	startNotice = time.Second
	// answersPerMessage keeps a message to about a megabyte.
	answersPerMessage = 1 << 16
)

type hello struct {
	Share    Share
	Workload string // see run.identity
	Echo     Baseline
	Standby  bool // whether its gates have standby lines
}

// upload is the next answers to a worker's rows, in row order.
type upload struct {
	Answers []uploadedAnswer
	Usage   *devnet.Usage // since the start, and only in the last message
}

type uploadedAnswer struct {
	Sent       bool
	AtUs       int64
	LateUs     uint32
	BusyUs     uint32
	Position   protocol.Position
	Guaranteed bool
	Failure    protocol.Code // empty if it was confirmed
}

// identity tells apart the workloads and chains that are likely to be mixed up.
func (r *run) identity() string {
	w := r.workload
	return fmt.Sprintf("%q, %d rows in %v, on chain %v", w.Name, len(w.Rows), w.Span(), r.History.Genesis.Chain)
}

// peer is the other end of a connection between a coordinator and a worker.
type peer struct {
	*gob.Encoder
	*gob.Decoder
}

// newPeer takes over a connection until ctx ends.
func newPeer(ctx context.Context, conn net.Conn) *peer {
	context.AfterFunc(ctx, func() { conn.Close() })
	return &peer{gob.NewEncoder(conn), gob.NewDecoder(conn)}
}

// awaitWorkers returns once each share has a worker that is ready. The baseline is that of the slowest.
func (r *run) awaitWorkers(ctx context.Context) error {
	if r.Workers == 0 {
		return nil
	}
	r.enter("waiting for the workers")
	defer context.AfterFunc(ctx, func() { r.Listener.Close() })()
	r.workers = make([]*peer, r.Workers)
	r.standby = true
	for range r.Workers {
		conn, err := r.Listener.Accept()
		if err != nil {
			return fmt.Errorf("waiting for a worker to connect: %w", err)
		}
		var said hello
		worker := newPeer(ctx, conn)
		if err := worker.Decode(&said); err != nil {
			return fmt.Errorf("reading the hello of the worker at %v: %w", conn.RemoteAddr(), err)
		}
		switch share := said.Share; {
		case said.Workload != r.identity():
			return protocol.Malformed.With("the worker at %v has %s, and the coordinator %s", conn.RemoteAddr(), said.Workload, r.identity())
		case share.Of != r.Workers || share.Index >= share.Of || r.workers[share.Index] != nil:
			return protocol.Malformed.With("the worker at %v has share %d/%d, which is taken or not one of %d", conn.RemoteAddr(), share.Index, share.Of, r.Workers)
		}
		r.workers[said.Share.Index] = worker
		r.standby = r.standby && said.Standby
		if said.Echo.P99 >= r.baselines.Echo.P99 {
			r.baselines.Echo = said.Echo
		}
	}
	r.StartAt = time.Now().Add(startNotice)
	for _, worker := range r.workers {
		// How long, and not when, so that the machines' clocks need not agree.
		if err := worker.Encode(time.Until(r.StartAt)); err != nil {
			return fmt.Errorf("telling a worker when to start: %w", err)
		}
	}
	return nil
}

// collectAnswers returns once every worker has uploaded its answers or has failed.
func (r *run) collectAnswers() {
	var collectors sync.WaitGroup
	for i, worker := range r.workers {
		collectors.Go(func() {
			if err := r.collect(worker, Share{Index: uint32(i), Of: r.Workers, part: onlyTaps}); err != nil {
				r.Auditor.Violate(audit.Run, "worker %d did not upload its answers: %v", i, err)
			}
		})
	}
	collectors.Wait()
}

func (r *run) collect(worker *peer, share Share) error {
	for row := 0; ; {
		var message upload
		if err := worker.Decode(&message); err != nil {
			return fmt.Errorf("reading an upload: %w", err)
		}
		if message.Usage != nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.workersUsed = together(r.workersUsed, *message.Usage)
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

func (r *run) takeAnswer(row int, answer *uploadedAnswer) {
	if !answer.Sent {
		return
	}
	var err error
	if answer.Failure != "" {
		err = answer.Failure
	}
	r.History.Answers[row].LateUs = answer.LateUs
	r.History.Answers[row].BusyUs = answer.BusyUs
	r.History.Answers[row].Guaranteed = answer.Guaranteed
	r.History.Record(row, answer.AtUs, answer.Position, err)
	r.sent.Add(1)
	r.answered.Add(1)
}

func together(a, b devnet.Usage) devnet.Usage {
	return devnet.Usage{CPU: a.CPU + b.CPU, PeakRSS: max(a.PeakRSS, b.PeakRSS)}
}
