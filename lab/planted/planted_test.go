package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const root = "../.."

func TestEveryPatchIsTriedAndStillCompiles(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the packages of each patch")
	}
	paths, _ := filepath.Glob("*.patch")
	if len(paths) == 0 {
		t.Fatal("there are no patches")
	}
	for _, path := range paths {
		name := strings.TrimSuffix(path, ".patch")
		if !slices.ContainsFunc(trials, func(t trial) bool { return slices.Contains(t.patches, name) }) {
			t.Errorf("no trial uses %s", path)
		}
		patch, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var packages []string
		for _, match := range patchedFile.FindAllStringSubmatch(string(patch), -1) {
			packages = append(packages, "./"+filepath.Dir(match[1]))
		}
		if err := goWith(t.Context(), root, t.TempDir(), []string{name}, "build", packages...); err != nil {
			t.Error(err)
		}
	}
}

func TestAPatchThatDoesNotApplyIsAnError(t *testing.T) {
	twice := []string{"last-call-is-late", "last-call-is-late"}
	if err := goWith(t.Context(), root, t.TempDir(), twice, "list", "."); err == nil || !strings.Contains(err.Error(), "no longer applies") {
		t.Errorf("applying a patch twice gave %v", err)
	}
}
