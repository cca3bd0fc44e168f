package recoverymodel

import (
	"flag"
	"fmt"
	"testing"
)

// The deep searches reach further: when they were recorded, up to 19.8 million states against 1.9 million. They are
// off because they take minutes and gigabytes. CI turns them on, and so should whoever changes the restart rule
// (journal/decisions/014).
var deep = flag.Bool("deep", false, "search wider bounds, which takes minutes and gigabytes")

func TestTheRuleLosesNothingAndCommitsAgain(t *testing.T) {
	bounds := []Config{
		{Members: 3, Terms: 3, Restarts: 3},
		{Members: 3, Terms: 3, Restarts: 1, BadDisks: 1, OldDisks: true},
		{Members: 3, Terms: 2, Restarts: 3, BadDisks: 1, OldDisks: true},
		// An answer may be given before what it would relay has arrived.
		{Members: 3, Terms: 2, Restarts: 3, BadDisks: 1, OldDisks: true, Without: Relay},
		{Members: 5, Terms: 2, Campaigns: 1, Restarts: 1, BadDisks: 1, OldDisks: true},
	}
	if *deep {
		bounds = []Config{
			{Members: 3, Terms: 3, Restarts: 3, BadDisks: 1, OldDisks: true},
			{Members: 3, Terms: 2, Restarts: 5, BadDisks: 1, OldDisks: true},
			{Members: 3, Terms: 2, Restarts: 3, BadDisks: 1, OldDisks: true, Incarnations: true},
			{Members: 5, Terms: 2, Restarts: 1, BadDisks: 1, OldDisks: true},
		}
	}
	for _, c := range bounds {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			wantNothing(t, c.Search())
		})
	}
}

func wantNothing(t *testing.T, result Result) {
	t.Helper()
	t.Log(result.States, "states")
	if result != (Result{States: result.States}) {
		t.Errorf("lost:%s\nrivals:%s\nstuck:%s", result.Lost, result.Rivals, result.Stuck)
	}
}

// Two lost disks of five are too many states from the start, so these searches begin
// where member 1 has acknowledged the first entry, lost it, and polled member 2 just
// before that completed the majority.
func TestTheSecondRoundIsNeededAndEnoughForTwoLostDisks(t *testing.T) {
	for _, without := range []Part{0, SecondRound} {
		t.Run(fmt.Sprint("without ", without), func(t *testing.T) {
			if without == 0 && !*deep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			c := Config{Members: 5, Terms: 2, Campaigns: 1, Restarts: 2, BadDisks: 2, Without: without}
			result := c.search(c.after(
				step{action: replicate, who: 0, peer: 0, through: 1}, step{action: replicate, who: 0, peer: 1, through: 1},
				step{action: restartWithBadDisk, who: 1}, step{action: poll, who: 1, peer: 2},
				step{action: replicate, who: 0, peer: 2, through: 1}, step{action: commit, who: 0},
			), func(*state) {})
			if without == 0 {
				wantNothing(t, result)
				return
			}
			t.Logf("after %d states:%s", result.States, result.Lost)
			if result.Lost == "" {
				t.Error("no entry was lost")
			}
		})
	}
}

func (c *Config) after(steps ...step) state {
	s := c.start()
	for _, e := range steps {
		c.take(&s, e)
	}
	return s
}

func TestWithoutRepollsAGroupCanWaitForEver(t *testing.T) {
	for name, c := range map[string]Config{
		"after one lost disk": {Members: 3, Terms: 1, Restarts: 2, BadDisks: 1, Without: Repoll},
		"after none":          {Members: 3, Terms: 3, Restarts: 2, Without: Repoll},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := c.Search()
			t.Log(result.Stuck)
			if result.Stuck == "" {
				t.Error("it always commits again")
			}
		})
	}
}

func TestEachPartIsNeeded(t *testing.T) {
	three := Config{Members: 3, Terms: 2, Restarts: 1, BadDisks: 1}
	for name, missing := range map[string]struct {
		Config
		part Part
	}{
		"the whole rule":           {three, Poll},
		"the highest term":         {three, HighestTerm},
		"the spent vote":           {three, SpentVote},
		"the minimum on votes":     {three, MinimumOnVotes},
		"the minimum on campaigns": {three, MinimumOnCampaigns},
		"forgetting":               {Config{Members: 5, Terms: 2, Campaigns: 1, Restarts: 1, BadDisks: 1}, Forget},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			missing.Without = missing.part
			result := missing.Search()
			t.Logf("after %d states:%s", result.States, result.Lost)
			if result.Lost == "" {
				t.Error("no entry was lost")
			}
		})
	}
}

func TestWithAnOldDiskAndTheLeaderDownThreeWait(t *testing.T) {
	for _, without := range []Part{0, Poll} {
		c := Config{Members: 3, Terms: 4, Restarts: 3, Without: without}
		s := c.after(step{action: replicate, who: 0, peer: 0, through: 1}, step{action: replicate, who: 0, peer: 1, through: 1}, step{action: commit, who: 0})
		s.members[0].role = down
		s.members[0].lead = lead{}
		c.take(&s, step{action: restartWithBadDisk, who: 1, term: 1})

		var led, stuck bool
		result := c.search(s, func(s *state) {
			led = led || s.written != c.start().written
			returned := *s
			c.take(&returned, step{action: restart, who: 0})
			stuck = stuck || !c.commitsAgain(returned)
		})
		if without == 0 && (led || stuck) {
			t.Errorf("a leader was elected meanwhile: %v; stuck after the old one's return: %v", led, stuck)
		}
		if without == Poll && result.Lost == "" {
			t.Error("without the rule, no entry was lost")
		}
	}
}

// Members 0, 1 and 2 of five commit an entry, and 2 loses it. In each round of its poll the other two answer just
// after losing their own disks, and each has caught up before the next loses its. The search begins after that.
func TestIncarnationsAreNeededAndEnoughForDisksLostInTurn(t *testing.T) {
	for _, incarnations := range []bool{false, true} {
		t.Run(fmt.Sprint("incarnations ", incarnations), func(t *testing.T) {
			if incarnations && !*deep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			c := Config{Members: 5, Terms: 4, Campaigns: 3, Incarnations: incarnations}
			s := c.after(
				step{action: replicate, who: 0, peer: 0, through: 1}, step{action: replicate, who: 0, peer: 1, through: 1},
				step{action: replicate, who: 0, peer: 2, through: 1}, step{action: commit, who: 0},
				step{action: restartWithBadDisk, who: 2},
			)
			for turn, who := range []int8{1, 0, 1, 0} {
				if who == 1 {
					c.take(&s, step{action: poll, who: 2, peer: 3})
					c.take(&s, step{action: poll, who: 2, peer: 4})
				}
				c.take(&s, step{action: restartWithBadDisk, who: who})
				c.take(&s, step{action: poll, who: 2, peer: who})
				c.toAll(&s, step{action: poll, who: who})
				c.toAll(&s, step{action: poll, who: who})
				if turn < 3 {
					c.refill(&s, who, 1-who)
				}
				if s.members[1].damaged && s.members[0].damaged {
					t.Fatal("three disks are bad at once")
				}
			}
			result := c.search(s, func(*state) {})
			if incarnations {
				wantNothing(t, result)
				return
			}
			t.Logf("after %d states:%s", result.States, result.Lost)
			if result.Lost == "" {
				t.Error("no entry was lost")
			}
		})
	}
}

// refill has one member lead, and send its log to one other alone.
func (c *Config) refill(s *state, who, from int8) {
	if s.members[from].role != leader {
		c.take(s, step{action: campaign, who: from, term: s.members[from].term + 1})
		c.toAll(s, step{action: vote, who: from})
		c.take(s, step{action: win, who: from})
	}
	for _, peer := range []int8{from, who} {
		c.take(s, step{action: replicate, who: from, peer: peer, through: s.members[from].log.end()})
	}
}
