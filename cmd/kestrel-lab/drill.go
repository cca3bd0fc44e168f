package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/drill"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (a *app) drillCommand() *cobra.Command {
	var names []string
	var list strings.Builder
	for _, d := range drill.All {
		names = append(names, d.Name)
		fmt.Fprintf(&list, "  %-18s%s\n", d.Name, d.Summary)
	}
	var config drill.Config
	command := &cobra.Command{
		Use:   "drill NAME",
		Short: "Stage a disaster on real processes, and leave a report with plots",
		Long: "A drill makes a workload from a seed, plays it as `kestrel-lab bench` does, and injects one disaster:\n\n" + list.String() + `
It exits with 0 if every promise held and the disaster really happened. Speed is
reported apart, and judged only at full size, which needs a large machine: try
--scale first. lab/drill/README.md has the details.`,
		Example: `  kestrel-lab drill reorg --scale 0.01 --block-time 200ms
  kestrel-lab drill outage-fallback --real-time --out hour/`,
		Args:      cobra.ExactArgs(1),
		ValidArgs: names,
		RunE: func(command *cobra.Command, args []string) error {
			d, found := drill.Find(args[0])
			if !found {
				return cli.Usagef("there is no drill %q: try %s", args[0], strings.Join(names, ", "))
			}
			return a.runDrill(command, d, config)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&config.Seed, "seed", 1, "the same seed gives the same workload")
	flags.Float64Var(&config.Scale, "scale", 1, "the share of the full size: 4 million accounts and 30,000 payments a second")
	flags.DurationVar(&config.BlockTime, "block-time", protocol.DefaultBlockTime, "the time between base blocks")
	// It makes an outage last its real hour, so that whatever depends on the clock is tried too. It is off because
	// the fast-forwarded drill takes some three and a half minutes. Turn it on after a change to timeouts or expiry.
	// Whether it finds more was not measured (journal/incidents/017).
	flags.BoolVar(&config.RealTime, "real-time", false, "sit through idle stretches, such as an outage's hour, without fast-forwarding the chain")
	flags.StringVar(&config.Out, "out", "", "the `directory` for the workload, the results and the report (default: drill-NAME)")
	// It leaves a good run's disks and logs to look at. It is off because they are large. Turn it on to study a drill
	// that passed. Nothing was measured, and there is no journal entry.
	flags.BoolVar(&config.Keep, "keep", false, "keep the cluster's disks and logs even if the audit finds nothing")
	flags.Uint64Var((*uint64)(&config.IdleBlocks), "idle-blocks", 0, "for offline: mine so many blocks in the middle of the outage; 21600 are 12 hours")
	flags.IntVar(&config.Local.Base, "base-nodes", 0, "for offline: how many there are, each with every payment on this machine's disk (default: 3)")
	production := &config.Production
	flags.IntVar(&production.Replicas, "replicas", 3, "for lockout, the soaks, outage-backlog and exodus-relay: base nodes, and sequencers, 1 or 3")
	flags.Uint64Var((*uint64)(&production.Deadline), "deadline", uint64(protocol.MinDeadline), "for the same: D, in blocks")
	flags.IntVar(&production.Addresses, "addresses", 0, "for the same: how many addresses the attackers call from (default: 256 at full size)")
	flags.DurationVar(&production.Duration, "duration", 0, "for soak-lanes: how long the lanes stay full (default: 20m); for offline: the outage (default: 300 blocks)")
	flags.IntVar(&production.Count, "count", 0, "for soak-honest, outage-backlog and exodus-relay: how many requests (default: 50, 10 and 20 million at full size)")
	flags.UintVar(&production.BaseMemoryGiB, "base-memory", 0, "for those five: a base node's hard limit, in `GiB` (default: the advised memory)")
	flags.Float64Var(&production.Shares, "shares", 1, "for those five: multiplies the share of each lane and the backlog, but no number of accounts")
	flags.IntVar(&production.Cores, "cores", 0, "for those five: confine all the nodes together to so many cores (default: a quarter of the machine each)")
	return command
}

func (a *app) runDrill(command *cobra.Command, d drill.Drill, config drill.Config) error {
	if config.Out == "" {
		config.Out = "drill-" + d.Name
	}
	program, remove, err := a.findKestrel(command.Context())
	if err != nil {
		return err
	}
	defer remove()
	config.Local.Binary = program
	config.Progress = a.benchNotes()
	display := drillDisplay{app: a}
	if file, isFile := a.Stderr.(*os.File); isFile && !a.JSON && term.IsTerminal(int(file.Fd())) {
		config.Progress = display.show
	}
	verdict, err := d.Run(command.Context(), config)
	display.clear()
	if err != nil {
		return fmt.Errorf("drill %s: %w", d.Name, err)
	}
	page := filepath.Join(config.Out, report.File)
	if err := a.Print(verdict, "%s\nThe report is %s", verdict.Summary(), page); err != nil {
		return fmt.Errorf("printing the verdict: %w", err)
	}
	if !verdict.OK {
		return errors.New("the drill did not pass: see " + page)
	}
	return nil
}

// drillDisplay keeps a line of progress at the bottom of a terminal, under a log of phases and faults.
type drillDisplay struct {
	*app
	phase  string
	faults int
}

func (d *drillDisplay) show(p bench.Progress) {
	const barWidth = 20
	d.clear()
	for _, fault := range p.Faults[d.faults:] {
		d.Note("%7.1fs  %s %s", float64(fault.AtUs)/1e6, fault.Do, fault.Node)
	}
	if p.Phase != d.phase {
		d.Note("%7.1fs  %s", p.Elapsed.Seconds(), p.Phase)
	}
	d.phase = p.Phase
	d.faults = len(p.Faults)
	if p.Rows > 0 {
		bar := strings.Repeat("#", barWidth*p.Answered/p.Rows)
		fmt.Fprintf(d.Stderr, "[%-*s] %v, block %d, %d answered, %d queued", barWidth, bar,
			p.Elapsed.Truncate(time.Second), p.Tip.Height, p.Answered, p.Tip.Queue.Length-p.Tip.Inbox.Processed)
	}
}

func (d *drillDisplay) clear() {
	if d.phase != "" {
		fmt.Fprint(d.Stderr, "\r\x1b[K")
	}
}
