package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/lab/drill/lockout"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	countryRiders = 20_000_000
	countryTarget = 3 * time.Hour
)

const countryStory = "No operator runs, and every rider hands her exit to one relay, which is killed when half are queued. " +
	"The shares are those that init gives a country. Each rider must be paid once."

func countryScript(c Config) *script {
	return production("exodus-relay", countryStory, func(ctx context.Context, config lockout.Config, f *findings) error {
		riders := cmp.Or(c.Production.Count, c.scaled(countryRiders))
		found, err := lockout.Country(ctx, config, riders)
		if err != nil {
			return fmt.Errorf("playing a country's exits: %w", err)
		}
		f.judgeRun(&found.Run)
		f.promise(exactly("Exits on the chain", riders, lockout.Total(found.Blocks, lockout.Exits)))
		f.promise(exactly("Claims on the chain", riders, lockout.Total(found.Blocks, lockout.Claims)))
		f.promise(exactly("Riders who have exactly their balance on the base chain", riders, found.Paid))
		f.happened(atLeast("The block at which the relay was killed", 1, int(found.Killed)))
		f.judgePace(false)
		f.judgeCountrysPace(found.Blocks)
		f.marks = []report.Mark{{At: float64(found.Killed), Label: "the relay is killed"}}
		return nil
	})
}

// judgeCountrysPace goes by the slower lane, and adds the wait of the last exit under the default deadline.
func (f *findings) judgeCountrysPace(blocks []lockout.Block) {
	exits := perSecond(blocks, lockout.Exits)
	claims := perSecond(blocks, lockout.Claims)
	f.figure("Exits and claims a second", fmt.Sprintf("%.0f and %.0f", exits, claims))
	whole := time.Duration(lockout.CountryAccounts/max(1, min(exits, claims))) * time.Second
	whole += time.Duration(protocol.DefaultDeadline+protocol.FinalityDepth) * protocol.DefaultBlockTime
	f.speed("At that pace, until all of "+commas(lockout.CountryAccounts)+" are paid", fmt.Sprint("at most ", countryTarget), whole.String(), whole <= countryTarget)
}

// perSecond is a lane's pace, from the block before its first transaction to that of its last.
func perSecond(blocks []lockout.Block, lane lockout.Lane) float64 {
	first := slices.IndexFunc(blocks, func(b lockout.Block) bool { return b.Taken[lane] > 0 })
	if first < 2 { // the record has no time for block 0
		return 0
	}
	last := len(blocks) - 1
	for blocks[last].Taken[lane] == 0 {
		last--
	}
	return 1000 * float64(lockout.Total(blocks, lane)) / float64(max(1, blocks[last].TimeMs-blocks[first-1].TimeMs))
}
