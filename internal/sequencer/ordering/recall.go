package ordering

import "github.com/kestrel-transit/kestrel/protocol"

// Recall answers taps for a leader that cannot rule out that a fallback has run entries which the machine has
// not. It changes nothing. An attempt that has been judged keeps its answer, and any other is protocol.Unavailable.
func (m *Machine) Recall(taps []Tap) Verdicts {
	verdicts := make([]Verdict, len(taps))
	for i := range taps {
		tap := &taps[i]
		id := tap.Request.ID(m.genesis.Chain)
		verdicts[i] = m.lasting(tap, id, m.recall(tap, id))
		if m.attempts.failure() != nil {
			verdicts[i] = Verdict{Failure: protocol.OutcomeUnknown}
		}
	}
	return Verdicts{Each: verdicts, ForgottenBelow: m.forgotten}
}

func (m *Machine) recall(tap *Tap, id protocol.Hash) Verdict {
	verdict, declined := m.declineAgain(tap, id)
	switch {
	case declined:
		return verdict
	case tap.Request.Check() != "":
		return Verdict{Failure: tap.Request.Check()}
	case m.mayRevive(tap, id):
		return Verdict{Failure: protocol.OutcomeUnknown}
	case tap.Purpose == Admit:
		return m.recallAdmit(tap, id)
	}
	entry, paid := m.executed.find(id)
	if paid {
		return Verdict{Position: entry.position}
	}
	// Whatever the machine knows, the queue may have paid it since.
	return Verdict{Failure: protocol.Unavailable, UnlessFinal: m.recallUnpaid(&tap.Request)}
}

// recallUnpaid answers for a request that the machine does not know as paid. A fallback may have
// gone ahead of any decline that is not final.
func (m *Machine) recallUnpaid(request *protocol.Request) protocol.Code {
	switch used := m.whyUsed(request); {
	case used == "":
		return protocol.Unavailable
	case used == protocol.Declined && !m.isUnpaid(request) && m.Progress(m.final).UnpostedDeclines == 0:
		return protocol.Declined
	}
	return protocol.OutcomeUnknown
}

func (m *Machine) recallAdmit(tap *Tap, id protocol.Hash) Verdict {
	if m.mayHaveLost(tap.Request.Expiry) {
		return m.admitInDoubt(tap, id)
	}
	entry, paid := m.executed.find(id)
	dropped := m.dropped.Get(id)
	used := m.whyUsed(&tap.Request)
	switch {
	case paid && entry.admittedBy == tap.Attempt:
		return Verdict{Position: entry.position}
	case paid, dropped.failure != "" && dropped.admittedBy != tap.Attempt:
		return Verdict{Failure: protocol.AlreadyUsed}
	case used == protocol.NonceUsed:
		return m.admitAgain(tap, id)
	case m.matchesTrace(&tap.Request, attempt{request: id, number: tap.Attempt}):
		return Verdict{Failure: protocol.TooOld}
	}
	return Verdict{Failure: m.recallUnpaid(&tap.Request)}
}

// whyUsed returns protocol.NonceUsed, or protocol.Declined for a try that has failed, or nothing if the nonce is fresh.
func (m *Machine) whyUsed(request *protocol.Request) protocol.Code {
	account, open := m.unsafeState.Find(&request.From)
	if !open {
		return ""
	}
	used := m.unsafeState.CheckNonce(account, request.Nonce)
	if used == "" && m.withheld.covers(request) {
		return protocol.Declined
	}
	return used
}
