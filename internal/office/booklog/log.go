// Package booklog is the agency's log: a set of named entries that only grows, and that any number of offices can add to.
// The ledger ignores the order of its facts, so only the notices that say what is new have one. journal/decisions/551 has the rivals.
package booklog

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Entry is one fact. Its name says which, so that a repeat changes nothing.
type Entry struct{ Name, Body []byte }

// Notice returns an entry that the log names itself, with the next number. A view that has a notice has every lower one.
func Notice(body []byte) Entry { return Entry{Body: body} }

// Notices begins the name of every notice, and of no other entry.
const Notices = "#"

// NoticeName returns the name of a notice. The first has the number 1.
func NoticeName(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte(Notices), number) }

// Epoch names a stretch of a log's life in which it has lost nothing. It is never 0.
//
// A log that is restored from a backup, or served by another server, is in a new one. So is one that has only restarted, or been opened.
type Epoch uint64

// ErrNewEpoch refuses entries that follow from a view of another epoch. Take a new view, and work them out again.
var ErrNewEpoch = protocol.Unavailable.With("the agency's log has restarted or been restored")

// Log is safe for concurrent use.
type Log interface {
	// View calls read with the log as it was at one moment.
	View(ctx context.Context, read func(View) error) error
	// Append adds all of some entries or none, unless the log has left an epoch. Of two with one name, the log keeps the first.
	// When it succeeds these entries are durable, and so is all that any view had shown before it was called.
	Append(ctx context.Context, epoch Epoch, entries ...Entry) error
	// Renew begins a new epoch, for a caller who has seen the log lose something within one.
	Renew(ctx context.Context) error
	Close() error
}

// View is for one goroutine, and lasts until the function that it was given to returns.
type View interface {
	Epoch() Epoch
	// Scan returns the first entries, by name, that begin with a prefix and are above a name, which may be nil.
	Scan(prefix, after []byte, limit int) ([]Entry, error)
	// LastNotice returns the highest number that one has, or 0.
	LastNotice() (uint64, error)
}

// pageSize is how many entries [Each] holds at a time.
const pageSize = 4_096

// Each visits, by name, every entry that begins with a prefix.
func Each(view View, prefix []byte, visit func(Entry) error) error {
	return EachAfter(view, prefix, nil, visit)
}

// EachAfter is Each for those above a name.
func EachAfter(view View, prefix, after []byte, visit func(Entry) error) error {
	for {
		page, err := view.Scan(prefix, after, pageSize)
		if err != nil {
			return err
		}
		for _, entry := range page {
			if err := visit(entry); err != nil {
				return err
			}
			after = entry.Name
		}
		if len(page) < pageSize {
			return nil
		}
	}
}

// bounds returns the lowest name that a scan may return, and the lowest that it may not. A prefix must have a byte below 255.
func bounds(prefix, after []byte) (from, before []byte) {
	from = prefix
	if slices.Compare(after, prefix) >= 0 {
		from = append(slices.Clip(after), 0)
	}
	before = slices.Clone(prefix)
	for before[len(before)-1] == 255 {
		before = before[:len(before)-1]
	}
	before[len(before)-1]++
	return slices.MinFunc([][]byte{from, before}, slices.Compare), before
}

// sortOut returns the entries that have names, by those, and the bodies of the notices.
func sortOut(entries []Entry) (named []Entry, notices [][]byte) {
	named = make([]Entry, 0, len(entries))
	for _, entry := range entries {
		if entry.Name == nil {
			notices = append(notices, entry.Body)
		} else {
			named = append(named, entry)
		}
	}
	slices.SortStableFunc(named, func(a, b Entry) int { return bytes.Compare(a.Name, b.Name) })
	return named, notices
}
