package gate

import (
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// This file decides. It has no clock, I/O or state of its own.

const (
	// MinLife is how long a ticket must have left for a gate to open at risk. With blocks
	// of 2 s it is 14 hours: 12 for an outage, and two in which to settle.
	MinLife protocol.Height = 25_200
	// maxLife is the most that the operator lets a tap have left.
	maxLife = protocol.ExitLifetime + protocol.MaxReorgDepth
)

// check reads a code, and makes the checks that every code must pass. It returns why it fails, if it does.
// It drops a pass that is not the payer's. Among the others that signature costs little, and a rider who has waited is spared it.
func check(agency *Agency, text string, now time.Time) (RideCode, protocol.Code) {
	code, err := ParseRideCode(agency.Chain, text)
	payment := &code.Ticket.Request
	switch {
	case err != nil:
		return code, protocol.CodeOf(err)
	case payment.Kind != protocol.KindPay:
		return code, protocol.WrongKind
	case payment.To != agency.Payee:
		return code, WrongPayee
	case payment.Amount != agency.Fare:
		return code, WrongFare
	}
	verifier := protocol.NewVerifier(4)
	verifier.AddRequest(agency.Chain, payment)
	verifier.AddPayerProof(agency.Chain, payment, &code.Ticket.PayerProof)
	verifier.AddStatement(payment.From, protocol.TopicRide, code.statement(agency.Chain), code.Signature)
	if code.Pass != nil {
		verifier.AddStatement(agency.Key, protocol.TopicPass, passStatement(agency.Chain, payment.From, code.Pass.Account), code.Pass.Signature)
	}
	valid := verifier.Verify()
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
	case now.Sub(code.Time).Abs() > MaxCodeAge:
		return code, StaleCode
	}
	return code, ""
}

// risk is what a gate knows when it has no verdict on a code.
type risk struct {
	height    protocol.Height // by the gate's own clock
	hasPass   bool            // that the agency signed for this payer
	standing  bool            // of that pass's account
	orderUsed bool            // some try of the order has opened this gate
	ofKey     int             // the payer's fares that this gate has yet to settle
	ofGate    int             // everyone's
}

// refusal returns why the gate may not open at the agency's risk, or nothing if it may.
func (r risk) refusal(limits Limits, payment *protocol.Request) protocol.Code {
	orderIsAhead := payment.Nonce.IsTry() && payment.Nonce.Order().Height() > r.height+protocol.OrderLead
	switch {
	case r.orderUsed:
		return protocol.AlreadyUsed
	case !r.hasPass:
		return NoPass
	case !r.standing:
		return NoStanding
	case payment.Expiry < r.height:
		return protocol.Expired
	case payment.Expiry-r.height < MinLife:
		return ShortTicket
	case payment.Expiry-r.height > maxLife, orderIsAhead:
		return protocol.TooEarly
	case r.ofKey >= limits.KeyAtGate:
		return KeyLimit
	case r.ofGate >= limits.Gate:
		return GateLimit
	}
	return ""
}

// isVerdict reports whether an answer of the operator's is its last word on an attempt.
func isVerdict(answer protocol.Code) bool { return answer == "" || answer.Class() == protocol.Refused }
