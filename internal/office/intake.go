package office

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// arrival numbers the uploads in the log. It is the time in nanoseconds, unless the clock has gone back or is slow.
type arrival uint64

// clockSlack is more than an upload's arrival is ever before its taps.
const clockSlack = time.Hour

// arrivalAt leaves room for later ones, whatever the time.
func arrivalAt(t time.Time) arrival { return arrival(max(0, t.Sub(time.Unix(0, 0)))) }

// intake appends to the log, in the order of arrival.
type intake struct {
	mu     sync.Mutex
	last   arrival
	synced atomic.Uint64 // an arrival up to which the log is durable

	opened   time.Time
	calledAt atomic.Pointer[protocol.Height] // when an enrolled gate last did; nil if none has in this run
}

// logged is an upload in the log.
type logged struct {
	arrival arrival
	height  protocol.Height // when it arrived
	signed  []byte
}

// decodeLogged points into a row of the log.
func decodeLogged(at arrival, row []byte) logged {
	return logged{arrival: at, height: protocol.Height(binary.BigEndian.Uint64(row)), signed: row[8:]}
}

// parse leaves the signature, which was checked on arrival. Since then the store's checksums have kept the bytes.
func (l logged) parse(chain protocol.Hash) (*gate.Upload, error) {
	upload, err := gate.RereadUpload(chain, l.signed)
	return upload, storeFailure(err)
}

func (o *Office) loadIntake() error {
	o.intake.opened = o.config.Now()
	o.intake.last = o.books.totals.Entered
	return o.store.scan(tableLog, number(o.intake.last), func(key, _ []byte) bool {
		o.intake.last = arrival(binary.BigEndian.Uint64(key))
		return true
	})
}

// Upload implements [gate.Office].
func (o *Office) Upload(_ context.Context, signed []byte) ([]byte, error) {
	upload, err := gate.ParseUpload(o.chain, signed, func(key protocol.Key) bool { return o.config.Gates()[key] != "" })
	if err != nil {
		return nil, fmt.Errorf("reading a journal: %w", err)
	}
	o.intake.calledAt.Store(new(o.Height()))
	if err := o.store.enter(); err != nil {
		return nil, err
	}
	defer o.store.leave()
	o.noteUpload(upload.Gate, 0, false)
	if upload.File != nil {
		o.noteEdition(upload.Gate, upload.Edition, upload.Issued)
		if o.catchUp.wentBack.Load() != 0 {
			if err := errors.Join(o.books.noteLoss(), o.keepLoss()); err != nil {
				return nil, err
			}
		}
		if err := o.books.noteDeleted(upload.Gate, upload.Deleted); err != nil {
			return nil, err
		}
		if err := o.learnTerms(upload.File); err != nil {
			return nil, err
		}
		return gate.Received{Run: o.run}.Sign(o.config.Key, signed), nil
	}
	have, last, err := o.appendToLog(upload, signed)
	if err != nil {
		return nil, err
	}
	if !isQuestion(upload) || have > 0 && o.intake.synced.Load() < uint64(last) { // a gate asks about each segment that it has
		if err := o.store.sync(); err != nil {
			return nil, err
		}
		o.intake.synced.Store(uint64(last))
	}
	return gate.Received{Run: o.run, Have: have}.Sign(o.config.Key, signed), nil
}

func isQuestion(upload *gate.Upload) bool { return upload.From == upload.To && upload.Completes == 0 }

// senderRow returns the row of tableSenders for an upload that begins its segment, or else nil.
func senderRow(upload *gate.Upload) []byte {
	if upload.From != 0 || len(upload.Records) == 0 {
		return nil
	}
	return tableSenders.key(number(upload.Segment))
}

// have returns how much of an upload's segment is in the log, also under a key that its gate had before.
func (o *Office) have(upload *gate.Upload) (uint64, error) {
	had, err := o.store.getNumber(tableSegments.key(upload.Gate[:], number(upload.Segment)))
	row := senderRow(upload)
	if err != nil || had > 0 || row == nil {
		return had, err
	}
	return o.store.haveOfLastSender(upload.Segment)
}

func (s *store) haveOfLastSender(segment uint64) (uint64, error) {
	var sender []byte
	name := number(segment)
	err := s.scan(tableSenders, name, func(key, value []byte) bool {
		if bytes.HasPrefix(key, name) { // older rows go on with the first record
			sender = slices.Clone(value)
		}
		return false
	})
	if sender == nil {
		return 0, err
	}
	return s.getNumber(tableSegments.key(sender, name))
}

// appendToLog takes an upload only if it starts where the last of its segment ended, so no record counts twice.
// It also returns the end of the log.
func (o *Office) appendToLog(upload *gate.Upload, signed []byte) (have uint32, last arrival, err error) {
	segment := tableSegments.key(upload.Gate[:], number(upload.Segment))
	o.intake.mu.Lock()
	defer o.intake.mu.Unlock()
	had, err := o.have(upload)
	follows := uint64(upload.From) == had
	sender := senderRow(upload)
	if err != nil || isQuestion(upload) || !follows && sender == nil {
		return uint32(had), o.intake.last, err
	}
	c := o.store.begin()
	if sender != nil {
		c.set(sender, upload.Gate[:])
	}
	if !follows {
		c.set(segment, number(had))
		return uint32(had), o.intake.last, c.commit()
	}
	o.intake.last = max(o.intake.last+1, arrivalAt(o.config.Now()), arrivalAt(upload.Time.Add(-clockSlack/2)))
	c.set(segment, number(uint64(upload.To)))
	c.set(tableLog.key(number(o.intake.last)), slices.Concat(number(o.Height()), signed))
	var recordsAt arrival
	if len(upload.Records) > 0 {
		recordsAt = o.intake.last
	}
	o.noteUpload(upload.Gate, recordsAt, upload.Completes == o.run)
	return upload.To, o.intake.last, c.commit()
}

// readLog returns the uploads that came after one, up to about so many bytes.
func (o *Office) readLog(after arrival, bytes int) (uploads []logged, err error) {
	err = o.store.scan(tableLog, number(after+1), func(key, value []byte) bool {
		uploads = append(uploads, decodeLogged(arrival(binary.BigEndian.Uint64(key)), slices.Clone(value)))
		bytes -= len(value)
		return bytes > 0
	})
	return uploads, err
}

// readRecords returns some records of the log, and reads each upload once.
func (s *store) readRecords(chain protocol.Hash, places []tapRef) ([]gate.Record, error) {
	wanted := map[arrival][]int{}
	for i, place := range places {
		wanted[place.arrival] = append(wanted[place.arrival], i)
	}
	arrivals := slices.Sorted(maps.Keys(wanted))
	records := make([]gate.Record, len(places))
	return records, inParallel(len(arrivals), func(n int) error {
		at := arrivals[n]
		row, err := s.get(tableLog.key(number(at)))
		if row == nil {
			return cmp.Or(err, storeFailure(fmt.Errorf("the log lacks upload %d", at)))
		}
		upload, err := decodeLogged(at, row).parse(chain)
		if err != nil {
			return err
		}
		for _, i := range wanted[at] {
			records[i] = upload.Records[places[i].record]
		}
		return nil
	})
}
