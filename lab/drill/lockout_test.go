package drill

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/lab/drill/lockout"
	"github.com/kestrel-transit/kestrel/protocol"
)

// onProduction lists the drills that run on a production genesis.
var onProduction = []string{"lockout", "soak-lanes", "soak-honest", "outage-backlog", "exodus-relay"}

// tiny gives each lane some 8 places in a block.
func tiny(t *testing.T) Config {
	if err := lockout.CheckAddresses(); err != nil {
		t.Skip("this system has only one loopback address:", err)
	}
	config := small(t)
	config.Scale = 0.0002
	config.BlockTime = 100 * time.Millisecond
	config.Production = Production{Replicas: 1, Duration: 10 * time.Second, Count: 1000}
	return config
}

func missed(f *findings) (names []string) {
	for _, target := range f.targets {
		if !target.Met {
			names = append(names, target.What)
		}
	}
	return names
}

func TestAnIdleAttackMeetsNoTarget(t *testing.T) {
	idle := &lockout.LockoutReport{
		Botnet:   655_360,
		Siege:    make([]lockout.Block, 300),
		Journeys: make([]lockout.Journey, 10),
		Reads:    []lockout.ReadCount{{Name: "never sent"}, {Name: "never answered", Sent: 1000}},
	}
	idle.Params.Space = protocol.DefaultSpace
	for _, name := range []string{lockout.FloodOfForgedExits, lockout.FloodOfFallbacks, lockout.FloodOfReplays} {
		idle.Floods = append(idle.Floods, lockout.FloodCount{Name: name})
	}
	for i := range idle.Siege {
		for lane := range idle.Siege[i].Share {
			idle.Siege[i].Share[lane] = 100
			idle.Siege[i].Taken[lane] = 99
		}
	}
	f := &findings{outcome: outcome{config: Config{Scale: 1, BlockTime: protocol.DefaultBlockTime}}}
	f.judgeAttack(idle)
	for _, target := range f.targets {
		if target.Class == Intent && target.Met {
			t.Errorf("an idle attack met %+v", target)
		}
	}
}

func TestGrowthIsJudgedAgainstTheWarmUp(t *testing.T) {
	for _, c := range []struct {
		name   string
		late   []lockout.Sample
		missed int
	}{
		{name: "a tenth more", late: []lockout.Sample{{At: 19 * time.Minute, Resident: 1100, LiveHeap: 550}}},
		{name: "more resident memory", late: []lockout.Sample{{At: 6 * time.Minute, Resident: 1101, LiveHeap: 500}}, missed: 1},
		{name: "more live heap", late: []lockout.Sample{{At: 19 * time.Minute, Resident: 1000, LiveHeap: 551}}, missed: 1},
		{name: "no samples", missed: 2},
	} {
		node := lockout.NodeMemory{Samples: append([]lockout.Sample{{At: 4 * time.Minute, Resident: 1000, LiveHeap: 500}}, c.late...)}
		var f findings
		f.judgeGrowth(&node, 20*time.Minute)
		if got := missed(&f); len(got) != c.missed {
			t.Errorf("%s: missed %q, want %d of them", c.name, got, c.missed)
		}
	}
}
