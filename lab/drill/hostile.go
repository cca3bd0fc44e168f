package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/drill/hostile"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
)

const hostileStory = "The operator turns thief, with the real sequencer key, and outsiders join in. No follower is watching. " +
	"Each attack must end in the one refusal or receipt that is listed for it. Two riders exit meanwhile. " +
	"At the end, the drill's own books must give the chain's state root and every base balance."

// hostileScript has no workload, since no honest operator runs.
func hostileScript(Config) *script { return &script{instead: playHostile} }

func playHostile(ctx context.Context, c Config) (*Verdict, *report.Page, error) {
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return nil, nil, fmt.Errorf("making the output directory: %w", err)
	}
	dir, err := os.MkdirTemp(c.Out, "cluster-")
	if err != nil {
		return nil, nil, fmt.Errorf("making a directory for the cluster: %w", err)
	}
	began := time.Now()
	found, err := hostile.Run(ctx, hostile.Config{
		Dir:       dir,
		Binary:    c.Local.Binary,
		Scale:     c.Scale,
		BlockTime: c.BlockTime,
		Announce: func(act string) {
			if c.Progress != nil {
				c.Progress(bench.Progress{Phase: act})
			}
		},
	})
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(dir))
	}
	took := time.Since(began).Round(time.Second)
	v := &Verdict{
		Drill:      "hostile",
		OK:         len(found.Violations) == 0,
		Targets:    judgeHostile(found),
		Violations: found.Violations,
		Seconds:    took.Seconds(),
	}
	if v.OK && !c.Keep {
		err = removeCluster(dir)
	} else {
		v.ClusterDir = dir
	}
	return v, &report.Page{
		Title:    "Kestrel drill: hostile",
		Story:    hostileStory,
		Verdicts: v.headlines(),
		Problems: v.Violations,
		Tables:   v.tables(),
		Plots:    []report.Plot{plotHostile(found, took)},
		Footnote: fmt.Sprintf("scale %g, %v blocks, %s accounts; one machine with %d cores (%s/%s); %v of wall time",
			c.Scale, c.BlockTime, commas(found.Accounts), runtime.NumCPU(), runtime.GOOS, runtime.GOARCH, took),
	}, err
}

func judgeHostile(found *hostile.Report) []Target {
	var o outcome
	o.promise(exactly("Wrong outcomes, and balances that differ from the books", 0, len(found.Violations)))
	for _, exit := range found.Exits {
		o.promise(within(fmt.Sprintf("The %s's exit is processed (by a %v)", exit.Who, exit.By), exit.Deadline-exit.Queued, exit.Processed-exit.Queued))
		o.figure(fmt.Sprintf("The %s's exit", exit.Who),
			fmt.Sprintf("sent at %d, queued at %d, %v claimed at %d", exit.Sent, exit.Queued, exit.Amount, exit.Claimed))
	}
	for _, attack := range found.Attacks {
		o.happened(attack.By+": "+attack.Name, cmp.Or(string(attack.Want), "no harm"),
			commas(attack.Stopped)+" of "+commas(attack.Tries), attack.Tries > 0 && attack.Stopped == attack.Tries)
	}
	o.happened(atLeast("Blocks that were full of bad signatures", 1, found.FullBlocks))
	for _, act := range found.Acts {
		gaps := slices.SortedFunc(slices.Values(act.Gaps), func(a, b hostile.Gap) int { return cmp.Compare(a.Length, b.Length) })
		if len(gaps) > 0 {
			o.figure("Time between blocks: "+act.Name,
				fmt.Sprintf("median %d ms, longest %d ms, of %d", gaps[len(gaps)/2].Length.Milliseconds(), gaps[len(gaps)-1].Length.Milliseconds(), len(gaps)))
		}
	}
	o.figure("The base nodes", fmt.Sprintf("%.0f s of CPU, at most %s MiB each", found.Base.CPU.Seconds(), commas(int(found.Base.PeakRSS>>20))))
	return o.targets
}

func plotHostile(found *hostile.Report, took time.Duration) report.Plot {
	plot := report.Plot{Name: "blocks", Title: "Time from one block to the next, in ms", XLabel: "seconds", To: took.Seconds()}
	line := report.Line{Label: "blocks that were not fast-forwarded"}
	for _, act := range found.Acts[1:] {
		plot.Marks = append(plot.Marks, report.Mark{At: act.Began.Seconds(), Label: act.Name})
		for _, gap := range act.Gaps {
			line.Points = append(line.Points, report.Point{X: gap.At.Seconds(), Y: math.Round(gap.Length.Seconds() * 1000)})
		}
	}
	plot.Lines = []report.Line{line}
	return plot
}
