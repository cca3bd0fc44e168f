// Package recoverymodel is Raft and the restart rule of package recovery, made small
// enough that every order of events can be tried. One of its tests holds the real rule
// to the model, step by step.
//
// A group begins just after member 0 has won term 1. Each leader writes one
// entry, and more for members that poll it, and may send them before its own disk has them.
// A request takes effect at
// one moment, while its answer may be counted at any later one: so a leader can
// commit on the word of a member that has since lost its disk, which is the
// danger that the rule exists for. Pauses, partitions and lost messages need no
// steps of their own, since no step ever has to be taken.
//
// A restart keeps nothing but a disk, and no step reads a clock. So a machine that boots from a snapshot
// of all of its storage, with its clock set back, is one more old disk.
//
// Left out are changes of membership, Raft's snapshots, and the administrator's Excuse,
// which the random histories of internal/raft/core play on the real code.
// A search of its own, in membership_test.go, tries one poll after every series of changes.
// Pre-votes and leases only forbid steps, so leaving them out hides no lost entry.
package recoverymodel

import "math/bits"

const (
	maxMembers = 5
	maxTerms   = 8
	perTerm    = 4 // the most entries that one leader writes
)

// Part is a part of the rule. A set of them can be taken out, to show what each is for.
type Part uint16

const (
	// Poll: stay out of Raft until every peer has answered. The others build on it.
	Poll Part = 1 << iota
	// SecondRound: ask everyone again once everyone has answered.
	SecondRound
	// Forget: a polled leader no longer counts what the member acknowledged before.
	Forget
	// HighestTerm: take the highest term reported.
	HighestTerm
	// SpentVote: do not vote in that term.
	SpentVote
	// MinimumOnVotes: vote for no log below the best reported.
	MinimumOnVotes
	// MinimumOnCampaigns: do not campaign with such a log.
	MinimumOnCampaigns
	// Relay: pass on, when polled, the minimum and the term that one has been told of.
	Relay
	// Repoll: while below the minimum, ask everyone again, and lower it to the best log on any disk.
	Repoll
	// MadeSince: the entry on which a member joins was made after it polled the leader.
	MadeSince
	// OwnIncarnation: it was this incarnation that polled.
	OwnIncarnation
	// Committed: the others have committed that entry.
	Committed
)

// Config bounds a search.
type Config struct {
	Members   int
	Terms     uint8 // the highest term that anyone may campaign for
	Campaigns uint8 // by all members together; 0 for as many as the terms allow
	Restarts  uint8
	// BadDisks is how many restarts may find an empty or old disk, counted from the
	// last moment at which everyone who had lost one had caught up.
	BadDisks uint8
	OldDisks bool // whether a bad disk may be old, and not only empty
	// Incarnations adds the last part of the rule: a round is asked again if a peer has restarted since
	// its answer before. That only adds rounds, and makes five times the states, so the widest searches go without.
	Incarnations bool
	// Fresh is how many entries the leaders may write for members that poll them. With 0 nobody joins on one.
	Fresh   uint8
	Vouches bool // whether an administrator may end the poll of a sound disk
	Without Part
}

func (c *Config) has(part Part) bool { return c.Without&part == 0 }

// place orders the ends of logs. Each term has perTerm places, and 0 is the end of an empty log.
type place uint8

func opening(term uint8) place { return place(max(int(term)*perTerm-perTerm+1, 0)) }
func (p place) term() uint8    { return (uint8(p) + perTerm - 1) / perTerm }

// log is a set of entries, two bits to a place. The second of them is for the
// entry of a rival leader in the same term, which only a broken rule allows.
type log uint64

func entryAt(p place) log              { return 1 << (2 * (p - 1)) }
func (l log) end() place               { return place(bits.Len64(uint64(l))+1) / 2 }
func (l log) through(p place) log      { return l & (1<<(2*p) - 1) }
func (l log) extends(earlier log) bool { return l.through(earlier.end()) == earlier }

// set is a set of members.
type set uint8

func (s set) has(member int) bool { return s&(1<<member) != 0 }
func (s set) size() int           { return bits.OnesCount8(uint8(s)) }

type role uint8

const (
	follower role = iota
	candidate
	leader
	firstRound
	secondRound
	down // only a test puts a member here
)

type member struct {
	log   log
	role  role
	term  uint8
	voted bool
	// heard is who has voted for a candidate, or answered this round of a poll or a re-poll.
	heard set
	// restarted is who has answered this member, and has restarted since. It is kept only while that matters.
	restarted set
	minimum   place // of the best log reported; 0 once its own has reached it
	reported  uint8 // the highest term reported
	repolled  place // of the best log on disk that this re-poll has found
	damaged   bool  // given a bad disk and not caught up since, which it cannot know
	lead      lead
}

// lead is what a leader knows, all of it about places in its own term.
type lead struct {
	match  [maxMembers]place // what each has acknowledged; for itself, what is on its disk
	fresh  [maxMembers]place // of the first entry after each one's poll
	commit place             // kept only where members may join on it
}

func (m *member) inRaft() bool  { return m.role <= leader }
func (m *member) polling() bool { return m.role == firstRound || m.role == secondRound }

// state is the whole group, and what an observer remembers of its past.
type state struct {
	members [maxMembers]member

	committed                     log
	written                       [maxTerms + 1]log // the log of each term's first leader
	fresh                         uint8             // how many of Config.Fresh have been written
	campaigns, restarts, badDisks uint8
	lost, rivals                  bool
}

func (c *Config) start() state {
	var s state
	for i := range c.Members {
		s.members[i] = member{term: 1, voted: true}
	}
	s.members[0].role = leader
	s.members[0].log = 1
	s.written[1] = 1
	return s
}

func (c *Config) majority(heard set) bool { return 2*heard.size() > c.Members }

// durable is the log on a member's disk.
func (s *state) durable(i int) log {
	m := &s.members[i]
	if m.role == leader {
		return m.log.through(max(m.lead.match[i], opening(m.term)-1))
	}
	return m.log
}

// settle drops the minimum of a member whose log has reached it.
func (s *state) settle(i int) {
	m := &s.members[i]
	if m.inRaft() && s.durable(i).end() >= m.minimum {
		if m.minimum > 0 && m.role == follower {
			m.heard = 0
		}
		m.minimum = 0
		m.repolled = 0
		m.restarted = 0
		m.damaged = false
	}
	for i := range s.members {
		if s.members[i].damaged {
			return
		}
	}
	s.badDisks = 0
}
