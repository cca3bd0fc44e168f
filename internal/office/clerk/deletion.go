package clerk

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Old pages are deleted some weeks' worth at a time. First each rider gets a cut, and a while later the pages are dropped,
// and each office deletes its rows of them. Any office may take any step, since each replaces the one entry that says how far they are.

const (
	day = protocol.DefaultLifetime
	// deletionsInAll is how many there are in the time that taps are kept. Each reads every rider's whole sheet three times.
	deletionsInAll = 13
	// dropAfter lets the offices read past the pages, and finish with the views that they have.
	dropAfter protocol.Height = 1_800
	// ridersPerPage bounds the cuts in one, and cutBytes what they add again.
	ridersPerPage, cutBytes = 1_024, 1 << 20
)

type deletion struct {
	Through uint64          // the last page that is to go
	Before  protocol.Height // by which that was written
	After   *protocol.Key   `json:",omitempty"` // the riders up to this one have had their cuts
	CutAt   protocol.Height // when all had, or 0
	Dropped uint64          // the last page that has gone

	version uint64 // of its entry
}

func readDeletion(view booklog.View) (d deletion, err error) {
	entry, found, err := first(view, shelfDeletion.name())
	if found && json.Unmarshal(entry.Body, &d) != nil {
		return d, damaged(entry)
	}
	d.version = entry.Version
	return d, err
}

// entry replaces the one that it was read from.
func (d deletion) entry() booklog.Entry {
	body, _ := json.Marshal(d) // it is plain data
	return booklog.Entry{Name: shelfDeletion.name(), Body: body, Version: d.version + 1, Replaces: d.version}
}

// DeleteOld deletes the taps that have been in the log for so many blocks, and carries their riders' accounts forward.
// It counts those up to what the gates have sealed and the chain has told, so nothing more can come of any that it deletes.
func (c *Clerk) DeleteOld(ctx context.Context, tip, keep protocol.Height, total Totaller) error {
	var h *Horizon
	var entries []booklog.Entry
	err := c.read(ctx, func(view booklog.View) (err error) {
		if h, err = c.readHorizon(view); err == nil {
			entries, err = planDeletion(view, h, tip, keep)
		}
		return err
	})
	if err == nil && len(entries) > 0 {
		err = c.append(ctx, h.Epoch, entries...)
	}
	var d deletion
	if err == nil {
		err = c.readIn(ctx, h.Epoch, func(view booklog.View) (err error) {
			d, err = readDeletion(view)
			return err
		})
	}
	if err == nil {
		err = c.goOnDeleting(ctx, h.Epoch, &d, tip, total)
	}
	if errors.Is(err, booklog.ErrOvertaken) { // another office is at it
		return nil
	}
	return err
}

// planDeletion notes where the log is today, and begins a deletion if one is due.
func planDeletion(view booklog.View, h *Horizon, tip, keep protocol.Height) (entries []booklog.Entry, err error) {
	today := shelfDays.name(number(tip / day))
	if _, isNoted, err := first(view, today); err != nil {
		return nil, err
	} else if !isNoted {
		entries = append(entries, booklog.Entry{Name: today, Body: slices.Concat(number(tip), number(h.End.Number))})
	}
	d := h.deletion
	before := min(h.Sealed, h.Clock).Minus(keep)
	if d.Dropped < d.Through || before < d.Before+keep/deletionsInAll {
		return entries, nil
	}
	next := deletion{Dropped: d.Dropped, version: d.version}
	err = each(view, shelfDays.name(), func(entry booklog.Entry) error {
		if len(entry.Body) != 2*8 {
			return damaged(entry)
		}
		if height := heightAt(entry.Body); height <= before {
			next.Before = height
			next.Through = binary.BigEndian.Uint64(entry.Body[8:])
		}
		return nil
	})
	if next.Through > d.Through {
		entries = append(entries, next.entry())
	}
	return entries, err
}

func (c *Clerk) goOnDeleting(ctx context.Context, epoch booklog.Epoch, d *deletion, tip protocol.Height, total Totaller) error {
	for d.Dropped < d.Through && d.CutAt == 0 {
		if err := c.cutSome(ctx, epoch, d, tip, total); err != nil {
			return err
		}
	}
	if d.Dropped < d.Through && tip >= d.CutAt+dropAfter {
		d.Dropped = d.Through
		if err := c.append(ctx, epoch, d.entry(), items{}.entry()); err != nil { // the log keeps its last page
			return err
		}
	}
	return c.purge(ctx, epoch, d.Dropped)
}

func (c *Clerk) cutSome(ctx context.Context, epoch booklog.Epoch, d *deletion, tip protocol.Height, total Totaller) error {
	riders, err := c.Riders(ctx, d.After, ridersPerPage)
	if err != nil {
		return err
	}
	var page items
	err = c.readIndex(ctx, func(x index) (err error) {
		if x.horizon.Epoch != epoch {
			return booklog.ErrNewEpoch
		}
		for i := 0; i < len(riders) && len(page) < cutBytes && err == nil; i++ {
			err = c.cutRider(x, riders[i], d.Through, total, &page)
			d.After = &riders[i]
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(riders) == 0 {
		d.After = nil
		d.CutAt = tip
	}
	entries := []booklog.Entry{d.entry()}
	if len(page) > 0 {
		entries = append(entries, page.entry())
	}
	d.version++
	return c.append(ctx, epoch, entries...)
}

// purge drops the pages up to one from the log, and their rows from the index, unless that says it has been done.
func (c *Clerk) purge(ctx context.Context, epoch booklog.Epoch, through uint64) error {
	if through == 0 {
		return nil
	}
	var isDone bool
	err := c.readIndex(ctx, func(x index) error {
		isDone = x.SeekPrefixGE([]byte{indexPurged}) && binary.BigEndian.Uint64(x.Value()) >= through
		return nil
	})
	if err != nil || isDone {
		return err
	}
	err = c.Log.Drop(ctx, epoch, through+1)
	for from := []byte{indexTimes}; from != nil && err == nil; {
		err = c.Cache.Use(func(db *pebble.DB) error {
			const atOnce = 1 << 16
			c.indexing.Lock()
			defer c.indexing.Unlock()
			rows, _, err := openIndex(db)
			if err != nil {
				return err
			}
			defer rows.Close()                                                  // purgeSome reports any failure
			err = c.readIn(ctx, epoch, func(booklog.View) error { return nil }) // or the index may be of a restored log
			if err == nil {
				from, err = index{Iterator: rows}.purgeSome(db, from, through, atOnce)
			}
			return err
		})
	}
	return err // as it is: the log or the cache says what failed
}

// purgeSome looks at so many rows from a key on. It returns the next, or nil once it has noted that the purge is done.
func (x index) purgeSome(db *pebble.DB, from []byte, through uint64, count int) (next []byte, err error) {
	batch := db.NewBatch()
	defer batch.Close()
	for more := x.SeekGE(from); more && x.Key()[0] <= indexTickets && next == nil; more = x.Next() {
		page := through + 1
		switch key := x.Key(); {
		case key[0] == indexTimes:
			page = binary.BigEndian.Uint64(key[1+8:])
		case key[0] == indexTickets && len(key) == 1+ticketSize:
			page = pageOf(x.Value())
		case key[0] != indexPurged:
			page = pageOf(key)
		}
		if page <= through {
			_ = batch.Delete(x.Key(), nil) // a batch with no index takes every write
		}
		count--
		if count == 0 {
			next = slices.Clone(x.Key())
		}
	}
	if err := x.Error(); err != nil {
		return nil, indexFailure(err)
	}
	if next == nil {
		_ = batch.Set([]byte{indexPurged}, number(through), nil) // likewise
	}
	return next, indexFailure(batch.Commit(pebble.NoSync))
}
