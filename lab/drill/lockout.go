package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/drill/lockout"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Production holds the settings of the drills that run on a production genesis.
// A field that is zero has its default.
type Production struct {
	Replicas  int             // base nodes, and sequencers: 3
	Deadline  protocol.Height // D: 192
	Addresses int             // that the attackers call from: 256 at full size
	Duration  time.Duration   // of soak-lanes: 20 minutes
	Count     int             // of soak-honest's top-ups and withdrawals, or outage-backlog's requests

	// These try out other sizes than the advised ones.
	BaseMemoryGiB uint    // a base node's hard limit
	Shares        float64 // multiplies the share of each lane
	Cores         int     // that all the nodes share
}

const fullAttackerAddresses = 256

// findings is a judged run on a production genesis.
type findings struct {
	outcome
	run   *lockout.Run
	marks []report.Mark // by height
	notes []string      // on the promises that were missed
}

// production makes a script of a function that plays a drill of package lockout, and judges it.
func production(name, story string, play func(context.Context, lockout.Config, *findings) error) *script {
	return &script{instead: func(ctx context.Context, c Config) (*Verdict, *report.Page, error) {
		config, err := c.productionConfig()
		if err != nil {
			return nil, nil, err
		}
		began := time.Now()
		f := &findings{outcome: outcome{config: c}}
		if err := play(ctx, config, f); err != nil {
			return nil, nil, errors.Join(err, removeCluster(config.Dir))
		}
		v := verdictOf(name, f.targets, c.fullSize(), time.Since(began))
		v.Violations = slices.Concat(f.run.Failures, f.notes)
		if v.OK && !c.Keep {
			err = removeCluster(config.Dir)
		} else {
			v.ClusterDir = config.Dir
		}
		page := &report.Page{
			Title:    "Kestrel drill: " + name,
			Story:    story,
			Verdicts: v.headlines(),
			Problems: v.Violations,
			Tables:   v.tables(),
			Plots:    []report.Plot{f.plotLanes(), f.plotGaps(), f.plotMemory()},
			Footnote: fmt.Sprintf("scale %g, %v blocks, D = %d, %s accounts, %d base nodes; one machine with %d cores (%s/%s); %.0f s of wall time",
				c.Scale, c.BlockTime, config.Deadline, commas(f.run.Accounts), config.Replicas, runtime.NumCPU(), runtime.GOOS, runtime.GOARCH, v.Seconds),
		}
		return v, page, err
	}}
}

func (c Config) productionConfig() (lockout.Config, error) {
	config := lockout.Config{
		Binary:    c.Local.Binary,
		Scale:     c.Scale,
		BlockTime: c.BlockTime,
		Deadline:  cmp.Or(c.Production.Deadline, protocol.MinDeadline),
		Replicas:  cmp.Or(c.Production.Replicas, 3),
		Addresses: cmp.Or(c.Production.Addresses, max(lockout.MinAddresses, c.scaled(fullAttackerAddresses))),
		Shares:    c.Production.Shares,
		Memory:    lockout.AdvisedMemory(),
		Cores:     c.Production.Cores,
	}
	if c.Production.BaseMemoryGiB > 0 {
		config.Memory[deploy.Base] = uint64(c.Production.BaseMemoryGiB) << 30
	}
	switch {
	case config.Replicas != 1 && config.Replicas != 3:
		return config, protocol.Malformed.With("there are 1 or 3 replicas, not %d", config.Replicas)
	case config.Addresses < lockout.MinAddresses || config.Addresses > lockout.MaxAddresses:
		return config, protocol.Malformed.With("the attackers have from %d to %d addresses", lockout.MinAddresses, lockout.MaxAddresses)
	case !(0 <= config.Shares && config.Shares <= 1):
		return config, protocol.Malformed.With("the shares are a fraction of the usual ones, up to 1")
	case c.Production.Duration < 0 || c.Production.Count < 0 || config.Cores < 0:
		return config, protocol.Malformed.With("the duration, the count and the cores cannot be negative")
	}
	if c.Progress != nil {
		config.Progress = func(line string) { c.Progress(bench.Progress{Phase: line}) }
	}
	err := os.MkdirAll(c.Out, 0o755)
	if err != nil {
		return config, fmt.Errorf("making the output directory: %w", err)
	}
	config.Dir, err = os.MkdirTemp(c.Out, "cluster-")
	if err != nil {
		return config, fmt.Errorf("making a directory for the cluster: %w", err)
	}
	return config, nil
}

const lockoutStory = "Riders with nothing on the base chain, and the last places in its order, run the exit tool. Meanwhile a botnet keeps every lane full, " +
	"outsiders flood the base nodes with reads and forged exits, and the operator posts forgeries, burns dust, replays what the riders " +
	"have signed and holds the clock back. A 40-block reorg drops their exits. Each rider's four waits are read from the chain."

func lockoutScript(Config) *script {
	return production("lockout", lockoutStory, func(ctx context.Context, config lockout.Config, f *findings) error {
		found, err := lockout.Lockout(ctx, config)
		if err != nil {
			return fmt.Errorf("playing the lockout: %w", err)
		}
		f.judgeRun(&found.Run)
		f.judgeVictims(found)
		f.judgePace(true)
		f.judgeAttack(found)
		f.figure("Addresses", fmt.Sprintf("%s for the attackers, and one for each victim", commas(config.Addresses)))
		f.marks = []report.Mark{{At: float64(found.Began), Label: "the riders leave"}, {At: float64(found.Reorg.Height), Label: "reorg"}}
		return nil
	})
}

// judgeRun judges what every drill on a production genesis must show.
func (f *findings) judgeRun(run *lockout.Run) {
	f.run = run
	f.promise(exactly("Nodes that died, and other failures that ended the run", 0, len(run.Failures)))
	for _, role := range deploy.Roles {
		if used, ran := run.Usage[role]; ran {
			limit := run.Limits[role]
			f.promise(fmt.Sprintf("The most resident memory in a %s node, under a watchdog", role),
				"at most "+mebibytes(limit), mebibytes(used.PeakRSS), used.PeakRSS <= limit)
			f.figure(fmt.Sprintf("Processor time of the %s nodes", role), fmt.Sprintf("%.0f s", used.CPU.Seconds()))
		}
	}
	space := &run.Params.Space
	f.figure("A block's shares", fmt.Sprintf("%d exits, %d forced, %d transfers, %d deposits, %d claims",
		space.Exits, space.Forced, space.Transfers, space.Deposits, space.Claims))
	for _, flood := range run.Floods {
		f.figure("Answers to the flood of "+flood.Name, listAnswers(flood.Answers, "pooled"))
	}
}

func (f *findings) judgeVictims(found *lockout.LockoutReport) {
	victims := len(found.Journeys)
	paid := 0
	for victim, balance := range found.Balances {
		if balance == lockout.Owed && found.Journeys[victim].Claimed == lockout.Owed {
			paid++
		}
	}
	f.promise(exactly("Riders who have all their money on the base chain", victims, paid))
	f.promise(exactly("Riders whose exit tool failed", 0, len(found.ToolErrors)))
	if len(found.ToolErrors) > 0 {
		f.figure("The first of those failures", found.ToolErrors[0].Error())
	}

	stages := [lockout.Stages]string{
		lockout.Queued:    "The longest wait for an exit to be queued",
		lockout.Processed: "From there until it was processed",
		lockout.Final:     "From there until its burn was final",
		lockout.Paid:      "From there until its claim was paid",
	}
	for stage, bound := range lockout.Bounds(&found.Params, found.Accounts) {
		var longest protocol.Height
		for _, journey := range found.Journeys {
			longest = max(longest, journey.Took[stage])
		}
		f.promise(within(stages[stage], bound, longest))
	}

	var whole protocol.Height
	unwound := 0
	lastCalls := 0
	for _, journey := range found.Journeys {
		whole = max(whole, journey.Ended[lockout.Paid].Minus(journey.Started))
		if journey.Unwound {
			unwound++
		}
		if journey.LastCall {
			lastCalls++
		}
	}
	f.happened(exactly("Blocks that the reorg replaced", int(protocol.MaxReorgDepth), found.Reorg.Depth))
	f.happened(atLeast("Riders whose exits it dropped", 1, unwound))
	f.figure("The longest from a rider's start to her money", blockCount(whole))
	f.figure("Riders who were left to the last call", commas(lastCalls))
	f.figure("The reorg", fmt.Sprintf("dropped %s transactions, in %.2f s", commas(found.Reorg.Orphaned), found.Reorg.Took.Seconds()))
}

// judgePace allows a quarter of a block for jitter. If binding, a miss fails the
// drill whenever blocks are as long as a real chain's, whatever the scale.
func (f *findings) judgePace(binding bool) {
	var longest, made, acrossReorg time.Duration
	late := 0
	limit := f.config.BlockTime * 5 / 4
	for _, gap := range f.run.Gaps {
		if gap.Reorg {
			acrossReorg = gap.Length
			continue
		}
		longest = max(longest, gap.Length)
		made = max(made, gap.Made)
		if gap.Length > limit {
			late++
		}
	}
	judge := f.speed
	if binding && f.config.BlockTime >= protocol.DefaultBlockTime {
		judge = f.promise
	}
	judge("The longest that a subscriber waited for a header", fmt.Sprintf("at most %d ms", limit.Milliseconds()),
		fmt.Sprintf("%d ms (%d of %d late)", longest.Milliseconds(), late, len(f.run.Gaps)), late == 0 && len(f.run.Gaps) > 0)
	f.figure("The same by the blocks' own timestamps", fmt.Sprintf("%d ms", made.Milliseconds()))
	if acrossReorg > 0 {
		f.figure("The wait for the first block after the reorg", fmt.Sprintf("%d ms", acrossReorg.Milliseconds()))
	}
}

// judgeAttack fails a run in which any attack was idle.
func (f *findings) judgeAttack(found *lockout.LockoutReport) {
	siege := found.Siege
	f.judgeLanes(siege, lockout.Forced, lockout.Transfers, lockout.Deposits, lockout.Claims)
	// One exit from each member of the botnet fills so many blocks, and then they must wait.
	botnetBlocks := found.Botnet / int(found.Params.Space.Exits)
	fullOfExits := 0
	exitClaims := 0
	for i := range siege {
		if siege[i].Full(lockout.Exits) {
			fullOfExits++
		}
		exitClaims += siege[i].ExitClaims
	}
	f.happened(atLeast("Blocks that were full of exits", botnetBlocks/2, fullOfExits))
	f.happened(atLeast("Claims of other exits, paid before the last rider's", found.Botnet/4, exitClaims-len(found.Journeys)))

	perBlock := f.config.scaled(fullRate) // half of what a block holds at the peak
	f.happened(atLeast("Forgeries in the operator's batches", len(siege)*perBlock/4, found.Posted.Forgeries))
	f.happened(atLeast("The riders' old payments in them", 2*len(found.Journeys), found.Posted.Replays))
	f.happened(atLeast("Dust burns in them", len(siege)*int(found.Params.Space.Claims)/2, found.Posted.Dust))
	for _, flood := range found.Floods {
		switch flood.Name {
		case lockout.FloodOfForgedExits:
			f.happened(atLeast("Forged exits that a node checked and refused", len(siege)*int(found.Params.Space.Exits)/10, flood.Answers[protocol.BadSignature]))
			f.promise(exactly("Forged exits that the pool took", 0, flood.Answers[""]))
		case lockout.FloodOfFallbacks, lockout.FloodOfReplays:
			f.happened(atLeast("Answers to "+flood.Name, len(siege), countAnswers(flood.Answers)))
		}
	}
	for _, read := range found.Reads {
		reached := fmt.Sprintf("%s sent, %s answered, %.1f GB", commas(read.Sent), commas(read.Answered), float64(read.Bytes)/1e9)
		f.happened("Reads: "+read.Name, "10 sent, 1 answered", reached, read.Sent >= 10 && read.Answered >= 1)
	}
	f.figure(fmt.Sprintf("Calls to a lying gateway and follower, by %d riders' `kestrel exit`", found.CommandLines), commas(found.CallsToLiars))
}

// judgeLanes requires each lane to have been full in most of some blocks. With short
// blocks a slow machine is late for more of them, so less is asked.
func (f *findings) judgeLanes(blocks []lockout.Block, lanes ...lockout.Lane) {
	leastPercent := 50
	if f.config.BlockTime >= protocol.DefaultBlockTime {
		leastPercent = 80
	}
	for _, lane := range lanes {
		full := 0
		for i := range blocks {
			if blocks[i].Full(lane) {
				full++
			}
		}
		percent := 100 * full / max(1, len(blocks))
		f.happened("Blocks that were full of "+lane.String(), fmt.Sprintf("at least %d%%", leastPercent),
			fmt.Sprintf("%d%% of %s, with %s in all", percent, commas(len(blocks)), commas(lockout.Total(blocks, lane))), percent >= leastPercent)
	}
}

func mebibytes(bytes uint64) string { return commas(int(bytes>>20)) + " MiB" }

func countAnswers(answers map[protocol.Code]int) int {
	total := 0
	for _, count := range answers {
		total += count
	}
	return total
}

func listAnswers(answers map[protocol.Code]int, success protocol.Code) string {
	var parts []string
	for _, code := range slices.Sorted(maps.Keys(answers)) {
		parts = append(parts, fmt.Sprintf("%s %s", commas(answers[code]), cmp.Or(code, success)))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

func (f *findings) plotLanes() report.Plot {
	plot := report.Plot{Name: "lanes", Title: "How full each lane was on the final fork, in percent", XLabel: "block", Marks: f.marks}
	plot.To = float64(len(f.run.Blocks))
	for lane := lockout.Exits; lane <= lockout.Claims; lane++ {
		line := report.Line{Label: lane.String()}
		for _, block := range f.run.Blocks[1:] {
			line.Points = append(line.Points, report.Point{X: float64(block.Height), Y: float64(100 * block.Taken[lane] / block.Share[lane])})
		}
		plot.Lines = append(plot.Lines, line)
	}
	return plot
}

func (f *findings) plotGaps() report.Plot {
	line := report.Line{Label: "as a subscriber saw it"}
	for _, gap := range f.run.Gaps {
		line.Points = append(line.Points, report.Point{X: float64(gap.Height), Y: float64(gap.Length.Milliseconds())})
	}
	return report.Plot{
		Name:   "blocks",
		Title:  "Time from one block to the next, in ms",
		XLabel: "block",
		To:     float64(len(f.run.Blocks)),
		Lines:  []report.Line{line},
		Marks:  f.marks,
	}
}

func (f *findings) plotMemory() report.Plot {
	plot := report.Plot{Name: "memory", Title: "Resident memory of each role's first node, in MiB", XLabel: "seconds", To: 1}
	for _, node := range f.run.Memory {
		if !strings.HasSuffix(node.Name, ":0") || len(node.Samples) == 0 {
			continue
		}
		line := report.Line{Label: node.Name}
		for _, sample := range node.Samples {
			line.Points = append(line.Points, report.Point{X: sample.At.Seconds(), Y: float64(sample.Resident >> 20)})
			plot.To = max(plot.To, sample.At.Seconds())
		}
		plot.Lines = append(plot.Lines, line)
	}
	return plot
}
