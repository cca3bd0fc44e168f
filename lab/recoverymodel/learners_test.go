package recoverymodel

import "testing"

// A site of two is lost, and then a third member crashes. It can join with no person only if the dead have stopped being voters.
// This tries every set of voters that changes of membership could leave: none of three or more lets it join and keeps each commit at two sites.
func TestNoThreeVotersSurviveASiteAndACrashAndStillCommitAtTwoSites(t *testing.T) {
	const lost, kept, alone = set(0b00011), set(0b01100), set(0b10000)
	commitsAtOneSite := func(voters set) bool {
		return mostOf(voters, kept) || mostOf(voters, alone)
	}
	outlivesACrash := func(voters set) bool { return mostOf(voters, ^lost) && joinsUnaided(voters, lost) }
	var unaided []set
	for voters := set(1); voters <= lost|kept|alone; voters++ {
		if outlivesACrash(voters) && !commitsAtOneSite(voters) {
			unaided = append(unaided, voters)
		}
	}
	// One voter at each site that is left would do, but then both are needed: the death of either stops the group for good.
	for _, voters := range unaided {
		if voters.size() != 2 || voters&lost != 0 {
			t.Errorf("the voters %05b need no person, and commit at two sites", voters)
		}
	}
	if !outlivesACrash(kept|alone) || !commitsAtOneSite(kept|alone) {
		t.Error("the three that are left should outlive a crash, and commit at one site")
	}
}

// joinsUnaided searches the model of a group of these voters for a way in which one that has crashed joins again.
func joinsUnaided(voters, dead set) (joins bool) {
	c := Config{Members: voters.size(), Terms: 1, Restarts: 1, Fresh: 1}
	if c.Members == 1 {
		return true
	}
	s := c.start()
	for i := range (voters & dead).size() { // member 0 leads, so the dead come last and the crashed one before them
		s.members[c.Members-1-i].role = down
	}
	who := (voters &^ dead).size() - 1
	c.take(&s, step{action: restart, who: int8(who)})
	c.search(s, func(s *state) { joins = joins || s.members[who].inRaft() })
	return joins
}
