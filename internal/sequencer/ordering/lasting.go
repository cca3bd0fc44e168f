package ordering

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The machine is not the only way for a request to run: the queue pays it too, and goes by the entry's own height.
// So to execute nothing is one thing, and to tell the sender that she has not paid is another. This file decides the
// second, and changes no state. The README's "Why a refusal lasts" has every code (journal/decisions/320).

// Answer is [Machine.Apply], with Verdicts that senders may be told.
func (m *Machine) Answer(entry []byte) any { return m.keepLasting(&m.prepared, m.Apply(entry)) }

// AnswerPrepared is Answer for the entry that filled p.
func (m *Machine) AnswerPrepared(p *Prepared) any { return m.keepLasting(p, m.ApplyPrepared(p)) }

func (m *Machine) keepLasting(p *Prepared, result any) any {
	verdicts, _ := result.(Verdicts)
	for i := range verdicts.Each {
		if verdict := &verdicts.Each[i]; verdict.Failure != "" {
			*verdict = m.lasting(&p.taps[i], p.facts[i].id, *verdict)
		}
	}
	return result
}

// lasting returns what a sender may be told of a verdict on her tap.
func (m *Machine) lasting(tap *Tap, id protocol.Hash, verdict Verdict) Verdict {
	request := &tap.Request
	if verdict.Failure == protocol.TooOld { // a trace has no reason, but the first one may still hold (journal/bugs/N314)
		if _, receipt := m.unsafeState.Preview(request, 0); m.bindsOnlyTheAttempt(request, receipt.Failure) {
			verdict.Failure = receipt.Failure
		}
	}
	if verdict.Failure == protocol.AlreadyUsed && m.failedWithNoPassage(request, id) {
		verdict.Failure = protocol.Declined
	}
	switch failure := verdict.Failure; {
	case failure == protocol.Declined && m.isUnpaid(request): // a rebase has undone the decline, so only gates refuse it
		verdict = LeftToTheQueue(tap.Purpose)
		verdict.UnlessFinal = protocol.Declined
	case m.isUnfinalDecline(request, failure):
		verdict.UnlessForced = Unbound{Purpose: tap.Purpose, Unposted: true}
	case failure != protocol.Expired && !m.bindsOnlyTheAttempt(request, failure):
	case m.isOutdated(request, id, failure):
		return m.answerUsed(tap, id)
	case failure != protocol.Expired:
		verdict.UnlessForced = Unbound{Request: TagOf(id), Purpose: tap.Purpose}
	case request.Expiry > m.queueFinalThrough(), m.isProvisional(m.dropped.Get(id)): // a reorg may mine its abandoned batch
		return Verdict{Failure: protocol.OutcomeUnknown}
	}
	return verdict
}

// failedWithNoPassage reports whether a try is dropped for certain and declined, and no attempt ever admitted it.
func (m *Machine) failedWithNoPassage(request *protocol.Request, id protocol.Hash) bool {
	dropped := m.dropped.Get(id)
	return dropped.failure != "" && dropped.admittedBy == noAttempt && !m.isProvisional(dropped) && m.whyUsed(request) == protocol.Declined
}

// isOutdated reports whether a refusal is remembered from before the request's nonce was used, as by the queue.
// A declined attempt keeps its answer if it is known that another attempt paid.
func (m *Machine) isOutdated(request *protocol.Request, id protocol.Hash, failure protocol.Code) bool {
	if m.whyUsed(request) != protocol.NonceUsed {
		return false
	}
	entry, paid := m.executed.find(id)
	if !paid || failure == protocol.Expired || failure == protocol.TooOld {
		return true
	}
	i := countForcedBelow(m.forced, entry.position)
	return i < len(m.forced) && m.forced[i].id == id
}

// LeftToTheQueue answers a tap that no gate will execute, and that the queue may pay. What the queue pays opens
// no gate, so an admit's outcome is known. If it were called unknown, the rider would pass at the agency's risk.
func LeftToTheQueue(purpose Purpose) Verdict {
	if purpose == Admit {
		return Verdict{Failure: protocol.Busy}
	}
	return Verdict{Failure: protocol.OutcomeUnknown}
}

// Unbound is a tap whose refusal does not bind the queue, or not yet. The zero value is none.
type Unbound struct {
	Request Tag // if no batch can record it. It must not be told while some fork's queue may have this request
	Purpose Purpose
	// Unposted says that a batch records it which may not be final. It must not be told while none can be posted.
	Unposted bool
}

func (m *Machine) isUnfinalDecline(request *protocol.Request, failure protocol.Code) bool {
	if !m.isTry(request) || failure != protocol.InsufficientFunds && failure != protocol.BelowFee && failure != protocol.Declined {
		return false
	}
	return len(m.openFailed.tries) > 0 || slices.ContainsFunc(m.unfinalized, func(b batch) bool { return len(b.failed.tries) > 0 })
}

// Tag is part of a request's ID, and is never 0. Two requests that share one can only have a refusal withheld.
type Tag uint64

// TagOf returns that of an ID.
func TagOf(id protocol.Hash) Tag { return Tag(binary.BigEndian.Uint64(id[:]) | 1) }

func (m *Machine) bindsOnlyTheAttempt(request *protocol.Request, failure protocol.Code) bool {
	switch failure {
	case protocol.UnknownPayee, protocol.TooOld:
		return true
	case protocol.InsufficientFunds, protocol.BelowFee, protocol.UnknownAccount:
		return !m.isTry(request)
	case protocol.NonceUsed:
		return m.isUnpaid(request) // a rebase has dropped the rival
	}
	return false
}

// answerUsed answers a tap whose nonce is used, by its own request or another.
func (m *Machine) answerUsed(tap *Tap, id protocol.Hash) Verdict {
	entry, paid := m.executed.find(id)
	switch {
	case paid && (tap.Purpose == Collect || entry.admittedBy == tap.Attempt):
		return Verdict{Position: entry.position}
	case paid:
		return Verdict{Failure: protocol.AlreadyUsed}
	case tap.Purpose == Admit:
		return m.admitAgain(tap, id)
	}
	return Verdict{Failure: protocol.NonceUsed} // the gateway asks a follower by which
}

// queueFinalThrough returns the height up to which every entry that any fork has or can get has run in a final batch.
// The clock is 64 blocks below the tip, so no reorg adds an entry below it. But a rebase runs again those that are not final.
func (m *Machine) queueFinalThrough() protocol.Height {
	final := m.openedAt
	if len(m.unfinalized) > 0 {
		final = m.unfinalized[0].start
	}
	if now := m.queuePlace(); now.processed == final.processed {
		return now.clock
	}
	return final.clock
}
