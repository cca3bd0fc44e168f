package recoverymodel

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestJoiningOnAFreshEntryLosesNothing(t *testing.T) {
	bounds := []Config{
		{Members: 3, Terms: 2, Restarts: 2, BadDisks: 1, OldDisks: true, Fresh: 1, Vouches: true},
		{Members: 3, Terms: 3, Restarts: 1, BadDisks: 1, OldDisks: true, Fresh: 1, Vouches: true},
		{Members: 4, Terms: 2, Campaigns: 1, Restarts: 1, BadDisks: 1, OldDisks: true, Fresh: 1},
	}
	if *deep {
		bounds = []Config{
			{Members: 3, Terms: 2, Restarts: 2, BadDisks: 1, OldDisks: true, Fresh: 2, Vouches: true},
			// The leader's answer may be late, so that the member has yet to pass on what it says.
			{Members: 3, Terms: 2, Restarts: 2, BadDisks: 1, OldDisks: true, Fresh: 2, Without: Relay},
			{Members: 4, Terms: 2, Restarts: 1, BadDisks: 1, OldDisks: true, Fresh: 1},
			{Members: 5, Terms: 2, Campaigns: 1, Restarts: 1, BadDisks: 1, OldDisks: true, Fresh: 1},
		}
	}
	for _, c := range bounds {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			wantNothing(t, c.Search())
		})
	}
}

var partsOfAFreshEntry = map[string]Part{
	"made since": MadeSince, "its own incarnation": OwnIncarnation, "committed": Committed,
}

func TestEachPartOfAFreshEntryIsNeeded(t *testing.T) {
	for name, part := range partsOfAFreshEntry {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := Config{Members: 3, Terms: 2, Restarts: 2, BadDisks: 1, OldDisks: true, Fresh: 1, Without: part}
			result := c.Search()
			t.Logf("after %d states:%s", result.States, result.Lost)
			if result.Lost == "" {
				t.Error("no entry was lost")
			}
		})
	}
}

// With one member of five dead, another comes back empty and needs no person. Of three, it waits in every order of events.
func TestAMemberOfFiveJoinsWhileAnotherIsDead(t *testing.T) {
	for _, members := range []int{3, 5} {
		c := Config{Members: members, Terms: 1, Restarts: 1, BadDisks: 1, OldDisks: true, Fresh: 1}
		s := c.start()
		s.members[1].role = down
		c.take(&s, step{action: restartWithBadDisk, who: 2})
		joins := false
		c.search(s, func(s *state) { joins = joins || s.members[2].inRaft() })
		if joins != (members == 5) {
			t.Errorf("of %d members, the restarted one joins: %v", members, joins)
		}
	}
}

// Five members with several restarts have too many states, so these are random walks.
func TestWalksOfFiveLoseNothingUnlessAPartIsMissing(t *testing.T) {
	five := Config{Members: 5, Terms: 6, Restarts: 8, BadDisks: 2, OldDisks: true, Incarnations: true, Fresh: 12, Vouches: true}
	const walksWithTheRealRule = 10_000 // which takes three times as long
	walks := uint64(3_000)
	if *deep {
		walks = 100_000
	}
	t.Run("the whole rule", func(t *testing.T) {
		t.Parallel()
		for seed := range walks {
			p := newPair(&five)
			five.walk(seed, &p.state, func(e step) {
				var err error
				if seed < walksWithTheRealRule {
					err = p.take(e)
				} else {
					five.take(&p.state, e)
				}
				if err != nil || p.state.lost || p.state.rivals {
					t.Fatalf("seed %d, at %q: %v, in %+v", seed, e, err, p.state)
				}
			})
		}
	})
	for name, part := range partsOfAFreshEntry {
		t.Run("without "+name, func(t *testing.T) {
			if !*deep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			c := five
			c.Without = part
			for seed := range walks {
				s := c.start()
				c.walk(seed, &s, func(e step) { c.take(&s, e) })
				if s.lost || s.rivals {
					t.Log("caught by seed", seed)
					return
				}
			}
			t.Error("nothing went wrong")
		})
	}
}

// walk draws steps so that the group gets work done between faults, most of which befall one member.
// Only one side of a shifting partition acts, or word of everything would soon reach everyone.
func (c *Config) walk(seed uint64, s *state, take func(step)) {
	random := rand.New(rand.NewPCG(seed, 0))
	unlucky := int8(random.IntN(c.Members))
	var side set
	var steps []step
	for turn := range 300 {
		if turn == 0 || random.IntN(15) == 0 {
			for side = 1 << unlucky; !c.majority(side) || random.IntN(3) == 0; {
				side |= 1 << random.IntN(c.Members)
			}
		}
		steps = c.steps(s, steps[:0])
		var chosen step
		total := 0
		for _, e := range steps {
			weight := 0
			switch e.action {
			case restart, restartWithBadDisk:
				weight = (1 + 3*int(bit(e.action == restart))) * (1 + 19*int(bit(e.who == unlucky && s.members[e.who].inRaft())))
			case campaign:
				weight = 300
			case vouch:
				weight = 30
			case win:
				weight = 5000 * int(bit(c.majority(s.members[e.who].heard)))
			case commit:
				weight = 5000 * int(bit(c.acknowledged(&s.members[e.who]) > s.members[e.who].lead.commit))
			case write:
				weight = 5000
			default:
				weight = 2000 * int(bit(side.has(int(e.peer))))
			}
			if weight > 0 && side.has(int(e.who)) {
				total += weight
				if random.IntN(total) < weight {
					chosen = e
				}
			}
		}
		if total > 0 {
			take(chosen)
		}
	}
}
