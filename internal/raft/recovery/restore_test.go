package recovery_test

import (
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/recovery"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// J8. Members 1 and 2 have copies. Member 3 could be elected, and ignores word of the loss until it is upgraded.
func TestCopiesDoNotJoinBesideAMemberThatWouldNotRecordTheLoss(t *testing.T) {
	end := wire.Position{Term: 2, Index: 9}
	three := wire.Membership{BootstrapID: 1, Index: 1, Members: []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}}
	config := recovery.Config{ID: 1, Members: three.Members, Incarnation: 7, BootstrapWhenAllEmpty: true, ReportsLoss: true, Copied: true}
	rule, _ := recovery.Start(config, end, recovery.Local{Term: 2, Committed: three})
	joins := func(thirdKnows bool) (joined bool) {
		for range 6 {
			round, _ := rule.Polls(three)
			rule.Receive(2, round, wire.Report{Term: 2, Log: end, Durable: end, Current: three, Refilling: true})
			actions := rule.Receive(3, round, wire.Report{Term: 2, Log: end, Durable: end, Current: three, Refilling: thirdKnows})
			joined = joined || actions.Join
		}
		return joined
	}
	if joins(false) || !strings.Contains(rule.Reason(), "[3]") {
		t.Fatalf("it says %q", rule.Reason())
	}
	if !joins(true) {
		t.Fatalf("it still says %q", rule.Reason())
	}
}
