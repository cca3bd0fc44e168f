package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestATableCountsOnlyItsStretchAndNamesTheSlowestMachine(t *testing.T) {
	arguments := []string{"-from", "10", "-seconds", "10"}
	for name, during := range map[string][]float64{"gateway:0": {100, 100, 100}, "gateway:1": {0, 100, 100}} {
		steps := func(counts ...float64) map[string]histogram {
			return map[string]histogram{"queued": {Bounds: []float64{0.001, 0.003}, Counts: counts}}
		}
		var lines bytes.Buffer
		for _, s := range []sample{
			{Unix: 5, Steps: steps(0, 0, 0)},
			{Unix: 10, User: 1, Steps: steps(0, 0, 900)},
			{Unix: 20, User: 11, Idle: 30, Sent: 2e7, Steps: steps(during[0], during[1], 900+during[2])},
			{Unix: 25, User: 99, Steps: steps(during[0], during[1], 5000)},
		} {
			s.Name = name
			s.Cores = 4
			if err := json.NewEncoder(&lines).Encode(s); err != nil {
				t.Fatal(err)
			}
		}
		path := filepath.Join(t.TempDir(), "record")
		if err := os.WriteFile(path, lines.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, path)
	}
	var out strings.Builder
	if err := table(arguments, &out); err != nil {
		t.Fatal(err)
	}
	for _, row := range []string{
		"| gateway | queued | 1.00 | 2.60 | 2.96 | 0.99 | 2.98 | 2.98 | gateway:1 |",
		"| gateway | 2 × 4 | 25 | 0 | 0 | 0 | 75 | 0 | 0 | 2 | 0 | 0 |",
	} {
		if !strings.Contains(out.String(), row) {
			t.Errorf("there is no row %q in\n%s", row, &out)
		}
	}
}
