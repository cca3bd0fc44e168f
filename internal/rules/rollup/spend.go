package rollup

import (
	"cmp"

	"github.com/kestrel-transit/kestrel/protocol"
)

// operation sets op to a payment or burn, as far as the accounts that it names are open, and says which is not.
func (s *State) operation(parties Parties, r *protocol.Request, op *protocol.Op) (unknown protocol.Code) {
	*op = r.Op()
	var open bool
	op.From, open = s.FindWith(parties.From, &r.From)
	if !open {
		return protocol.UnknownAccount
	}
	if r.Kind == protocol.KindBurn {
		return ""
	}
	op.To, open = s.FindWith(parties.To, &r.To)
	if !open {
		return protocol.UnknownPayee
	}
	return ""
}

// spendForced executes a payment or burn from the queue. Its time is its own height, so
// that no delay can make it expire.
func (s *State) spendForced(entry *protocol.Entry, receipt *Receipt) {
	var op protocol.Op
	unknown := s.operation(Parties{}, &entry.Request, &op)
	receipt.Failure = unknown
	if unknown == protocol.UnknownAccount {
		return
	}
	receipt.Sender = op.From
	expired := op.Expiry < entry.Height
	if unknown == "" {
		s.judge(&op, entry.Height, expired, receipt)
	} else if s.runsAsTry(&op, entry.Height) { // or anyone could have it charged once the payee opens
		receipt.Failure = cmp.Or(s.checkLive(&op, entry.Height, expired), unknown)
		receipt.UsedTry = receipt.Failure == unknown
	}
	s.carryOut(&op, entry.Height, entry.Request.Forced, receipt)
}

// spendPosted executes an authentic operation between open accounts.
func (s *State) spendPosted(op *protocol.Op, receipt *Receipt) {
	s.judgePosted(op, receipt)
	if s.mayCover(op, receipt.Failure) {
		s.cover(op, receipt)
	} else {
		s.carryOut(op, s.batchClock, false, receipt)
	}
}

func (s *State) judgePosted(op *protocol.Op, receipt *Receipt) {
	if op.Mode == protocol.Void {
		s.judgeVoid(op, receipt)
	} else {
		s.judge(op, s.batchClock, op.Expiry < s.batchClock, receipt)
	}
}

// judgeVoid reads no balance, so the try is dead afterwards whatever entries have gone first.
// A plain nonce has no later try to force, so voiding it would be a way to void a forced request.
func (s *State) judgeVoid(op *protocol.Op, receipt *Receipt) {
	if !op.Nonce.IsTry() {
		receipt.Failure = protocol.WrongKind
		return
	}
	receipt.Failure = s.checkLive(op, s.batchClock, op.Expiry < s.batchClock)
	if receipt.Failure == "" {
		receipt.Failure = op.Reason()
		receipt.UsedTry = true
		receipt.Voided = true
	}
}

func (s *State) runsAsTry(op *protocol.Op, time protocol.Height) bool {
	return op.Nonce.IsTry() && op.Nonce.InForce(time, s.ordersFrom)
}

// judge sets the Failure and UsedTry of an authentic payment or burn between open accounts.
func (s *State) judge(op *protocol.Op, time protocol.Height, expired bool, receipt *Receipt) {
	receipt.Failure = s.checkLive(op, time, expired)
	if receipt.Failure == "" {
		receipt.Failure = s.checkFunds(op)
		receipt.UsedTry = receipt.Failure != "" && op.Nonce.IsTry()
	}
}

// checkLive returns the failures that use no try. They rank before those of checkFunds: a burn of
// everything that is sent again finds the account empty, and must hear that its nonce was used.
func (s *State) checkLive(op *protocol.Op, time protocol.Height, expired bool) protocol.Code {
	if !op.Nonce.InForce(time, s.ordersFrom) {
		return protocol.Overflow
	}
	terms := protocol.Request{Kind: op.Kind, To: op.Recipient, Amount: op.Amount, Nonce: op.Nonce}
	fault := cmp.Or(terms.Check(), s.accounts.CheckNonce(op.From, op.Nonce))
	if fault == "" && expired {
		return protocol.Expired
	}
	return fault
}

func (s *State) checkFunds(op *protocol.Op) protocol.Code {
	switch amount := s.amount(op); {
	case amount > s.accounts.Balance(op.From) || amount == 0: // only "everything" of nothing gets here as 0
		return protocol.InsufficientFunds
	case op.Kind == protocol.KindBurn && amount < s.fees.Opening && op.Recipient != *s.keys.Key(op.From):
		return protocol.BelowFee // its claim might have to open a base account; the sender's own is always open
	}
	return ""
}

func (s *State) amount(op *protocol.Op) protocol.Amount {
	if op.Kind == protocol.KindBurn && op.Amount == protocol.Everything {
		return s.accounts.Balance(op.From)
	}
	return op.Amount
}

// carryOut does what a receipt says that a payment or burn was judged to do, and completes the receipt.
func (s *State) carryOut(op *protocol.Op, time protocol.Height, forced bool, receipt *Receipt) {
	if receipt.UsedTry {
		s.accounts.Decline(op.From, op.Nonce, time, s.widths(time))
	}
	if receipt.Failure != "" {
		return
	}
	if s.beforeSpend != nil {
		s.beforeSpend(*op)
	}
	receipt.Moved = s.amount(op)
	s.accounts.Spend(op.From, op.Nonce, receipt.Moved, time, s.widths(time))
	if op.Kind == protocol.KindPay {
		s.accounts.Credit(op.To, receipt.Moved)
		receipt.Payee = op.To
		return
	}
	request := s.Request(op)
	request.Forced = forced
	receipt.Burn = s.burn(protocol.Burn{
		Sender:    op.From,
		Recipient: op.Recipient,
		Amount:    receipt.Moved,
		Request:   request.ID(s.chain),
	})
}
