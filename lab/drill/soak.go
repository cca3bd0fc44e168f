package drill

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/lab/drill/lockout"
)

const (
	soakDuration = 20 * time.Minute
	soakCount    = 50_000_000

	// warmUp is how long a node has to reach the memory that it then must keep to.
	warmUp        = 5 * time.Minute
	growthPercent = 10
)

const soakLanesStory = "A botnet keeps the lanes of transfers, deposits, forced requests and claims full, and exits as often as it may, " +
	"while an honest operator and a follower run. No account is opened, so no node's memory may grow once it has warmed up."

const soakHonestStory = "Riders top up, withdraw at the gates and claim, over and over. " +
	"No account is opened, so no node's memory may grow once it has warmed up."

func soakLanesScript(c Config) *script {
	return production("soak-lanes", soakLanesStory, func(ctx context.Context, config lockout.Config, f *findings) error {
		found, err := lockout.SoakLanes(ctx, config, cmp.Or(c.Production.Duration, soakDuration))
		if err != nil {
			return fmt.Errorf("keeping the lanes full: %w", err)
		}
		f.judgeSoak(found)
		f.judgeLanes(found.Loaded, lockout.Forced, lockout.Transfers, lockout.Deposits, lockout.Claims)
		f.happened(atLeast("Exits", 1, lockout.Total(found.Blocks, lockout.Exits)))
		return nil
	})
}

func soakHonestScript(c Config) *script {
	return production("soak-honest", soakHonestStory, func(ctx context.Context, config lockout.Config, f *findings) error {
		pairs := (cmp.Or(c.Production.Count, c.scaled(soakCount)) + 1) / 2
		found, err := lockout.SoakHonest(ctx, config, pairs)
		if err != nil {
			return fmt.Errorf("playing honest top-ups and withdrawals: %w", err)
		}
		f.judgeSoak(found)
		f.promise(exactly("Top-ups on the chain", pairs, lockout.Total(found.Blocks, lockout.Deposits)))
		f.promise(exactly("Withdrawals that were claimed", pairs, lockout.Total(found.Blocks, lockout.Claims)))
		return nil
	})
}

func (f *findings) judgeSoak(found *lockout.SoakReport) {
	f.judgeRun(&found.Run)
	f.judgePace(false)
	f.figure("Burns at the gates", listAnswers(found.Burns, "confirmed"))
	for i := range found.Memory {
		f.judgeGrowth(&found.Memory[i], found.Lasted)
	}
}

// judgeGrowth compares a node's peaks after the warm-up with those during it.
func (f *findings) judgeGrowth(node *lockout.NodeMemory, lasted time.Duration) {
	var resident, live []string
	for minute := time.Duration(0); minute < lasted; minute += time.Minute {
		peak := node.Peak(minute, minute+time.Minute)
		resident = append(resident, fmt.Sprint(peak.Resident>>20))
		live = append(live, fmt.Sprint(peak.LiveHeap>>20))
	}
	f.figure(node.Name+": peak resident MiB, by minute", strings.Join(resident, " "))
	f.figure(node.Name+": peak live heap MiB, by minute", strings.Join(live, " "))
	if lasted < warmUp+time.Minute {
		f.figure(node.Name+": growth", "not judged, in a run of under 6 minutes")
		return
	}
	early := node.Peak(0, warmUp)
	late := node.Peak(warmUp, lasted)
	f.promise(grew(node.Name+": growth in resident memory after 5 minutes", early.Resident, late.Resident))
	f.promise(grew(node.Name+": growth in live heap after 5 minutes", early.LiveHeap, late.LiveHeap))
}

// grew is not met by a node that gave no samples.
func grew(what string, early, late uint64) (_, target, reached string, met bool) {
	target = fmt.Sprintf("at most %d%%", growthPercent)
	if early == 0 || late == 0 {
		return what, target, "not measured", false
	}
	reached = fmt.Sprintf("%+.1f%% (%s to %s)", 100*float64(late)/float64(early)-100, mebibytes(early), mebibytes(late))
	return what, target, reached, late*100 <= early*(100+growthPercent)
}
