//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (w *world) gatewayService(m *machine) kestrelv1.GatewayServiceClient {
	return kestrelv1.NewGatewayServiceClient(w.operatorHTTP, "https://"+m.api)
}

// watchedBill is a till that watches a bill while up to three keys pay it, one of which may be unable to.
func (w *world) watchedBill(random *rand.Rand) {
	order := w.drawOrder(random, w.tip())
	rider, request := w.draftOf(random, order)
	ask := func() {
		m := pick(random, w.gateways)
		ctx, cancel := context.WithTimeout(w.living, time.Second)
		defer cancel()
		start := w.now()
		seen, _ := w.gatewayService(m).WatchBill(ctx, &kestrelv1.WatchBillRequest{Payee: request.To.Hex(), Order: order.String()}) // then it lists nothing
		for _, p := range seen.GetPayments() {
			id, _ := protocol.ParseHash(p.GetId()) // a bad one matches nothing
			w.keepRead(Read{Kind: "bill", Node: m.name, Key: request.To, ID: id, Number: p.GetPosition(), Tag: uint64(order.Try(0)), Answer: protocol.Amount(p.GetAmount()).String()}, start)
		}
	}
	ask()
	for _, payer := range []*person{rider, pick(random, w.thrifty), pick(random, w.crowd)}[:1+random.IntN(3)] {
		payer.endRun()
		w.present(random, collectOf(w.sign("two devices", payer, request)))
	}
	for i := 0; i < 3 && w.awaitBlocks(w.loading, i*random.IntN(60)); i++ {
		ask()
	}
}

// declineBeforeTopUp is declined while her top-up is in the queue, and the same attempt turns up again once it has arrived.
func (w *world) declineBeforeTopUp(random *rand.Rand) {
	const price = 20_00
	payer := pick(random, w.thrifty)
	friend := pick(random, w.riders)
	w.submit(random, w.sign("deposit", friend, w.draft(protocol.KindDeposit, friend, payer.Key(), price)))
	if !w.awaitBlocks(w.loading, random.IntN(60)) {
		return
	}
	tap := admitOf(w.pay("decline", payer, pick(random, w.vendors), price))
	if w.present(random, tap).Code != protocol.InsufficientFunds {
		return
	}
	if random.IntN(2) == 0 {
		w.force(random, tap.Request)
	}
	for i := 0; i < 2 && w.awaitBlocks(w.loading, random.IntN(150)); i++ {
		w.tap(pick(random, w.gates), tap)
	}
}

// busySender is one of a few keys that pay all the time, at tills that never give up.
func (w *world) busySender(random *rand.Rand) {
	w.insist(random, collectOf(w.pay("busy", pick(random, w.riders[200:205]), pick(random, w.vendors), 1)))
}

// malformed is a good fare in a call with an unknown purpose, or in an admit with no attempt.
func (w *world) malformed(random *rand.Rand) {
	signed := w.request(w.newFare("malformed", random))
	m := pick(random, w.gateways)
	request := pick(random, []*kestrelv1.PayRequest{{Purpose: 7, Attempt: 5}, {Purpose: kestrelv1.Purpose_PURPOSE_ADMIT}})
	request.Request = w.ticket(&signed)
	request.Protocol = protocol.Version
	ctx, cancel := context.WithTimeout(w.living, patience)
	defer cancel()
	start := w.now()
	_, err := w.gatewayService(m).Pay(ctx, request)
	w.keepRead(Read{Kind: "malformed", Node: m.name, ID: signed.ID, Answer: string(wireCode(err))}, start)
	w.keepWireStatus(m, start, err)
}

// httpStatuses is the part of Connect's table that docs/gates.md relies on.
var httpStatuses = map[connect.Code]int{
	connect.CodeInvalidArgument: 400, connect.CodeFailedPrecondition: 400, connect.CodeOutOfRange: 400,
	connect.CodeUnknown: 500, connect.CodeInternal: 500, connect.CodeDataLoss: 500,
	connect.CodeUnavailable: 503,
}

// keepWireStatus records the status with which a gateway sent one of the protocol's codes.
func (w *world) keepWireStatus(m *machine, start time.Duration, err error) {
	if wire, ok := errors.AsType[*connect.Error](err); ok && len(wire.Details()) > 0 {
		w.keepRead(Read{Kind: "wire status", Node: m.name, Answer: fmt.Sprint(string(wireCode(err)), " ", httpStatuses[wire.Code()])}, start)
	}
}
