//go:build linux

package main

import (
	"math/rand/v2"

	"github.com/kestrel-transit/kestrel/protocol"
)

// sameAttemptLater sends one attempt again and again, until long after it is final.
func (w *world) sameAttemptLater(random *rand.Rand) {
	tap := admitOf(w.newFare("same attempt", random))
	if w.tap(pick(random, w.gates), tap).Code != "" {
		return
	}
	for i := 0; i < 3 && w.awaitBlocks(w.loading, 40+random.IntN(500)); i++ {
		w.tap(pick(random, w.gates), pick(random, []Tap{tap, tap, admitOf(tap.Request), collectOf(tap.Request)}))
	}
}

// forcedNearExpiry forces a payment shortly before it expires, and its payee then collects the tap of the same try.
func (w *world) forcedNearExpiry(random *rand.Rand) {
	rider := pick(random, w.riders)
	request := w.draft(protocol.KindPay, rider, pick(random, w.vendors).Key(), 100)
	request.Expiry = w.tip() + 15
	payment := w.sign("forced", rider, request)
	if w.force(random, payment) == "" && w.awaitBlocks(w.loading, 18+random.IntN(150)) {
		w.tap(pick(random, w.gates), collectOf(payment))
	}
}
