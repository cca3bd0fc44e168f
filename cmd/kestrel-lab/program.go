package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/cli"
)

const module = "github.com/kestrel-transit/kestrel"

// findKestrel returns the program that the nodes are to run, and a function that removes it if it was built for this run.
func (a *app) findKestrel(ctx context.Context) (path string, remove func(), err error) {
	keep := func() {}
	if a.kestrel != "" {
		path, err = executable(a.kestrel)
		if err != nil {
			return "", nil, cli.Usagef("--kestrel: %v", err)
		}
		return path, keep, nil
	}

	self, err := os.Executable()
	if err != nil {
		return "", nil, fmt.Errorf("finding this program's directory: %w", err)
	}
	path, err = executable(filepath.Join(filepath.Dir(self), "kestrel"))
	if err == nil {
		return path, keep, nil
	}

	checkout, found := findCheckout(ctx)
	if !found {
		return "", nil, cli.Usagef("there is no kestrel beside %s, and no checkout to build one from: name one with --kestrel", self)
	}
	a.Note("building kestrel from %s", checkout)
	return build(ctx, checkout)
}

// executable returns the absolute path of a program that exists and can be run.
func executable(name string) (string, error) {
	path, err := filepath.Abs(name)
	if err != nil {
		return "", fmt.Errorf("resolving %s: %w", name, err)
	}
	return exec.LookPath(path)
}

// findCheckout looks around the working directory, and then where this program was compiled.
func findCheckout(ctx context.Context) (root string, found bool) {
	_, source, _, _ := runtime.Caller(0)
	for _, dir := range []string{".", filepath.Dir(source)} {
		command := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", module)
		command.Dir = dir
		output, err := command.Output()
		if err == nil {
			return strings.TrimSpace(string(output)), true
		}
	}
	return "", false
}

// build compiles kestrel as `make build` does, into a temporary directory.
func build(ctx context.Context, checkout string) (path string, remove func(), err error) {
	dir, err := os.MkdirTemp("", "kestrel-lab-")
	if err != nil {
		return "", nil, fmt.Errorf("making a directory for kestrel: %w", err)
	}
	remove = func() { _ = os.RemoveAll(dir) } // at worst a file stays among the temporary ones
	path = filepath.Join(dir, "kestrel")
	command := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", path, "./cmd/kestrel")
	command.Dir = checkout
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	if err != nil {
		remove()
		return "", nil, fmt.Errorf("building kestrel: %w\n%s", err, output)
	}
	return path, remove, nil
}
