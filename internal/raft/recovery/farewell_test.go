package recovery_test

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/recovery"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// cleanRestart is member 1 of three just after a start, and the answer of member 2, which keeps its farewell.
type cleanRestart struct {
	config recovery.Config
	local  recovery.Local
	answer wire.Report
}

func (c *cleanRestart) play(change func(*cleanRestart)) (*recovery.Rule, recovery.Actions) {
	end := wire.Position{Term: 2, Index: 9}
	three := wire.Membership{BootstrapID: 1, Index: 1, Members: []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}}
	c.config = recovery.Config{ID: 1, Members: three.Members, Incarnation: 7, StartedMs: 1000, FarewellMs: 100}
	c.local = recovery.Local{Term: 2, Committed: three}
	c.answer = wire.Report{
		Term: 2, Log: end, Durable: end, Current: three, Recovered: true,
		Farewell: wire.Farewell{Term: 3, Log: end, Membership: 1, SaidMs: 901},
	}
	change(c)
	rule, _ := recovery.Start(c.config, end, c.local)
	round, _ := rule.Polls(three)
	return rule, rule.Receive(2, round, c.answer)
}

func TestAFarewellEndsThePollInItsOwnTerm(t *testing.T) {
	rule, actions := new(cleanRestart).play(func(c *cleanRestart) { c.answer.Log.Index++ })
	if !actions.Join || actions.Term != 3 || rule.Reason() != "" {
		t.Fatalf("it does %+v, and says %q", actions, rule.Reason())
	}
}

func TestWhatMakesAFarewellUseless(t *testing.T) {
	changed := wire.Membership{BootstrapID: 1, Index: 8, Members: []wire.Member{{ID: 1}, {ID: 2}, {ID: 4}}}
	for name, change := range map[string]func(*cleanRestart){
		"it has expired":           func(c *cleanRestart) { c.config.StartedMs++ },
		"the clock has gone back":  func(c *cleanRestart) { c.config.StartedMs = 900 },
		"the log is shorter":       func(c *cleanRestart) { c.answer.Farewell.Log.Index++ },
		"the log is longer":        func(c *cleanRestart) { c.answer.Farewell.Log.Index-- },
		"the disk is refilling":    func(c *cleanRestart) { c.config.Refilling = true },
		"the keeper is polling":    func(c *cleanRestart) { c.answer.Recovered = false },
		"the keeper is in doubt":   func(c *cleanRestart) { c.answer.Refilling = true },
		"the keeper is retired":    func(c *cleanRestart) { c.config.Members = []wire.Member{{ID: 1}, {ID: 3}} },
		"a change is committed":    func(c *cleanRestart) { c.answer.Current = changed },
		"a change is proposed":     func(c *cleanRestart) { c.answer.Proposed = changed },
		"our log proposes another": func(c *cleanRestart) { c.local.Newest = changed },
	} {
		if _, actions := new(cleanRestart).play(change); actions.Join {
			t.Errorf("it joins though %s", name)
		}
	}
}

func TestOnlyASilentListedMachineIsWaitedOut(t *testing.T) {
	rule, _ := new(cleanRestart).play(func(c *cleanRestart) { c.answer.Farewell = wire.Farewell{} })
	for id, want := range map[wire.ID]error{2: nil, 3: recovery.ErrTooEarly, 4: nil} {
		if _, err := new(*rule).Excuse(id); !errors.Is(err, want) {
			t.Errorf("excusing member %d returned %v, want %v", id, err, want)
		}
	}
}

// J1. The next incarnation may have the old list again.
func TestARetiredKeeperIsWaitedOutToo(t *testing.T) {
	c := new(cleanRestart)
	rule, _ := c.play(func(c *cleanRestart) {
		c.config.Members = []wire.Member{{ID: 1}, {ID: 2}}
		c.answer.Farewell = wire.Farewell{}
	})
	empty, _ := recovery.Start(c.config, wire.Position{}, recovery.Local{})
	_, excused := new(*rule).Excuse(3)
	_, vouched := new(*rule).Vouch()
	_, excusedByEmpty := empty.Excuse(3)
	for i, err := range []error{excused, vouched, excusedByEmpty} {
		if !errors.Is(err, recovery.ErrTooEarly) {
			t.Errorf("word %d returned %v", i, err)
		}
	}
}
