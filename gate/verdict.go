package gate

import "github.com/kestrel-transit/kestrel/protocol"

// The reasons for staying shut that are a gate's own. It also gives those of package protocol.
const (
	WrongPayee   protocol.Code = "wrong_payee"
	WrongFare    protocol.Code = "wrong_fare"
	StaleCode    protocol.Code = "stale_code"
	OutOfOrder   protocol.Code = "out_of_order"  // the journal cannot be written, the barrier is stuck, or the gate is stopping
	Closed       protocol.Code = "closed"        // by the control room
	Revoked      protocol.Code = "revoked"       // likewise
	NoCompanions protocol.Code = "no_companions" // its barrier cannot let so many through
	NoPass       protocol.Code = "no_pass"       // this and the rest are given only when there is no verdict
	NoStanding   protocol.Code = "no_standing"
	ShortTicket  protocol.Code = "short_ticket"
	KeyLimit     protocol.Code = "key_limit"
	GateLimit    protocol.Code = "gate_limit"
)

// Verdict is what a gate does about one code.
type Verdict struct {
	Open    bool          `json:"open"`
	AtRisk  bool          `json:"atRisk"`         // it opens, though the operator has not confirmed the fare
	Code    protocol.Code `json:"code,omitempty"` // why it stays shut
	Message string        `json:"message"`        // for the rider
	ID      protocol.Hash `json:"id,omitzero"`    // of the payment, if the code passed the gate's own checks
	// Opening is what the barrier acknowledges. It is 0 if the gate stays shut, or has charged nothing.
	Opening    OpeningID `json:"opening,omitzero"`
	Companions uint8     `json:"companions,omitempty"` // who go through with her
	Permitted  bool      `json:"permitted,omitempty"`  // it opens on her permit, and has charged nothing
}

// opens is the verdict of the tap's own opening, if it has one.
func (t *tap) opens(atRisk bool) Verdict {
	return opening{id: t.ID, name: t.Opening, companions: t.Companions, isPermitted: t.Permit != ""}.verdict(atRisk)
}

func (o opening) verdict(atRisk bool) Verdict {
	return Verdict{Open: true, AtRisk: atRisk, Message: "Go through.", ID: o.id, Opening: o.name, Companions: o.companions, Permitted: o.isPermitted}
}

func staysShut(id protocol.Hash, code protocol.Code) Verdict {
	return Verdict{Code: code, Message: advice(code), ID: id}
}

func advice(code protocol.Code) string {
	switch code {
	case protocol.Malformed, protocol.TooLarge, protocol.WrongKind, protocol.BadSignature, protocol.BadPayerProof:
		return "That is not a ride code. Show the wallet's Ride screen."
	case protocol.WrongChain, WrongPayee:
		return "That code is for another network."
	case WrongFare:
		return "That is not the fare. Open the wallet with a signal."
	case StaleCode:
		return "That code is out of date. Check the phone's clock."
	case protocol.AlreadyUsed, protocol.Spent:
		return "That code has been used."
	case protocol.InsufficientFunds, protocol.UnknownAccount, protocol.BacklogFull: // the last only for a try that would be declined
		return "Top up first."
	case protocol.Declined:
		return "That code was declined. Top up, and say so in the wallet."
	case protocol.TooEarly:
		return "That ticket is not valid yet. Wait for a first top-up to arrive, or check the phone's clock."
	case protocol.Expired, protocol.TooOld, ShortTicket:
		return "That ticket is not valid now. Check the phone's clock, and make a new one."
	case protocol.OutcomeUnknown:
		return "That code may have been used. Open the wallet with a signal, and start a new ride."
	case protocol.Busy:
		return "One moment."
	case NoPass:
		return "The network is down, and this wallet has no pass yet. Open it with a signal, and try again."
	case NoStanding:
		return "The network is down, and this account cannot pay later. The wallet says why."
	case KeyLimit:
		return "The network is down, and this account has had all of today's rides that can be paid later."
	case NoCompanions:
		return "This gate cannot let so many through on one code. Use a wide gate, or show a code for each."
	case Closed:
		return "This gate is closed."
	case Revoked:
		return "This phone has been reported lost or stolen. Ask the staff for help."
	case GateLimit, OutOfOrder:
		return "Use another gate."
	default:
		return "Ask the staff for help."
	}
}
