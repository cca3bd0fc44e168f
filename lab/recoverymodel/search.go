package recoverymodel

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
)

// Trace is a way from the start to some state, a step to a line.
type Trace string

// Result is what a search found. Each trace is a shortest one, or empty if there is none.
type Result struct {
	States int
	// Lost ends in a commit that contradicts an earlier one. The search stops there.
	Lost Trace
	// Rivals ends with a second leader in one term.
	Rivals Trace
	// Stuck ends in a state from which the group does not commit again.
	Stuck Trace
}

// Search visits every state within the bounds.
func (c Config) Search() Result { return c.search(c.start(), func(*state) {}) }

type visit struct {
	parent int32
	by     step
}

func (c *Config) search(start state, observe func(*state)) (result Result) {
	seen := map[uint64]struct{}{c.key(&start): {}}
	visits := []visit{{}}
	var steps []step
	for queue := []state{start}; len(queue) > 0 && result.Lost == ""; queue = queue[1:] {
		s := &queue[0]
		index := result.States
		result.States++
		observe(s)
		c.check(s, &result, func() Trace { return trace(visits, index) })
		steps = c.steps(s, steps[:0])
		for _, e := range steps {
			next := *s
			c.take(&next, e)
			if next == *s {
				continue
			}
			seen[c.key(&next)] = struct{}{}
			if len(seen) > len(visits) {
				queue = append(queue, next)
				visits = append(visits, visit{int32(index), e})
			}
		}
	}
	return result
}

func (c *Config) check(s *state, result *Result, way func() Trace) {
	note := func(first *Trace) {
		if *first == "" {
			*first = way()
		}
	}
	switch {
	case s.lost:
		note(&result.Lost)
	case s.rivals:
		note(&result.Rivals)
	case !c.commitsAgain(*s):
		note(&result.Stuck)
	}
}

func trace(visits []visit, index int) Trace {
	var lines []string
	for ; index > 0; index = int(visits[index].parent) {
		lines = append(lines, fmt.Sprint("\n\t", visits[index].by))
	}
	slices.Reverse(lines)
	return Trace("\n\t(the start)" + strings.Join(lines, ""))
}

// commitsAgain looks for a way on with no more faults: the polls and re-polls finish, and
// some member wins a new term, commits in it and loses nothing.
func (c *Config) commitsAgain(s state) bool {
	var term uint8
	rounds := 2
	if c.Incarnations {
		rounds++ // a peer's restart costs one more
	}
	for who := range int8(c.Members) {
		for round := 0; round < rounds && s.members[who].polling(); round++ {
			c.toAll(&s, step{action: poll, who: who})
		}
		term = max(term, s.members[who].term+1)
	}
	for who := range int8(c.Members) {
		for round := 0; round < rounds && s.members[who].minimum > 0; round++ { // the one under way may have old answers
			c.toAll(&s, step{action: repoll, who: who})
		}
	}
	for who := range int8(c.Members) {
		tried := s
		c.take(&tried, step{action: campaign, who: who, term: term})
		c.toAll(&tried, step{action: vote, who: who})
		c.take(&tried, step{action: win, who: who})
		c.toAll(&tried, step{action: replicate, who: who, through: opening(term)})
		c.take(&tried, step{action: commit, who: who})
		if tried.committed.end().term() == term && !tried.lost {
			return true
		}
	}
	return false
}

func (c *Config) toAll(s *state, e step) {
	for e.peer = 0; int(e.peer) < c.Members; e.peer++ {
		if e.action != poll && e.action != repoll || !s.members[e.who].heard.has(int(e.peer)) {
			c.take(s, e)
		}
	}
}

// sorted is a state with its members sorted, so that most states which differ only in who is called what are visited once.
// It has room for the four terms that a search can afford, and no padding, so that it is hashed in one piece.
type sorted struct {
	members   [maxMembers]uint64
	relations [maxMembers]uint64 // a byte for each peer
	written   [5]uint32
	committed uint32
	counts    [8]uint8
}

var keySeed = maphash.MakeSeed()

// key is a hash of the sorted state. Among 20 million, two are equal by chance in one search of 90,000.
func (c *Config) key(s *state) uint64 {
	k := sorted{
		committed: uint32(s.committed),
		counts:    [8]uint8{min(s.campaigns, c.Campaigns), s.restarts, s.badDisks, s.fresh, uint8(bit(s.lost)), uint8(bit(s.rivals))},
	}
	for term := range k.written {
		k.written[term] = uint32(s.written[term])
	}
	var packed, ranks [maxMembers]uint64
	for i := range c.Members {
		m := &s.members[i]
		packed[i] = uint64(m.log)<<26 | uint64(m.lead.commit)<<21 | uint64(m.repolled)<<16 | uint64(m.minimum)<<11 |
			uint64(m.role)<<8 | uint64(m.term)<<5 | uint64(m.reported)<<2 | uint64(bit(m.voted)<<1|bit(m.damaged))
	}
	var relations [maxMembers][maxMembers]uint64
	for i := range c.Members {
		ranks[i] += mix(packed[i])
		for j := range c.Members { // ties between members that are alike in themselves are broken by their relations
			relations[i][j] = s.members[i].relation(j)
			ranks[i] += mix(packed[j]<<9 | relations[i][j]<<1)
			ranks[j] += mix(packed[i]<<9 | relations[i][j]<<1 | 1)
		}
	}
	for i := range c.Members {
		ranks[i] = ranks[i]<<3 | uint64(i)
	}
	slices.Sort(ranks[:c.Members])
	for to, rank := range ranks[:c.Members] {
		k.members[to] = packed[rank&7]
		for _, other := range ranks[:c.Members] {
			k.relations[to] = k.relations[to]<<8 | relations[rank&7][other&7]
		}
	}
	return maphash.Comparable(keySeed, k)
}

// relation is all that a member knows of one peer, in a byte.
func (m *member) relation(peer int) uint64 {
	inTerm := func(p place) uint64 {
		if p == 0 {
			return 0
		}
		return uint64(p-1)%perTerm + 1
	}
	return inTerm(m.lead.match[peer])<<5 | inTerm(m.lead.fresh[peer])<<2 | uint64(bit(m.heard.has(peer))<<1|bit(m.restarted.has(peer)))
}

func mix(x uint64) uint64 {
	high, low := bits.Mul64(x+1, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return high ^ low
}

func bit(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}
