package legacy

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

// Of all the admits of one payment, at most one attempt is confirmed (P11). From the time that
// a payment first takes effect, one of these holds, and each says which attempt that is:
//
//   - it is in Machine.executed, with the attempt;
//   - a rebase has undone it and not yet reached it. It is in rebase.before, and no tap is answered;
//   - a rebase dropped it, or left it out as in doubt. It is in Machine.dropped, with the attempt;
//   - it is final. Its nonce is used for ever, and the attempt is in its posted batch, or in Machine.attempts, or both.
//
// The attempts are in the replicated log and in snapshots, and in batches, encrypted. After a loss of the disks,
// a payment that may be that old opens a gate only for the attempt that one of those has: see losses.
// The reasons are in journal/decisions/075.

// admit confirms a payment only to the attempt that executes it, or did.
func (m *Machine) admit(tap *Tap, id protocol.Hash, now protocol.Height) Verdict {
	dropped := m.dropped.Get(id)
	if dropped.failure != "" && dropped.admittedBy != tap.Attempt {
		// It could be executed again, but it has had its passage, or its bytes have been posted.
		return Verdict{Failure: protocol.AlreadyUsed}
	}
	entry, failure := m.execute(&tap.Request, id, tap.Attempt, now)
	switch {
	case failure == protocol.NonceUsed:
		return m.admitAgain(tap, id)
	case failure != "":
		return Verdict{Failure: failure}
	case entry.admittedBy != tap.Attempt:
		return Verdict{Failure: protocol.AlreadyUsed}
	}
	return Verdict{Position: entry.position}
}

// admitAgain answers an admit whose nonce is used, by a request that may be final.
func (m *Machine) admitAgain(tap *Tap, id protocol.Hash) Verdict {
	position, found := m.findPassage(tap, id)
	if found {
		return Verdict{Position: position}
	}
	dropped := m.dropped.Get(id)
	if dropped.failure != "" && dropped.admittedBy == tap.Attempt && m.forgotten > 0 {
		// This is its attempt, and it may lie inside a checkpoint. The gateway asks a follower.
		return Verdict{Failure: protocol.NonceUsed}
	}
	return m.spent(tap, id)
}

// findPassage returns where a payment took effect, if the machine knows that this attempt admitted it.
func (m *Machine) findPassage(tap *Tap, id protocol.Hash) (protocol.Position, bool) {
	if entry, found := m.executed.find(id); found && entry.admittedBy == tap.Attempt && m.level > level1 {
		return entry.position, true
	}
	return m.attempts.find(fingerprintOf(id, tap.Attempt))
}

// spent answers an admit that has no passage. One that may have had a forgotten
// passage is looked for in the posted batches, so the count of passages limits no promise.
func (m *Machine) spent(tap *Tap, id protocol.Hash) Verdict {
	if expiry := tap.Request.Expiry; !mayBeAskedFor(expiry, m.highest) || !m.attempts.mayHaveForgotten(expiry) {
		return Verdict{Failure: protocol.Spent}
	}
	return m.unlessPosted(protocol.Spent, tap, id)
}

// lastExpiry is the highest of any request that can have been admitted so far.
func (m *Machine) lastExpiry() protocol.Height {
	return max(m.highest, m.seen.Height) + protocol.MaxTapLifetime
}

// unlessPosted is a failure that a gateway checks against the attempt in the payment's batch.
func (m *Machine) unlessPosted(failure protocol.Code, tap *Tap, id protocol.Hash) Verdict {
	signer := m.keyring.Find(m.key)
	if signer == nil {
		return Verdict{Failure: protocol.OutcomeUnknown}
	}
	return Verdict{
		Failure:             failure,
		ConfirmIfPostedWith: signer.EncryptAttempt(id, tap.Attempt),
		doubted:             attempt{request: id, number: tap.Attempt},
		formerKeys:          m.attempts.formerKeysOf(tap.Request.Expiry),
	}
}

// admitInDoubt answers an admit whose payment may be older than a loss of the disks. That
// may have opened another gate, or this attempt may have been declined, or have paid.
func (m *Machine) admitInDoubt(tap *Tap, id protocol.Hash) Verdict {
	position, found := m.findPassage(tap, id)
	if found {
		return Verdict{Position: position}
	}
	if m.mayBeFinal(&tap.Request, id) { // inside a checkpoint, which has no attempts
		return m.unlessPosted(protocol.OutcomeUnknown, tap, id)
	}
	return Verdict{Failure: protocol.OutcomeUnknown}
}

func (m *Machine) mayBeFinal(request *protocol.Request, id protocol.Hash) bool {
	account, open := m.unsafeState.Find(&request.From)
	if !open || m.hasFreshNonce(account, request) {
		return false
	}
	_, unfinalized := m.executed.find(id)
	return !unfinalized
}

// earlierAdmission returns the attempt that admitted a request before a rebase
// undid it, or noAttempt. It takes what Machine.dropped holds for the request.
func (m *Machine) earlierAdmission(id protocol.Hash, dropped drop) uint64 {
	if dropped.admittedBy != noAttempt || m.rebase == nil {
		return dropped.admittedBy
	}
	return m.rebase.before.admittedBy(id)
}
