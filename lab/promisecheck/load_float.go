//go:build linux

package main

import (
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/kestrel-transit/kestrel/protocol"
)

// The default terms of docs/operating.md, written out again.
const (
	capPerPayment protocol.Amount = 25_00
	capPerPayer   protocol.Amount = 100_00
	capBlocks     protocol.Height = 32
)

// firstFloat backs the guaranteed fares of about 200 blocks, so a long outage can use it up.
func (w *world) firstFloat() protocol.Amount {
	return 2000_00 + protocol.Amount(float64(w.rate)*w.blocks(200).Seconds())*1_00
}

// listedVendors returns the half whose payments the float guarantees.
func (w *world) listedVendors() []*person { return w.vendors[:len(w.vendors)/2] }

func (w *world) listPayees() {
	var listed []string
	list := func(payees ...*person) {
		for _, payee := range payees {
			w.record.Guaranteed = append(w.record.Guaranteed, payee.Key())
			listed = append(listed, payee.Key().String())
		}
	}
	list(w.listedVendors()...)
	if w.agency != nil {
		list(w.agency.payee)
	}
	for _, m := range w.sequencers {
		m.newFlags = append(m.newFlags, "--guarantee", strings.Join(listed, ","))
	}
}

// tendFloat has the operator take from the float and add to it. Each draw has an amount of its own, by which the judge finds it.
func (w *world) tendFloat() {
	random := w.random(70)
	for amount := protocol.Amount(1); w.awaitBlocks(w.loading, 30); amount++ {
		if !w.upgraded.Load() {
			continue
		}
		payee := pick(random, w.vendors).Key()
		draw := Command{Name: "draw " + amount.String(), Payee: payee}
		w.runCommand(w.living, untilDone, draw, "float", "take", payee.String(), amount.String(), "--timeout", "5s")
		rider := pick(random, w.riders)
		w.submit(random, w.sign("float", rider, w.draft(protocol.KindDeposit, rider, floatKey, 1_00)))
		w.present(random, collectOf(w.sign("float", rider, w.draft(protocol.KindPay, rider, floatKey, 1_00))))
	}
}

// spend pays a listed vendor more than the cap on a payment, and then several times the cap on a payer.
func (w *world) spend(random *rand.Rand) {
	number := int(w.nextSpender.Add(1))
	if number >= len(w.spenders) || random.IntN(4) > 0 && number > 1 {
		return
	}
	var taps sync.WaitGroup
	for i := range 25 {
		amount := int(capPerPayer / 5)
		if i == 0 {
			amount = int(capPerPayment + 1)
		}
		tap := collectOf(w.pay("spender", w.spenders[number], pick(random, w.listedVendors()), amount))
		gate := pick(random, w.gates)
		taps.Go(func() { w.tap(gate, tap) })
	}
	taps.Wait()
}

// hoard leaves a ticket at a gate with no signal, and rides on new draws until her window is full. The gate then collects that ticket.
func (w *world) hoard(random *rand.Rand) {
	const rides = 90 // her window has at most 69 gaps
	number := int(w.nextHoarder.Add(1))
	if number >= len(w.hoarders) || random.IntN(4) > 0 && number > 1 || !w.upgraded.Load() {
		return
	}
	hoarder := w.hoarders[number]
	ticket := func(story string, height protocol.Height) int {
		nonce := w.drawOrder(random, height).Try(0)
		return w.sign(story, hoarder, protocol.Request{Kind: protocol.KindPay, To: pick(random, w.vendors).Key(), Amount: 1, Nonce: nonce, Expiry: height + protocol.DefaultLifetime})
	}
	signedAt := w.tip()
	held := ticket("held", signedAt)
	for i := 0; i < rides && w.loading.Err() == nil; i++ {
		if w.tap(pick(random, w.gates), admitOf(ticket("hoarder", signedAt+1))).Code == protocol.Busy {
			break
		}
	}
	w.insist(random, collectOf(held))
}

// refundAtTill is a vendor's refund, at a gate or by force. No rule reads the sale that it names.
func (w *world) refundAtTill(random *rand.Rand) {
	if !w.upgraded.Load() {
		return
	}
	vendor := pick(random, w.riders)
	nonce := w.nextOrder(vendor, true).Try(0)
	request, err := protocol.NewRefund(pick(random, w.listedVendors()).Key(), 2_00, w.drawOrder(random, w.tip()), nonce, w.tip()+protocol.DefaultLifetime)
	must(err)
	if refund := w.sign("refund", vendor, request); random.IntN(4) == 0 {
		w.force(random, refund)
	} else {
		w.present(random, collectOf(refund))
	}
}
