package bench_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// An admit's answer depends on whether its payment is final. With blocks this slow
// none is until the test fast-forwards the chain, even on a busy machine.
const slowBlockMs = 900

// awaitAnswers returns once every row that is due before some time has its answer.
func awaitAnswers(ctx context.Context, stage *bench.Stage, before time.Duration) {
	due := 0
	for _, row := range stage.History.Rows {
		if row.At() < before {
			due++
		}
	}
	for stage.Answered() < due && await.Sleep(ctx, time.Millisecond) {
	}
}

// fastForwardToFinality makes final all that has been confirmed, and leaves the sequencer time to see that.
func fastForwardToFinality(ctx context.Context, stage *bench.Stage) error {
	const margin = 8
	return stage.FastForward(ctx, func() bool {
		unkept := 0
		stage.Auditor.Inspect(func(*protocol.Header) { unkept = len(stage.History.Unkept()) })
		status := stage.Auditor.Status()
		// The run also waits for a recent root from the sequencer, whose empty batches begin at that depth.
		last := max(status.Busy, protocol.FinalityDepth)
		return unkept > 0 || status.Tip.Height < last+protocol.FinalityDepth+margin
	})
}

func TestAdmitsAndReadmits(t *testing.T) {
	t.Parallel()
	const (
		either = `(confirmed|refused:already_used)`
		used   = `refused:(spent|already_used)` // the sequencer may not yet have heard that it is final
	)
	s := script{blockMs: slowBlockMs, rows: []string{
		`0,admit,0,1,2,275         confirmed,applied,275,`,
		`0,admit,1,3,2,100         ` + either + `,applied,100,`,
		`0,readmit,2,1,0,0         ` + either + `,absent,`,
		`0,admit,2,4,2,1000001     refused:insufficient_funds,failed:insufficient_funds,0,`,
		`0,admit,3,6,2,1000001     refused:insufficient_funds,failed:insufficient_funds,0,`,
		`0,readmit,0,4,0,0         refused:insufficient_funds,absent,`,
		`1000,readmit,0,0,0,0      refused:already_used,absent,`,
		`1000,readmit,1,0,0,0      refused:already_used,absent,`,
		`1000,resend,1,0,0,0       confirmed,absent,`,
		`1000,admit,0,5,4,1        confirmed,applied,1,`,
		`1000,pay,0,5,6,1          confirmed,applied,1,`,
		`2000,readmit,3,3,0,0      refused:declined,absent,`,
		`2000,resend,3,4,0,0       refused:declined,absent,`,
		`3000,readmit,2,9,0,0      refused:already_used,absent,`,
		`3000,readmit,2,4,0,0      refused:declined,absent,`,
		`4000,readmit,3,0,0,0      ` + used + `,absent,`,
		`4000,resend,3,0,0,0       confirmed,absent,`,
	}}
	s.cues = []time.Duration{time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 4 * time.Millisecond}
	s.hook = func(ctx context.Context, stage *bench.Stage) error {
		for _, cue := range s.cues[:3] {
			awaitAnswers(ctx, stage, cue)
			stage.Cue()
		}
		awaitAnswers(ctx, stage, s.cues[3])
		return fastForwardToFinality(ctx, stage)
	}
	result, out := s.play(t)
	wantLines(t, out, "balances.csv", "2,1000375,5000", "4,1000001,5000", "6,1000001,5000")
	if result.Report.Unjudged != 0 || result.Seconds[0].Payments != 6 {
		t.Errorf("%d taps are unjudged, and the waits are of %d payments", result.Report.Unjudged, result.Seconds[0].Payments)
	}
}

// Each fare is shown at two gates at once, which use different gateways, and at a third once the faults are over.
func TestOneGateOpensForEachFareThroughFailovers(t *testing.T) {
	t.Parallel()
	const (
		fares = 600
		gapUs = 5000
	)
	s := script{blockMs: slowBlockMs, faults: faults(
		fault(500, "kill", "sequencer:leader"), fault(900, "start", "sequencer"),
		fault(1000, "pause", "gateway:0"), fault(1600, "resume", "gateway:0"),
		fault(2000, "pause", "sequencer:leader"), fault(2800, "resume", "sequencer"),
	)}
	for i := range fares {
		s.rows = append(s.rows,
			fmt.Sprintf("%d,admit,%d,%d,0,275 [a-z_:]+,applied", i*gapUs, i%4, 1+i%99),
			fmt.Sprintf("%d,readmit,%d,%d,0,0", i*gapUs, (i+1)%4, 2*i))
	}
	for i := range fares {
		s.rows = append(s.rows, fmt.Sprintf("%d,readmit,%d,%d,0,0", fares*gapUs, (i+2)%4, 2*i))
	}
	s.hook = func(ctx context.Context, stage *bench.Stage) error {
		awaitAnswers(ctx, stage, time.Hour)
		return fastForwardToFinality(ctx, stage)
	}
	result, out := s.play(t)

	h := result.History
	opened := map[int]int{}
	for row, answer := range h.Answers {
		if answer.Reply == audit.Confirmed {
			opened[h.Original(row)]++
		}
	}
	for row := range h.Rows {
		if h.Rows[row].Kind == workload.Admit && opened[row] != 1 {
			t.Errorf("the fare in row %d opened %d gates", row, opened[row])
		}
	}
	history := strings.Join(readLines(t, out, "history.csv"), "\n")
	if shut := strings.Count(history, "refused:already_used"); shut != 2*fares {
		t.Errorf("%d gates were told already_used, want %d", shut, 2*fares)
	}
}
