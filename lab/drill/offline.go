package drill

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/drill/offline"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
	"github.com/kestrel-transit/kestrel/protocol"
)

const offlineStory = "The operator is killed in the rush hour, and the gates go on opening at the agency's risk. Some lose power in the middle of a tap. " +
	"Cheats share a key, show empty and unknown accounts, copy codes, close their own orders, and ride after an exit. " +
	"Then the operator returns, and the gates settle behind live taps. Every final balance is held to the rides, and so are the office's books."

func offlineScript(Config) *script { return &script{instead: playOffline} }

func playOffline(ctx context.Context, c Config) (*Verdict, *report.Page, error) {
	config, err := c.offlineConfig()
	if err != nil {
		return nil, nil, err
	}
	began := time.Now()
	result, err := offline.Run(ctx, config)
	if err != nil {
		return nil, nil, fmt.Errorf("playing the outage, whose logs are in %s: %w", config.Local.Dir, err)
	}
	o := &outcome{config: c}
	o.judgeRides(result)
	o.judgeOfflineSpeed(result)
	v := verdictOf("offline", o.targets, c.fullSize(), time.Since(began))
	if v.OK && !c.Keep {
		err = removeCluster(config.Local.Dir)
	} else {
		v.ClusterDir = config.Local.Dir
	}
	return v, &report.Page{
		Title:    "Kestrel drill: offline",
		Story:    offlineStory,
		Verdicts: v.headlines(),
		Tables:   v.tables(),
		Plots:    offlinePlots(result),
		Footnote: fmt.Sprintf("seed %d, %s riders, %s gates, %v blocks; one machine with %d cores (%s/%s); %.0f s of wall time",
			c.Seed, commas(config.Riders), commas(config.Gates), c.BlockTime, runtime.NumCPU(), runtime.GOOS, runtime.GOARCH, v.Seconds),
	}, err
}

func (c Config) offlineConfig() (offline.Config, error) {
	const tenMinutes, twelveHours = 300, 21_600 // in blocks
	began := time.Now()
	var saying sync.Mutex
	config := offline.Config{
		Local:     c.Local,
		Seed:      c.Seed,
		BlockTime: c.BlockTime,
		Riders:    c.scaled(fullAccounts),
		Gates:     max(gate.DefaultLimits.Key, c.scaled(fullGates)),
		Rate:      c.scaled(fullRate),
		Gangs:     c.scaled(100),
		PowerCuts: max(20, c.scaled(900)),
		Outage:    cmp.Or(c.Production.Duration, c.blocks(tenMinutes)),
		Idle:      c.IdleBlocks,
		Progress: func(line string) {
			saying.Lock()
			defer saying.Unlock()
			if c.Progress != nil {
				c.Progress(bench.Progress{Phase: line, Elapsed: time.Since(began)})
			}
		},
	}
	if config.Outage <= 0 || config.Outage > 15*time.Minute || config.Idle > twelveHours {
		return config, protocol.Malformed.With("riders' limits last through 15 minutes of the rush, and their tickets through %d idle blocks", twelveHours)
	}
	err := os.MkdirAll(c.Out, 0o755)
	if err == nil {
		config.Local.Dir, err = os.MkdirTemp(c.Out, "cluster-")
	}
	if err != nil {
		return config, fmt.Errorf("making a directory for the cluster: %w", err)
	}
	return config, nil
}

func (o *outcome) judgeRides(r *offline.Result) {
	cheats := &r.Cheats
	books := &r.Books
	refused := "0"
	if len(r.Honest.Refused) > 0 {
		refused = fmt.Sprint(r.Honest.Refused)
	}
	o.promise("Honest riders refused", "0", refused, len(r.Honest.Refused) == 0)
	o.promise(exactly("Riders who did not pay each ride once", 0, r.WrongBalances))
	booked := protocol.Amount(books.Paid.Amount + books.Repaid.Amount + books.KeptOut.Amount)
	o.promise("Takings in the books, against the chain's", r.Takings.String(), booked.String(), booked == r.Takings)
	o.promise(exactly("Rides in the books as paid", r.Honest.Rides+cheats.Paid, int(books.Paid.Count)))
	o.promise(exactly("As shown twice", cheats.Rides-cheats.Tickets, int(books.ShownTwice.Count)))
	o.promise(exactly("As owed, or held for a top-up", cheats.Tickets-cheats.Paid, int(books.Owed.Count+books.Unsettled.Count)))
	o.promise(exactly("Rides with no standing, or by a photograph", 0, cheats.Forbidden))
	limit := gate.DefaultLimits.KeyAtGate
	o.promise("Most rides of a cheat at one gate", fmt.Sprint("at most ", limit), commas(cheats.MostAtGate), cheats.MostAtGate <= limit)
	o.happened(atLeast("Honest rides at risk", 1, r.Honest.AtRisk))
	o.happened(atLeast(fmt.Sprintf("Taps that met one of %s power cuts", commas(r.PowerCuts)), 1, r.Honest.Interrupted))
	o.happened(atLeast("Cheats' rides that are owed", 1, int(books.Owed.Count)))
	o.figure("Lost to cheats", fmt.Sprintf("%v, and %d rides a key", protocol.Amount(cheats.Rides-cheats.Paid)*offline.Fare, cheats.MostOfKey))
	o.figure("Longest until gates knew a cheat", fmt.Sprintf("%.1f s", cheats.SlowestToBar.Seconds()))
}

func (o *outcome) judgeOfflineSpeed(r *offline.Result) {
	var all, draining offline.Waits
	for i := range r.Seconds {
		all.Add(&r.Seconds[i].All)
		if i >= int(r.Back.Seconds()) {
			draining.Add(&r.Seconds[i].Live)
		}
	}
	o.speed(exactly("Riders not through in 500 ms", 0, all.Over(500)))
	grew := r.Back - r.Killed - r.Idled
	drained := r.Drained - r.Back
	o.speed(fmt.Sprintf("A backlog of %s drains in", commas(r.Backlog)),
		fmt.Sprintf("at most %.0f s", grew.Seconds()), fmt.Sprintf("%.0f s", drained.Seconds()), drained <= grew)
	p99 := draining.Quantile(0.99)
	o.speed("p99 of live taps meanwhile", "at most 50 ms", fmt.Sprintf("%.0f ms", p99), p99 <= 50)
	o.figure("Their median", fmt.Sprintf("%.0f ms", draining.Quantile(0.5)))
	o.figure("Rides at risk after the return", commas(max(0, r.Honest.AtRisk+r.Cheats.Rides-r.Backlog)))
	var nodes time.Duration
	for _, used := range r.Usage {
		nodes += used.CPU
	}
	o.figure("Processor time of the nodes", fmt.Sprintf("%.0f s", nodes.Seconds()))
}

func offlinePlots(r *offline.Result) []report.Plot {
	p99 := report.Line{Label: "p99"}
	worst := report.Line{Label: "worst"}
	backlog := report.Line{Label: "at the gates"}
	for i := range r.Seconds {
		second := &r.Seconds[i]
		p99.Points = append(p99.Points, report.Point{X: float64(i), Y: second.All.Quantile(0.99)})
		worst.Points = append(worst.Points, report.Point{X: float64(i), Y: second.All.Quantile(1)})
		backlog.Points = append(backlog.Points, report.Point{X: float64(i), Y: float64(second.Backlog)})
	}
	marks := []report.Mark{{At: r.Killed.Seconds(), Label: "operator killed"}, {At: r.Back.Seconds(), Label: "operator back"}}
	end := float64(len(r.Seconds))
	return []report.Plot{
		{Name: "waits", Title: "Waits at the gates, ms", XLabel: "seconds", To: end, Log: true, Lines: []report.Line{p99, worst}, Marks: marks, Limits: []report.Mark{{At: 500, Label: "500 ms"}}},
		{Name: "backlog", Title: "Fares to settle", XLabel: "seconds", To: end, Lines: []report.Line{backlog}, Marks: marks},
	}
}
