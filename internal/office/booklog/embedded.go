package booklog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-transit/kestrel/client"
)

// Embedded is a log on one disk, for one process. It syncs one append at a time, so see [Grouped].
type Embedded struct {
	db    *pebble.DB
	epoch Epoch

	appending sync.RWMutex // held until the sync, so that no view shows what a power cut could take
	notices   uint64
}

// OpenEmbedded opens the log in a directory, or begins it.
func OpenEmbedded(dir string, options *pebble.Options) (*Embedded, error) {
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("opening the agency's log: %w", err)
	}
	e := &Embedded{db: db, epoch: Epoch(client.NewAttempt() | 1)}
	rows, err := db.NewIter(&pebble.IterOptions{LowerBound: NoticeName(0), UpperBound: NoticeName(math.MaxUint64)})
	if err == nil {
		if rows.Last() {
			e.notices = binary.BigEndian.Uint64(rows.Key()[len(Notices):])
		}
		err = rows.Close()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reading the agency's log: %w", err), db.Close())
	}
	return e, nil
}

// Close implements [Log]. No call may be in progress.
func (e *Embedded) Close() error {
	if err := e.db.Close(); err != nil {
		return fmt.Errorf("closing the agency's log: %w", err)
	}
	return nil
}

// Renew implements [Log]. This one can be restored only while it is closed.
func (e *Embedded) Renew(context.Context) error { return nil }

// Append implements [Log].
func (e *Embedded) Append(_ context.Context, epoch Epoch, entries ...Entry) error {
	if epoch != e.epoch {
		return ErrNewEpoch
	}
	named, notices := sortOut(entries)
	e.appending.Lock()
	defer e.appending.Unlock()
	had, err := e.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return fmt.Errorf("reading the agency's log: %w", err)
	}
	batch := e.db.NewBatch()
	defer batch.Close()
	for i, entry := range named {
		isRepeat := i > 0 && bytes.Equal(entry.Name, named[i-1].Name)
		if !isRepeat && !had.SeekPrefixGE(entry.Name) {
			_ = batch.Set(entry.Name, entry.Body, nil) // a batch with no index takes every write
		}
		if had.Error() != nil { // the next seek would forget it
			break
		}
	}
	if err := had.Close(); err != nil {
		return fmt.Errorf("reading the agency's log: %w", err)
	}
	for i, body := range notices {
		_ = batch.Set(NoticeName(e.notices+1+uint64(i)), body, nil) // likewise
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return fmt.Errorf("writing the agency's log: %w", err)
	}
	e.notices += uint64(len(notices))
	return nil
}

// View implements [Log].
func (e *Embedded) View(_ context.Context, read func(View) error) error {
	e.appending.RLock()
	rows, err := e.db.NewIter(nil) // which sees nothing later
	notices := e.notices
	e.appending.RUnlock()
	if err != nil {
		return fmt.Errorf("reading the agency's log: %w", err)
	}
	defer rows.Close() // Scan has reported any failure
	return read(embeddedView{rows: rows, epoch: e.epoch, notices: notices})
}

type embeddedView struct {
	rows    *pebble.Iterator
	epoch   Epoch
	notices uint64
}

func (v embeddedView) Epoch() Epoch { return v.epoch }

func (v embeddedView) LastNotice() (uint64, error) { return v.notices, nil }

func (v embeddedView) Scan(prefix, after []byte, limit int) (entries []Entry, err error) {
	v.rows.SetBounds(bounds(prefix, after))
	for more := v.rows.First(); more && len(entries) < limit; more = v.rows.Next() {
		entries = append(entries, Entry{slices.Clone(v.rows.Key()), slices.Clone(v.rows.Value())})
	}
	if err := v.rows.Error(); err != nil {
		return nil, fmt.Errorf("reading the agency's log: %w", err)
	}
	return entries, nil
}
