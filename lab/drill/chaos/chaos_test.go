package chaos

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench/workload"
)

func plan(seed uint64) Plan {
	return Plan{Seed: seed, Accounts: 1000, Gates: 4, Rate: 100, BlockTime: 50 * time.Millisecond}
}

func TestAPlanIsAValidWorkloadWithEveryKindOfRow(t *testing.T) {
	dir := t.TempDir()
	if err := workload.Write(dir, plan(1).Spec(), plan(1).Events()); err != nil {
		t.Fatal(err)
	}
	w, err := workload.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	kinds := map[workload.Kind]bool{}
	for _, row := range w.Rows {
		kinds[row.Kind] = true
	}
	if len(kinds) != int(workload.Exit)+1 {
		t.Errorf("the rows are only of the kinds %v", kinds)
	}
	if !reflect.DeepEqual(plan(1).Schedule().Faults, plan(1).Schedule().Faults) || reflect.DeepEqual(plan(1).Schedule().Faults, plan(2).Schedule().Faults) {
		t.Error("the faults do not follow from the seed")
	}
}

func TestFaultsAreOfEveryKindAndWithinTheBudget(t *testing.T) {
	actions := map[workload.Action]bool{}
	for seed := range uint64(1000) {
		unlucky := map[string]string{}
		last := map[string]workload.Action{}
		for _, fault := range plan(seed).Schedule().Faults {
			actions[fault.Do] = true
			role, node, single := strings.Cut(fault.Target, ":")
			if fault.Do != workload.Reorg && fault.Do != workload.Censor && fault.Do != workload.Relent {
				last[role] = fault.Do
			}
			replicated := role == workload.Base || role == workload.Sequencer && single
			if !replicated || fault.Do != workload.Wipe && fault.Do != workload.Restore {
				continue
			}
			if earlier, again := unlucky[role]; !single || again && (earlier != node || node == "leader") {
				t.Fatalf("seed %d may cost %s a second disk: %v", seed, role, &fault)
			}
			unlucky[role] = node
		}
		for role, action := range last {
			if !action.EndsFault() {
				t.Fatalf("seed %d ends with %s %s", seed, action, role)
			}
		}
	}
	if len(actions) != 12 {
		t.Errorf("the faults are only %v", actions)
	}
}

// The drill holds the clock at Back until the chain has moved on, which a base node that was left down might prevent for ever.
func TestOnlyReorgsFollowTheSequencersReturn(t *testing.T) {
	for seed := range uint64(1000) {
		s := plan(seed).Schedule()
		for _, fault := range s.Faults {
			if fault.At() >= s.Back && fault.Do != workload.Reorg && fault.Target != workload.Sequencer {
				t.Fatalf("seed %d: %v comes after the return at %v", seed, &fault, s.Back)
			}
			if fault.At() > s.Down && fault.At() < s.Back && fault.Target == workload.Sequencer && fault.Do != workload.Censor && fault.Do != workload.Relent {
				t.Fatalf("seed %d: %v comes during the outage", seed, &fault)
			}
		}
	}
}
