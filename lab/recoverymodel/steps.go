package recoverymodel

import (
	"fmt"
	"slices"
)

type action uint8

const (
	campaign action = iota
	vote
	win
	replicate
	commit
	poll
	repoll
	restart
	restartWithBadDisk
	vouch
	write
	askAgain
)

// step is one event. What the fields after who mean is plainest in String.
type step struct {
	action    action
	who, peer int8
	term      uint8
	log       log
	through   place
}

func (e step) String() string {
	switch e.action {
	case campaign:
		return fmt.Sprintf("%d campaigns for term %d", e.who, e.term)
	case vote:
		return fmt.Sprintf("%d asks %d for its vote", e.who, e.peer)
	case win:
		return fmt.Sprintf("%d counts its votes, leads, and writes an entry", e.who)
	case replicate:
		return fmt.Sprintf("%d's log, through place %d, reaches the disk of %d", e.who, e.through, e.peer)
	case commit:
		return fmt.Sprintf("%d counts acknowledgements and commits", e.who)
	case poll:
		return fmt.Sprintf("%d polls %d", e.who, e.peer)
	case repoll:
		return fmt.Sprintf("%d asks %d what its disk holds now", e.who, e.peer)
	case write:
		return fmt.Sprintf("%d writes another entry", e.who)
	case askAgain:
		return fmt.Sprintf("%d asks its leader %d again", e.who, e.peer)
	case vouch:
		return fmt.Sprintf("%d is vouched for", e.who)
	case restart:
		return fmt.Sprintf("%d restarts", e.who)
	}
	return fmt.Sprintf("%d restarts with a disk in term %d whose log ends at place %d", e.who, e.term, e.log.end())
}

// steps appends the events that might come next. Some may turn out to change nothing.
func (c *Config) steps(s *state, steps []step) []step {
	for who := range int8(c.Members) {
		m := &s.members[who]
		if m.role <= candidate && m.term < c.Terms && (c.Campaigns == 0 || s.campaigns < c.Campaigns) {
			steps = append(steps, step{action: campaign, who: who, term: m.term + 1})
		}
		for peer := range int8(c.Members) {
			switch {
			case m.heard.has(int(peer)):
				if c.Fresh > 0 && m.polling() && s.members[peer].role == leader {
					steps = append(steps, step{action: askAgain, who: who, peer: peer})
				}
			case m.role == candidate:
				steps = append(steps, step{action: vote, who: who, peer: peer})
			case m.role == leader:
				for rest := m.log; rest.end() > m.lead.match[peer]; rest = rest.through(rest.end() - 1) {
					steps = append(steps, step{action: replicate, who: who, peer: peer, through: rest.end()})
				}
			case m.polling():
				steps = append(steps, step{action: poll, who: who, peer: peer})
			case m.minimum > 0 && peer != who:
				steps = append(steps, step{action: repoll, who: who, peer: peer})
			}
		}
		switch m.role {
		case candidate:
			steps = append(steps, step{action: win, who: who})
		case leader:
			steps = append(steps, step{action: commit, who: who})
			if s.fresh < c.Fresh && slices.Max(m.lead.fresh[:]) > m.log.end() {
				steps = append(steps, step{action: write, who: who})
			}
		}
		if s.restarts < c.Restarts && m.role != down {
			steps = c.restarts(s, who, steps)
		}
		if c.Vouches && m.polling() && !m.damaged {
			steps = append(steps, step{action: vouch, who: who})
		}
	}
	return steps
}

// restarts offers, for an old disk, any earlier term with any log that anyone had
// by then. That is more than can happen, and saves remembering each disk's past.
func (c *Config) restarts(s *state, who int8, steps []step) []step {
	steps = append(steps, step{action: restart, who: who})
	if s.badDisks >= c.BadDisks {
		return steps
	}
	steps = append(steps, step{action: restartWithBadDisk, who: who})
	for term := uint8(1); c.OldDisks && term <= s.members[who].term; term++ {
		for ending := range opening(term + 1) {
			if old := s.written[ending.term()].through(ending); old.end() == ending {
				steps = append(steps, step{action: restartWithBadDisk, who: who, term: term, log: old})
			}
		}
	}
	return steps
}

// take makes an event happen, if Raft and the rule allow it.
func (c *Config) take(s *state, e step) {
	who := int(e.who)
	peer := int(e.peer)
	m := &s.members[who]
	switch e.action {
	case campaign:
		if m.inRaft() && (m.minimum == 0 || !c.has(MinimumOnCampaigns)) {
			m.role = candidate
			m.term = e.term
			m.voted = true
			m.heard = 1 << who
			s.campaigns++
		}
	case vote:
		c.vote(m, &s.members[peer], peer)
	case win:
		c.win(s, m)
	case replicate:
		c.replicate(s, who, peer, e.through)
	case commit:
		c.commit(s, m)
	case poll:
		c.poll(s, who, peer)
	case repoll:
		c.repoll(s, who, peer)
	case restart:
		c.begin(s, who, member{log: s.durable(who), term: m.term, voted: m.voted, damaged: m.damaged})
	case restartWithBadDisk:
		s.badDisks++
		c.begin(s, who, member{log: e.log, term: e.term, damaged: true})
	case vouch:
		m.minimum = 0
		c.join(s, who)
	case write:
		c.write(s, m)
	case askAgain:
		c.offerFresh(s, who, peer)
	}
}

// hear reports whether a member takes notice of a request made in term.
func (m *member) hear(term uint8) bool {
	if !m.inRaft() || term < m.term {
		return false
	}
	if term > m.term {
		m.follow()
		m.term = term
		m.voted = false
	}
	return true
}

func (m *member) follow() {
	if m.role != follower {
		m.role = follower
		m.heard = 0
		m.lead = lead{}
	}
}

func (c *Config) vote(asker, voter *member, voterIndex int) {
	if asker.role != candidate || c.has(MinimumOnVotes) && asker.log.end() < voter.minimum {
		return
	}
	if voter.hear(asker.term) && !voter.voted && asker.log.end() >= voter.log.end() {
		voter.voted = true
		asker.heard |= 1 << voterIndex
	}
}

func (c *Config) win(s *state, m *member) {
	if m.role != candidate || !c.majority(m.heard) {
		return
	}
	m.role = leader
	m.heard = 0
	if entry := entryAt(opening(m.term)); s.written[m.term] == 0 {
		m.log |= entry
		s.written[m.term] = m.log
	} else {
		m.log = m.log | entry<<1
		s.rivals = true
	}
}

func (c *Config) replicate(s *state, who, peer int, through place) {
	from := &s.members[who]
	to := &s.members[peer]
	if from.role != leader || !to.hear(from.term) || peer != who && to.role == leader {
		return
	}
	if sent := from.log.through(through); peer != who {
		to.follow()
		// Raft knows an entry by its place alone, so it takes a rival's for the same one.
		if to.log.through(through).end() != through {
			to.log = sent
		}
	}
	if through.term() == from.term {
		from.lead.match[peer] = through
	}
	s.settle(peer)
}

// acknowledged returns the last place that most members have told a leader they hold.
func (c *Config) acknowledged(m *member) place {
	match := m.lead.match
	slices.Sort(match[:c.Members])
	return match[(c.Members-1)/2]
}

func (c *Config) commit(s *state, m *member) {
	through := c.acknowledged(m)
	done := m.log.through(through)
	s.lost = s.lost || !done.extends(s.committed) && !s.committed.extends(done)
	s.committed |= done
	if c.Fresh > 0 {
		m.lead.commit = max(m.lead.commit, through)
	}
}

// begin starts a member's next incarnation with what its disk holds.
func (c *Config) begin(s *state, who int, m member) {
	s.restarts++
	for i := range c.Members {
		if other := &s.members[i]; c.Incarnations && other.hasAnswerFrom(who) {
			other.restarted |= 1 << who
		}
		if c.has(OwnIncarnation) {
			s.members[i].lead.fresh[who] = 0
		}
	}
	if c.has(Poll) {
		m.role = firstRound
		m.heard = 1 << who
		m.minimum = m.log.end()
		m.reported = m.term
		m.voted = m.voted && !c.has(SpentVote) // no longer matters, and would tell equal states apart
	}
	s.members[who] = m
	s.settle(who)
}

// hasAnswerFrom reports whether a peer has answered a member that will ask again.
func (m *member) hasAnswerFrom(peer int) bool {
	if m.role == firstRound {
		return m.heard.has(peer)
	}
	return m.role == secondRound || m.inRaft() && m.minimum > 0
}

func (c *Config) poll(s *state, who, peer int) {
	m := &s.members[who]
	asked := &s.members[peer]
	if !m.polling() || asked.role == down {
		return
	}
	if c.has(Forget) {
		asked.lead.match[who] = 0
	}
	if c.offerFresh(s, who, peer) {
		return
	}
	m.minimum = max(m.minimum, s.durable(peer).end())
	m.reported = max(m.reported, asked.term)
	if c.has(Relay) {
		m.minimum = max(m.minimum, asked.minimum)
		m.reported = max(m.reported, asked.reported)
	}
	m.heard |= 1 << peer
	if m.restarted.has(peer) {
		m.restarted &^= 1 << peer
		m.role = firstRound
	}
	switch {
	case m.heard.size() < c.Members:
	case m.role == firstRound && c.has(SecondRound):
		m.role = secondRound
		m.heard = 1 << who
	default:
		c.join(s, who)
	}
}

func (c *Config) join(s *state, who int) {
	m := &s.members[who]
	if c.has(HighestTerm) && m.reported > m.term {
		m.term = m.reported
		m.voted = false
	}
	m.role = follower
	m.heard = 0
	m.reported = 0
	m.voted = m.voted || c.has(SpentVote)
	s.settle(who)
}

// repoll always may lower the minimum. The real one does so only if most disks are not
// empty, which they are not while only a minority is bad.
func (c *Config) repoll(s *state, who, peer int) {
	m := &s.members[who]
	if m.role != follower || m.minimum == 0 || who == peer || s.members[peer].role == down || !c.has(Repoll) {
		return
	}
	m.heard |= 1 << peer
	m.repolled = max(m.repolled, s.durable(peer).end())
	if m.restarted.has(peer) {
		m.restarted &^= 1 << peer
		m.repolled = max(m.repolled, m.minimum) // so this one lowers nothing
	}
	if m.heard.size() == c.Members-1 {
		m.minimum = min(m.minimum, m.repolled)
		m.heard = 0
		m.repolled = 0
		s.settle(who)
	}
}
