package office

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// arrival numbers the uploads in the log. It is the time in nanoseconds, unless the clock has gone back.
type arrival uint64

// intake appends to the log, in the order of arrival.
type intake struct {
	mu   sync.Mutex
	last arrival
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
	if err := o.store.enter(); err != nil {
		return nil, err
	}
	defer o.store.leave()
	o.noteUpload(upload.Gate, 0, false)
	if upload.File != nil {
		if upload.Edition != 0 && !o.publisher.hasPublished(upload.Edition) {
			o.catchUp.wentBack.Store(true)
		}
		if err := o.learnTerms(upload.File); err != nil {
			return nil, err
		}
		return gate.Received{Run: o.run}.Sign(o.config.Key, signed), nil
	}
	have, err := o.appendToLog(upload, signed)
	if err != nil {
		return nil, err
	}
	if err := o.store.sync(); err != nil {
		return nil, err
	}
	return gate.Received{Run: o.run, Have: have}.Sign(o.config.Key, signed), nil
}

// appendToLog takes an upload only if it starts where the last of its segment ended, so no record counts twice.
func (o *Office) appendToLog(upload *gate.Upload, signed []byte) (have uint32, err error) {
	segment := tableSegments.key(upload.Gate[:], number(upload.Segment))
	o.intake.mu.Lock()
	defer o.intake.mu.Unlock()
	had, err := o.store.getNumber(segment)
	isQuestion := upload.From == upload.To && upload.Completes == 0
	if err != nil || uint64(upload.From) != had || isQuestion {
		return uint32(had), err
	}
	o.intake.last = max(o.intake.last+1, arrival(max(0, o.config.Now().UnixNano())))
	c := o.store.begin()
	c.set(segment, number(uint64(upload.To)))
	c.set(tableLog.key(number(o.intake.last)), slices.Concat(number(o.Height()), signed))
	var recordsAt arrival
	if len(upload.Records) > 0 {
		recordsAt = o.intake.last
	}
	o.noteUpload(upload.Gate, recordsAt, upload.Completes == o.run)
	return upload.To, c.commit()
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
