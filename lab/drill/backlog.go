package drill

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/lab/drill/lockout"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
	"github.com/kestrel-transit/kestrel/protocol"
)

const backlogRequests = 10_000_000

const backlogStory = "The operator is dead while forced requests fill every block, and followers post fallbacks for those that fall overdue. " +
	"It starts again into a stream of taps, half of them by riders who have forced a burn of all they had. " +
	"A 40-block reorg then drops its first batches. Every tap that it confirmed must become final."

func backlogScript(c Config) *script {
	return production("outage-backlog", backlogStory, func(ctx context.Context, config lockout.Config, f *findings) error {
		requests := cmp.Or(c.Production.Count, c.scaled(backlogRequests))
		found, err := lockout.Backlog(ctx, config, requests)
		if err != nil {
			return fmt.Errorf("playing the backlog: %w", err)
		}
		f.judgeRun(&found.Run)
		f.judgeBacklog(found, requests)
		f.judgePace(false)
		f.marks = []report.Mark{{At: float64(found.Returned.Height), Label: "the operator starts"}, {At: float64(found.Reorg.Height), Label: "reorg"}}
		return nil
	})
}

func (f *findings) judgeBacklog(found *lockout.BacklogReport, requests int) {
	confirmed := found.Taps[""]
	f.promise(atLeast("Taps confirmed after the operator's return, and before the reorg", 1, found.ConfirmedBeforeReorg))
	f.promise(atLeast("Taps confirmed after the reorg began", 1, confirmed-found.ConfirmedBeforeReorg))
	f.promise(exactly("Confirmed taps that did not become final", 0, confirmed-found.Final))
	f.notes = found.Lost

	returned := &found.Returned
	var inOutage, afterReorg int
	for _, block := range found.Blocks {
		if block.Height <= returned.Height {
			inOutage += block.Fallbacks
		} else if block.Height > found.Reorg.Height {
			afterReorg += block.Fallbacks
		}
	}
	f.happened(atLeast("Requests forced during the outage", requests, int(returned.Queue.Length)))
	f.happened(atLeast("Of those, waiting when the operator started", 1, int(returned.Queue.Length-returned.Inbox.Processed)))
	f.happened(atLeast("Fallbacks posted during the outage", 1, inOutage))
	f.happened(atLeast("Taps declined because a forced burn had taken the money", 1, found.Taps[protocol.InsufficientFunds]))
	f.happened(exactly("Blocks that the reorg replaced", int(protocol.MaxReorgDepth), found.Reorg.Depth))
	f.happened(atLeast("Batches that it dropped", 1, found.Reorg.Batches))
	f.happened(atLeast("Fallbacks that overtook them on the new fork", 1, afterReorg))

	f.figure("The outage", blockCount(returned.Height.Minus(found.Died.Height)))
	f.figure("From starting the operator's processes to the first confirmation", fmt.Sprintf("%.1f s", found.FirstConfirmation.Seconds()))
	f.figure("To the first batch of taps on the chain", blockCount(found.FirstBatch.Minus(returned.Height)))
	f.figure("Taps", listAnswers(found.Taps, "confirmed"))
}
