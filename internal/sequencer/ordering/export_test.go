package ordering

import "github.com/kestrel-transit/kestrel/internal/kit/codec"

// Shrink makes a new machine forget after a few of each thing, so that a short history reaches its limits.
func (m *Machine) Shrink() {
	for _, p := range m.attempts.both() {
		p.keep = 6
		p.largest = 4
	}
	m.finalized.leastAccounts = 0
	m.finalized.leastCost = 0
	m.declined = newDeclines(3, 2, 1)
}

// FinalState encodes the finalized state of a machine whose jobs run at once.
func (m *Machine) FinalState() []byte { return codec.Encode(m.finalized.engine.Checkpoint.Write) }

// StoredChanges counts those that the last snapshot of such a machine names, if the next may name them too.
func (m *Machine) StoredChanges() int {
	if m.finalized.saved == nil {
		return 0
	}
	return len(m.finalized.saved.stored.changes)
}

// ApplyUnprepared has the machine work out all but the IDs of some taps for itself.
func (m *Machine) ApplyUnprepared(entry []byte) any {
	var p Prepared
	p.Fill(m.genesis, nil, entry)
	for i, f := range p.facts {
		p.facts[i] = facts{request: f.request, id: f.id}
	}
	return m.ApplyPrepared(&p)
}
