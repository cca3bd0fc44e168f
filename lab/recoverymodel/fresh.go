package recoverymodel

// This file is the second way to join: on an entry that the others have made and committed since the member started.

func (c *Config) write(s *state, m *member) {
	first := s.written[m.term] == m.log
	m.log |= entryAt(m.log.end() + 1)
	if first {
		s.written[m.term] = m.log
	}
	s.fresh++
}

// offered returns the place of the entry on which a leader would now let a member join, or 0.
func (c *Config) offered(asked *member, who int) place {
	fresh := asked.lead.fresh[who]
	if fresh <= asked.lead.commit || !c.has(Committed) && fresh <= asked.log.end() {
		return fresh
	}
	return 0
}

// offerFresh is a leader's part of an answer, and reports whether the member has joined on it.
func (c *Config) offerFresh(s *state, who, peer int) bool {
	m := &s.members[who]
	asked := &s.members[peer]
	if c.Fresh == 0 || asked.role != leader {
		return false
	}
	fresh := c.offered(asked, who)
	if fresh == 0 {
		next := asked.log.end() + place(bit(c.has(MadeSince)))
		if asked.lead.fresh[who] == 0 && next.term() == asked.term && s.fresh < c.Fresh {
			asked.lead.fresh[who] = next
		}
		return false
	}
	if m.minimum.term() <= fresh.term() {
		m.minimum = fresh
	}
	m.reported = max(m.reported, asked.term)
	m.restarted &^= 1 << peer
	c.join(s, who)
	return true
}
