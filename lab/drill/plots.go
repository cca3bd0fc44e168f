package drill

import (
	"math"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
	"github.com/kestrel-transit/kestrel/protocol"
)

// plots draws every block that was seen, so an abandoned fork shows as what it was at the time.
func (o *outcome) plots() (plots []report.Plot) {
	if len(o.chain) == 0 {
		return nil
	}
	frame := report.Plot{
		XLabel: "seconds on the workload's clock",
		To:     o.seen(never).Seconds(),
		Marks:  o.marks(),
		Shades: o.shades(),
	}
	focused := frame
	focused.From = o.focus[0].Seconds()
	focused.To = o.focus[1].Seconds()
	rows := o.History.Rows[firstRowAt(o.History.Rows, o.focus[0]):]
	if slices.ContainsFunc(rows, func(row workload.Row) bool { return row.Kind.IsFare() }) {
		plots = append(plots, o.plotWaits(focused))
	}
	return append(plots, o.plotQueue(frame), o.plotMoney(frame), o.plotGaps(focused))
}

// marks gives one mark to all that was done in the same way at the same moment.
func (o *outcome) marks() (marks []report.Mark) {
	const together = 100_000 // µs
	for rest := o.Faults; len(rest) > 0; {
		first := rest[0]
		nodes := []string{}
		for ; len(rest) > 0 && rest[0].Do == first.Do && rest[0].AtUs-first.AtUs < together; rest = rest[1:] {
			nodes = append(nodes, rest[0].Node)
		}
		marks = append(marks, report.Mark{At: float64(first.AtUs) / 1e6, Label: strings.TrimSpace(string(first.Do) + " " + nameOf(nodes))})
	}
	return marks
}

func nameOf(nodes []string) string {
	if len(nodes) == 1 {
		return nodes[0]
	}
	var roles []string
	for _, node := range nodes {
		role, _, _ := strings.Cut(node, ":")
		roles = append(roles, role)
	}
	if roles = slices.Compact(roles); slices.Equal(roles, []string{deploy.Sequencer, deploy.Gateway}) {
		return "operator"
	}
	return strings.Join(roles, ", ")
}

func (o *outcome) shades() (shades []report.Shade) {
	for height := protocol.Height(1); int(height) < len(o.chain); height++ {
		if !o.FastForwarded[height] {
			continue
		}
		if !o.FastForwarded[height-1] {
			shades = append(shades, report.Shade{From: o.seen(height - 1).Seconds(), Label: "fast-forwarded: the clock skips ahead with each block"})
		}
		shades[len(shades)-1].To = o.seen(height).Seconds()
	}
	return shades
}

func (o *outcome) plotWaits(p report.Plot) report.Plot {
	p.Name = "waits"
	p.Title = "Wait from tap to confirmation, in ms, for each second's taps"
	p.Log = true
	p.Limits = []report.Mark{{At: tapTarget, Label: "target for p99"}}
	p.Lines = []report.Line{{Label: "median"}, {Label: "p99"}, {Label: "longest"}}
	for at, second := range o.Seconds {
		for i, wait := range []bench.Ms{second.Wait.P50, second.Wait.P99, second.Wait.Max} {
			point := report.Point{X: float64(at) + 0.5, Y: float64(wait)}
			if second.Payments == 0 {
				point.Y = math.NaN()
			}
			p.Lines[i].Points = append(p.Lines[i].Points, point)
		}
	}
	return p
}

// line follows a value from block to block. It is given the fork up to each.
func (o *outcome) line(label string, value func(tip *protocol.Header, fork []audit.Block) float64) report.Line {
	line := report.Line{Label: label}
	var fork []audit.Block
	for _, block := range o.Blocks {
		fork = append(fork[:block.Height], block)
		line.Points = append(line.Points, report.Point{X: max(o.Clock(block.SeenUs), 0).Seconds(), Y: value(&block.Header, fork)})
	}
	return line
}

func (o *outcome) plotQueue(p report.Plot) report.Plot {
	p.Name = "queue"
	p.Title = "Deposits, forced requests and exits in the queue, not yet processed"
	p.Steps = true
	params := &o.History.Genesis.Params
	upTo := func(last func(protocol.Height) protocol.Height) func(*protocol.Header, []audit.Block) float64 {
		return func(tip *protocol.Header, fork []audit.Block) float64 {
			return max(0, float64(fork[last(tip.Height)].Queue.Length)-float64(tip.Inbox.Processed))
		}
	}
	p.Lines = []report.Line{
		o.line("all", upTo(func(height protocol.Height) protocol.Height { return height })),
		o.line("eligible", upTo(params.Eligible)),
		o.line("overdue", upTo(params.Overdue)),
	}
	return p
}

func (o *outcome) plotMoney(p report.Plot) report.Plot {
	p.Name = "money"
	p.Title = "Money in the bridge, in dollars"
	p.Steps = true
	// The genesis balances are left out if they would flatten all that moved.
	const dwarfs = 20
	var leftOut protocol.Amount
	if genesis, last := o.chain[0].Locked, &o.chain[len(o.chain)-1]; genesis/dwarfs > last.Locked-genesis+last.Settled.Burned {
		leftOut = genesis
		p.Title = p.Title + ", leaving out the genesis balances"
	}
	dollars := func(cents protocol.Amount) float64 { return float64(cents) / 100 }
	p.Lines = []report.Line{
		o.line("locked", func(tip *protocol.Header, _ []audit.Block) float64 { return dollars(tip.Locked - leftOut) }),
		o.line("credited", func(tip *protocol.Header, fork []audit.Block) float64 {
			return dollars(fork[min(tip.Inbox.Clock, tip.Height)].Locked - leftOut)
		}),
		o.line("burned, and final", func(tip *protocol.Header, _ []audit.Block) float64 { return dollars(tip.Settled.Burned) }),
		o.line("claimed", func(tip *protocol.Header, _ []audit.Block) float64 { return dollars(tip.Claimed) }),
	}
	return p
}

func (o *outcome) plotGaps(p report.Plot) report.Plot {
	p.Name = "blocks"
	p.Title = "Time from one height to the next, in ms"
	p.Lines = []report.Line{
		{Label: "until a subscriber had the whole block", Points: o.gaps(func(b *audit.Block) int64 { return b.SeenUs })},
		{Label: "by the blocks' own timestamps", Points: o.gaps(madeUs)},
	}
	return p
}

func madeUs(b *audit.Block) int64 { return int64(b.TimeMs) * 1000 }

// gaps returns the milliseconds before each height, or NaN if it was fast-forwarded or came before the start.
func (o *outcome) gaps(unixUs func(*audit.Block) int64) (points []report.Point) {
	for height := protocol.Height(2); int(height) < len(o.firsts); height++ {
		point := report.Point{X: o.seen(height).Seconds(), Y: math.NaN()}
		if !o.FastForwarded[height] && o.seen(height-1) >= 0 {
			point.Y = float64(unixUs(&o.firsts[height])-unixUs(&o.firsts[height-1])) / 1000
		}
		points = append(points, point)
	}
	return points
}
