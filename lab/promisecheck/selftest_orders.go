//go:build linux

package main

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// orderCorruptions are those of orders, appointments, upgrades, and a sequencer that cannot know.
var orderCorruptions = []corruption{
	{name: "the copy of a declined attempt was confirmed", breaks: declinedStaysDeclined, corrupt: declineFirst(0)},
	{name: "a declined try was confirmed at another gate", breaks: refusalIsAFact, corrupt: declineFirst(1)},
	{name: "two devices' requests of one order were confirmed", breaks: orderIsChargedOnce, corrupt: answerTries("two devices", protocol.NonceUsed, "")},
	{name: "a device took a closed order for its own payment", breaks: orderIsChargedOnce, corrupt: addDevice(true, func(c *Command) { c.Output = "{}" })},
	{name: "two devices were told of one payment", breaks: twoOrdersTwoPurchases, corrupt: addDevice(false, func(*Command) {})},
	{name: "a new order was taken for a repeat", breaks: twoOrdersTwoPurchases, corrupt: answerTries("bill", "", protocol.NonceUsed)},
	{name: "a fresh try was declined", breaks: orderRefusalIsTrue, corrupt: answerTries("bill", "", protocol.Declined)},
	{name: "a try that was only early overflowed", breaks: orderRefusalIsTrue, corrupt: answerTries("offline", protocol.TooEarly, protocol.Overflow)},
	{name: "a receipt named another order", breaks: receiptShowsOrder, corrupt: changeRead("order", "ord1", "ord1q")},
	{name: "a failure's receipt had moved money", breaks: receiptShowsOrder, corrupt: changeRead("order", "moved 0.00", "moved 5.00")},
	{name: "a gate took what belongs in the queue", breaks: oneDoor, corrupt: changeTap("wrong door", protocol.WrongKind, func(_ *Record, t *Tap) { t.Code = "" })},
	{name: "a ticket was refused, and then confirmed", breaks: oneVerdict, corrupt: declineFirst(1)},
	{name: "a refusal had no void", breaks: refusalIsAFact, corrupt: changeTap("forged", protocol.BadSignature, func(r *Record, t *Tap) {
		t.Code = protocol.InsufficientFunds
		r.Requests[t.Request].Request.Nonce = firstTryAt(lastHeight)
	})},
	{name: "a ticket that a gate held was forgotten", breaks: noLiveOrderIsForgotten, corrupt: answerTries("held", "", protocol.NonceUsed)},
	{name: "a fork took a stranger's batch", breaks: onlyAppointedPosts, corrupt: forgeFork(func(b *protocol.Block) {
		b.Txs = append(b.Txs, protocol.NewBatchBuilder(0).Seal(chainOf(b), usurper, b.Inbox.Batch, b.Queue))
	})},
	{name: "a fork took a stranger's appointment", breaks: onlyOwnerAppoints, corrupt: forgeAppointment(2)},
	{name: "the cold key's batch was taken", breaks: onlyOwnerAppoints, corrupt: func(r *Record) bool {
		r.Thefts = append(r.Thefts, Theft{Against: onlyOwnerAppoints})
		return true
	}},
	{name: "a fork took a first appointment with no token", breaks: firstNeedsToken, corrupt: forgeAppointment(1)},
	{name: "a mandate had another epoch", breaks: mandateIsTrue, corrupt: changeRead("mandate", "Epoch:", "Epoch:9")},
	{name: "kestrel appoint ended at once", breaks: mandateIsTrue, corrupt: func(r *Record) bool {
		r.Commands = append(r.Commands, Command{Name: "appoint"})
		return true
	}},
	{name: "a change of key moved a confirmation", breaks: newKeyLosesNothing, corrupt: changeTap("fare", "", func(r *Record, t *Tap) {
		t.Position += 7
		r.Faults = append(r.Faults, Fault{Span: Span{End: r.Tips[len(r.Tips)-1].End}, Bearable: true, NewKey: true})
	})},
	{name: "a sequencer that was cut off went on confirming", breaks: blindSaysSo, corrupt: func(r *Record) bool {
		r.Cuts = append(r.Cuts, Span{End: math.MaxInt64})
		r.Reads = slices.DeleteFunc(r.Reads, func(read Read) bool { return read.Kind == "confirmed balance" })
		return true
	}},
	{name: "a sequencer that was cut off gave a balance", breaks: blindSaysSo, corrupt: func(r *Record) bool {
		start := afterTheRun(r)
		r.Cuts = append(r.Cuts, Span{Start: start, End: math.MaxInt64})
		r.Reads = append(r.Reads, Read{Kind: "confirmed balance", Span: Span{Start: start + time.Hour, End: start + time.Hour}})
		return true
	}},
	{name: "empty replicas confirmed by themselves", breaks: emptyReplicasWait, corrupt: func(r *Record) bool {
		r.Unattended = append(r.Unattended, Span{Start: r.Taps[len(r.Taps)/2].End, End: math.MaxInt64})
		return true
	}},
	{name: "an upgrade moved a confirmation", breaks: upgradeLosesNothing, corrupt: changeTap("fare", "", func(r *Record, t *Tap) {
		t.Position += 7
		r.Upgraded = max(r.Upgraded, t.End+1)
	})},
	{name: "finalize worked beside a released node", breaks: finalizeWaitsForAll, corrupt: func(r *Record) bool {
		r.Commands = append(r.Commands, Command{Name: "premature finalize"})
		return true
	}},
}

var usurper = protocol.NewSigner([32]byte{1})

func chainOf(b *protocol.Block) protocol.Hash { return protocol.Hash(b.Txs[0].Encoded[:32]) }

// answerTries replaces one answer by another, in all of a story's taps.
func answerTries(story string, old, replacement protocol.Code) func(*Record) bool {
	return func(r *Record) (found bool) {
		for i := range r.Taps {
			tap := &r.Taps[i]
			if r.Requests[tap.Request].Story == story && tap.Code == old {
				tap.Code = replacement
				found = true
			}
		}
		return found
	}
}

// declineFirst has each offline ticket that was confirmed be declined just before, to an attempt that differs by so much.
func declineFirst(attempt uint64) func(*Record) bool {
	return func(r *Record) bool {
		before := len(r.Taps)
		for _, tap := range r.Taps {
			if signed := &r.Requests[tap.Request]; signed.Story == "offline" && tap.Code == "" && isTry(signed.Request.Nonce) {
				tap.Span = Span{Start: tap.Start - 2, End: tap.Start - 1}
				tap.Attempt += attempt
				tap.Code = protocol.InsufficientFunds
				r.Taps = append(r.Taps, tap)
			}
		}
		return len(r.Taps) > before
	}
}

// addDevice gives each device that paid a bill, or else an order of its own, a twin.
func addDevice(ofBill bool, change func(*Command)) func(*Record) bool {
	return func(r *Record) bool {
		before := len(r.Commands)
		for _, twin := range r.Commands {
			if twin.Name == "device" && twin.Status == 0 && (twin.Order != 0) == ofBill {
				change(&twin)
				r.Commands = append(r.Commands, twin)
			}
		}
		return len(r.Commands) > before
	}
}

func forgeAppointment(epoch uint64) func(*Record) bool {
	return func(r *Record) bool {
		return forgeFork(func(b *protocol.Block) {
			tx := protocol.NewAppointment(chainOf(b), usurper, epoch, usurper.Key(), usurper.Key())
			b.Txs = append(b.Txs, tx)
			r.Thefts = append(r.Thefts, Theft{Against: firstNeedsToken, ID: tx.ID, Code: protocol.OutcomeUnknown})
		})(r)
	}
}
