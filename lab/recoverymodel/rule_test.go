package recoverymodel

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/recovery"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// The search proves things of the model. This test ties them to the product: it visits the model's
// states with a real recovery.Rule beside each member, and compares the two after every step.
func TestTheRealRuleTakesEveryStepAsTheModelDoes(t *testing.T) {
	bounds := []Config{
		{Members: 3, Terms: 3, Restarts: 1, BadDisks: 1, OldDisks: true},
		{Members: 3, Terms: 2, Restarts: 2, BadDisks: 1, OldDisks: true, Incarnations: true},
		{Members: 3, Terms: 2, Restarts: 2, BadDisks: 1, OldDisks: true, Vouches: true},
		{Members: 3, Terms: 2, Restarts: 1, BadDisks: 1, OldDisks: true, Fresh: 1},
	}
	if *deep {
		bounds = []Config{
			{Members: 3, Terms: 3, Restarts: 3},
			{Members: 3, Terms: 2, Restarts: 2, BadDisks: 1, OldDisks: true, Fresh: 1},
			{Members: 3, Terms: 2, Restarts: 2, BadDisks: 1, OldDisks: true, Incarnations: true},
			{Members: 3, Terms: 2, Restarts: 3, BadDisks: 1, OldDisks: true},
			{Members: 5, Terms: 2, Campaigns: 1, Restarts: 1, BadDisks: 1, OldDisks: true},
		}
	}
	for _, c := range bounds {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			start := newPair(&c)
			seen := map[uint64]bool{c.key(&start.state): true}
			visits := []visit{{}}
			queue := []pair{start}
			for index := 0; len(queue) > 0; index++ {
				current := queue[0]
				queue = queue[1:]
				for _, e := range c.steps(&current.state, nil) {
					next := current
					if err := next.take(e); err != nil {
						t.Fatalf("%v, after%s\n\t%v", err, trace(visits, index), e)
					}
					if k := c.key(&next.state); !seen[k] {
						seen[k] = true
						queue = append(queue, next)
						visits = append(visits, visit{parent: int32(index), by: e})
					}
				}
			}
			t.Log(len(visits), "states")
		})
	}
}

// pair is a state of the model, and the real rule of each member. Rules are shared between pairs.
type pair struct {
	config     *Config
	membership wire.Membership
	state      state
	rules      [maxMembers]*recovery.Rule
	starts     [maxMembers]uint64
}

// position is where a log ends whose last entry is at the model's place. The real term 1 is the
// bootstrap entry's. Even a wiped disk is given that entry, so that no member can see it is wiped.
func position(end place) wire.Position {
	return wire.Position{Term: uint64(end.term()) + 1, Index: uint64(end) + 1}
}

func id(who int) wire.ID { return wire.ID(who + 1) }

func newPair(c *Config) pair {
	p := pair{config: c, state: c.start(), membership: wire.Membership{BootstrapID: 1, Index: 1}}
	for who := range c.Members {
		p.membership.Members = append(p.membership.Members, wire.Member{ID: id(who)})
	}
	for who := range c.Members {
		p.restart(who)
		p.rules[who].Vouch() // the model begins with everyone in Raft
		p.rules[who].LeaderKnown()
	}
	return p
}

func (p *pair) local(who int) recovery.Local {
	return recovery.Local{Term: uint64(p.state.members[who].term) + 1, Committed: p.membership}
}

func (p *pair) durable(who int) wire.Position { return position(p.state.durable(who).end()) }

func (p *pair) restart(who int) {
	if p.config.Incarnations {
		p.starts[who]++
	}
	config := recovery.Config{ID: id(who), Members: p.membership.Members, Incarnation: 2, StartedMs: 1}
	p.rules[who], _ = recovery.Start(config, p.durable(who), p.local(who))
}

// change gives a member a copy of its rule that no other pair shares.
func (p *pair) change(who int) *recovery.Rule {
	p.rules[who] = new(*p.rules[who])
	return p.rules[who]
}

func (p *pair) take(e step) error {
	who := int(e.who)
	peer := int(e.peer)
	before := *p
	p.config.take(&p.state, e)
	switch e.action {
	case restart, restartWithBadDisk:
		p.restart(who)
	case vouch:
		rule := p.change(who)
		actions, err := rule.Vouch()
		if err != nil || !actions.Join || actions.Term != p.local(who).Term {
			return fmt.Errorf("at a vouch the rule of %d does %+v (%v)", who, actions, err)
		}
	case poll, repoll, askAgain:
		rule := p.change(who)
		if e.action == repoll {
			rule.Repoll(before.local(who))
		}
		round, asked := rule.Polls(p.membership)
		if e.action == askAgain {
			round, asked = rule.Answered()
		}
		report, ready := p.rules[peer].Answer(before.local(peer))
		if !ready || !slices.Contains(asked, id(peer)) {
			return fmt.Errorf("the rule of %d does not ask %d, or gets no answer", who, peer)
		}
		report.Incarnation = p.starts[peer]
		if fresh := p.config.offered(&before.state.members[peer], who); fresh > 0 {
			report.Fresh = position(fresh)
		}
		actions := rule.Receive(id(peer), round, report)
		joined := e.action != repoll && p.state.members[who].inRaft()
		if actions.Join != joined || joined && actions.Term != p.local(who).Term || actions.Bootstrap != nil {
			return fmt.Errorf("the rule of %d does %+v, and the model has %+v", who, actions, p.state.members[who])
		}
	}
	for i := range p.config.Members {
		if p.state.members[i].inRaft() && p.durable(i) != before.durable(i) {
			p.change(i).Synced(p.durable(i))
		}
		if !p.agree(i) {
			return fmt.Errorf("the rule of %d is %+v, and the model has %+v", i, *p.rules[i], p.state.members[i])
		}
	}
	return nil
}

// agree compares all that a member's rule decides: its answers, its votes and its campaigns.
func (p *pair) agree(who int) bool {
	m := &p.state.members[who]
	rule := p.rules[who]
	report, _ := rule.Answer(p.local(who))
	if report.Term != uint64(max(m.term, m.reported))+1 || report.Log != position(max(m.minimum, p.state.durable(who).end())) {
		return false
	}
	for end := range opening(p.config.Terms + 1) {
		if rule.MayVoteFor(position(end)) != (end >= m.minimum) {
			return false
		}
	}
	return report.Recovered == (m.inRaft() && m.minimum == 0) && (!m.inRaft() || rule.BelowMinimum() == (m.minimum > 0))
}
