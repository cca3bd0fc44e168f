package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/bench"
	"github.com/kestrel-transit/kestrel/lab/drill/report"
)

var forever = math.Inf(1)

func TestTheDocumentsShowTheRecordedRuns(t *testing.T) {
	t.Chdir("../..")
	runs, err := readRuns(runsFile)
	if err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(pageFile)
	if want, err := withTable(string(page), runs); err != nil || want != string(page) {
		t.Errorf("%s is stale (%v): run `go run ./lab/figures -runs 0`", pageFile, err)
	}
	drawn, _ := os.ReadFile(plotFile)
	want := ""
	if plot := waitByRate(runs); plot != nil {
		want = plot.SVG()
	}
	if string(drawn) != want {
		t.Errorf("%s is stale: run `go run ./lab/figures -runs 0`", plotFile)
	}
}

func TestTheTableHasEveryRunOfTheLastCommit(t *testing.T) {
	const name = "city-30000"
	got := table([]run{
		{Case: name, Commit: "old", Counts: true, P50: 7, P99: 12, Worst5s: 19, ServersCPU: 290, Written: 2800},
		{Case: name, Commit: "old", IFMA: true, Counts: true, P99: 1},
		{Case: name, Commit: "new", IFMA: true, Counts: true, P50: 2, P99: 4, Worst5s: 6, ServersCPU: 130, Written: 2100},
		{Case: name, Commit: "new", IFMA: true, P50: 3, P99: wait(forever), Worst5s: wait(forever), ServersCPU: 140, Written: 2120},
		{Case: replayCase, Commit: "new", IFMA: true, Counts: true, Replayed: 1_600_000},
	})
	want := "| 4M at 30,000 | with | 2.0-3.0 | 4.0, ∞ (failed) | 6-∞ | 130-140 | 2.1 |\n" +
		"| 4M at 30,000 | without | 7.0 | 12.0 | 19 | 290 | 2.8 |\n\n" +
		"On 8 cores, `kestrel replay` checks 1.60 million fares a second with IFMA.\n"
	if !strings.HasSuffix(got, "--- |\n"+want) {
		t.Errorf("the table is\n%s\nand its body should be\n%s", got, want)
	}
}

func TestThePlotIsOfOneSitting(t *testing.T) {
	steps := readSteps("rate\tp50_ms\tp99_ms\tp999_ms\tcpu_us\tconfirmed/s\n"+
		"30000\t4.8\t8.6\t9.9\t85\t29911\n100000\t60.0\t+Inf\t+Inf\t44\t80000\n12 balances are right\n", 3)
	var runs []run
	for _, r := range steps {
		r.Case = postgresCase
		r.Sitting = "both"
		runs = append(runs, r)
	}
	if waitByRate(runs) != nil {
		t.Error("PostgreSQL was plotted alone")
	}
	runs = append(runs,
		run{Case: "city-30000", Sitting: "both", Rate: 30_000, Counts: true, P99: 6},
		run{Case: "city-30000", Sitting: "both", Rate: 30_000, Counts: true, P99: 5},
		run{Case: "city-100000", Sitting: "both", Rate: 100_000, P99: 9},
		run{Case: "city-30000", Sitting: "later", Rate: 30_000, Counts: true, P99: 1},
	)
	lines := waitByRate(runs).Lines
	for i, first := range []float64{6, 8.6} {
		if want := []report.Point{{X: 30_000, Y: first}, {X: 100_000, Y: forever}}; !reflect.DeepEqual(lines[i].Points, want) {
			t.Errorf("%s has %v, not %v", lines[i].Label, lines[i].Points, want)
		}
	}
}

func TestAFailedRunIsRecordedAndTheNextIsMade(t *testing.T) {
	written, err := json.Marshal(bench.Report{
		LagsLevel:         true,
		Wait:              bench.Percentiles{P50: 2.5, P99: 40},
		Worst5sP99:        bench.Ms(forever),
		SteadyCPU:         map[string]float64{"base": 40, "gateway": 30, "player": 20},
		WrittenPerPayment: map[string]float64{"base": 900, "sequencer": 600},
	})
	if err != nil {
		t.Fatal(err)
	}
	broken := errors.New("a promise was broken")
	failing := benchmark{name: "failing", play: func(_ *sitting, _ context.Context, _ benchmark, dir string) ([]run, error) {
		path := filepath.Join(dir, "report.json")
		if err := os.WriteFile(path, written, 0o600); err != nil {
			t.Fatal(err)
		}
		r, err := readReport(path)
		if err != nil {
			t.Fatal(err)
		}
		return []run{r}, broken
	}}

	s := sitting{commit: "abc", scratch: t.TempDir(), seed: 7, progress: io.Discard}
	record := filepath.Join(t.TempDir(), "runs.jsonl")
	if err := s.measure(t.Context(), []benchmark{failing}, 2, record); !errors.Is(err, broken) {
		t.Errorf("the sitting ended with %v", err)
	}
	runs, err := readRuns(record)
	if err != nil || len(runs) != 2 {
		t.Fatalf("%d runs were recorded, not 2: %v", len(runs), err)
	}
	want := run{Case: "failing", Commit: "abc", Seed: 8, Cores: runs[0].Cores, IFMA: runs[0].IFMA,
		P50: 2.5, P99: 40, Worst5s: wait(forever), ServersCPU: 70, GeneratorCPU: 20, Written: 1500}
	if runs[1] != want {
		t.Errorf("the second run is %+v, not %+v", runs[1], want)
	}
	if left, _ := os.ReadDir(s.scratch); len(left) > 0 {
		t.Errorf("the runs left %v behind", left)
	}
}
