// Package statement writes an account's books for a period, as a follower gives them. It holds two pages at a time.
package statement

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxPending is the most lines that a follower counts.
const maxPending = 1000

// Statement says what to write, and whom to ask.
type Statement struct {
	Key      protocol.Key
	From, To time.Time // To is left out. Either may be zero
	Zone     *time.Location
	JSON     bool // one object a line, in place of CSV

	Follower *client.Follower
	Base     *client.Base                                                // may be nil
	Promptly func(context.Context) (context.Context, context.CancelFunc) // bounds each question
}

// Write writes the statement, and returns a few sentences about it. If it fails, what it wrote has no closing balance.
func (s *Statement) Write(ctx context.Context, out io.Writer) (summary string, err error) {
	first, err := s.begin(ctx)
	if err != nil {
		return "", err
	}
	buffered := bufio.NewWriterSize(out, 256<<10)
	books := books{format: &csv{out: buffered, zone: s.Zone}, holder: s.Key, proved: first.proved}
	if s.JSON {
		books.format = &jsonLines{Statement: s, out: buffered, isProved: first.proved != nil}
	}
	pages := make(chan *kestrelv1.GetStatementResponse)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(pages)
		return s.fetch(ctx, first.page, pages)
	})
	stages.Go(func() error {
		for page := range pages {
			if err := books.add(page); err != nil {
				return errors.Join(err, buffered.Flush())
			}
			if err := buffered.Flush(); err != nil {
				return fmt.Errorf("writing: %w", err)
			}
		}
		return nil
	})
	if err := stages.Wait(); err != nil {
		return "", err // as it is: each stage says what it was doing
	}
	return books.summary(s.Zone), nil
}

// beginning is one follower's first page, and the balance that it proved just before.
type beginning struct {
	proved *proved
	page   *kestrelv1.GetStatementResponse
	err    error
}

// begin asks every follower, and takes the first that has the period and a true proof.
func (s *Statement) begin(ctx context.Context) (beginning, error) {
	ctx, cancel := s.Promptly(ctx)
	defer cancel()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	followers := s.Follower.Each()
	answers := make(chan beginning, len(followers))
	for _, follower := range followers {
		go func() { answers <- s.ask(ctx, follower) }()
	}
	var worst error
	for range followers {
		b := <-answers
		if b.err == nil {
			return b, nil
		}
		worst = protocol.LessCertain(worst, b.err)
	}
	return beginning{}, worst
}

func (s *Statement) ask(ctx context.Context, follower *client.Follower) beginning {
	proved, err := s.prove(ctx, follower)
	if err != nil {
		return beginning{err: err}
	}
	page, err := follower.Statement(ctx, s.request(""))
	if err != nil {
		return beginning{err: wallet.Unanswered("a follower", err)}
	}
	if period := page.GetPeriod(); proved != nil && period.GetClosingHeight() < proved.height { // the blocks' time may have gone back since
		if hasEnded, err := s.hasEndedBy(ctx, protocol.Height(period.GetClosingHeight()+1)); hasEnded || err != nil {
			return beginning{page: page, err: err}
		}
	}
	return beginning{proved: proved, page: page}
}

// request always has a lower bound, without which a follower that has pruned begins where it likes.
func (s *Statement) request(cursor string) *kestrelv1.GetStatementRequest {
	request := &kestrelv1.GetStatementRequest{Key: s.Key.Hex(), FromHeight: 1, FromMs: uint64(max(s.From.UnixMilli(), 0)), Cursor: cursor}
	if !s.To.IsZero() {
		request.ToMs = uint64(max(s.To.UnixMilli(), 1))
	}
	return request
}

// fetch passes on a page, and all that follow it.
func (s *Statement) fetch(ctx context.Context, page *kestrelv1.GetStatementResponse, pages chan<- *kestrelv1.GetStatementResponse) error {
	for {
		cursor := page.Cursor
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
		if cursor == "" {
			return nil
		}
		promptly, cancel := s.Promptly(ctx)
		next, err := s.Follower.Statement(promptly, s.request(cursor))
		cancel()
		if err != nil {
			return wallet.Unanswered("a follower", err)
		}
		if next.Cursor == cursor {
			return protocol.BadProof.With("the follower's statement goes round in a circle")
		}
		page = next
	}
}
