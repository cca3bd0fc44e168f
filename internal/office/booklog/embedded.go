package booklog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Embedded is a log on one disk, for one process. It syncs one append at a time, so it is for trials and small agencies.
type Embedded struct {
	db    *pebble.DB
	epoch Epoch

	appending sync.Mutex // held until the sync, so that no view shows what a power cut could take
}

// OpenEmbedded opens the log in a directory, or begins it.
func OpenEmbedded(dir string, options *pebble.Options) (*Embedded, error) {
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("opening the agency's log: %w", err)
	}
	return &Embedded{db: db, epoch: Epoch(rand.Uint64() | 1)}, nil
}

// Close implements [Log]. No call may be in progress.
func (e *Embedded) Close() error {
	if err := e.db.Close(); err != nil {
		return fmt.Errorf("closing the agency's log: %w", err)
	}
	return nil
}

// Append implements [Log].
func (e *Embedded) Append(_ context.Context, epoch Epoch, entries ...Entry) error {
	if epoch != e.epoch {
		return ErrNewEpoch
	}
	e.appending.Lock()
	defer e.appending.Unlock()
	batch := e.db.NewIndexedBatch()
	defer batch.Close()
	for _, entry := range entries {
		_, release, err := batch.Get(entry.Name)
		if errors.Is(err, pebble.ErrNotFound) {
			err = batch.Set(entry.Name, entry.Body, nil)
		} else if err == nil {
			err = release.Close()
		}
		if err != nil {
			return fmt.Errorf("adding to the agency's log: %w", err)
		}
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return fmt.Errorf("writing the agency's log: %w", err)
	}
	return nil
}

// View implements [Log].
func (e *Embedded) View(_ context.Context, read func(View) error) error {
	e.appending.Lock()
	snapshot := e.db.NewSnapshot()
	e.appending.Unlock()
	defer snapshot.Close()
	return read(embeddedView{snapshot, e.epoch})
}

type embeddedView struct {
	snapshot *pebble.Snapshot
	epoch    Epoch
}

func (v embeddedView) Epoch() Epoch { return v.epoch }

func (v embeddedView) Scan(prefix, after []byte, limit int) (entries []Entry, err error) {
	from, before := bounds(prefix, after)
	rows, err := v.snapshot.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: before})
	if err == nil {
		for more := rows.First(); more && len(entries) < limit; more = rows.Next() {
			entries = append(entries, Entry{slices.Clone(rows.Key()), slices.Clone(rows.Value())})
		}
		err = rows.Close()
	}
	if err != nil {
		return nil, fmt.Errorf("reading the agency's log: %w", err)
	}
	return entries, nil
}
