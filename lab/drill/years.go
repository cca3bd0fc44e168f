package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
	"github.com/kestrel-transit/kestrel/lab/drill/years"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The years at full size.
const (
	yearsBlocks        = 1_000_000
	yearsKept          = 50_000 // blocks: a little more than a production chain must keep
	yearsRiders        = 20_000
	yearsSnapshotBytes = 16 << 20
	yearsBlockTime     = 50 * time.Millisecond
	yearsMachines      = 10

	// A node is flat if its peak in the second half is within growthPercent and flatSlack of that in the
	// first. The slack is under 6 bytes for each fare of that half.
	flatSlack = 32 << 20
)

// leastYearsBlocks is the shortest run, which the tests make.
const leastYearsBlocks = 5 * archive.SegmentBlocks

const yearsStory = "A chain is mined on demand under load, with a reorg every 256 blocks. Base nodes and followers prune, the keys change twice, " +
	"and each machine is replaced by an empty one. At the end the operator, the followers and the archives are destroyed, " +
	"and a rider who has not been seen since block 0 takes her money out."

// measure is one of a node's sizes.
type measure struct {
	name, file string
	of         func(*years.Sample) uint64
}

var measures = []measure{
	{name: "live heap", file: "heap", of: func(s *years.Sample) uint64 { return s.LiveHeap }},
	{name: "resident memory", file: "memory", of: func(s *years.Sample) uint64 { return s.Resident }},
	{name: "disk that is not kept for ever", file: "disk", of: func(s *years.Sample) uint64 { return s.Passing }},
}

func yearsScript(Config) *script { return &script{instead: playYears} }

func playYears(ctx context.Context, c Config) (*Verdict, *report.Page, error) {
	shared, err := c.productionConfig()
	if err != nil {
		return nil, nil, err
	}
	config := years.Config{
		Dir:                shared.Dir,
		Binary:             shared.Binary,
		Seed:               c.Seed,
		Blocks:             protocol.Height(max(c.scaled(yearsBlocks), leastYearsBlocks)),
		Keep:               max(protocol.Height(c.scaled(yearsKept)), protocol.DefaultDeadline+2*protocol.FinalityDepth),
		Riders:             max(c.scaled(yearsRiders), 400),
		BlockTime:          min(c.BlockTime, yearsBlockTime),
		SnapshotAfterBytes: int64(max(c.scaled(yearsSnapshotBytes), 512<<10)),
		Progress:           shared.Progress,
	}
	began := time.Now()
	found, err := years.Run(ctx, config)
	if err != nil {
		return nil, nil, errors.Join(err, removeCluster(config.Dir))
	}
	o := &outcome{config: c}
	o.judgeYears(&config, found)
	v := verdictOf("years", o.targets, false, time.Since(began))
	v.Violations = found.Failures
	if v.OK && !c.Keep {
		err = removeCluster(config.Dir)
	} else {
		v.ClusterDir = config.Dir
	}
	page := &report.Page{
		Title:    "Kestrel drill: years",
		Story:    yearsStory,
		Verdicts: v.headlines(),
		Problems: v.Violations,
		Tables:   v.tables(),
		Footnote: fmt.Sprintf("seed %d, scale %g, %s riders, %s kept; one machine with %d cores (%s/%s); %.0f s of wall time",
			c.Seed, c.Scale, commas(config.Riders), blockCount(config.Keep), runtime.NumCPU(), runtime.GOOS, runtime.GOARCH, v.Seconds),
	}
	for _, m := range measures {
		page.Plots = append(page.Plots, m.plot(found.Samples))
	}
	return v, page, err
}

func (o *outcome) judgeYears(config *years.Config, found *years.Report) {
	blocks := int(config.Blocks)
	o.promise(exactly("Broken promises, nodes that died, and other failures that ended the run", 0, len(found.Failures)))
	o.promise(exactly("Requests that took effect, once each", found.Fares+found.Others, found.Final))
	o.promise(atLeast("Balances that match the drill's books, on the base chain and two followers", 3*config.Riders, found.Balances))
	o.promise(atLeast("Blocks that `kestrel replay` checked, through the archives", blocks, int(found.Replayed)))
	o.promise(exactly("Cents that the rider of block 0 got out, with no operator and no archive", int(years.Savings), int(found.Sleeper)))
	o.promise(exactly("Cents paid then for the oldest burn", int(years.FirstBurn), int(found.FirstOut)))
	for _, role := range deploy.Roles {
		samples := slices.DeleteFunc(slices.Clone(found.Samples), func(s years.Sample) bool { return s.Role != role })
		for _, m := range measures {
			o.judgeFlat(role, m, samples, config.Blocks)
		}
		if len(samples) > 0 {
			last := samples[len(samples)-1]
			for _, what := range slices.Sorted(maps.Keys(last.Lasting)) {
				o.figure(fmt.Sprintf("%s keeps for ever: %s", role, what), commas(int(last.Lasting[what]>>10))+" KiB")
			}
		}
		o.figure(role+": processor time of all", fmt.Sprintf("%.0f s", found.Usage[role].CPU.Seconds()))
	}

	o.happened(atLeast("Blocks under load", blocks, int(found.Height)))
	onDemand := 1 // in a short run on a slow machine, most may have come by themselves
	if blocks == yearsBlocks {
		onDemand = blocks/2 + 1
	}
	o.happened(atLeast("Of those, mined on demand", onDemand, int(found.OnDemand)))
	o.happened(atLeast("Fares", blocks, found.Fares))
	o.happened(atLeast("Deposits, forced payments and withdrawals", blocks/100, found.Others))
	o.happened(atLeast("Old tickets and transactions that were sent again", blocks/100, found.Repeats))
	o.happened(atLeast("Reorgs", blocks/2000, found.Reorgs))
	o.happened(exactly("Changes of key", 2, found.Epochs))
	o.happened(exactly("Machines replaced", yearsMachines, found.Replaced))
	o.happened(atLeast("Segments in each archive", blocks/2/archive.SegmentBlocks, found.Segments))
	for _, step := range found.Steps {
		o.figure(fmt.Sprintf("At block %s, %s", commas(int(step.Height)), step.What), fmt.Sprintf("%.1f s", step.Took.Seconds()))
	}
}

// judgeFlat judges the whole million, and the shortest run. Between those, what a node may keep is still filling
// in the second half, and by more than the slack.
func (o *outcome) judgeFlat(role string, m measure, samples []years.Sample, blocks protocol.Height) {
	var tenths []string
	for tenth := range protocol.Height(10) {
		peak, _ := m.peak(samples, blocks*tenth/10, blocks*(tenth+1)/10)
		tenths = append(tenths, fmt.Sprint(peak>>20))
	}
	o.figure(fmt.Sprintf("%s: %s, peak MiB by tenth", role, m.name), strings.Join(tenths, " "))
	if leastYearsBlocks < blocks && blocks < yearsBlocks {
		return
	}
	early, _ := m.peak(samples, 0, blocks/2)
	late, measured := m.peak(samples, blocks/2, math.MaxUint64)
	limit := early*(100+growthPercent)/100 + flatSlack
	o.promise(fmt.Sprintf("%s: %s in the second half", role, m.name), "at most "+mebibytes(limit),
		fmt.Sprintf("%s, after %s", mebibytes(late), mebibytes(early)), measured && late <= limit)
}

// peak is over the samples above one height, up to another.
func (m measure) peak(samples []years.Sample, above, upTo protocol.Height) (peak uint64, measured bool) {
	for i := range samples {
		if above < samples[i].Height && samples[i].Height <= upTo {
			peak = max(peak, m.of(&samples[i]))
			measured = true
		}
	}
	return peak, measured
}

func (m measure) plot(samples []years.Sample) report.Plot {
	plot := report.Plot{Name: m.file, Title: "The most " + m.name + " in a node of each role, in MiB", XLabel: "block", To: 1}
	for _, role := range deploy.Roles {
		most := map[protocol.Height]uint64{}
		for i := range samples {
			if sample := &samples[i]; sample.Role == role {
				most[sample.Height] = max(most[sample.Height], m.of(sample))
			}
		}
		line := report.Line{Label: role}
		for _, height := range slices.Sorted(maps.Keys(most)) {
			line.Points = append(line.Points, report.Point{X: float64(height), Y: float64(most[height] >> 20)})
			plot.To = max(plot.To, float64(height))
		}
		plot.Lines = append(plot.Lines, line)
	}
	return plot
}
