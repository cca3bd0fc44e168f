package office

import (
	"cmp"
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

	// Only searchBlocks uses the rest.
	seeking []sought        // by the search in progress
	next    protocol.Height // the first block that it has yet to read
	retries map[fareKey]retry
}

// sought is a fare in a search.
type sought struct {
	fate.Request
	span     fate.Blocks
	hasHoles bool // no node has shown the whole of some block of its span
}

func (s *sought) key() fareKey { return keyOf(s.ID, s.Signed.Expiry) }

// retry has the heights at which a fare's first and last searches ended, all with holes. A node or an
// archive may come back, or never, so each wait is as long as all before it. A restart begins anew.
type retry struct{ first, last protocol.Height }

func (r retry) isDue(height protocol.Height) bool { return height >= r.last+r.last.Minus(r.first) }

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

// searchBlocks only ever finds a fare paid. One that it does not find stays untold, and is sought again only if its blocks had holes.
func (o *Office) searchBlocks(ctx context.Context) error {
	s := &o.search
	if len(s.seeking) == 0 {
		if err := o.beginSearch(ctx); err != nil || len(s.seeking) == 0 {
			return err
		}
	}
	for ; s.skipToSought(); s.next++ {
		if err := o.searchBlock(ctx, s.next); err != nil {
			return err
		}
	}
	var absent []fareKey
	for _, unfound := range s.seeking {
		if unfound.hasHoles {
			s.putOff(unfound.key(), o.Height())
		} else {
			absent = append(absent, unfound.key())
		}
	}
	s.seeking = nil
	return o.updateEach(absent, func(f *fare) { f.sought = true })
}

// skipToSought moves on to the next block that is in some fare's span, and reports whether there is one.
func (s *blockSearch) skipToSought() bool {
	next := protocol.Never
	for i := range s.seeking {
		if span := s.seeking[i].span; max(s.next, span.From) <= span.Through {
			next = min(next, max(s.next, span.From))
		}
	}
	s.next = next
	return next != protocol.Never
}

func (s *blockSearch) putOff(key fareKey, height protocol.Height) {
	before, isKnown := s.retries[key]
	if s.retries == nil || !isKnown && len(s.retries) >= 2*maxSought {
		s.retries = map[fareKey]retry{}
	}
	s.retries[key] = retry{first: cmp.Or(before.first, height), last: height}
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
	s.next = 1
	for i, key := range ids {
		if !fares[i].untold || fares[i].sought || !s.retries[key].isDue(o.Height()) {
			continue
		}
		request := fate.Request{ID: key.id, Signed: new(waiting[key])}
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		span, err := o.config.Blocks.Span(asking, request)
		cancel()
		if err != nil {
			return err // as it is: it says what was asked
		}
		s.seeking = append(s.seeking, sought{Request: request, span: span})
	}
	return nil
}

func (o *Office) searchBlock(ctx context.Context, height protocol.Height) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	s := &o.search
	requests := make([]fate.Request, len(s.seeking))
	for i := range s.seeking {
		requests[i] = s.seeking[i].Request
	}
	payments, err := o.config.Blocks.Find(ctx, height, requests)
	switch {
	case errors.Is(err, protocol.Pruned), errors.Is(err, fate.ErrPartlyRead):
		for i := range s.seeking {
			if span := s.seeking[i].span; span.From <= height && height <= span.Through {
				s.seeking[i].hasHoles = true
			}
		}
	case err != nil && !errors.Is(err, protocol.TooLarge):
		return fmt.Errorf("looking for %d fares: %w", len(requests), err)
	}
	if len(payments) == 0 {
		return nil
	}
	var paid []fareKey
	s.seeking = slices.DeleteFunc(s.seeking, func(r sought) bool {
		isPaid := slices.ContainsFunc(payments, func(p fate.Payment) bool { return p.ID == r.ID })
		if isPaid {
			paid = append(paid, r.key())
		}
		return isPaid
	})
	return o.updateEach(paid, func(f *fare) {
		f.notePaid(height)
		f.untold = false
		f.lookBy(o.Height())
	})
}

func (o *Office) updateEach(ids []fareKey, edit func(*fare)) error {
	return o.books.update(ids, func(fares []*fare, _ *totals, _ change) {
		for _, f := range fares {
			if f.untold {
				edit(f)
			}
		}
	})
}
