package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// A full run finds this out too, but only after it has built everything.
func TestEveryRuleNamesATestOfTheTree(t *testing.T) {
	declaration := regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	tree := os.DirFS("../..")
	var tests []string
	err := fs.WalkDir(tree, ".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules" || entry.Name() == ".git" || file == "bin":
			return fs.SkipDir
		case !strings.HasSuffix(file, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(tree, file)
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			tests = append(tests, path.Dir(file)+" "+string(match[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := combine(rules, tests); err != nil {
		t.Error(err)
	}
}
