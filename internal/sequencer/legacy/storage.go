package legacy

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
)

// Storage takes what is large and never changes off the machine's hands: the operations of sealed batches, and
// full volumes of passages. No result depends on where they are, or on when they get there (journal/decisions/187).
type Storage struct {
	Keep blob.Keeper
	// Start runs a job on any goroutine. Its outcome is nil if the job has not ended, unless that is told to wait.
	Start func(job func() any) (outcome func(wait bool) any)
}

var inMemory = Storage{
	Keep: blob.InMemory,
	Start: func(job func() any) func(bool) any {
		outcome := job()
		return func(bool) any { return outcome }
	},
}

// UseStorage must come before the first entry or snapshot. Without it everything stays in memory.
func (m *Machine) UseStorage(storage Storage) { m.storage = storage }

// keeper writes no file at the released level.
func (m *Machine) keeper() blob.Keeper {
	if m.level == level1 {
		return blob.InMemory
	}
	return m.storage.Keep
}

func (m *Machine) keep(data []byte) blob.Blob { return m.keeper()(data) }

// moveToStorage does, as the level rises, what level 2 would have done all along.
func (m *Machine) moveToStorage() {
	move := func(held blob.Blob) blob.Blob {
		data, _ := blob.All(held) // it is in memory
		return m.keep(data)
	}
	from := m.forgotten
	for i := range m.unfinalized {
		b := &m.unfinalized[i]
		b.tx = new(*b.tx) // a snapshot may share the old one
		b.tx.ops = move(b.tx.ops)
		b.effects = m.keep(m.encodeEffects(from, b.end))
		from = b.end
	}
	if r := m.rebase; r != nil {
		r.abandoned = slices.Clone(r.abandoned)
		for i := range r.abandoned {
			r.abandoned[i].ops = move(r.abandoned[i].ops)
		}
	}
	m.attempts.unposted.startFiling(&m.storage, m.lastExpiry()+m.genesis.Params.Deadline) // no leader confirms that far ahead of its last Step
	m.attempts.tend(m.lastExpiry())
}

// failToRead stops a machine whose storage has failed it. Other replicas go on, so the error is no refusal.
func (m *Machine) failToRead(cause error) error {
	m.Stop(fmt.Errorf("the sequencer cannot read what it has stored: %w", cause))
	return m.halted
}
