package clerk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/office/booklog"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The index is a copy of the log's pages, sorted by rider. Each office has its own, and whoever reads it first brings it up to the log.
// It only follows from the pages, so it is never synced, and is made anew if the log lacks one that it has.

// Cache is where a clerk keeps its index, in the keys that begin with a capital letter. Its comparer must be [CacheOrder].
type Cache interface {
	// Use calls use, unless the cache has been closed.
	Use(use func(*pebble.DB) error) error
}

// These begin the keys. A spot is the number of a page and that of an item in it, so that no two items have one key.
const (
	indexCursor  = 'C' // the last page that the index has
	indexTimes   = 'D' // slot ‖ page, that has a record of that time which may be a row of the list of taps
	indexPurged  = 'P' // the page up to which it has deleted its rows
	indexRiders  = 'R' // rider ‖ kind ‖ order or ID ‖ spot. The value is the item's kind, its source if it has one, and what the key lacks of it
	indexTickets = 'T' // ticket, with its owner and a spot as the value, unless it has had only plain rides; or ticket ‖ spot, with records that came without their payment
)

// CacheOrder is the order of bytes, with all of a rider's rows under one prefix, and a ticket's. So a file's filter says whether it has any of them.
var CacheOrder = func() *pebble.Comparer {
	order := *pebble.DefaultComparer
	order.Name = "kestrel.index"
	order.Split = func(key []byte) int {
		switch {
		case len(key) > kindAt && key[0] == indexRiders:
			return kindAt
		case len(key) > 1+ticketSize && key[0] == indexTickets:
			return 1 + ticketSize
		}
		return len(key)
	}
	return &order
}()

const (
	spotSize   = 8
	itemBits   = 24
	ticketSize = 8 + len(protocol.Hash{})
	// slotBits makes a slot of about eight seconds, whose taps can be sorted in memory.
	slotBits = 13
	// pagesAtOnce is about how many bytes of pages are read at a time.
	pagesAtOnce = 4 << 20
	// indexPause lets a few groups of uploads gather.
	indexPause = 3 * groupInterval
)

func appendSpot(b []byte, page uint64, item int) []byte {
	return binary.BigEndian.AppendUint64(b, page<<itemBits|uint64(item))
}

type spot uint64

func spotOf(key []byte) spot { return spot(binary.BigEndian.Uint64(key[len(key)-spotSize:])) }

func pageOf(key []byte) uint64 { return uint64(spotOf(key)) >> itemBits }

func ticketKey(r *Record) []byte {
	return slices.Concat([]byte{indexTickets}, number(r.Payment.Expiry), r.ID[:])
}

func slotOf(t time.Time) uint64 { return uint64(max(0, t.UnixMilli())) >> slotBits }

// index is the index at one moment, with a horizon that is no newer.
type index struct {
	*pebble.Iterator
	horizon *Horizon
	room    *ticketRecords // for one rider's at a time
}

// readIndex calls read with an index that has all that the log had when it was called.
func (c *Clerk) readIndex(ctx context.Context, read func(index) error) error {
	return c.Cache.Use(func(db *pebble.DB) error { // as it is: the cache says what failed, and so does read
		rows, had, err := openIndex(db)
		if err != nil {
			return err
		}
		var horizon *Horizon
		var isKept bool
		err = c.read(ctx, func(view booklog.View) (err error) {
			if horizon, err = c.readHorizon(view); err == nil {
				isKept, err = view.Has(had)
			}
			return err // as it is: the log says what failed
		})
		if err == nil && (!isKept || had.Number < horizon.End.Number) {
			_ = rows.Close() // openIndex has reported any failure
			rows, had, err = c.catchUp(ctx, db, horizon.End)
			if err != nil {
				return err
			}
		}
		if err == nil {
			horizon.End = had
			err = read(index{Iterator: rows, horizon: horizon, room: new(ticketRecords)})
		}
		return cmp.Or(err, indexFailure(rows.Close()))
	})
}

// KeepIndex indexes pages for as long as new ones keep coming, so that whoever reads the index has little of that to wait for.
func (c *Clerk) KeepIndex(ctx context.Context) error {
	for last := (booklog.Cursor{}); ; {
		var end booklog.Cursor
		err := c.readIndex(ctx, func(x index) error {
			end = x.horizon.End
			return nil
		})
		if err != nil || end == last || !await.Sleep(ctx, indexPause) {
			return err
		}
		last = end
	}
}

func indexFailure(err error) error {
	if err != nil {
		return fmt.Errorf("using the index of the log: %w", err)
	}
	return nil
}

var errDamagedIndex = indexFailure(protocol.Malformed.With("it is damaged, so delete the office's cache"))

func openIndex(db *pebble.DB) (rows *pebble.Iterator, had booklog.Cursor, err error) {
	rows, err = db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, had, indexFailure(err)
	}
	if rows.SeekPrefixGE([]byte{indexCursor}) {
		_, err = binary.Decode(rows.Value(), binary.BigEndian, &had)
	}
	if err := errors.Join(err, rows.Error()); err != nil {
		return nil, had, indexFailure(errors.Join(err, rows.Close()))
	}
	return rows, had, nil
}

// catchUp is openIndex, once the index has reached a page.
func (c *Clerk) catchUp(ctx context.Context, db *pebble.DB, end booklog.Cursor) (*pebble.Iterator, booklog.Cursor, error) {
	c.indexing.Lock()
	defer c.indexing.Unlock()
	for {
		rows, had, err := openIndex(db)
		if err != nil {
			return nil, had, err
		}
		var isKept bool
		var pages []booklog.Page
		err = c.read(ctx, func(view booklog.View) error {
			hasEnd, err := view.Has(end)
			if !hasEnd {
				return cmp.Or[error](err, booklog.ErrNewEpoch)
			}
			if isKept, err = view.Has(had); isKept && had.Number < end.Number {
				pages, err = view.Pages(had.Number, pagesAtOnce)
			}
			return err // as it is: the log says what failed
		})
		if err == nil && isKept && len(pages) == 0 {
			return rows, had, nil
		}
		_ = rows.Close() // openIndex has reported any failure
		if err == nil && isKept {
			err = c.addToIndex(db, pages)
		} else if err == nil {
			err = indexFailure(db.DeleteRange([]byte{'A'}, []byte{'Z' + 1}, pebble.NoSync))
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, had, err
		}
	}
}

// indexRow is in a buffer that has its key and then its value.
type indexRow struct {
	start      uint64 // the key's first bytes, by which nearly all can be sorted
	key, value []byte
}

func (c *Clerk) addToIndex(db *pebble.DB, pages []booklog.Page) error {
	byPage := make([][]indexRow, len(pages))
	err := inParallel(len(pages), func(i int) (err error) {
		byPage[i], err = c.rowsOf(&pages[i])
		return err
	})
	if err != nil {
		return err
	}
	rows := slices.Concat(byPage...)
	slices.SortFunc(rows, func(a, b indexRow) int { // which halves the cost of the memtable
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return bytes.Compare(a.key, b.key)
	})
	size := 64
	for _, row := range rows {
		size += len(row.key) + len(row.value) + 8
	}
	batch := db.NewBatchWithSize(size)
	defer batch.Close()
	for _, row := range rows {
		_ = batch.Set(row.key, row.value, nil) // a batch with no index takes every write
	}
	last, _ := binary.Append(nil, binary.BigEndian, pages[len(pages)-1].Cursor) // it has a fixed size
	_ = batch.Set([]byte{indexCursor}, last, nil)                               // likewise
	return indexFailure(batch.Commit(pebble.NoSync))
}

func (c *Clerk) rowsOf(page *booklog.Page) (rows []indexRow, err error) {
	buffer := make([]byte, 0, 2*len(page.Body))
	rows = make([]indexRow, 0, len(page.Body)/72)
	add := func(key []byte, value ...[]byte) {
		at := len(buffer)
		buffer = append(buffer, key...)
		for _, part := range value {
			buffer = append(buffer, part...)
		}
		rows = append(rows, indexRow{start: binary.BigEndian.Uint64(key), key: buffer[at : at+len(key)], value: buffer[at+len(key):]})
	}
	var key []byte
	slots := map[uint64]bool{}
	err = eachItem(c.Chain, page, func(it *item) {
		key = binary.BigEndian.AppendUint64(append(append(append(key[:0], indexRiders), it.owner.rider[:]...), kindTicket), uint64(it.owner.order))
		switch {
		case it.kind == itemPayment:
			add(appendSpot(key, page.Number, it.number), []byte{it.kind}, it.body[protocol.KeySize:])
		case it.kind == itemFact:
			add(appendSpot(append(key[:1], it.fact.Name[1:]...), page.Number, it.number), []byte{it.kind}, it.fact.Body)
		case it.isOrphan:
			add(appendSpot(ticketKey(&it.records[0]), page.Number, it.number), []byte{it.kind}, it.source, it.body)
		case it.kind == itemRecords:
			add(appendSpot(key, page.Number, it.number), []byte{it.kind}, it.source, it.body)
			it.records.eachListed(func(r *Record) { slots[slotOf(r.Time)] = true })
			if shown := it.records.first(isOfFare); shown != nil && !it.records.isPlainRide() {
				add(ticketKey(shown), it.owner.rider[:], number(it.owner.order), appendSpot(nil, page.Number, it.number))
			}
		}
	})
	for slot := range slots {
		add(slices.Concat([]byte{indexTimes}, number(slot), number(page.Number)))
	}
	return rows, err
}

// each visits the rows that begin with a prefix, from a key on. Neither slice may be kept.
func (x index) each(prefix, from []byte, visit func(key, value []byte) (goOn bool)) error {
	seek := x.SeekGE
	if len(prefix) > 1 { // it is a rider's or a ticket's
		seek = x.SeekPrefixGE
	}
	for more := seek(from); more && bytes.HasPrefix(x.Key(), prefix); {
		more = visit(x.Key(), x.Value()) && x.Next()
	}
	return indexFailure(x.Error())
}

// ownerOf returns that of a ticket whose records came without their payment, if any has come with it.
func (x index) ownerOf(ticket []byte) (owner ownedTicket, isKnown bool, err error) {
	if isKnown = x.SeekPrefixGE(ticket) && len(x.Key()) == len(ticket) && len(x.Value()) == protocol.KeySize+8+spotSize; isKnown {
		owner = ownedTicket{protocol.Key(x.Value()), protocol.Order(binary.BigEndian.Uint64(x.Value()[protocol.KeySize:]))}
	}
	return owner, isKnown, indexFailure(x.Error())
}

// markShown finds the plain rides whose tickets have other records. Such a payment may be in the log already, whatever a gate's clock says.
func (x index) markShown(steps []Step) error {
	runs := slices.Collect(slices.Chunk(steps, 4_096))
	clones := make([]index, len(runs))
	for i := range clones {
		rows, err := x.Clone(pebble.CloneOptions{})
		if err != nil {
			return indexFailure(err)
		}
		defer rows.Close() // ownerOf has reported any failure
		clones[i].Iterator = rows
	}
	return inParallel(len(runs), func(run int) (err error) {
		var ticket []byte
		for i := 0; i < len(runs[run]) && err == nil; i++ {
			if step := &runs[run][i]; step.Kind == PlainRide {
				ticket = append(binary.BigEndian.AppendUint64(append(ticket[:0], indexTickets), uint64(step.Expiry)), step.ID[:]...)
				_, step.WasShown, err = clones[run].ownerOf(ticket)
			}
		}
		return err
	})
}
