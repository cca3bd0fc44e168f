package office

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxEditions is how many editions a gate may be behind, and still be sent only what has changed.
const maxEditions = 100_000

var standingKey = tableState.key([]byte("standing"))

// editions are those of the standing. They are on disk, or each start would have every gate fetch it whole.
// The disk has every step, and the whole of some edition that one of them leads on from, or of the last.
type editions struct {
	standing gate.Standing // which is never changed, but replaced
	edition  gate.Edition
	steps    []step // oldest first
	size     int    // of their flips
	next     uint64 // the number of the next step
	stored   uint64 // that of the first which the whole on disk lacks
}

// step leads from one edition to the next.
type step struct {
	stepHead
	flips []byte
}

type stepHead struct {
	From, To gate.Edition
	Size     uint32 // of the standing after it
	TimeMs   int64  // at which the chain was at Height, when it was made
	Height   protocol.Height
}

func (s *step) update() gate.Update {
	return gate.Update{Time: time.UnixMilli(s.TimeMs), Height: s.Height, From: s.From, To: s.To, Size: s.Size, Body: s.flips}
}

func (e *editions) load(cache *store) error {
	whole, err := cache.get(standingKey)
	if whole != nil {
		e.edition = gate.Edition(binary.BigEndian.Uint64(whole))
		e.stored = binary.BigEndian.Uint64(whole[8:])
		e.next = e.stored
		e.standing = whole[16:]
	}
	return errors.Join(err, cache.scan(tableEditions, nil, func(key, value []byte) bool {
		var s step
		headSize, _ := binary.Decode(value, binary.BigEndian, &s.stepHead) // Pebble has checked the row
		s.flips = slices.Clone(value[headSize:])
		e.steps = append(e.steps, s)
		e.size += len(s.flips)
		if number := binary.BigEndian.Uint64(key); number >= e.stored {
			update := s.update()
			e.standing = update.Apply(e.standing)
			e.edition = s.To
			e.next = number + 1
		}
		return true
	}))
}

// advance makes a new edition, and forgets those from which the flips would take more bytes than the whole.
func (e *editions) advance(c change, standing gate.Standing, at sight) error {
	edition := gate.Edition(client.NewAttempt())
	isFirst := e.edition == 0
	if !isFirst {
		s := step{stepHead{From: e.edition, To: edition, Size: uint32(len(standing)), TimeMs: at.Time.UnixMilli(), Height: at.Height}, standing.Since(e.standing)}
		head, _ := binary.Append(nil, binary.BigEndian, s.stepHead) // it has a fixed size
		c.set(tableEditions.key(number(e.next)), append(head, s.flips...))
		e.steps = append(e.steps, s)
		e.size += len(s.flips)
		e.next++
	}
	for e.size > len(standing) || len(e.steps) > maxEditions {
		c.delete(tableEditions.key(number(e.next - uint64(len(e.steps)))))
		e.size -= len(e.steps[0].flips)
		e.steps = e.steps[1:]
	}
	e.standing = standing
	e.edition = edition
	if isFirst || e.stored < e.next-uint64(len(e.steps)) {
		e.stored = e.next
		c.set(standingKey, slices.Concat(number(edition), number(e.stored), standing))
	}
	return c.commitAndSync() // a gate whose edition a power cut had lost would look like one that is ahead of a backup
}
