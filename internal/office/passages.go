package office

import (
	"bytes"
	"encoding/binary"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// An opening is a ride once its own gate has noted the passage. The two nearly always come together,
// and tableUnpassed lists the openings that have not.

// fareAt is a fare at one gate.
type fareAt struct {
	fareKey
	gate protocol.Key
}

func (at fareAt) prefix() []byte { return append(at.append(nil), at.gate[:]...) }

func (at fareAt) unpassedRow(opening tapRef) []byte {
	return tableUnpassed.key(at.prefix(), number(opening.arrival), number(uint64(opening.record)))
}

func isOpening(event gate.Event) bool { return event == gate.Opened || event == gate.OpenedAtRisk }

// pairing finds the opening of each passage in a batch of the log.
type pairing struct {
	store   *store
	latest  map[fareAt]tapRef // of the batch's openings that have had no passage
	changed map[string]bool   // the other rows to set, or if false to delete
}

func (s *store) newPairing() *pairing {
	return &pairing{store: s, latest: map[fareAt]tapRef{}, changed: map[string]bool{}}
}

// take returns the opening whose passage a record is, or zero.
func (p *pairing) take(at fareAt, event gate.Event, place tapRef) (opening tapRef, err error) {
	if !isOpening(event) && event != gate.Passed {
		return tapRef{}, nil
	}
	opening, isInBatch := p.latest[at]
	if isOpening(event) {
		if isInBatch { // the gate's disk has gone back
			p.changed[string(at.unpassedRow(opening))] = true
		}
		p.latest[at] = place
		return tapRef{}, nil
	}
	if isInBatch {
		delete(p.latest, at)
		return opening, nil
	}
	prefix := at.prefix()
	err = p.store.scan(tableUnpassed, prefix, func(key, _ []byte) bool {
		place, found := bytes.CutPrefix(key, prefix)
		row := string(tableUnpassed.key(key))
		if _, isTaken := p.changed[row]; !found || isTaken {
			return found
		}
		opening = tapRef{arrival(binary.BigEndian.Uint64(place)), uint32(binary.BigEndian.Uint64(place[8:]))}
		p.changed[row] = false
		return false
	})
	return opening, err
}

func (p *pairing) write(c change) {
	for at, opening := range p.latest {
		p.changed[string(at.unpassedRow(opening))] = true
	}
	for row, isUnpassed := range p.changed {
		if isUnpassed {
			c.set([]byte(row), []byte{1})
		} else {
			c.delete([]byte(row))
		}
	}
}
