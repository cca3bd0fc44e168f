package report

import (
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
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
