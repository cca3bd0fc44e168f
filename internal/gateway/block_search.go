package gateway

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxSought = 16 << 10
	// soughtTime is how long a search goes on, and its result is kept, after the last copy of its request.
	soughtTime   = 2 * time.Minute
	blockTimeout = 30 * time.Second
)

// finalBlocks is what a search needs of [fate.FinalBlocks].
type finalBlocks interface {
	Span(context.Context, fate.Request) (fate.Blocks, error)
	Find(context.Context, protocol.Height, []fate.Request) ([]fate.Payment, error)
}

// blockSearch looks in the base chain's blocks for final payments that no follower can tell of. Base nodes have no index
// of them, so that can take longer than a tap waits: it goes on by itself, and a later copy gets the result.
//
// It reads one block at a time for all requests, from both ends of their spans, and so costs base nodes no more than one
// follower that is catching up. It never denies a payment (journal/decisions/338).
type blockSearch struct {
	blocks finalBlocks
	due    chan struct{}

	mu     sync.Mutex
	sought map[protocol.Hash]*sought
}

type sought struct {
	request fate.Request
	askedAt time.Time
	found   *fate.Payment

	left *fate.Blocks // still to be read, or nil until that is known. Only run uses it
}

func newBlockSearch(blocks finalBlocks) *blockSearch {
	return &blockSearch{blocks: blocks, due: make(chan struct{}, 1), sought: map[protocol.Hash]*sought{}}
}

// ask returns a request's payment if that has been found, and otherwise has it looked for. It never waits.
func (b *blockSearch) ask(request fate.Request) *fate.Payment {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.sought[request.ID]
	if s == nil {
		if len(b.sought) >= maxSought {
			return nil
		}
		request.Signed = new(*request.Signed) // or it would keep its tap, and that a connection
		s = &sought{request: request}
		b.sought[request.ID] = s
		await.Wake(b.due)
	}
	s.askedAt = time.Now()
	return s.found
}

func (b *blockSearch) forget(id protocol.Hash) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.sought, id)
}

func (b *blockSearch) run(ctx context.Context) {
	// The newest and the oldest block that anyone needs take turns, so that neither a long search nor new ones hold up the rest.
	// Most payments are just above the oldest, where they were signed.
	for newest := true; ctx.Err() == nil; newest = !newest {
		if !b.step(ctx, newest) && !b.step(ctx, !newest) {
			select {
			case <-b.due:
			case <-time.After(searchInterval):
			case <-ctx.Done():
			}
		}
	}
}

// step reads one block, and reports whether there was one to read and it came.
func (b *blockSearch) step(ctx context.Context, newest bool) bool {
	ctx, cancel := context.WithTimeout(ctx, blockTimeout)
	defer cancel()
	var height protocol.Height
	var turn []*sought
	for _, s := range b.unfound() {
		if s.left == nil {
			if span, err := b.blocks.Span(ctx, s.request); err == nil {
				s.left = &fate.Blocks{From: max(span.From, 1), Through: span.Through}
			} else {
				b.forget(s.request.ID) // its next copy begins again
				continue
			}
		}
		next := s.left.From
		if newest {
			next = s.left.Through
		}
		switch {
		case s.left.Through < s.left.From:
		case next == height:
			turn = append(turn, s)
		case turn == nil, next > height == newest:
			height = next
			turn = append(turn[:0], s)
		}
	}
	return turn != nil && b.read(ctx, height, turn)
}

func (b *blockSearch) unfound() (open []*sought) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.sought, func(_ protocol.Hash, s *sought) bool { return time.Since(s.askedAt) > soughtTime })
	for _, s := range b.sought {
		if s.found == nil {
			open = append(open, s)
		}
	}
	return open
}

func (b *blockSearch) read(ctx context.Context, height protocol.Height, turn []*sought) bool {
	requests := make([]fate.Request, len(turn))
	for i, s := range turn {
		requests[i] = s.request
	}
	payments, err := b.blocks.Find(ctx, height, requests)
	if err != nil && !errors.Is(err, protocol.TooLarge) && !errors.Is(err, fate.ErrPartlyRead) { // such a block must not hold up the others
		return false
	}
	for _, s := range turn {
		if height == s.left.Through {
			s.left.Through--
		} else {
			s.left.From++
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, payment := range payments {
		if s := b.sought[payment.ID]; s != nil {
			s.found = &payment
		}
	}
	return true
}
