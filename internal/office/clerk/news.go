package clerk

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Each append leaves a notice of whom it is about, so that an office can keep an index of the log (journal/decisions/640).
// A notice is a random tag, and then the first bytes of some names: a shelf, and a rider with an order, a gate or a ticket.

const (
	tagSize    = 8
	ticketSize = 8 + len(protocol.Hash{})
	// newsBytes is about how much is read of the notices at a time.
	newsBytes = 1 << 20
)

// subjectSizes has the shelves that notices name.
var subjectSizes = map[shelf]int{
	shelfRiders: kindAt + 1 + 8, shelfEnrolled: 1 + protocol.KeySize, shelfReports: 1 + protocol.KeySize, shelfTickets: 1 + ticketSize,
}

func withNotice(entries []booklog.Entry) []booklog.Entry {
	var subjects [][]byte
	for _, entry := range entries {
		size := subjectSizes[shelf(entry.Name[0])]
		if size > 0 && len(entry.Name) > size { // a ticket's bare name comes with an entry of its rider's
			subjects = append(subjects, entry.Name[:size])
		}
	}
	if len(subjects) == 0 {
		return entries
	}
	slices.SortFunc(subjects, bytes.Compare)
	subjects = slices.Insert(slices.CompactFunc(subjects, bytes.Equal), 0, number(uint64(client.NewAttempt())))
	return append(slices.Clip(entries), booklog.Notice(slices.Concat(subjects...)))
}

// Cursor names a notice. A log that has it has all that came before it too. The zero value is before the first.
type Cursor struct {
	Number uint64
	Tag    [tagSize]byte
}

// News is what has changed since a cursor.
type News struct {
	Epoch  booklog.Epoch
	Next   Cursor
	End    Cursor          // the last notice. If that is not Next, there is more
	Payees int             // how many the agency has named
	Unread protocol.Height // as in the horizon
	// WentBack says that the log lacks a notice that has been seen. Riders and Gates are then empty.
	WentBack bool

	Riders map[protocol.Key]protocol.Order // each with the lowest that the news is of, or 0 if it may be of any
	Gates  map[protocol.Key]Gate
}

// News returns the first of what has changed since a cursor. The caller has seen the log up to another, which is no lower.
func (c *Clerk) News(ctx context.Context, since, seen Cursor) (news News, err error) {
	err = c.read(ctx, func(view booklog.View) error {
		horizon, err := c.readHorizon(view)
		if err != nil {
			return err
		}
		news = News{Epoch: view.Epoch(), Next: since, End: horizon.End, Payees: len(horizon.Prices.Payees()), Unread: horizon.Unread, Gates: map[protocol.Key]Gate{}}
		news.Riders = map[protocol.Key]protocol.Order{}
		had, err := cursorAt(view, seen.Number)
		news.WentBack = had != seen
		if news.WentBack || err != nil {
			return err
		}
		return news.read(view)
	})
	return news, err
}

func lastCursor(view booklog.View) (Cursor, error) {
	last, err := view.LastNotice()
	if err != nil {
		return Cursor{}, fmt.Errorf("asking for the last notice: %w", err)
	}
	return cursorAt(view, last)
}

func cursorAt(view booklog.View, number uint64) (Cursor, error) {
	notice, found, err := first(view, booklog.NoticeName(number))
	if !found {
		return Cursor{}, err
	}
	if len(notice.Body) < tagSize {
		return Cursor{}, damaged(notice)
	}
	return Cursor{number, [tagSize]byte(notice.Body)}, nil
}

func (n *News) read(view booklog.View) error {
	const page = 256
	for size := 0; size < newsBytes && n.Next != n.End; {
		notices, err := view.Scan([]byte(booklog.Notices), booklog.NoticeName(n.Next.Number), page)
		if err != nil {
			return fmt.Errorf("reading the notices: %w", err)
		}
		if len(notices) == 0 {
			return damaged(booklog.Entry{Name: booklog.NoticeName(n.Next.Number + 1)})
		}
		for i := 0; i < len(notices) && size < newsBytes; i++ {
			if err := n.take(view, notices[i]); err != nil {
				return err
			}
			size += len(notices[i].Body)
		}
	}
	return nil
}

func (n *News) take(view booklog.View, notice booklog.Entry) (err error) {
	if len(notice.Body) < tagSize {
		return damaged(notice)
	}
	n.Next = Cursor{n.Next.Number + 1, [tagSize]byte(notice.Body)}
	for rest := notice.Body[tagSize:]; len(rest) > 0 && err == nil; {
		size := subjectSizes[shelf(rest[0])]
		if size == 0 || size > len(rest) {
			return damaged(notice)
		}
		switch key := protocol.Key(rest[1:]); shelf(rest[0]) {
		case shelfRiders:
			var order protocol.Order
			if rest[kindAt] == kindTicket {
				order = protocol.Order(binary.BigEndian.Uint64(rest[kindAt+1:]))
			}
			n.touch(key, order)
		case shelfTickets:
			var owner booklog.Entry
			owner, _, err = first(view, rest[:size])
			if len(owner.Name) == size && len(owner.Body) == protocol.KeySize+8 { // or else its payment will bring a notice
				n.touch(protocol.Key(owner.Body), protocol.Order(binary.BigEndian.Uint64(owner.Body[protocol.KeySize:])))
			}
		default:
			n.Gates[key], err = readGate(view, key)
		}
		rest = rest[size:]
	}
	return err
}

func (n *News) touch(rider protocol.Key, order protocol.Order) {
	if lowest, isTouched := n.Riders[rider]; !isTouched || order < lowest {
		n.Riders[rider] = order
	}
}
