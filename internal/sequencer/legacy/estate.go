package legacy

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Estate returns all that the machine of protocol 5 takes over from this one, which must not be used afterwards.
// That is every confirmation, and none of the books of refusals, drops and doubts (journal/decisions/515).
func (m *Machine) Estate() (*machine.Estate, error) {
	if m.halted != nil {
		return nil, m.halted
	}
	if m.level == level1 { // whose batches are in memory only
		m.level = level2
		m.moveToStorage()
	}
	final, err := m.finalized.clone()()
	if err != nil {
		return nil, err
	}
	final.Batch = m.final
	estate := &machine.Estate{
		Final:    final,
		Known:    machine.Cursor(m.known),
		Seen:     machine.Tip(m.seen),
		Key:      m.key,
		Unsealed: []protocol.Ops{m.open.Ops()},
		Clock:    m.unsafeState.Clock(),
		Fenced:   m.fence() > 0,
	}
	for _, b := range m.unfinalized {
		sealed := machine.SealedFrom(b.tx.ID, b.tx.Batch, b.tx.head, b.tx.ops)
		estate.Batches = append(estate.Batches, machine.Inherited{Sealed: sealed, Forged: b.forged})
	}
	for each := range m.losses.abandoned.History().All {
		estate.Abandoned = append(estate.Abandoned, each.Key)
	}
	for _, former := range m.attempts.formerKeys {
		estate.FormerKeys = append(estate.FormerKeys, former.key)
	}
	if m.rebase == nil {
		return estate, nil
	}
	estate.Clock = max(estate.Clock, m.rebase.clock)
	estate.Fenced = true // a reorg may yet mine what it has abandoned
	for _, old := range m.rebase.abandoned {
		confirmed, err := m.stillConfirmed(old)
		if err != nil {
			return nil, fmt.Errorf("reading what a rebase has yet to run again: %w", err)
		}
		estate.Unsealed = append(estate.Unsealed, confirmed)
	}
	return estate, nil
}

// stillConfirmed leaves out the declines, which might succeed in another place, and the plain requests that lost disks may have called dropped.
func (m *Machine) stillConfirmed(old abandoned) (ops protocol.Ops, err error) {
	err = old.each(func(op *protocol.Op, failed bool) {
		if op.Kind == protocol.KindAdvance || !failed && (op.Nonce.IsTry() || !old.inDoubt) {
			ops = op.Append(ops)
		}
	})
	return ops, err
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
