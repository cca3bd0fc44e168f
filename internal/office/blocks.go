package office

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Base nodes may have blocks that no follower keeps. They have no index, so the office reads them all, for many fares at once.

// Blocks is what an office needs of [fate.FinalBlocks].
type Blocks interface {
	Span(context.Context, fate.Request) (fate.Blocks, error)
	Find(context.Context, protocol.Height, []fate.Request) ([]fate.Payment, error)
	VisitBaseMoney(ctx context.Context, payer protocol.Key, since protocol.Height, visit func(fate.Payment) bool) error
}

// maxSought bounds the fares that wait for a search. Any more come up again at their next turn.
const maxSought = 1 << 16

type blockSearch struct {
	mu      sync.Mutex
	waiting map[fareKey]protocol.Request

	// These are the search in progress, which only searchBlocks uses.
	requests []fate.Request
	left     fate.Blocks
}

func (s *blockSearch) add(t *task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = map[fareKey]protocol.Request{}
	}
	if len(s.waiting) < maxSought {
		s.waiting[t.fareKey] = t.payment
	}
}

func (s *blockSearch) take() map[fareKey]protocol.Request {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.waiting
	s.waiting = nil
	return taken
}

// searchBlocks only ever finds a fare paid. One that it does not find stays untold, and is not sought again.
func (o *Office) searchBlocks(ctx context.Context) error {
	s := &o.search
	if len(s.requests) == 0 {
		if err := o.beginSearch(ctx); err != nil || len(s.requests) == 0 {
			return err
		}
	}
	for ; len(s.requests) > 0 && s.left.From <= s.left.Through; s.left.From++ {
		if err := o.searchBlock(ctx, s.left.From); err != nil {
			return err
		}
	}
	unfound := s.requests
	s.requests = nil
	return o.updateEach(unfound, func(f *fare) { f.sought = true })
}

func (o *Office) beginSearch(ctx context.Context) error {
	s := &o.search
	waiting := s.take()
	if len(waiting) == 0 {
		return nil
	}
	ids := slices.Collect(maps.Keys(waiting))
	fares, err := o.books.read(ids)
	if err != nil {
		return err
	}
	s.left = fate.Blocks{From: protocol.Never}
	for i, key := range ids {
		if !fares[i].untold || fares[i].sought {
			continue
		}
		request := fate.Request{ID: key.id, Signed: new(waiting[key])}
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		span, err := o.config.Blocks.Span(asking, request)
		cancel()
		if err != nil {
			return err // as it is: it says what was asked
		}
		s.requests = append(s.requests, request)
		s.left = fate.Blocks{From: max(1, min(s.left.From, span.From)), Through: max(s.left.Through, span.Through)}
	}
	return nil
}

func (o *Office) searchBlock(ctx context.Context, height protocol.Height) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	s := &o.search
	payments, err := o.config.Blocks.Find(ctx, height, s.requests)
	if err != nil && !errors.Is(err, protocol.Pruned) && !errors.Is(err, protocol.TooLarge) {
		return fmt.Errorf("looking for %d fares: %w", len(s.requests), err)
	}
	if len(payments) == 0 {
		return nil
	}
	var paid []fate.Request
	s.requests = slices.DeleteFunc(s.requests, func(r fate.Request) bool {
		isPaid := slices.ContainsFunc(payments, func(p fate.Payment) bool { return p.ID == r.ID })
		if isPaid {
			paid = append(paid, r)
		}
		return isPaid
	})
	return o.updateEach(paid, func(f *fare) {
		f.notePaid(height)
		f.untold = false
		f.lookBy(o.Height())
	})
}

func (o *Office) updateEach(requests []fate.Request, edit func(*fare)) error {
	var ids []fareKey
	for _, request := range requests {
		ids = append(ids, keyOf(request.ID, request.Signed.Expiry))
	}
	return o.books.update(ids, func(fares []*fare, _ *totals, _ change) {
		for _, f := range fares {
			if f.untold {
				edit(f)
			}
		}
	})
}
