package ordering

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/protocol"
)

// During a hold a reorg may yet run the unfinal requests in another order. The orders differ only in where the entries
// come, and so in what has expired. An account is left with the same nonces and no less money by all of them if:
//
//   - no unfinal entry names it, and no unfinal payment is to it;
//   - each of its unfinal requests has succeeded, and expires only after the hold.
//
// Any other is contested. The argument is in journal/decisions/411. Nothing here changes the machine.

// maxContested bounds a Contested, to some 80 MB.
const maxContested = 1 << 20

// Contested has the keys whose taps must wait for the end of a hold. Once it is full it stands for all keys.
type Contested map[protocol.Key]struct{}

// Has reports whether a key's taps must wait.
func (c Contested) Has(key *protocol.Key) bool {
	_, found := c[*key]
	return found || len(c) >= maxContested
}

func (c Contested) add(key *protocol.Key) {
	if key != nil && len(c) < maxContested {
		c[*key] = struct{}{}
	}
}

// AddEntry takes one that the machine has been given, or is about to be.
func (c Contested) AddEntry(entry *protocol.Entry) {
	c.add(&entry.Request.From)
	c.add(&entry.Request.To)
}

// Contested returns a function that finds the keys that are contested now, from any goroutine. That
// fails if it cannot tell. A payment by any other key contests nothing, so only entries need be added later.
func (m *Machine) Contested() func() (Contested, error) {
	contested := Contested{}
	awaitEntries := m.finalized.audit.Later(func() {
		for entry := range m.finalized.engine.State.Waiting() {
			contested.AddEntry(entry)
		}
	})
	keys := m.Keys()
	heldUntil := m.heldUntil
	final := m.final.Number
	drops := m.dropped.History()
	withheld := m.withheld.History()
	batches := []abandoned{{ops: inMemory.Keep(slices.Clone(m.open.Ops())), failed: m.openFailed}}
	for _, b := range m.unfinalized {
		batches = append(batches, abandoned{ops: b.tx.ops, failed: b.failed})
	}
	return func() (Contested, error) {
		awaitEntries()
		for each := range withheld.All {
			contested.add(&each.Key.sender)
		}
		for each := range drops.All {
			if d := each.Value; d.instead > final {
				if d.failure == protocol.NonceUsed && d.sender == 0 && d.nonce == 0 {
					return nil, fmt.Errorf("it is not known whose request %v was, which may lie inside a checkpoint", each.Key)
				}
				contested.add(keys.Key(d.sender))
			}
		}
		for _, b := range batches {
			err := b.each(func(op *protocol.Op, failed bool) {
				if op.Kind == protocol.KindPay {
					contested.add(keys.Key(op.To))
				}
				if op.Kind != protocol.KindAdvance && (failed || op.Expiry < heldUntil) {
					contested.add(keys.Key(op.From))
				}
			})
			if err != nil {
				return nil, err
			}
		}
		return contested, nil
	}
}

// each visits the operations of a batch in order, and says which are requests that failed.
func (a abandoned) each(visit func(op *protocol.Op, failed bool)) error {
	ops, err := blob.All(a.ops)
	if err != nil {
		return fmt.Errorf("reading a batch: %w", err)
	}
	place := 0
	for _, op := range protocol.Ops(ops).All() {
		if op.Kind == protocol.KindAdvance {
			visit(op, false)
			continue
		}
		visit(op, takeIfFirst(&a.failed.tries, place) || takeIfFirst(&a.failed.void, place))
		place++
	}
	return nil
}
