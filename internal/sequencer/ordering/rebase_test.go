package ordering_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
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
			Amount: 1, Nonce: protocol.Nonce(i / riders), Expiry: protocol.DefaultLifetime,
		}
	}
	var heads []protocol.BatchRef
	for _, run := range []parallel.Runner{parallel.Serial, parallel.Workers(5)} {
		machine := ordering.New(genesis, ordering.Holding(scenario.Operator), run, ordering.Audit{Later: ordering.AtOnce, Run: parallel.Serial})
		machine.Apply(ordering.Order(taps, 0))
		steered{t, machine}.rebase(plan{})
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
	machine := steer(t, genesis)
	held, _ := machine.Account(&genesis.Keys[0])
	pay := func(from, to int, amount protocol.Amount) protocol.Request {
		return protocol.Request{Kind: protocol.KindPay, From: genesis.Keys[from], To: genesis.Keys[to], Amount: amount, Expiry: protocol.DefaultLifetime}
	}
	funding := pay(1, 0, 1)
	needy := pay(0, 1, held.Balance+1)
	modest := pay(2, 1, 1)
	machine.Apply(ordering.Order([]ordering.Tap{{Request: funding}}, 0))
	machine.must(&ordering.Step{Entries: []protocol.Entry{{Height: 1, Request: needy}, {Height: 1, Request: modest}}, Through: 1, Clock: 1})
	if told := machine.Apply(ordering.Order([]ordering.Tap{{Request: needy}}, 0)).(ordering.Verdicts).Each[0]; told.Failure != "" {
		t.Fatalf("the gate was told %+v", told)
	}

	var snapshot bytes.Buffer
	restored := steer(t, genesis)
	if err := errors.Join(machine.Snapshot()(&snapshot), restored.Restore(&snapshot)); err != nil {
		t.Fatal(err)
	}
	for _, m := range []steered{machine, restored} {
		m.rebase(plan{clock: 1}) // which puts the queue before the funding
		for request, want := range map[protocol.Request]ordering.Confirmation{
			needy: {Dropped: protocol.InsufficientFunds, Provisional: true}, modest: {Position: 1}, funding: {Position: 2},
		} {
			if got, err := m.Confirmation(request.ID(genesis.Chain)); err != nil || got != want {
				t.Errorf("got %+v, %v, and not %+v", got, err, want)
			}
		}
	}
}

// P7. Every rebase runs the queue again, so a forced payment's fate is open until the
// batch in which it failed is final. That need not be the first after the rebase.
func TestAForcedPaymentsDropIsProvisionalUntilTheBatchInWhichItFailedIsFinal(t *testing.T) {
	genesis := scenario.Genesis(scenario.Crowd(3))
	funding := protocol.Request{Kind: protocol.KindPay, From: genesis.Keys[1], To: genesis.Keys[0], Amount: 1, Expiry: 1}
	needy := protocol.Request{Kind: protocol.KindPay, From: genesis.Keys[0], To: genesis.Keys[1], Amount: genesis.Balances[0] + 1, Expiry: protocol.DefaultLifetime}
	empty := protocol.NewBatchBuilder(0).Seal(genesis.Chain, scenario.Operator, protocol.BatchRef{}, protocol.QueueMark{})

	for name, c := range map[string]struct {
		ahead   int              // payments that were confirmed before it
		adopted [][]*protocol.Tx // by each rebase
	}{
		"payments that are run again fill the first batch": {10_000, [][]*protocol.Tx{nil}},
		"a second rebase adopts another first batch":       {0, [][]*protocol.Tx{nil, {empty}}},
	} {
		t.Run(name, func(t *testing.T) {
			machine := steer(t, genesis)
			id := needy.ID(genesis.Chain)
			taps := []ordering.Tap{{Request: funding}}
			for i := range c.ahead {
				taps = append(taps, ordering.Tap{Request: protocol.Request{
					Kind: protocol.KindPay, From: genesis.Keys[2], To: genesis.Keys[1], Amount: 1, Nonce: protocol.Nonce(i), Expiry: protocol.DefaultLifetime,
				}})
			}
			machine.Apply(ordering.Order(taps, 0))
			machine.must(&ordering.Step{Entries: []protocol.Entry{{Height: 3, Request: needy}}, Through: 3, Clock: 3})
			machine.expect(id, ordering.Confirmation{Position: protocol.Position(len(taps))})

			for _, adopted := range c.adopted { // at clock 2 the funding has expired, and the entry is still to come
				machine.rebase(plan{clock: 2, adopt: adopted})
			}
			machine.must(&ordering.Step{Seal: true})
			unfinalized := machine.View().Unfinalized
			if len(unfinalized) != 2 || unfinalized[0].Batch.Shape.ClosingClock >= 3 {
				t.Fatalf("the entry is not in the second of two batches: there are %d", len(unfinalized))
			}
			for i, provisional := range []bool{true, false} {
				// With a clock that no batch has, the audit does not compare the roots.
				settled := protocol.Commitment{Batch: unfinalized[i].BatchRef(), Clock: 1}
				machine.must(&ordering.Step{Seal: true, Header: protocol.Header{Settled: settled}})
				machine.expect(id, ordering.Confirmation{Dropped: protocol.InsufficientFunds, Provisional: provisional})
			}
		})
	}
}

// P7. Once a reorg has mined one abandoned batch, it may mine the next one too.
func TestADropStaysProvisionalWhileItsAbandonedBatchCanBeMined(t *testing.T) {
	genesis := scenario.Genesis(scenario.Crowd(3))
	pay := func(from int, amount protocol.Amount) protocol.Request {
		return protocol.Request{Kind: protocol.KindPay, From: genesis.Keys[from], To: genesis.Keys[2], Amount: amount, Expiry: protocol.DefaultLifetime}
	}
	first := pay(1, 1)
	doomed := pay(0, 1)
	forced := pay(0, genesis.Balances[0])
	forced.Nonce++

	// dropped returns a machine that has abandoned two batches, with doomed in the second.
	dropped := func(t *testing.T) (m steered, abandoned []*protocol.Tx) {
		m = steer(t, genesis)
		for _, request := range []protocol.Request{first, doomed} {
			m.Apply(ordering.Order([]ordering.Tap{{Request: request}}, 0))
			m.must(&ordering.Step{Seal: true})
		}
		abandoned = load(t, m.View().Unfinalized...)
		m.rebase(plan{clock: 1, entries: []protocol.Entry{{Height: 1, Request: forced}}})
		m.expect(doomed.ID(genesis.Chain), ordering.Confirmation{Dropped: protocol.InsufficientFunds, Provisional: true})
		return m, abandoned
	}

	t.Run("the first is mined, and becomes final", func(t *testing.T) {
		m, abandoned := dropped(t)
		m.rebase(plan{clock: 1, adopt: abandoned[:1]})
		m.must(&ordering.Step{Seal: true})
		for i, batch := range m.View().Unfinalized {
			// With a clock that no batch has, the audit does not compare the roots.
			m.must(&ordering.Step{Seal: true, Header: protocol.Header{Settled: protocol.Commitment{Batch: batch.BatchRef(), Clock: 2}}})
			m.expect(doomed.ID(genesis.Chain), ordering.Confirmation{Dropped: protocol.InsufficientFunds, Provisional: i == 0})
		}
	})
	t.Run("both lie inside a checkpoint", func(t *testing.T) {
		m, abandoned := dropped(t)
		checkpoint := settlement.Genesis(genesis)
		checkpoint.Batch = abandoned[1].BatchRef()
		checkpoint.Height = 1
		m.rebase(plan{clock: 1, checkpoint: &checkpoint})
		m.expect(doomed.ID(genesis.Chain), ordering.Confirmation{Dropped: protocol.NonceUsed, Provisional: true}) // so a follower is asked
	})
}

// steered is a machine that a test gives commands in the batcher's place.
type steered struct {
	t *testing.T
	*ordering.Machine
}

func steer(t *testing.T, genesis *account.Genesis) steered {
	return steered{t, ordering.New(genesis, ordering.Holding(scenario.Operator, scenario.Successor), parallel.Serial, ordering.Audit{Later: ordering.AtOnce, Run: parallel.Serial})}
}

// plan describes a rebase that keeps no batch.
type plan struct {
	checkpoint *settlement.Checkpoint
	adopt      []*protocol.Tx
	entries    []protocol.Entry
	clock      protocol.Height
}

func (m steered) rebase(p plan) {
	m.t.Helper()
	if p.checkpoint != nil {
		m.must(&ordering.Stage{First: true, Piece: codec.Encode(p.checkpoint.Write)})
	}
	m.must(&ordering.Rewind{ToCheckpoint: p.checkpoint != nil})
	for _, batch := range p.adopt {
		m.must(&ordering.Adopt{Tx: batch})
	}
	m.must(&ordering.Step{Entries: p.entries, Through: p.clock, Clock: p.clock})
	for m.View().Rebasing {
		m.must(&ordering.Rerun{Limit: 1})
	}
}

func (m steered) must(command ordering.Command) {
	m.t.Helper()
	if err := m.Apply(ordering.Encode(m.View().Revision, ordering.Tip{}, command)); err != nil {
		m.t.Fatal(err)
	}
}

func (m steered) expect(id protocol.Hash, want ordering.Confirmation) {
	m.t.Helper()
	if got, err := m.Confirmation(id); err != nil || got != want {
		m.t.Fatalf("with batch %d at the head it is %+v, %v, and not %+v", m.Head().Number, got, err, want)
	}
}

func load(t *testing.T, sealed ...*ordering.Sealed) (txs []*protocol.Tx) {
	t.Helper()
	for _, batch := range sealed {
		tx, err := batch.Load()
		if err != nil {
			t.Fatal(err)
		}
		txs = append(txs, tx)
	}
	return txs
}
