package protocol_test

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"sync"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

var sampleOrder = protocol.NewOrder(1000, 123_456_789)

// nonceText is how the vectors give a nonce that a JSON number might not hold.
func nonceText(n protocol.Nonce) string { return fmt.Sprintf("%016x", uint64(n)) }

func badOrders() []badAddress {
	text := sampleOrder.String()
	groupsOf := func(n protocol.Nonce) []byte {
		return must(bech32.ConvertBits(binary.BigEndian.AppendUint64(nil, uint64(n)), 8, 5, true))
	}
	groups := groupsOf(sampleOrder.Try(0))
	padded := groupsOf(sampleOrder.Try(0))
	padded[len(padded)-1] |= 1
	return []badAddress{
		{Case: "empty", Text: ""},
		{Case: "an address", Text: scenario.Alice.Key().String()},
		{Case: "one character changed", Text: text[:10] + "x" + text[11:]},
		{Case: "one character missing", Text: text[:10] + text[11:]},
		{Case: "mixed case", Text: "ORD" + text[3:]},
		{Case: "a bech32 checksum, not bech32m", Text: must(bech32.Encode("ord", groups))},
		{Case: "another prefix", Text: must(bech32.EncodeM("ore", groups))},
		{Case: "a longer prefix", Text: must(bech32.EncodeM("ord1", groups[1:]))},
		{Case: "padding that is not zero", Text: must(bech32.EncodeM("ord", padded))},
		{Case: "a try other than 0", Text: must(bech32.EncodeM("ord", groupsOf(sampleOrder.Try(1))))},
	}
}

func orderVectors() object {
	var valid []object
	for _, drawn := range []struct {
		height protocol.Height
		number uint32
	}{{0, 0}, {1000, 123_456_789}, {protocol.MaxOrderHeight, protocol.OrderNumbers - 1}} {
		for _, order := range []protocol.Order{protocol.NewOrder(drawn.height, drawn.number), protocol.NewPlainOrder(drawn.height, drawn.number)} {
			valid = append(valid, object{
				"height": drawn.height, "number": drawn.number, "plain": order.IsPlain(), "text": order,
				"try_0": nonceText(order.Try(0)), "try_31": nonceText(order.Try(31)), "next": order.Next(),
			})
		}
	}
	return object{"valid": valid, "invalid": badOrders()}
}

// windowRunner runs tries through one account's window, which has room for the free gaps, and adds a step for each.
func windowRunner(steps *[]object, version5 bool) func(time, height protocol.Height, number uint32, try int, paid bool) {
	table := account.NewTable([]protocol.Amount{0})
	widths := (&protocol.Fees{GapBond: 1}).Widths(version5)
	return func(time, height protocol.Height, number uint32, try int, paid bool) {
		nonce := protocol.NewOrder(height, number).Try(try)
		result := table.CheckNonce(0, nonce)
		switch {
		case !nonce.InForce(time, 0):
			result = protocol.Overflow
		case result != "":
		case paid:
			table.Spend(0, nonce, 0, time, widths)
		default:
			table.Decline(0, nonce, time, widths)
			result = protocol.InsufficientFunds
		}
		gaps := [][2]string{}
		for _, gap := range table.Nonces(0).Gaps {
			gaps = append(gaps, [2]string{nonceText(gap.From), nonceText(gap.To)})
		}
		*steps = append(*steps, object{"time": time, "nonce": nonceText(nonce), "funded": paid, "result": result, "listed_gaps": gaps, "gaps_hash": table.GapsHash(0)})
	}
}

// fullWindowVectors show what a window of version 5 forgets first.
func fullWindowVectors() (steps []object) {
	run := windowRunner(&steps, true)
	for number := range uint32(protocol.FreeOrderGaps - 2) {
		run(0, 0, 2*number+1, 0, true)
	}
	run(0, 0, 124, 0, false)
	run(0, 0, 125, 0, false)
	run(0, 0, 126, 0, true)  // the window is full, and two of its gaps have only a declined order
	run(0, 0, 127, 0, false) // which will share its gap with an untried one
	run(0, 0, 129, 0, true)
	run(0, 0, 124, 1, true)
	run(0, 0, 125, 1, false)
	run(0, 0, 131, 0, true)
	run(0, 0, 133, 0, true) // none is left, so the lowest goes
	run(0, 0, 0, 0, true)
	run(0, 0, 127, 1, true)
	for _, step := range steps[:len(steps)-1] {
		delete(step, "listed_gaps")
	}
	return steps
}

func orderWindowVectors() (steps []object) {
	run := windowRunner(&steps, false)
	run(0, 129, 0, 0, true)
	run(0, 0, 0, 0, true)
	run(0, 0, 0, 5, true)
	run(0, 0, 1, 2, false)
	run(0, 0, 1, 1, true)
	run(0, 128, 0, 3, false)
	run(0, 0, 1, 3, true)
	run(0, 50, 7, 31, false)
	run(0, 50, 7, 0, true)
	run(0, 60, 7, 0, false)
	run(protocol.OrderLife+127, 60, 7, 1, true) // adds no gap, so none ages
	run(protocol.OrderLife+127, 200, 0, 0, true)
	run(protocol.OrderLife+128, 300, 0, 0, true)
	for number := range uint32(protocol.FreeGaps) {
		run(protocol.OrderLife+128, 300, 2+2*number, 0, true)
	}
	run(protocol.OrderLife+128, 128, 0, 4, true)
	run(1<<30, protocol.MaxOrderHeight, protocol.OrderNumbers-1, 0, true)
	run(1<<30, protocol.MaxOrderHeight+1, 0, 0, true)
	return steps
}

func appointmentVector() object {
	tx := protocol.NewAppointment(testChain, scenario.Operator, 1, scenario.Successor.Key(), scenario.Owner.Key())
	return object{"tx": hex.EncodeToString(tx.Encoded), "id": tx.ID, "epoch": 1, "sequencer": scenario.Successor.Key().Hex(), "owner": scenario.Owner.Key().Hex()}
}

func (s *tale) sign(from protocol.Signer, kind protocol.Kind, to protocol.Signer, amount protocol.Amount, nonce protocol.Nonce) *protocol.Tx {
	return scenario.Sign(s.Genesis.Chain, from, protocol.Request{Kind: kind, To: to.Key(), Amount: amount, Nonce: nonce, Expiry: protocol.DefaultLifetime})
}

func try(height protocol.Height, number uint32, try int) protocol.Nonce {
	return protocol.NewOrder(height, number).Try(try)
}

// appointed is a chain that starts with no owner, and on which appointments turn orders on and replace the sequencer.
var appointed = sync.OnceValue(func() *tale {
	const pay, transfer, deposit = protocol.KindPay, protocol.KindTransfer, protocol.KindDeposit
	alice := scenario.Alice
	bob := scenario.Bob
	carol := scenario.Carol
	dave := scenario.Dave
	operator := scenario.Operator
	successor := scenario.Successor
	owner := scenario.Owner
	s := &tale{World: scenario.NewWorld(scenario.Genesis(scenario.WithFees(1, 0, 0))), offers: map[protocol.Height][]offer{}}
	appoint := func(by protocol.Signer, epoch uint64, sequencer, owner protocol.Key) *protocol.Tx {
		return protocol.NewAppointment(s.Genesis.Chain, by, epoch, sequencer, owner)
	}
	op := func(tx *protocol.Tx) protocol.Op { return s.Op(tx.Request) }

	first := appoint(operator, 1, operator.Key(), owner.Key())
	second := appoint(owner, 2, successor.Key(), owner.Key())
	bill := s.sign(carol, transfer, bob, 5, try(1, 1, 0))
	s.block(1, bill, s.sign(alice, pay, bob, 1, try(1, 1, 0)), s.sign(alice, pay, carol, 1, try(1, 2, 0)), s.sign(alice, pay, bob, 1, math.MaxUint64))
	s.block(2, second, appoint(owner, 1, operator.Key(), owner.Key()), appoint(operator, 1, scenario.Weak, owner.Key()), appoint(operator, 1, operator.Key(), scenario.Weak),
		appoint(operator, 1, operator.Key(), operator.Key()), appoint(operator, 1, scenario.Treasury.Key(), owner.Key()),
		first, second, bill, s.sign(carol, deposit, dave, 100, 0))
	s.block(3, first, appoint(operator, 2, successor.Key(), owner.Key()), bill, s.sign(carol, deposit, carol, 100, 1), s.sign(alice, pay, bob, 2, math.MaxUint64))

	fare := op(s.sign(alice, pay, bob, 1, try(1, 1, 0)))
	one := s.Batch(protocol.BatchRef{}, s.Mark(3), protocol.Advance(2), fare, protocol.Advance(3), fare,
		op(s.sign(dave, pay, bob, 1, try(3, 0, 0))), op(s.sign(carol, pay, bob, 1, try(66, 0, 0))), op(s.sign(carol, pay, bob, 1, try(67, 0, 0))))
	two := s.BatchBy(successor, one.BatchRef(), s.Mark(3), fare)
	s.block(67, one, second, two)
	s.block(68, s.Batch(one.BatchRef(), s.Mark(3)), s.BatchBy(owner, one.BatchRef(), s.Mark(3)), two)
	s.block(132, appoint(owner, 3, operator.Key(), successor.Key()))
	return s
})

// withOrders is a chain whose genesis has an owner, with every way in which a try can end.
var withOrders = sync.OnceValue(func() *tale {
	const pay, burn, transfer, deposit = protocol.KindPay, protocol.KindBurn, protocol.KindTransfer, protocol.KindDeposit
	alice := scenario.Alice
	bob := scenario.Bob
	carol := scenario.Carol
	dave := scenario.Dave
	s := &tale{World: scenario.NewWorld(scenario.Genesis(scenario.WithOwner, scenario.WithFees(0, 50, 200))), offers: map[protocol.Height][]offer{}}
	ops := []protocol.Op{protocol.Advance(3)}
	post := func(txs ...*protocol.Tx) {
		for _, tx := range txs {
			ops = append(ops, s.Op(tx.Request))
		}
	}

	toStranger := s.sign(alice, pay, dave, 10, try(1, 9, 0))
	s.block(1, s.sign(carol, transfer, bob, 5000, try(1, 1, 3)), s.sign(carol, transfer, bob, 5, try(1, 1, 2)), s.sign(carol, transfer, bob, 5, try(1, 1, 4)),
		s.sign(carol, transfer, bob, 5, try(130, 0, 0)), s.sign(bob, pay, alice, 1, try(130, 0, 0)), s.sign(bob, pay, alice, 501, try(129, 0, 1)),
		toStranger, s.sign(alice, pay, dave, 11, try(1, 9, 0)))
	s.block(2, s.sign(carol, deposit, dave, 300, try(1, 2, 0)))
	s.block(3, s.sign(dave, pay, bob, 1, try(65, 5, 0)), s.sign(dave, pay, bob, 1, try(66, 5, 0)))

	late := protocol.Request{Kind: pay, To: bob.Key(), Amount: 1, Nonce: try(2, 0, 0), Expiry: 1}
	post(toStranger, s.sign(alice, pay, dave, 10, try(1, 9, 1)), s.sign(alice, pay, dave, 10, try(1, 9, 2)),
		s.sign(bob, pay, alice, 1, try(129, 0, 0)), s.sign(bob, pay, alice, 1, try(129, 0, 2)), s.sign(bob, pay, alice, 1, try(132, 0, 0)),
		scenario.Sign(s.Genesis.Chain, alice, late), s.sign(alice, pay, carol, 1, late.Nonce), s.sign(alice, pay, bob, 0, late.Nonce),
		s.sign(alice, burn, carol, 49, late.Nonce), s.sign(alice, burn, carol, 50, late.Nonce), s.sign(alice, burn, carol, 50, late.Nonce+1), s.sign(alice, pay, bob, 1, 3))
	// Twelve gaps fit a balance of 800 or more, and ten one of 400. A plain payment narrows this window too.
	for number := range uint32(12) {
		post(s.sign(alice, pay, bob, 1, try(3, 2*number, 0)))
	}
	post(s.sign(alice, pay, bob, 500, 4), s.sign(alice, pay, bob, 1, try(3, 1, 0)), s.sign(alice, pay, bob, 1, try(3, 3, 0)))
	s.block(67, s.Batch(protocol.BatchRef{}, s.Mark(3), ops...))
	s.block(131, s.sign(carol, transfer, bob, 5, try(130, 0, 0)))
	return s
})
