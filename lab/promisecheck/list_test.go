//go:build linux

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var (
	listRow = regexp.MustCompile(`(?m)^\| (\d+) \|[^|]+\| ([^|]+) \|`)
	// A source is a link, which TestEveryLinkInTheManualLeadsSomewhere follows, and perhaps a name or words that stand there.
	source   = regexp.MustCompile("^\\[.*?\\]\\(([^)#]+)[^)]*\\)(?: `(?:\\w+\\.)?(\\w+)`)?(?: \\(\"(.*)\"\\))?")
	unlinked = regexp.MustCompile(`^(brief|robustness rules)\b`)
)

func TestEachPromiseIsListedAndCitesWhatStillSaysIt(t *testing.T) {
	list, err := os.ReadFile("PROMISES.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := map[promise]bool{}
	for _, row := range listRow.FindAllStringSubmatch(string(list), -1) {
		number, _ := strconv.Atoi(row[1])
		listed[promise(number)] = true
		for cited := range strings.SplitSeq(row[2], "; ") {
			if unlinked.MatchString(cited) {
				continue
			}
			parts := source.FindStringSubmatch(cited)
			if parts == nil {
				t.Errorf("row %d cites %q with no link", number, cited)
				continue
			}
			files, _ := filepath.Glob(filepath.Join(parts[1], "*.go"))
			var text []byte
			for _, file := range append(files, parts[1]) {
				content, _ := os.ReadFile(file) // a package's folder has none
				text = append(text, content...)
			}
			for _, words := range parts[2:] {
				if !strings.Contains(string(text), words) {
					t.Errorf("row %d cites %q, which %s does not have", number, words, parts[1])
				}
			}
		}
	}
	for p := range titles {
		if !listed[p] {
			t.Errorf("promise %d has no row", p)
		}
	}
}
