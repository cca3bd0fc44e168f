//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// judgeOrders judges what gates were told of each order. The replay judges what the chain did with it.
func (t *tapCourt) judgeOrders() {
	for _, tries := range t.triesOf {
		var paid *Tap
		for _, signed := range tries {
			taps := t.tapsOf[signed.ID]
			for _, tap := range taps {
				if isDecline(tap.Code) {
					t.judgeDeclinedTry(signed, tap)
				}
			}
			i := slices.IndexFunc(taps, func(tap *Tap) bool { return tap.Code == "" })
			if i < 0 {
				continue
			}
			if paid != nil {
				t.check(orderIsChargedOnce, t.mayBeDropped(paid) || t.mayBeDropped(taps[i]), "two requests of one order were confirmed",
					"%v; and %v", t.tell(t.Requests[paid.Request].ID), t.tell(signed.ID))
			}
			paid = taps[i]
		}
		if len(tries) == 1 {
			t.judgeNewOrder(tries[0])
		}
	}
}

// mayBeDropped reports whether a confirmation moved no money, with one of P7's causes.
func (t *tapCourt) mayBeDropped(tap *Tap) bool {
	return t.final.effect(t.Requests[tap.Request].ID) == nil && t.rebaseExpected(tap, nil)
}

// isDecline reports whether a code tells a rider that her try is unpaid, and will stay so.
func isDecline(code protocol.Code) bool {
	return slices.Contains([]protocol.Code{protocol.InsufficientFunds, protocol.BelowFee, protocol.Declined, protocol.UnknownAccount, protocol.Expired}, code)
}

// judgeDeclinedTry grants P7's exceptions no further than they must go: the decline went with the disks, or
// a rebase found that the queue, or a batch from before the decline, had run the same bytes first.
func (t *tapCourt) judgeDeclinedTry(signed *Signed, tap *Tap) {
	effect := t.final.effect(signed.ID)
	held := effect == nil
	if tap.Code == protocol.UnknownAccount {
		t.check(noAccountLasts, held, "it was charged", "%v", t.tell(signed.ID))
	}
	if !held && tap.Code != protocol.Expired && t.rebaseExpected(tap, effect) {
		ranBefore := slices.ContainsFunc(t.tapsOf[signed.ID], func(other *Tap) bool {
			return other.Start < tap.End && (other.Code == "" || other.Code.Class() == protocol.Unknown)
		})
		held = effect.entry != nil || ranBefore || t.disksLost(Span{Start: tap.Start, End: math.MaxInt64})
	}
	t.check(declinedTryIsDead, held, "it was told "+string(tap.Code)+", and charged", "%v", t.tell(signed.ID))
}

// judgeNewOrder checks that a purchase is not taken for another. These riders have the money, and the widest window.
func (t *tapCourt) judgeNewOrder(signed *Signed) {
	taps := t.tapsOf[signed.ID]
	if len(taps) != 1 || !slices.Contains([]string{"fare", "collect", "bill", "offline", "single call"}, signed.Story) {
		return
	}
	code := taps[0].Code
	mistaken := slices.Contains([]protocol.Code{protocol.NonceUsed, protocol.Spent, protocol.AlreadyUsed, protocol.Declined, protocol.TooOld}, code)
	t.check(twoOrdersTwoPurchases, !mistaken, "a new order was told "+string(code), "%v", t.tell(signed.ID))
}

// declineWasAbandoned reports whether this try or a later one may have been declined in a batch that a rebase
// abandoned. The sequencer must then go on refusing it, though the chain does not show why.
func (t *tapCourt) declineWasAbandoned(signed *Signed, tap *Tap) bool {
	for _, try := range t.triesOf[purchaseOf(&signed.Request)] {
		for _, other := range t.tapsOf[try.ID] {
			declined := other.Code == protocol.InsufficientFunds || other.Code == protocol.BelowFee || other.Code == protocol.OutcomeUnknown
			if try.Request.Nonce >= signed.Request.Nonce && other.Start < tap.End && declined && t.rebaseExpected(other, nil) {
				return true
			}
		}
	}
	return false
}

// mayOverflow reports whether a gate may be told overflow of a try. One that only waits for the clock is too_early.
func (t *tapCourt) mayOverflow(request *protocol.Request, tap *Tap) bool {
	final := t.tips.floor(tap.Start).Height.Minus(protocol.FinalityDepth)
	return isTry(request.Nonce) && (final < t.final.mandate.OrdersFrom || heightOf(request.Nonce) > request.Expiry+orderLead)
}

// judgeDevices judges the payments that several wallets of one key made at once, of one order or each of its own.
func (t *tapCourt) judgeDevices() {
	groups := map[purchase][]Command{}
	for _, command := range t.Commands {
		if command.Name == "device" {
			group := purchase{key: command.Key, order: protocol.Nonce(command.Order)}
			groups[group] = append(groups[group], command)
		}
	}
	for group, commands := range groups {
		p := orderIsChargedOnce
		price := billPrice
		if group.order == 0 {
			p = twoOrdersTwoPurchases
			price = ownPrice
		}
		charged := 0
		for _, r := range t.final.account(group.key).history {
			if r.failure == "" && r.amount == price {
				charged++
			}
		}
		text := lazy(func() string { return fmt.Sprintf("charged %d times: %s", charged, t.tellCommands(commands)) })
		mayHavePaid := 0
		told := map[protocol.Hash]bool{}
		for _, command := range commands {
			if command.Status != statusRefused && command.Status != statusTryAgain {
				mayHavePaid++
			}
			if command.Status != 0 {
				continue
			}
			var out printed
			_ = json.Unmarshal([]byte(command.Output), &out) // then it names nothing that was charged
			effect := t.final.effect(out.ID)
			t.check(p, effect != nil || t.rebaseExpected(&Tap{Span: command.Span}, nil), "a device was told of a payment that was not made", "%v", text)
			t.check(p, group.order != 0 || !told[out.ID], "two devices were told of one payment", "%v", text)
			told[out.ID] = true
			if effect != nil {
				right := protocol.Nonce(out.Order) == purchaseOf(&effect.request).order && (group.order == 0 || out.Order == command.Order)
				t.check(receiptShowsOrder, right, "kestrel pay names another order", "%v", text)
			}
		}
		t.check(p, group.order == 0 || charged <= 1, "one order was charged on two devices", "%v", text)
		t.check(payStatusIsTrue, charged <= mayHavePaid, "the exit status is false", "%v", text)
	}
}

func (c *court) tellCommands(commands []Command) (text string) {
	for _, command := range commands {
		text += fmt.Sprintf("%v ended with %d: %.400s; ", command.Span, command.Status, command.Output)
	}
	return text + c.during(commands[0].Span)
}
