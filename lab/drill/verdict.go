package drill

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/kestrel-transit/kestrel/lab/drill/report"
)

// Class says how a target is judged.
type Class string

const (
	Promise Class = "promise" // always
	Intent  Class = "intent"  // always: the disaster really happened
	Speed   Class = "speed"   // only at full size with 2 s blocks
	Figure  Class = "figure"  // never
)

// Target is one line of a verdict.
type Target struct {
	Class   Class  `json:"class"`
	What    string `json:"what"`
	Target  string `json:"target"`
	Reached string `json:"reached"`
	Met     bool   `json:"met"`
}

// Verdict is drill.json.
type Verdict struct {
	Drill string `json:"drill"`
	// OK says that every promise held and the disaster was the intended one. Speed has no part in it.
	OK          bool     `json:"ok"`
	SpeedJudged bool     `json:"speed_judged"`
	SpeedMissed int      `json:"speed_targets_missed"`
	Targets     []Target `json:"targets"`
	Violations  []string `json:"violations"`
	Seconds     float64  `json:"wall_s"`
	ClusterDir  string   `json:"cluster_dir,omitempty"` // if its disks and logs were kept
}

var sections = []struct {
	title, note string
	classes     []Class
}{
	{title: "Promises", note: "These must hold at any size and speed.", classes: []Class{Promise}},
	{title: "The disaster happened", note: "A drill that did not do what it set out to do fails.", classes: []Class{Intent}},
	{title: "Speed", note: "Judged only at full size with 2 s blocks.", classes: []Class{Speed, Figure}},
}

func (o *outcome) verdict(name string, took time.Duration) *Verdict {
	v := verdictOf(name, o.targets, o.config.fullSize(), took)
	v.Violations = o.Report.Violations
	v.ClusterDir = o.Report.ClusterDir
	return v
}

func verdictOf(name string, targets []Target, fullSize bool, took time.Duration) *Verdict {
	v := &Verdict{Drill: name, OK: true, SpeedJudged: fullSize, Targets: targets, Seconds: took.Round(time.Second).Seconds()}
	for _, target := range targets {
		switch {
		case target.Met:
		case target.Class != Speed:
			v.OK = false
		case v.SpeedJudged:
			v.SpeedMissed++
		}
	}
	return v
}

func (v *Verdict) grade(target Target) report.Verdict {
	switch {
	case target.Class == Figure:
		return report.Verdict{Grade: report.Ungraded}
	case target.Class == Speed && !v.SpeedJudged:
		return report.Verdict{Text: "not judged", Grade: report.Ungraded}
	case target.Met:
		return report.Verdict{Text: "met", Grade: report.Good}
	}
	return report.Verdict{Text: "MISSED", Grade: report.Bad}
}

func (v *Verdict) tables() (tables []report.Table) {
	for _, section := range sections {
		table := report.Table{Title: section.title, Note: section.note}
		for _, target := range v.Targets {
			if slices.Contains(section.classes, target.Class) {
				table.Rows = append(table.Rows, report.Row{What: target.What, Target: target.Target, Reached: target.Reached, Verdict: v.grade(target)})
			}
		}
		if len(table.Rows) > 0 {
			tables = append(tables, table)
		}
	}
	return tables
}

func (v *Verdict) headlines() []report.Verdict {
	promises := report.Verdict{Text: "Passed: every promise held", Grade: report.Good}
	if !v.OK {
		promises = report.Verdict{Text: "FAILED", Grade: report.Bad}
	}
	speed := report.Verdict{Text: "Every speed target met", Grade: report.Good}
	switch {
	case !v.SpeedJudged || !slices.ContainsFunc(v.Targets, func(t Target) bool { return t.Class == Speed }):
		speed = report.Verdict{Text: "Speed not judged", Grade: report.Ungraded}
	case v.SpeedMissed > 0:
		speed = report.Verdict{Text: fmt.Sprintf("Speed targets missed: %d", v.SpeedMissed), Grade: report.Bad}
	}
	return []report.Verdict{promises, speed}
}

// Summary returns the verdict in a form for a terminal.
func (v *Verdict) Summary() string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, table := range v.tables() {
		fmt.Fprintf(columns, "%s\ttarget\treached\t\n", table.Title)
		for _, row := range table.Rows {
			fmt.Fprintf(columns, "  %s\t%s\t%s\t%s\n", row.What, row.Target, row.Reached, row.Text)
		}
	}
	_ = columns.Flush() // a strings.Builder takes everything
	for _, violation := range v.Violations {
		fmt.Fprintln(&text, violation)
	}
	headlines := v.headlines()
	fmt.Fprintf(&text, "\n%s. %s. It took %v.", headlines[0].Text, headlines[1].Text, time.Duration(v.Seconds)*time.Second)
	return text.String()
}

func (o *outcome) page(v *Verdict, story string) *report.Page {
	c := o.config
	setting := fmt.Sprintf("seed %d, scale %g, %v blocks, %s accounts; one machine with %d cores (%s/%s); %v of wall time",
		c.Seed, c.Scale, c.BlockTime, commas(int(o.History.Accounts)), runtime.NumCPU(), runtime.GOOS, runtime.GOARCH, time.Duration(v.Seconds)*time.Second)
	return &report.Page{
		Title:    "Kestrel drill: " + v.Drill,
		Story:    story,
		Verdicts: v.headlines(),
		Problems: v.Violations,
		Tables:   v.tables(),
		Plots:    o.plots(),
		Footnote: setting + "\n\n" + o.Report.Summary(),
	}
}
