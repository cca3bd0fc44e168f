package audit

import "github.com/kestrel-transit/kestrel/protocol"

// post moves base money for a transaction in a block, and reports whether the sender had it.
func (m *model) post(tx *protocol.Tx, height protocol.Height) bool {
	switch tx.Kind {
	case protocol.KindClaim:
		m.payOut(&tx.Claim.Burn)
	case protocol.KindAppointment:
		m.ordersFrom = min(m.ordersFrom, height+1)
	case protocol.KindDeposit, protocol.KindTransfer:
		return m.send(tx.Request, height)
	}
	return true
}

// send carries out a deposit or a transfer, if the sender can pay for it.
func (m *model) send(r *protocol.Request, height protocol.Height) bool {
	from := m.slot(&r.From)
	to := m.slot(&r.To)
	opensRollup := r.Kind == protocol.KindDeposit && !m.wallets[to].announced
	fee := m.fees.Flat
	if opensRollup || !m.wallets[to].onBase {
		fee += m.fees.Opening
	}
	funds := m.wallets[from].base
	if funds < r.Amount || funds-r.Amount < fee {
		return false
	}
	m.wallets[from].base -= r.Amount + fee
	m.wallets[m.collector].base += fee
	if r.Kind == protocol.KindTransfer {
		m.creditBase(to, r.Amount)
	}
	if opensRollup {
		m.creditBase(to, 0)
		m.wallets[to].announced = true
		m.wallets[to].turn = uint32(height)
	}
	return true
}

// payOut pays a claim. A recipient with no base account buys one out of the
// burn, and if there is no room for one the money goes back to the burner.
func (m *model) payOut(burn *protocol.Burn) {
	to := m.slot(&burn.Recipient)
	switch {
	case m.wallets[to].onBase:
		m.creditBase(to, burn.Amount)
	case m.baseRoom > 0:
		fee := min(m.fees.Opening, burn.Amount) // a smaller burn has been reported where it ran
		m.wallets[m.collector].base += fee
		m.creditBase(to, burn.Amount-fee)
	case int(burn.Sender) < len(m.opened): // and so has a claim of a burn that never was
		m.creditBase(m.opened[burn.Sender], burn.Amount)
	}
}

// creditBase pays into a base account, opening it if need be.
func (m *model) creditBase(slot uint32, amount protocol.Amount) {
	w := &m.wallets[slot]
	if !w.onBase {
		w.onBase = true
		m.baseRoom -= min(m.baseRoom, 1)
	}
	w.base += amount
}

// queueExit moves an account's turn to the block that took its exit, and returns
// every reason why that block should have refused it.
func (m *model) queueExit(exit *protocol.Request, block *protocol.Header) (faults []protocol.Code) {
	note := func(code protocol.Code, holds bool) {
		if holds {
			faults = append(faults, code)
		}
	}
	slot := m.slot(&exit.From)
	w := &m.wallets[slot]
	note(protocol.Malformed, exit.To != exit.From || exit.Amount != 0 || exit.Nonce != 0 || exit.Expiry < protocol.ExitLifetime)
	note(protocol.UnknownAccount, !w.announced)
	note(protocol.Expired, block.Height > exit.Expiry)
	note(protocol.NotYetValid, exit.SignedAt() >= block.Height)
	note(protocol.ExitPending, protocol.Height(w.lastExit) > block.Settled.Clock)
	note(protocol.TurnPassed, protocol.Height(w.turn) > exit.SignedAt())
	w.turn = uint32(block.Height)
	w.lastExit = uint32(block.Height)
	return faults
}
