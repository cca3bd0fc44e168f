package main

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

// This program holds the sequencer's key, so it carries nothing that exists to test or attack it.
func TestTheProgramLinksNoTestCode(t *testing.T) {
	const module = "github.com/kestrel-transit/kestrel/"
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatalf("listing the imports: %v", err)
	}
	linked := strings.Fields(string(output))
	if !slices.Contains(linked, module+"protocol") {
		t.Fatalf("these are not the program's imports: %v", linked)
	}
	forbidden := []string{module + "lab", "testing", "net/http/httptest", "pgregory.net/rapid", "golang.org/x/tools"}
	for _, name := range linked {
		isUnder := func(root string) bool { return name == root || strings.HasPrefix(name, root+"/") }
		isOwnHelper := strings.HasPrefix(name, module) && strings.Contains(path.Base(name), "test")
		if isOwnHelper || slices.ContainsFunc(forbidden, isUnder) {
			t.Errorf("it links %s", name)
		}
	}
}
