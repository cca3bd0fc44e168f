package rollup

import "github.com/kestrel-transit/kestrel/protocol"

// Float returns the money that backs covered payments. It is 0 until a deposit has opened the float's account.
func (s *State) Float() protocol.Amount {
	float, open := s.Find(&protocol.FloatKey)
	if !open {
		return 0
	}
	return s.Balance(float)
}

func (s *State) isFloat(i protocol.AccountIndex) bool { return *s.keys.Key(i) == protocol.FloatKey }

// mayCover reports whether a payment that has failed so is the float's to pay. It is for every failure
// that a forced request or a delay can cause, or else a payer could keep her money and the payee's too.
func (s *State) mayCover(op *protocol.Op, failure protocol.Code) bool {
	switch failure {
	case protocol.NonceUsed, protocol.Declined, protocol.Expired, protocol.InsufficientFunds:
		return op.Mode == protocol.Covered && op.Amount <= s.Float()
	}
	return false
}

// cover has the float pay a payment. Its order closes, so that the payer is not charged for it as well.
func (s *State) cover(op *protocol.Op, receipt *Receipt) {
	time := s.batchClock
	float, _ := s.Find(&protocol.FloatKey)
	last := op.Nonce.Order().Try(protocol.Tries - 1)
	if s.accounts.Unused(op.From, last) {
		s.accounts.Spend(op.From, last, 0, time, s.widths(time))
	}
	s.accounts.Take(float, op.Amount, s.widths(time))
	s.accounts.Credit(op.To, op.Amount)
	receipt.UsedTry = false
	receipt.Covered = true
	receipt.Moved = op.Amount
	receipt.Payee = op.To
}

// PreviewDraw is Preview for a payment from the float, which needs no signature. It is protocol.TooEarly before version 5.
func (s *State) PreviewDraw(to protocol.Key, amount protocol.Amount, nonce protocol.Nonce, expiry protocol.Height) (op protocol.Op, receipt Receipt) {
	receipt = Receipt{Position: s.position, Failure: protocol.TooEarly}
	if s.OnVersion5() {
		r := protocol.Request{Kind: protocol.KindPay, From: protocol.FloatKey, To: to, Amount: amount, Nonce: nonce, Expiry: expiry}
		s.preview(Parties{}, &r, 0, &op, &receipt)
		op.Mode = protocol.Draw
	}
	return op, receipt
}
