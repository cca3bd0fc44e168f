package gate

import (
	"github.com/kestrel-transit/kestrel/protocol"
)

// This file decides. It has no clock, I/O or state of its own.

const (
	// MinLife is how long a ticket must have left for a gate to open at risk. With blocks
	// of 2 s it is 14 hours: 12 for an outage, and two in which to settle.
	MinLife protocol.Height = 25_200
	// longestOutage is the part of that which an outage may have used up.
	longestOutage protocol.Height = 21_600
	// newsLag is how far the chain may be above a gate's count.
	newsLag protocol.Height = 16
)

// check reads a code, and returns why it is not one that its payer has signed, if it is not.
// It drops a pass or a permit that is not the payer's. Among the others those signatures cost little, and a rider who has waited is spared them.
func check(agency *Agency, text string) (RideCode, protocol.Code) {
	code, err := ParseRideCode(agency.Chain, text)
	payment := &code.Ticket.Request
	switch {
	case err != nil:
		return code, protocol.CodeOf(err)
	case payment.Kind != protocol.KindPay:
		return code, protocol.WrongKind
	case !isRecordable(payment):
		return code, WrongFare
	}
	verifier := protocol.NewVerifier(5)
	verifier.AddRequest(agency.Chain, payment)
	verifier.AddPayerProof(agency.Chain, payment, &code.Ticket.PayerProof)
	verifier.AddStatement(payment.From, protocol.TopicRide, code.statement(agency.Chain), code.Signature)
	if code.Pass != nil {
		verifier.AddStatement(agency.Key, protocol.TopicPass, passStatement(agency.Chain, payment.From, code.Pass.Account), code.Pass.Signature)
	}
	if code.Permit != nil {
		code.Permit.addTo(verifier, agency, payment.From)
	}
	valid := verifier.Verify()
	if code.Permit != nil && !valid[len(valid)-1] {
		code.Permit = nil
	}
	if code.Pass != nil && !valid[3] {
		code.Pass = nil
	}
	switch {
	case !valid[0]:
		return code, protocol.BadSignature
	case !valid[1]:
		return code, protocol.BadPayerProof
	case !valid[2]:
		return code, protocol.BadSignature
	}
	return code, ""
}

// past is what a gate has done for an order, by any of its tries.
type past struct {
	opened   bool     // it has decided to open
	unpassed *opening // that decision, unless a barrier or a page is known to have had it
	atRisk   bool     // the fare of that opening is not settled
	sent     bool     // it has kept an attempt of this ticket, which may have paid
}

// refusal is the one check of what has opened. It comes before any other way to open.
// Only an earlier attempt can open for a fare that has been refunded. The operator judges a new one, since the count of blocks may be ahead.
func (p past) refusal(payment *protocol.Request, height protocol.Height) protocol.Code {
	switch {
	case p.opened && p.unpassed == nil:
		return protocol.AlreadyUsed
	case p.sent && payment.Expiry < height, p.unpassed != nil && min(payment.Expiry, p.unpassed.expiry) < height:
		return protocol.Expired
	}
	return ""
}

// isTicketsFault reports whether an operator that is in good health would put a ticket off in this way. One that
// calls a ticket too early, though its account is open and by the clock the chain has reached its dates, has fallen behind.
func isTicketsFault(outcome error, payment *protocol.Request, hasPass bool, height protocol.Height) bool {
	isEarly := !hasPass || payment.Expiry > height+protocol.DefaultLifetime || isOrderAbove(payment, height+newsLag)
	return protocol.IsPutOff(outcome) || protocol.PutOffWith(outcome) == protocol.TooEarly && isEarly
}

func isOrderAbove(payment *protocol.Request, height protocol.Height) bool {
	return payment.Nonce.IsTry() && payment.Nonce.Order().Height() > height
}

// checkDates returns why a ticket's dates do not let it be paid later, if they do not. Of the
// height, some blocks are only counted by the clock. If the chain has stood still, so have the dates of riders' tickets.
func checkDates(payment *protocol.Request, height, counted protocol.Height) protocol.Code {
	switch {
	case payment.Expiry < height:
		return protocol.Expired
	case payment.Expiry-height < MinLife-min(counted, longestOutage):
		return ShortTicket
	case payment.Expiry-height > protocol.MaxTapLifetime, isOrderAbove(payment, height+protocol.OrderLead):
		return protocol.TooEarly
	}
	return ""
}

// risk is what a gate knows when it has no verdict on a code.
type risk struct {
	height      protocol.Height // by the gate's own clock
	counted     protocol.Height // the part of it since the last height that it heard of
	hasPass     bool            // that the agency signed for this payer
	standing    bool            // of that pass's account
	orderClosed bool            // the operator has told this gate that the order is used
	declined    bool            // it has refused this ticket here
	load                        // with her companions, and not herself
}

// refusal returns why the gate may not open at the agency's risk, or nothing if it may.
func (r risk) refusal(limits Limits, payment *protocol.Request) protocol.Code {
	switch badDates := checkDates(payment, r.height, r.counted); {
	case r.orderClosed:
		return protocol.AlreadyUsed
	case r.declined:
		return protocol.Declined
	case !r.hasPass:
		return NoPass
	case !r.standing:
		return NoStanding
	case badDates != "":
		return badDates
	case r.ofKey >= limits.KeyAtGate:
		return KeyLimit
	case r.ofGate >= limits.Gate, r.isFull:
		return GateLimit
	}
	return ""
}

// isVerdict reports whether an answer of the operator's is its last word on an attempt.
func isVerdict(answer protocol.Code) bool { return answer == "" || answer.Class() == protocol.Refused }
