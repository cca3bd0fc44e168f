package machine

import (
	"bytes"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A large chain's snapshot holds an old final state, and the changes since. Those must lead to the same state, for every mode and lead.
func TestTheChangesToTheFinalStateLeadToIt(t *testing.T) {
	genesis := raceGenesis(t)
	random := newRandom()
	for range 2000 {
		r := drawRace(random, genesis.Keys)
		draw := protocol.Op{Kind: protocol.KindPay, Mode: protocol.Draw, From: parties, Amount: 3, Nonce: protocol.NewOrder(0, 0).Try(0), Expiry: 1000}
		r.ops = append(r.ops, draw)
		f := &finalizedState{audit: AuditAtOnce(parallel.Serial, nil)}
		f.replace(settlement.Genesis(genesis))
		f.saved = new(savedState)
		if len(r.entries) > 0 {
			f.enqueue(r.entries)
		}
		for i := range r.ops {
			clock := protocol.Height(random.IntN(len(r.entries) + 1))
			b := batch{Sealed: &Sealed{ops: blob.InMemory(r.ops[i].Append(nil))}, lead: Lead{Clock: clock, BatchClock: clock / 2}}
			if err := f.execute(&b); err != nil {
				t.Fatal(err)
			}
		}
		var changes []blob.Blob
		for _, change := range f.saved.changes {
			changes = append(changes, blob.InMemory(change))
		}
		redone := rollup.New(genesis)
		err := redoChanges(redone, changes, parallel.Serial)
		if err != nil || !bytes.Equal(codec.Encode(redone.Write), codec.Encode(f.engine.State.Write)) {
			t.Fatalf("the state differs (%v) after %+v", err, r)
		}
	}
}
