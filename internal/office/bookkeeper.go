package office

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/internal/office/clerk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The cache has a summary of each rider, which is worked out afresh from the log whenever that has news of her, or she is due.
// So nothing in it is older than the last notice that it has read, and none of it need be kept.

// ridersAtOnce is how many are reckoned at a time.
const ridersAtOnce = 4_096

type books struct {
	state     atomic.Pointer[booksState]
	isCurrent atomic.Bool // this run has read the notices to their end, and the cache has not been emptied since

	mu        sync.Mutex            // held from reading a sheet until its summary is stored
	epoch     booklog.Epoch         // in which the log is known to have all that the cache has seen
	dueFrom   protocol.Height       // nobody is due before this, so a scan need not step over those who were
	reviewed  protocol.Height       // the height of the last review, which may be the operator's word
	returning map[protocol.Key]bool // the riders to whom something is due
}

// booksState is stored with every change of a summary.
type booksState struct {
	Totals  totals
	Read    clerk.Cursor // the summaries have all the news up to here
	Seen    clerk.Cursor // and none from beyond here
	Payees  int
	Unread  protocol.Height
	IsBuilt bool
}

func (b *books) totals() totals { return b.state.Load().Totals }

func (o *Office) loadBooks() error {
	state := new(booksState)
	o.books.state.Store(state)
	o.books.returning = map[protocol.Key]bool{}
	if err := o.store.getState("books", state); err != nil {
		return err
	}
	for from := []byte{}; ; {
		riders, last, err := o.dueBy(from, protocol.Never)
		if err != nil || len(riders) == 0 {
			return err
		}
		from = append(last, 0)
		summaries, err := o.summaries(riders)
		for i := 0; i < len(riders) && err == nil; i++ {
			if summaries[i].exposure > 0 && len(o.unanswered) < maxUnanswered { // the last run may have ended as it asked
				o.unanswered[riders[i]] = true
			}
			err = o.follow(riders[i], new(summary), &summaries[i])
		}
		if err != nil {
			return err
		}
	}
}

// dueBy returns the first riders that are due by a height, from a row of tableDue on, and the last of their rows.
func (o *Office) dueBy(from []byte, height protocol.Height) (riders []protocol.Key, last []byte, err error) {
	err = o.store.scan(tableDue, from, func(row, _ []byte) bool {
		if protocol.Height(binary.BigEndian.Uint64(row)) > height {
			return false
		}
		riders = append(riders, protocol.Key(row[8:]))
		last = append(last[:0], row...)
		return len(riders) < ridersAtOnce
	})
	return riders, last, err
}

func (o *Office) summaries(riders []protocol.Key) ([]summary, error) {
	summaries := make([]summary, len(riders))
	rowOf := func(i int) []byte { return tableRiders.key(riders[i][:]) }
	return summaries, o.store.getEach(len(riders), rowOf, func(i int, row []byte) error { return summaries[i].decode(row) })
}

// follow brings what is in memory into line with a summary.
func (o *Office) follow(rider protocol.Key, before, after *summary) error {
	if after.hasReturn {
		o.books.returning[rider] = true
	} else {
		delete(o.books.returning, rider)
	}
	return o.riders.follow(rider, before, after)
}

// keepBooks brings the cache up to the log.
func (o *Office) keepBooks(ctx context.Context) error {
	var end uint64 // where the log ended when this turn began, so that the turn ends however busy the gates are
	pieces := o.intake.pieces.Load()
	for isFirst := true; isFirst || o.books.state.Load().Read.Number < end; isFirst = false {
		last, err := o.takeNews(ctx)
		if err != nil {
			return err
		}
		if isFirst || last < end {
			end = last
		}
	}
	o.intake.entered.Store(pieces)
	o.books.isCurrent.Store(true)
	if err := o.enrol(ctx); err != nil {
		return err
	}
	return o.seal(ctx)
}

// takeNews returns the number of the log's last notice.
func (o *Office) takeNews(ctx context.Context) (uint64, error) {
	b := &o.books
	b.mu.Lock()
	defer b.mu.Unlock()
	state := *b.state.Load()
	news, err := o.clerk.News(ctx, state.Read, state.Seen)
	if err != nil {
		return 0, fmt.Errorf("reading the log: %w", err)
	}
	if news.WentBack && news.Epoch == b.epoch { // so gates do not know that they must send again
		if err := o.clerk.Log.Renew(ctx); err != nil {
			return 0, fmt.Errorf("beginning a new epoch: %w", err)
		}
		return 0, booklog.ErrNewEpoch
	}
	if err := o.followGates(ctx, &news); err != nil {
		return 0, err
	}
	if news.WentBack || !state.IsBuilt || news.Unread != state.Unread || news.Payees != state.Payees && state.Totals.Foreign > 0 {
		return news.End.Number, o.rebuild(ctx, &news)
	}
	b.epoch = news.Epoch
	if err := o.seal(ctx); err != nil {
		return 0, err
	}
	for riders := range slices.Chunk(sortedKeys(news.Riders), ridersAtOnce) {
		if _, err := o.reckon(ctx, riders, news.Riders); err != nil {
			return 0, err
		}
	}
	if news.Next == state.Read && news.Payees == state.Payees {
		return news.End.Number, nil
	}
	return news.End.Number, o.changeBooks(o.store.begin(), func(state *booksState) {
		state.Read = news.Next
		state.Payees = news.Payees
		state.see(news.Next)
	})
}

func (s *booksState) see(cursor clerk.Cursor) {
	if cursor.Number > s.Seen.Number {
		s.Seen = cursor
	}
}

func (o *Office) changeBooks(c change, edit func(*booksState)) error {
	state := *o.books.state.Load()
	edit(&state)
	c.setState("books", &state)
	o.books.state.Store(&state)
	return c.commit()
}

// rebuild reckons every rider, for a cache that is new or is ahead of a restored log, and after a change that no notice names a rider for.
func (o *Office) rebuild(ctx context.Context, news *clerk.News) error {
	b := &o.books
	b.isCurrent.Store(false)
	b.epoch = news.Epoch
	clear(b.returning)
	o.riders.forgetSummaries()
	c := o.store.begin()
	c.empty(tableRiders)
	c.empty(tableDue)
	if err := o.changeBooks(c, func(state *booksState) { *state = booksState{} }); err != nil {
		return err
	}
	if err := o.reloadGates(ctx, news.Epoch); err != nil {
		return err
	}
	if err := o.seal(ctx); err != nil {
		return err
	}
	for after := (*protocol.Key)(nil); ; {
		riders, err := o.clerk.Riders(ctx, after, ridersAtOnce)
		if err != nil {
			return fmt.Errorf("reading the log: %w", err)
		}
		if len(riders) == 0 {
			break
		}
		if _, err := o.reckon(ctx, riders, map[protocol.Key]protocol.Order{}); err != nil {
			return err
		}
		after = &riders[len(riders)-1]
	}
	if end, err := o.clerk.News(ctx, news.End, news.End); err != nil || end.Epoch != news.Epoch { // or the list of riders may have been cut short
		return cmp.Or[error](err, booklog.ErrNewEpoch)
	}
	return o.changeBooks(o.store.begin(), func(state *booksState) {
		state.IsBuilt = true
		state.Unread = news.Unread
		state.Read = news.End
		state.Payees = news.Payees
		state.see(news.End)
	})
}

func sortedKeys[V any](riders map[protocol.Key]V) []protocol.Key {
	return slices.SortedFunc(maps.Keys(riders), func(a, b protocol.Key) int { return bytes.Compare(a[:], b[:]) })
}

// readParts fails unless the log is still in the books' epoch.
func (o *Office) readParts(ctx context.Context, parts []clerk.Part) ([]*clerk.Sheet, error) {
	sheets := make([]*clerk.Sheet, len(parts))
	return sheets, inRuns(len(parts), func(from, to int) error {
		some, err := o.clerk.Parts(ctx, parts[from:to]...)
		if err != nil {
			return fmt.Errorf("reading riders' accounts: %w", err)
		}
		if some[0].Horizon.Epoch != o.books.epoch {
			return booklog.ErrNewEpoch
		}
		copy(sheets[from:], some)
		return nil
	})
}

// reckon stores new summaries of some riders, and returns their sheets but for what is closed. It is given the lowest order that
// each has news of, or nil in a review, which alone puts off a rider who is due. The caller holds the lock.
func (o *Office) reckon(ctx context.Context, riders []protocol.Key, news map[protocol.Key]protocol.Order) ([]*clerk.Sheet, error) {
	if err := ctx.Err(); err != nil {
		return nil, context.Cause(ctx)
	}
	summaries, err := o.summaries(riders)
	if err != nil {
		return nil, err
	}
	parts := make([]clerk.Part, len(riders))
	closings := make([]closing, len(riders))
	for i, rider := range riders {
		if lowest, hasNews := news[rider]; !hasNews || lowest >= summaries[i].closed.below {
			closings[i] = summaries[i].closed
		}
		parts[i] = clerk.Part{Rider: rider, From: closings[i].below}
	}
	sheets, err := o.readParts(ctx, parts)
	if err != nil {
		return nil, err
	}
	further, halves, err := o.closeOld(ctx, sheets, closings)
	if err != nil {
		return nil, err
	}
	isReview := news == nil
	var change totals
	tip := max(o.Height(), o.books.reviewed)
	late := o.config.Now().Add(-time.Duration(untilFinal) * o.Agency().BlockTime())
	c := o.store.begin()
	for i, sheet := range sheets {
		before := &summaries[i]
		after := summarize(sheet, o.Agency().Fare, tip)
		after.add(&closings[i].totals, 1)
		after.closed = further[i]
		if !isReview && after.due != 0 && before.due != 0 {
			after.due = min(after.due, before.due)
		}
		isUrgentNews := func(f clerk.Fare) bool { return f.Order >= news[riders[i]] && isUrgent(&f, tip, late) }
		if !isReview && slices.ContainsFunc(sheet.Fares, isUrgentNews) {
			after.due = max(1, tip)
		}
		o.writeSummary(c, riders[i], before, &after)
		change.add(&before.totals, -1)
		change.add(&after.totals, 1)
		if err := o.follow(riders[i], before, &after); err != nil {
			return nil, err
		}
	}
	return sheets, o.changeBooks(c, func(state *booksState) {
		state.Totals.add(&change, 1)
		for _, sheet := range slices.Concat(sheets, halves) {
			state.see(sheet.Horizon.End)
		}
	})
}

func (o *Office) writeSummary(c change, rider protocol.Key, before, after *summary) {
	if *before == *after {
		return
	}
	c.set(tableRiders.key(rider[:]), after.encode())
	if before.due != after.due && before.due != 0 {
		c.delete(tableDue.key(number(before.due), rider[:]))
	}
	if before.due != after.due && after.due != 0 {
		c.set(tableDue.key(number(after.due), rider[:]), nil)
		o.books.dueFrom = min(o.books.dueFrom, after.due)
	}
}

// reviewDue reckons the first riders that are due by a height, and returns their sheets.
func (o *Office) reviewDue(ctx context.Context, height protocol.Height) ([]*clerk.Sheet, error) {
	b := &o.books
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reviewed = height
	riders, _, err := o.dueBy(number(b.dueFrom), height)
	if err != nil || !b.isCurrent.Load() {
		return nil, err
	}
	if len(riders) == 0 {
		b.dueFrom = height + 1
		return nil, nil
	}
	return o.reckon(ctx, riders, nil)
}
