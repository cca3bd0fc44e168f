//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// judgeOrders judges what gates were told of each order. The replay judges what the chain did with it.
func (t *tapCourt) judgeOrders() {
	for _, tries := range t.triesOf {
		var paid *Tap
		for _, signed := range tries {
			taps := t.tapsOf[signed.ID]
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
	return t.final.payment(t.Requests[tap.Request].ID) == nil && t.mayHaveMoved(tap, nil)
}

// judgeLastingRefusal holds a refusal to every fork and every other verdict: nothing revises it. It grants the two
// exceptions of protocol 14.3. The refusal went with the disks, or it rested on another try's confirmation, which was dropped.
func (t *tapCourt) judgeLastingRefusal(signed *Signed, taps []*Tap, tap *Tap) {
	if tap.Code == protocol.AlreadyUsed || tap.Code == protocol.Spent || tap.Code == protocol.NonceUsed && t.hasDroppedRival(signed) || t.mayBeLost(tap) {
		return
	}
	story := t.tell(signed.ID)
	way := "it was told " + string(tap.Code)
	isPaid := slices.ContainsFunc(t.final.byID[signed.ID], (*receipt).paysPayee)
	// A fork may have paid what was confirmed, and then dropped for good.
	wasDropped := slices.ContainsFunc(taps, func(other *Tap) bool {
		return other.Start < tap.End && (other.Code == "" || other.Code.Class() == protocol.Unknown) && t.mayBeDropped(other)
	})
	p := refusalIsAFact
	if tap.Code == protocol.UnknownAccount {
		p = noAccountLasts
	}
	t.check(p, !isPaid || wasDropped, way+", and paid", "%v", story)
	for _, other := range taps {
		if other != tap && isVerdict(other.Code) {
			t.check(oneVerdict, other.Code != "" || other.Start < tap.End && t.mayBeDropped(other), way+", and confirmed", "%v", story)
		}
	}
	needsVoid := tap.Code == protocol.InsufficientFunds || tap.Code == protocol.BelowFee || tap.Code == protocol.UnknownPayee
	if payer := t.final.account(signed.Request.From); needsVoid && tap.Start > t.Upgraded {
		t.check(refusalIsAFact, payer != nil && payer.nonces.refusal(signed.Request.Nonce) != "", way+", and no void has used its try", "%v", story)
	}
}

func (t *tapCourt) hasDroppedRival(signed *Signed) bool {
	for _, rival := range t.triesOf[purchaseOf(&signed.Request)] {
		for _, tap := range t.tapsOf[rival.ID] {
			if rival != signed && (tap.Code == "" || tap.Code.Class() == protocol.Unknown) && t.mayBeDropped(tap) {
				return true
			}
		}
	}
	return false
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
			if r.paysPayee() && r.amount == price {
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
			effect := t.final.payment(out.ID)
			t.check(p, effect != nil || t.mayHaveMoved(&Tap{Span: command.Span}, nil), "a device was told of a payment that was not made", "%v", text)
			t.check(p, group.order != 0 || !told[out.ID], "two devices were told of one payment", "%v", text)
			told[out.ID] = true
			if effect != nil {
				right := protocol.Nonce(out.Order.Order) == purchaseOf(&effect.request).order && (group.order == 0 || out.Order.Order == command.Order)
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
