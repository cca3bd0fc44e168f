package ordering

import "github.com/kestrel-transit/kestrel/protocol"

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
	switch verdict.Failure {
	case protocol.Expired, protocol.TooOld:
		// These may be remembered from before the queue ran the same bytes.
		if m.whyUsed(&tap.Request) == protocol.NonceUsed {
			return m.answerUsed(tap, id)
		}
		if verdict.Failure == protocol.Expired && !m.isQueueFinalThrough(tap.Request.Expiry) {
			return Verdict{Failure: protocol.OutcomeUnknown}
		}
	case protocol.Declined:
		if m.isUnpaid(&tap.Request) { // a rebase has undone the decline, so only gates refuse it
			return Verdict{Failure: protocol.OutcomeUnknown}
		}
	}
	return verdict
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

// isQueueFinalThrough reports whether every entry that any fork has or can get, up to a height, has run in a final batch.
// The clock is 64 blocks below the tip, so no reorg adds an entry below it. But a rebase runs again those that are not final.
func (m *Machine) isQueueFinalThrough(height protocol.Height) bool {
	final := m.openedAt
	if len(m.unfinalized) > 0 {
		final = m.unfinalized[0].start
	}
	now := m.queuePlace()
	return height <= final.clock || height <= now.clock && now.processed == final.processed
}
