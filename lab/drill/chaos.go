package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/lab/drill/chaos"
	"github.com/kestrel-transit/kestrel/protocol"
)

// leastChaosRate keeps a small run busy enough that every fault finds rows in flight.
const leastChaosRate = 400

// chaosScript leaves the faults to the workload, so that `kestrel-lab bench` can play it again.
func chaosScript(c Config) *script {
	plan := chaos.Plan{
		Seed:      c.Seed,
		Accounts:  uint64(c.scaled(fullAccounts)),
		Gates:     uint32(c.scaled(fullGates)),
		Rate:      float64(max(leastChaosRate, c.scaled(fullRate))),
		BlockTime: c.BlockTime,
	}
	schedule := plan.Schedule()
	return &script{
		story: fmt.Sprintf("For %v, every kind of row arrives at %.0f a second, from riders who can run out of money. Meanwhile nodes of every role are "+
			"killed, paused, cut off, wiped and put back on old disks, the chain reorganizes and the operator censors, all at random and on top of each other. "+
			"In the end the sequencer stays away until entries of the queue are overdue, and then comes back.",
			schedule.End.Round(time.Second), plan.Rate),
		spec:   plan.Spec(),
		events: plan.Events(),
		judge:  judgeChaos,
		cues:   []time.Duration{schedule.Back},
		direct: func(ctx context.Context, s *stage) error { return outlastQueue(ctx, s, &schedule) },
		// Every few seconds, or a node that comes back would only ever replay the log.
		snapshotAfterBytes: int64(plan.Rate) * int64(protocol.RequestSize) * int64(1+c.Seed%8),
	}
}

// outlastQueue fits enough blocks into the second act's outage for entries to be taken out of
// the sequencer's hands, beyond any reorg. If faults hold the chain up, the outage waits for it.
func outlastQueue(ctx context.Context, s *stage, schedule *chaos.Schedule) error {
	if err := s.await(ctx, "the long outage", func(*protocol.Header) bool { return s.Now() >= schedule.Down }); err != nil {
		return err
	}
	began := s.tip().Height
	var settled protocol.Height // from when no reorg can take the batch that overtook the sequencer
	w := s.watch("overdue entries", func(tip *protocol.Header) bool {
		if tip.Height <= began+protocol.FinalityDepth || tip.Inbox.Clock <= tip.Inbox.BatchClock {
			settled = tip.Height + 1 + protocol.MaxReorgDepth
		}
		return tip.Height >= settled
	})
	interval := (schedule.Back - schedule.Down) / time.Duration(protocol.MinDeadline+protocol.MaxReorgDepth)
	if err := errors.Join(s.MineEarly(ctx, interval, w.more), w.err); err != nil {
		return err
	}
	if err := s.await(ctx, "the sequencer's return", func(*protocol.Header) bool { return s.Now() >= schedule.Back }); err != nil {
		return err
	}
	s.Cue()
	s.Announce("playing")
	return nil
}

// readmitsTurnedAway counts the times that P11 kept a gate shut.
func (o *outcome) readmitsTurnedAway() (count int) {
	h := o.History
	for i, row := range h.Rows {
		code := h.Code(h.Answers[i].Reason)
		if row.Kind == workload.Readmit && (code == protocol.AlreadyUsed || code == protocol.Spent) {
			count++
		}
	}
	return count
}

func judgeChaos(o *outcome) {
	o.promise(exactly("Confirmations that vanished", 0, o.Report.NotFinalBecause.Vanished))
	o.promise(exactly("Confirmations that the operator was not there to post", 0, o.Report.NotFinalBecause.OperatorGone))
	o.happened(atLeast("Faults and repairs, counted by node", 10, len(o.Faults)))
	for _, kind := range []workload.Kind{workload.Pay, workload.Admit, workload.Burn, workload.Deposit, workload.ForcePay, workload.ForceBurn, workload.Exit, workload.Claim} {
		o.happened(atLeast(fmt.Sprintf("Rows of kind %v that took effect", kind), 1, o.count(kind, applied)))
	}
	o.happened(atLeast("Readmits that were turned away as used", 1, o.readmitsTurnedAway()))
	o.happened(atLeast("Cents paid in fees", 1, int(o.Report.Fees)))
	overdue := 0
	for _, kind := range []workload.Kind{workload.Deposit, workload.ForcePay, workload.ForceBurn, workload.Exit} {
		overdue += o.count(kind, func(outcome *audit.Outcome) bool {
			return outcome.Poster == protocol.KindFallback || outcome.Poster == protocol.KindLastCall
		})
	}
	o.happened(atLeast("Overdue entries processed by a fallback or the last call", 1, overdue))
	o.figure("Confirmations reported as dropped", commas(o.Report.NotFinalBecause.Dropped))
	o.figure("Confirmations lost with all of the sequencer's disks", commas(o.Report.NotFinalBecause.DisksLost))
}
