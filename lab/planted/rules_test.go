package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// ownTests is the arguments of `go test` for a package's own tests, which are expected to
// fail: there is no point in shrinking the example, and it must not be saved in the tree.
func ownTests(directory string) []string {
	return []string{"-count=1", "-short", "-failfast", "-vet=off", "./" + directory, "-rapid.nofailfile", "-rapid.shrinktime=0s"}
}

// failedTest tells a test that failed from a build that did.
var failedTest = regexp.MustCompile(`(?m)^(--- FAIL|panic:|fatal error:).*`)

// A bug in a rules package must fail the tests of that package, and not only a search or
// a cluster that runs for minutes. A patch belongs to the package of its first file.
func TestEachRulesPackageCatchesItsOwnBugs(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a package's tests for each patch")
	}
	paths, _ := filepath.Glob("*.patch")
	tried := 0
	for _, path := range paths {
		patch, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		directory := filepath.Dir(patchedFile.FindStringSubmatch(string(patch))[1])
		if !strings.HasPrefix(directory, "internal/rules/") && directory != "protocol" {
			continue
		}
		tried++
		name := strings.TrimSuffix(path, ".patch")
		t.Run(name, func(t *testing.T) {
			err := goWith(t.Context(), root, t.TempDir(), []string{name}, "test", ownTests(directory)...)
			switch {
			case err == nil:
				t.Errorf("the tests of %s pass with this bug", directory)
			case !failedTest.MatchString(err.Error()):
				t.Errorf("the tests of %s did not run: %v", directory, err)
			default:
				t.Log(failedTest.FindString(err.Error()))
			}
		})
	}
	if tried == 0 {
		t.Error("no patch touches a rules package")
	}
}
