package gate

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// memoryBlocks is how long a gate remembers a ticket: a little longer than one can live.
const memoryBlocks = 45_000

// memory is what a gate must know of its journal in order to decide. Replaying the journal rebuilds it.
// Tickets stay on disk, and times are Unix seconds, so that it is small and has no pointers.
type memory struct {
	attempts  map[protocol.Hash]keptAttempt // that have had no verdict, and have not opened the gate
	unpassed  map[protocol.Hash]opening     // the gate decided to open, and the barrier may not have heard
	used      map[fingerprint]int64         // the orders that have opened the gate, or the payments if no more is known
	refused   map[fingerprint]int64         // the payments that the operator has refused, and the orders that it has called used
	unsettled map[protocol.Hash]unsettledFare
	ofKey     map[fingerprint]int // counts unsettled by payer
}

type keptAttempt struct {
	attempt client.Attempt
	order   fingerprint
	since   int64
}

// opening is a decision to open.
type opening struct {
	id     protocol.Hash
	order  fingerprint
	expiry protocol.Height
	since  int64
	void   bool // the operator has since refused its fare, as when another gate has had the passage
}

type unsettledFare struct {
	at     place
	payer  fingerprint
	expiry protocol.Height

	// These are not replayed: after a restart the gate just looks again.
	heldUntil protocol.Height
	uncovered bool
}

// fingerprint stands for something longer. Two that collide never add a passage.
type fingerprint uint64

func fingerprintOf(b []byte) fingerprint {
	digest := sha256.Sum256(b)
	return fingerprint(binary.BigEndian.Uint64(digest[:]))
}

func orderOf(payment *protocol.Request) fingerprint {
	return fingerprintOf(appendUint64(payment.From[:], payment.Nonce.Order()))
}

func newMemory() *memory {
	return &memory{
		attempts:  map[protocol.Hash]keptAttempt{},
		unpassed:  map[protocol.Hash]opening{},
		refused:   map[fingerprint]int64{},
		used:      map[fingerprint]int64{},
		unsettled: map[protocol.Hash]unsettledFare{},
		ofKey:     map[fingerprint]int{},
	}
}

func (m *memory) apply(e *entry, at place) {
	now := e.Time.Unix()
	switch e.Event {
	case Sent:
		m.attempts[e.ID] = keptAttempt{attempt: e.attempt, order: orderOf(&e.Payment), since: now}
	case Declined:
		delete(m.attempts, e.ID)
		m.refused[fingerprintOf(e.ID[:])] = now
		if e.Code == protocol.AlreadyUsed || e.Code == protocol.Spent {
			m.refused[orderOf(&e.Payment)] = now
		}
	case Opened, OpenedAtRisk:
		delete(m.attempts, e.ID)
		m.unpassed[e.ID] = opening{id: e.ID, order: orderOf(&e.Payment), expiry: e.Payment.Expiry, since: now}
		m.used[orderOf(&e.Payment)] = now
		if e.Event == OpenedAtRisk {
			payer := fingerprintOf(e.Payment.From[:])
			m.unsettled[e.ID] = unsettledFare{at: at, payer: payer, expiry: e.Payment.Expiry}
			m.ofKey[payer]++
		}
	case Passed:
		m.notePassage(e.ID, now)
	case Settled:
		if o, found := m.unpassed[e.ID]; found && e.Code != "" {
			o.void = true // it stays, since a page may yet say that it opened
			m.unpassed[e.ID] = o
		}
		m.release(e.ID)
	}
}

// notePassage believes a passage even if the disk has damaged its opening.
func (m *memory) notePassage(id protocol.Hash, now int64) {
	if kept, found := m.attempts[id]; found {
		m.used[kept.order] = now
	} else if _, found := m.unpassed[id]; !found {
		m.used[fingerprintOf(id[:])] = now
	}
	delete(m.attempts, id)
	delete(m.unpassed, id)
}

// release stops counting a fare against the limits.
func (m *memory) release(id protocol.Hash) {
	fare, found := m.unsettled[id]
	if !found {
		return
	}
	delete(m.unsettled, id)
	m.ofKey[fare.payer]--
	if m.ofKey[fare.payer] == 0 {
		delete(m.ofKey, fare.payer)
	}
}

func (m *memory) pastOf(id protocol.Hash, payment *protocol.Request) past {
	order := orderOf(payment)
	_, used := m.used[order]
	_, passed := m.used[fingerprintOf(id[:])]
	_, unsettled := m.unsettled[id]
	_, sent := m.attempts[id]
	found := past{opened: used || passed || unsettled, sent: sent}
	for _, o := range m.unpassed { // there are few: one for each verdict that was lost
		if o.order == order && !o.void {
			found.unpassed = &o
			_, found.atRisk = m.unsettled[o.id]
		}
	}
	return found
}

// forget drops what happened before a time. An unsettled fare stays until it has a verdict.
func (m *memory) forget(before time.Time) {
	limit := before.Unix()
	maps.DeleteFunc(m.attempts, func(_ protocol.Hash, kept keptAttempt) bool { return kept.since < limit })
	maps.DeleteFunc(m.unpassed, func(_ protocol.Hash, o opening) bool { return o.since < limit })
	maps.DeleteFunc(m.refused, func(_ fingerprint, since int64) bool { return since < limit })
	maps.DeleteFunc(m.used, func(_ fingerprint, since int64) bool { return since < limit })
}

// hold puts a fare off, and reports whether it is news that the balance does not cover it.
func (m *memory) hold(id protocol.Hash, until protocol.Height, uncovered bool) (news bool) {
	if fare, found := m.unsettled[id]; found {
		news = uncovered && !fare.uncovered
		fare.heldUntil = until
		fare.uncovered = uncovered
		m.unsettled[id] = fare
	}
	return news
}

type dueFare struct {
	id protocol.Hash
	unsettledFare
}

// due returns at most so many of the unsettled fares that are not held. Those at their last chance come first, then those that
// have had no turn, and then those that have waited longest. So no run of fares that cannot be settled keeps back the rest.
func (m *memory) due(height protocol.Height, most int) []dueFare {
	var first []dueFare
	turn := func(fare dueFare) protocol.Height {
		if height <= fare.expiry && fare.expiry <= height+LastChance {
			return 0
		}
		return fare.heldUntil
	}
	byUrgency := func(a, b dueFare) int {
		return cmp.Or(
			cmp.Compare(turn(a), turn(b)), cmp.Compare(a.expiry, b.expiry),
			cmp.Compare(a.at.segment, b.at.segment), cmp.Compare(a.at.offset, b.at.offset),
		)
	}
	for id, fare := range m.unsettled {
		candidate := dueFare{id, fare}
		isHeld := height < fare.heldUntil && fare.heldUntil <= height+2*holdBlocks // or else the count of blocks has fallen back
		if isHeld || len(first) == most && byUrgency(candidate, first[most-1]) > 0 {
			continue
		}
		i, _ := slices.BinarySearchFunc(first, candidate, byUrgency)
		first = slices.Insert(first, i, candidate)
		first = first[:min(len(first), most)]
	}
	return first
}

// needs reports whether a segment holds the ticket of an unsettled fare.
func (m *memory) needs(segment uint32) bool {
	for _, fare := range m.unsettled {
		if fare.at.segment == segment {
			return true
		}
	}
	return false
}
