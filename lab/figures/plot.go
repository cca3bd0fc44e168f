package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/lab/drill/report"
)

// waitByRate plots the last sitting in which both systems ran, or returns nil if there was none.
func waitByRate(runs []run) *report.Plot {
	for _, last := range slices.Backward(runs) {
		kestrel := where(runs, func(r run) bool { return r.Sitting == last.Sitting && strings.HasPrefix(r.Case, cityPrefix) })
		postgres := where(runs, func(r run) bool { return r.Sitting == last.Sitting && r.Case == postgresCase })
		if len(kestrel) == 0 || len(postgres) == 0 {
			continue
		}
		lines := []report.Line{medians("Kestrel", kestrel)}
		for _, connections := range postgresConnections {
			label := fmt.Sprintf("PostgreSQL, no signatures, %d connections", connections)
			lines = append(lines, medians(label, where(postgres, func(r run) bool { return r.Connections == connections })))
		}
		return &report.Plot{
			Title:  fmt.Sprintf("p99 wait in ms: 4 million accounts, %d cores %s IFMA", last.Cores, withOrWithout(last.IFMA)),
			XLabel: "payments a second",
			To:     float64(slices.Max(cityRates)),
			Log:    true,
			Lines:  lines,
			Limits: []report.Mark{{At: 50, Label: "50 ms"}},
		}
	}
	return nil
}

// medians has the middle p99 at each rate, or the worse of the middle two. A run that does not count waited for ever.
func medians(label string, runs []run) report.Line {
	line := report.Line{Label: label}
	for _, rate := range cityRates {
		var waits []float64
		for _, r := range where(runs, func(r run) bool { return r.Rate == rate }) {
			if !r.Counts {
				r.P99 = wait(math.Inf(1))
			}
			waits = append(waits, float64(r.P99))
		}
		if len(waits) > 0 {
			slices.Sort(waits)
			line.Points = append(line.Points, report.Point{X: float64(rate), Y: waits[len(waits)/2]})
		}
	}
	return line
}
