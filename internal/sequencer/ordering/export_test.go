package ordering

// Shrink makes a new machine forget after a few of each thing, so that a short history reaches its limits.
func (m *Machine) Shrink() {
	for _, p := range m.attempts.both() {
		p.keep = 6
		p.largest = 4
	}
	m.declined = newDeclines(3, 2, 1)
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
