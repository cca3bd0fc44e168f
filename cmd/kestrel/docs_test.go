package main

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

// Package main runs the examples that it can. This covers the others too, such as those
// that take an hour or need other machines: each must name a command and flags that exist.
func TestEveryCommandInTheDocsExists(t *testing.T) {
	pages, _ := filepath.Glob("../../docs/*.md")
	mention := regexp.MustCompile("(?m)(?:^ *|`|\\$ |\\$\\(|until |\\./cmd/)kestrel ([a-z][^`#|;$)<>\n]*)")
	mentions := 0
	for _, path := range append(pages, "../../README.md", "../../SECURITY.md") {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range mention.FindAllStringSubmatch(string(text), -1) {
			words := strings.Fields(match[1])
			if slices.Contains([]string{"genesis", "export", "development"}, words[0]) { // fixed words in formats
				continue
			}
			mentions++
			root := new(app).root()
			root.InitDefaultHelpCmd()
			root.InitDefaultCompletionCmd()
			command, rest, err := root.Find(words)
			if err == nil {
				command.InitDefaultHelpFlag()
				err = cmp.Or(command.ParseFlags(nil), command.Flags().ParseAll(append(rest, "value"), func(*pflag.Flag, string) error { return nil }))
			}
			if err != nil {
				t.Errorf("%s has `kestrel %s`: %v", filepath.Base(path), match[1], err)
			}
		}
	}
	if mentions < 50 {
		t.Errorf("found only %d commands", mentions)
	}
}

func TestTheArchitectureNamesEveryPackage(t *testing.T) {
	text, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	err = filepath.WalkDir("../../internal", func(path string, entry fs.DirEntry, err error) error {
		sources, _ := filepath.Glob(filepath.Join(path, "*.go"))
		if len(sources) > 0 && !strings.Contains(string(text), "`"+entry.Name()+"`") {
			t.Errorf("it does not name %s", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
