package audit

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// debitFailures are those for which the float pays a covered payment.
var debitFailures = []protocol.Code{protocol.NonceUsed, protocol.Declined, protocol.Expired, protocol.InsufficientFunds}

// voidFaults takes a request's faults, and leaves those that keep a void from declining it.
func voidFaults(s spending, faults []protocol.Code) []protocol.Code {
	faults = slices.DeleteFunc(faults, func(fault protocol.Code) bool {
		isByKey := fault == protocol.UnknownPayee && s.reason == protocol.UnknownPayee
		return isByKey || fault == protocol.InsufficientFunds || fault == protocol.BelowFee
	})
	if !s.Nonce.IsTry() {
		faults = append(faults, protocol.WrongKind)
	}
	return faults
}

// mustCover reports whether the float has to pay a request that has failed so.
func (m *model) mustCover(s spending, failure protocol.Code) bool {
	if s.mode != protocol.Covered || !slices.Contains(debitFailures, failure) {
		return false
	}
	float, known := m.slots.Find(&protocol.FloatKey)
	return known && m.wallets[float].rollup >= s.Amount
}

// cover pays a request from the float, closes its order, and returns what it moved.
func (m *model) cover(s spending) protocol.Amount {
	if !m.isSpent(s.from, s.Nonce) {
		m.markSpent(s.from, s.Nonce)
	}
	m.wallets[m.slot(&protocol.FloatKey)].rollup -= s.Amount
	m.wallets[s.to].rollup += s.Amount
	return s.Amount
}
