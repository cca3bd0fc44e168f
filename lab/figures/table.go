package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// The table stands between these lines of the page.
const (
	tableBegins = "<!-- figures -->\n"
	tableEnds   = "<!-- /figures -->\n"
)

func withTable(page string, runs []run) (string, error) {
	before, rest, _ := strings.Cut(page, tableBegins)
	_, after, found := strings.Cut(rest, tableEnds)
	if !found {
		return "", fmt.Errorf("%s needs the line %q, and later %q", pageFile, tableBegins, tableEnds)
	}
	return before + tableBegins + table(runs) + tableEnds + after, nil
}

func table(runs []run) string {
	var text strings.Builder
	text.WriteString("| Accounts and taps a second | IFMA | p50, ms | p99 of each run | Worst 5 s | Servers' µs a tap | KB written |\n")
	text.WriteString("| --- | --- | --- | --- | --- | --- | --- |\n")
	var replays []string
	for _, ifma := range []bool{true, false} {
		for _, c := range cases() {
			shown := current(runs, c.name, ifma)
			switch {
			case len(shown) == 0:
			case c.name == replayCase:
				millions := span(shown, "%.2f", func(r run) float64 { return r.Replayed / 1e6 })
				replays = append(replays, fmt.Sprintf("%s million fares a second %s IFMA", millions, withOrWithout(ifma)))
			case c.label != "":
				fmt.Fprintf(&text, "| %s | %s | %s | %s | %s | %s | %s |\n", c.label, withOrWithout(ifma),
					span(shown, "%.1f", func(r run) float64 { return float64(r.P50) }),
					eachP99(shown),
					span(shown, "%.0f", func(r run) float64 { return float64(r.Worst5s) }),
					span(shown, "%.0f", func(r run) float64 { return r.ServersCPU }),
					span(shown, "%.1f", func(r run) float64 { return r.Written / 1000 }))
			}
		}
	}
	if len(replays) > 0 {
		fmt.Fprintf(&text, "\nOn %d cores, `kestrel replay` checks %s.\n", replayCores, strings.Join(replays, ", and "))
	}
	return text.String()
}

// current returns every run of a case on that kind of processor, by the last commit that was run so.
func current(runs []run, name string, ifma bool) []run {
	runs = where(runs, func(r run) bool { return r.Case == name && r.IFMA == ifma })
	return where(runs, func(r run) bool { return r.Commit == runs[len(runs)-1].Commit })
}

func span(runs []run, format string, figure func(run) float64) string {
	var values []float64
	for _, r := range runs {
		values = append(values, figure(r))
	}
	ends := []string{number(format, slices.Min(values)), number(format, slices.Max(values))}
	return strings.Join(slices.Compact(ends), "-")
}

func eachP99(runs []run) string {
	var cells []string
	for _, r := range runs {
		cell := number("%.1f", float64(r.P99))
		if !r.Counts {
			cell += " (failed)"
		}
		cells = append(cells, cell)
	}
	return strings.Join(cells, ", ")
}

func number(format string, value float64) string {
	if math.IsInf(value, 1) {
		return "∞"
	}
	return fmt.Sprintf(format, value)
}

func withOrWithout(ifma bool) string {
	if ifma {
		return "with"
	}
	return "without"
}
