package purchase

import (
	"cmp"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

const lastTry = protocol.Tries - 1

// spending are the refusals that the same bytes would always get again.
var spending = []protocol.Code{protocol.Declined, protocol.Expired, protocol.TooOld, protocol.WrongKind}

// Step returns the purchase after an event, and what to do next. It leaves its arguments as they were.
func Step(p Purchase, e Event) (Purchase, Action) {
	action := Rest
	switch {
	case e.Type == Press:
		action = p.press(e)
	case e.Type == SeenPaid:
		p.seePaid(e.Payment, e.Final)
	case p.State.IsSettled():
	case e.Type == Answer:
		action = p.answer(e.Sent, e.Code)
	case e.Type == SeenOpen:
		action = p.seeOpen(e)
	case e.Type == SeenMissing:
		action = p.seeMissing(e.Sent)
	case e.Type == SeenForgotten:
		p.State = Forgotten
		p.Code = ""
		p.Payment = nil
	}
	return p, action
}

func (s State) is(states ...State) bool { return slices.Contains(states, s) }

// Newest returns the try to send, of a purchase that has one.
func (p *Purchase) Newest() Try { return p.Tries[len(p.Tries)-1] }

// GoesToBase reports whether the newest try is for the base chain, and not the operator.
func (p *Purchase) GoesToBase() bool { return p.Newest().Forced || !p.Kind.OnRollup() }

func (p *Purchase) press(e Event) Action {
	holder := p.Terms // what the order has gone to, if it has
	if p.Payment != nil {
		holder = p.Payment.Terms
	}
	isHeld := p.Payment != nil || p.State.IsAccepted()
	isOthers := isHeld && (e.Terms != p.Terms || p.State.is(Closed, Taken))
	switch {
	case e.Terms.Kind.OnRollup() != p.Kind.OnRollup():
		return WrongLayer
	case isOthers && holder.Kind == e.Terms.Kind && holder.To == e.Terms.To:
		return AlreadyPaid
	case isOthers:
		return OrderUsed
	case p.State.IsSettled(), p.State == Posted && len(p.Tries) == 0:
		return Rest
	case p.State.is(Included, Posted):
		return Send
	}

	action := Send
	if !p.canResend(e) {
		try := p.Next
		if len(p.Tries) > 0 {
			try = max(try, p.Newest().Try+1)
		}
		p.Tries = append(slices.Clip(p.Tries), Try{Try: min(try, lastTry), Forced: e.Forced, Expiry: e.Expiry})
		p.Terms = e.Terms
		action = Sign
	}
	p.Code = ""
	switch isIdle := p.State.is(New, Refused, Lapsed); {
	case e.HandOut && (isIdle || p.State == Issued):
		p.State = Issued
	case isIdle:
		p.State = Sending
	case p.State != Confirmed:
		p.State = Unanswered
	}
	return action
}

// canResend reports whether the newest try will do for a press. An order has few tries, so none is signed without need.
func (p *Purchase) canResend(e Event) bool {
	if len(p.Tries) == 0 || e.Terms != p.Terms || e.Forced != p.Newest().Forced {
		return false
	}
	if p.State == Confirmed && !e.Forced { // the operator confirms it again, however old it is
		return true
	}
	// Whoever asks for another ticket has had the last one refused, which the wallet did not hear.
	return !e.HandOut && p.State != Lapsed && p.Newest().Try >= p.Next && p.Newest().Expiry >= e.Height
}

func (p *Purchase) answer(sent int, code protocol.Code) Action {
	isNoVerdict := code != "" && code.Class() != protocol.Refused
	switch {
	case sent != len(p.Tries)-1 || p.Payment != nil || p.State == Lapsed: // more is known than this can tell
		return Look
	case code == "":
		p.State = Confirmed
		if p.GoesToBase() {
			p.State = Included
		}
		p.Code = ""
		return Rest
	case p.State == Included, p.State == Refused && isNoVerdict:
		return Rest
	}

	p.Code = code
	if slices.Contains(spending, code) {
		p.Next = max(p.Next, p.Newest().Try+1)
	}
	switch {
	case code == protocol.NonceUsed:
		p.State = Closed
		return Look
	case code == protocol.Declined:
		p.State = Refused
		if p.Newest().Try < lastTry {
			return Retry
		}
	case p.State == Sending && code.Class() == protocol.Unknown:
		p.State = Unanswered
	case p.State == Sending:
		p.State = Refused
	case isNoVerdict:
	case p.GoesToBase() && (p.Newest().Forced || p.State == Reverted || code == protocol.Expired):
		// A base node does not know what the operator has taken, and a reorg can mine what it refuses now.
	default:
		p.State = Refused
	}
	return Rest
}

func (p *Purchase) seePaid(payment *Payment, isFinal bool) {
	isOwn := payment.Terms == p.Terms
	if p.State.IsSettled() && (p.State != Paid || !isOwn || !isFinal || !payment.Returned) {
		return
	}
	p.Payment = payment
	p.Code = ""
	switch {
	case !isOwn && isFinal:
		p.State = Taken
	case !isOwn:
		p.State = Closed
	case !isFinal:
		p.State = Posted
	case payment.Returned:
		p.State = Returned
	case payment.Covered:
		p.State = Covered
	default:
		p.State = Paid
	}
}

func (p *Purchase) seeOpen(e Event) Action {
	if p.Payment != nil && e.Height < p.Payment.Height { // whoever says so is behind
		return Rest
	}
	undone := p.Payment
	p.Payment = nil
	p.Next = max(p.Next, e.Next)
	isLive := func(try Try) bool { return try.Expiry >= e.Clock }
	switch {
	case len(p.Tries) == 0:
		p.State = New
	case p.State == Lapsed || !slices.ContainsFunc(p.Tries, isLive):
		p.State = Lapsed
	case e.Next > p.Newest().Try:
		if p.State != Refused || e.Code != "" {
			p.Code = cmp.Or(e.Code, protocol.Declined)
		}
		p.State = Refused
	case p.State == Posted && undone.Newest:
		p.State = Reverted
		return Send
	case undone != nil:
		p.State = Unanswered
	}
	return Rest
}

// seeMissing puts back what a block has held, until that is refused. Nothing else is ever sent unless she asks.
func (p *Purchase) seeMissing(sent int) Action {
	isRefused := p.Code != "" && p.Code.Class() == protocol.Refused
	if sent != len(p.Tries)-1 || !p.State.is(Included, Reverted) || isRefused {
		return Rest
	}
	p.State = Reverted
	return Send
}
