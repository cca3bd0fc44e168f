package report

import (
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAwkwardPlotsAreStillWellFormed(t *testing.T) {
	awkward := []Line{{Label: "a < b", Points: []Point{{0, 0}, {1, math.NaN()}, {2, math.Inf(1)}, {3, 0.04}, {99, 1e9}}}}
	page := Page{Title: "<script>", Plots: []Plot{
		{Name: "empty"},
		{Name: "linear", To: 3, Lines: awkward, Steps: true, Marks: []Mark{{3, "<script>"}}},
		{Name: "log", To: 3, Lines: awkward, Log: true, Limits: []Mark{{50, "&"}}, Shades: []Shade{{1, 2, "shade"}}},
	}}
	dir := t.TempDir()
	if err := page.Write(dir); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{File, "empty.svg", "linear.svg", "log.svg"} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err == nil && name != File {
			err = xml.Unmarshal(text, new(struct{}))
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for _, bad := range []string{"NaN", "Inf", "<script>"} {
			if strings.Contains(string(text), bad) {
				t.Errorf("%s contains %s", name, bad)
			}
		}
	}
}

func TestTicksAreRoundAndCoverTheValues(t *testing.T) {
	for want, a := range map[string]axis{
		"0 200k 400k 600k 800k 1M": {high: 940_000},
		"0 0.2 0.4 0.6 0.8 1":      {high: 1},
		"0.1 1 10 100 1000 10k":    {low: 0.4, high: 6000, log: true},
	} {
		var labels []string
		for _, tick := range a.widen().ticks() {
			labels = append(labels, short(tick))
		}
		if !slices.Equal(labels, strings.Fields(want)) {
			t.Errorf("%+v has the ticks %v, not %s", a, labels, want)
		}
	}
}
