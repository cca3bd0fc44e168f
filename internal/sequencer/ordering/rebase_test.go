package ordering_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/internal/testkit/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// P6 and P7, over several full batches.
func TestALongRebaseKeepsEveryPaymentInItsPlaceOnAnyNumberOfCores(t *testing.T) {
	const riders = 100
	genesis := scenario.Genesis(scenario.Crowd(riders))
	taps := make([]ordering.Tap, 20_000)
	for i := range taps {
		taps[i].Request = protocol.Request{
			Kind: protocol.KindPay, From: genesis.Keys[i%riders], To: genesis.Keys[(i+1)%riders],
			Amount: 1, Nonce: protocol.Nonce(i / riders), Expiry: scenario.Never,
		}
	}
	var heads []protocol.BatchRef
	for _, run := range []parallel.Runner{parallel.Serial, parallel.Workers(5)} {
		machine := ordering.New(genesis, scenario.Operator, run, ordering.Audit{Later: func(job func()) { job() }, Run: parallel.Serial})
		machine.Apply(ordering.Order(taps, 0))
		if err := machine.Apply(new(ordering.Rebase).Encode()); err != nil {
			t.Fatal(err)
		}
		for i := range taps {
			got, err := machine.Confirmation(taps[i].Request.ID(genesis.Chain))
			if err != nil || got != (ordering.Confirmation{Position: protocol.Position(i)}) {
				t.Fatalf("payment %d is now %+v, %v", i, got, err)
			}
		}
		heads = append(heads, machine.Head())
	}
	if heads[0] != heads[1] || heads[0].Number < 2 {
		t.Fatalf("the last batches are %v", heads)
	}
}

// P7. A gate that is shown the bytes of a forced payment is told that they are confirmed.
func TestAForcedPaymentThatARebaseUndoesIsReportedDropped(t *testing.T) {
	genesis := scenario.Genesis(scenario.Crowd(3))
	newMachine := func() *ordering.Machine {
		return ordering.New(genesis, scenario.Operator, parallel.Serial, ordering.Audit{Later: func(job func()) { job() }, Run: parallel.Serial})
	}
	machine := newMachine()
	held, _ := machine.Account(&genesis.Keys[0])
	pay := func(from, to int, amount protocol.Amount) protocol.Request {
		return protocol.Request{Kind: protocol.KindPay, From: genesis.Keys[from], To: genesis.Keys[to], Amount: amount, Expiry: scenario.Never}
	}
	funding, needy, modest := pay(1, 0, 1), pay(0, 1, held.Balance+1), pay(2, 1, 1)
	machine.Apply(ordering.Order([]ordering.Tap{{Request: funding}}, 0))
	step := ordering.Step{Plan: ordering.Plan{Entries: []protocol.Entry{{Height: 1, Request: needy}, {Height: 1, Request: modest}}, Through: 1, Clock: 1}}
	if err := machine.Apply(step.Encode()); err != nil {
		t.Fatal(err)
	}
	if told := machine.Apply(ordering.Order([]ordering.Tap{{Request: needy}}, 0)).(ordering.Verdicts).Each[0]; told.Failure != "" {
		t.Fatalf("the gate was told %+v", told)
	}

	var snapshot bytes.Buffer
	restored := newMachine()
	if err := errors.Join(machine.Snapshot()(&snapshot), restored.Restore(&snapshot)); err != nil {
		t.Fatal(err)
	}
	for _, m := range []*ordering.Machine{machine, restored} {
		rebase := ordering.Rebase{Plan: ordering.Plan{Revision: 1, Clock: 1}} // which puts the queue before the funding
		if err := m.Apply(rebase.Encode()); err != nil {
			t.Fatal(err)
		}
		for request, want := range map[protocol.Request]ordering.Confirmation{
			needy: {Dropped: protocol.InsufficientFunds, Provisional: true}, modest: {Position: 1}, funding: {Position: 2},
		} {
			if got, err := m.Confirmation(request.ID(genesis.Chain)); err != nil || got != want {
				t.Errorf("got %+v, %v, and not %+v", got, err, want)
			}
		}
	}
}
