package legacy

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

// Verdict is the answer to one request.
type Verdict struct {
	Position protocol.Position
	Failure  protocol.Code // empty if it is confirmed
	// ConfirmIfPostedWith may come with protocol.OutcomeUnknown or protocol.Spent. The admit is
	// the one that paid if its payment is final, and has this in its batch.
	ConfirmIfPostedWith protocol.EncryptedAttempt
	// UnlessFinal may come with protocol.Unavailable. It is the answer to a collect that a follower does not have as final.
	// With protocol.OutcomeUnknown, protocol.Declined stands for protocol.ErrWithheld.
	UnlessFinal protocol.Code

	doubted    attempt // the admit, if it has a ConfirmIfPostedWith
	formerKeys string  // under which it may have been posted
}

// Verdicts are the answers to a group of requests.
type Verdicts struct {
	Each []Verdict
	// A request that got protocol.NonceUsed or protocol.TooEarly may be one that
	// took effect below this position, sent again.
	ForgottenBelow protocol.Position
}

// order executes requests, and keeps for posting those that succeed or use a try.
func (m *Machine) order(p *Prepared) Verdicts {
	if m.level > level1 {
		m.highest = max(m.highest, p.now)
		m.attempts.tend(m.lastExpiry())
	}
	verdicts := make([]Verdict, len(p.taps))
	m.withEach(p.facts, func(i int) { verdicts[i] = m.decide(&p.taps[i], p.facts[i].id, p.now, p.kind) })
	return Verdicts{Each: verdicts, ForgottenBelow: m.forgotten}
}

// decide answers one tap, and gives a copy of a declined one the same answer.
func (m *Machine) decide(tap *Tap, id protocol.Hash, now protocol.Height, kind byte) Verdict {
	try := m.isTry(&tap.Request)
	if try {
		now = m.highest // so that what has expired stays so under a leader that is a block behind
	}
	mayBePaid := kind == kindTapsOutOfDate && tap.Purpose == Collect // by a fallback (journal/bugs/N473)
	this := attempt{request: id, number: tap.Attempt}
	verdict, declined := m.declineAgain(tap, id)
	switch {
	case declined:
		return verdict
	case tap.Request.Expiry > now+protocol.MaxTapLifetime:
		return m.answerEarly(tap, id)
	case tap.Purpose == Admit && m.mayHaveLost(tap.Request.Expiry):
		return m.admitInDoubt(tap, id)
	case tap.Purpose == Collect && m.mayHaveDeclined(tap):
		return Verdict{Failure: protocol.OutcomeUnknown}
	case m.matchesTrace(&tap.Request, this), m.mayRepeatUndone(tap, id):
		if mayBePaid {
			return Verdict{Failure: protocol.Unavailable}
		}
		return Verdict{Failure: protocol.TooOld} // as are its copies, until it expires
	}
	if try {
		if failure := m.holdBack(tap, id, now, kind == kindTapsCrowded); failure != "" {
			return Verdict{Failure: failure}
		}
	}
	position := m.unsafeState.Position()
	live, mustWait := m.checkGaps(tap, now)
	switch {
	case mustWait:
		return Verdict{Failure: protocol.Busy}
	case tap.Purpose == Admit:
		verdict = m.admit(tap, id, now)
	case tap.Request.Kind == protocol.KindBurn:
		verdict = m.collectBurn(&tap.Request, id, now)
	default:
		verdict = m.collect(&tap.Request, id, now)
	}
	for _, gap := range live {
		if m.unsafeState.Position() > position { // it ran
			m.liveGaps.Set(gap.gapEnd, gap.date)
		}
	}
	if m.mustRemember(&tap.Request, id, verdict.Failure) {
		if mayBePaid {
			return Verdict{Failure: protocol.Unavailable} // it is no verdict, so its copies are judged afresh
		}
		refused := refusal{failure: verdict.Failure, sender: tap.Request.From, nonce: tap.Request.Nonce, expiry: tap.Request.Expiry}
		for _, forgotten := range m.declined.add(this, refused) {
			m.leaveTrace(forgotten)
		}
	}
	return verdict
}

// declineAgain answers a copy of an attempt whose refusal is on record.
func (m *Machine) declineAgain(tap *Tap, id protocol.Hash) (_ Verdict, found bool) {
	declined := m.declined.get(&tap.Request.From, attempt{request: id, number: tap.Attempt})
	switch {
	case declined == protocol.NonceUsed && tap.Purpose == Admit && m.mayHaveLost(tap.Request.Expiry):
		return m.admitInDoubt(tap, id), true // a collect had this number
	case declined == protocol.NonceUsed && tap.Purpose == Admit:
		// A collect had this number. A gateway would take its answer to a follower, and confirm any final payment.
		return m.admitAgain(tap, id), true
	case declined == protocol.Spent && tap.Purpose == Admit:
		return m.spent(tap, id), true
	case declined == protocol.Spent:
		// An admit had this number. Its answer does not say whether the payment was made, and a collect's must.
		entry, paid := m.executed.find(id)
		if !paid {
			return Verdict{Failure: protocol.NonceUsed}, true
		}
		return Verdict{Position: entry.position}, true
	}
	return Verdict{Failure: declined}, declined != ""
}

// answerEarly neither executes nor declines a tap that has too long to live. So an expiry bounds when either can have
// happened, which traces and losses go by. Nothing need be remembered: the same bytes are judged once they are within the limit.
func (m *Machine) answerEarly(tap *Tap, id protocol.Hash) Verdict {
	entry, paid := m.executed.find(id) // by the queue, or under a leader that had heard of a later block
	if paid && tap.Purpose == Collect {
		return Verdict{Position: entry.position}
	}
	return Verdict{Failure: protocol.TooEarly}
}

// mustRemember reports whether a copy of a refused tap could take effect, if it were judged afresh.
// It names the exceptions, so that a new refusal is remembered unless someone shows that it need not be.
func (m *Machine) mustRemember(request *protocol.Request, id protocol.Hash, failure protocol.Code) bool {
	switch failure {
	case "", protocol.QuotaExceeded, protocol.TooEarly: // none is a refusal
		return false
	case protocol.BadKey, protocol.ZeroAmount, protocol.Overflow:
		return false // these follow from the bytes alone
	case protocol.InsufficientFunds, protocol.BelowFee, protocol.Declined, protocol.UnknownAccount, protocol.Expired:
		// A try has been used, or the deposit that opens its account will close its order, or its time has run out.
		// A plain request may not even stay expired, for a new leader may be a block behind the old.
		return !m.isTry(request)
	case protocol.AlreadyUsed:
		return false // the payment keeps the attempt that it had, through any rebase
	case protocol.NonceUsed, protocol.Spent:
		// A rebase frees the nonce if it drops the request that used it. But if this is
		// the one that was dropped, it was confirmed, and a reorg may yet bring it back.
		return m.dropped.Get(id).failure == ""
	}
	return true
}

// collect confirms a request that takes effect now, or has done so before.
func (m *Machine) collect(request *protocol.Request, id protocol.Hash, now protocol.Height) Verdict {
	entry, failure := m.execute(request, id, noAttempt, now)
	return Verdict{Position: entry.position, Failure: failure}
}

// execute returns the entry of a request that takes effect now, or has done so and is not yet final.
func (m *Machine) execute(request *protocol.Request, id protocol.Hash, admittedBy uint64, now protocol.Height) (applied, protocol.Code) {
	op, receipt := m.unsafeState.OfferBetween(m.partiesOf(request), request, now)
	if receipt.Failure == "" {
		entry := m.remember(applied{id: id, position: receipt.Position, admittedBy: admittedBy})
		if entry.admittedBy != noAttempt {
			op.Attempt = m.encryptAttempt(id, entry.admittedBy)
		}
		m.notePassage(entry, op.Attempt != 0)
		m.add(&op)
		return entry, ""
	}
	if receipt.UsedTry {
		m.addFailed(&op, receipt.Failure)
	}
	if receipt.Failure == protocol.NonceUsed {
		entry, found := m.executed.find(id)
		if found { // by this very request
			return entry, ""
		}
	}
	return applied{}, receipt.Failure
}
