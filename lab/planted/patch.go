package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

var patchedFile = regexp.MustCompile(`(?m)^\+\+\+ b/(\S+)`)

// goWith runs the go command on the module in root as if it had the patches. They
// are applied in scratch, to copies of the files that they touch.
func goWith(ctx context.Context, root, scratch string, patches []string, verb string, arguments ...string) error {
	root, err := filepath.Abs(root)
	if err != nil {
		return fmt.Errorf("finding the module: %w", err)
	}
	copies := map[string]string{} // by the original's path
	for _, name := range patches {
		if err := apply(ctx, root, scratch, name, copies); err != nil {
			return fmt.Errorf("%s.patch no longer applies, and must be made again: %w", name, err)
		}
	}
	return goWithCopies(ctx, root, scratch, copies, verb, arguments...)
}

// goWithCopies runs the go command as if some files, given by their absolute paths, were replaced by others.
func goWithCopies(ctx context.Context, root, scratch string, copies map[string]string, verb string, arguments ...string) error {
	overlay := filepath.Join(scratch, "overlay.json")
	encoded, _ := json.Marshal(map[string]any{"Replace": copies}) // strings always encode
	if err := os.WriteFile(overlay, encoded, 0o644); err != nil {
		return fmt.Errorf("writing the overlay: %w", err)
	}
	return run(ctx, root, "go", slices.Concat([]string{verb, "-buildvcs=false", "-overlay", overlay}, arguments)...)
}

func apply(ctx context.Context, root, scratch, name string, copies map[string]string) error {
	path := filepath.Join(root, "lab", "planted", name+".patch")
	patch, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("reading the patch: %w", err)
	}
	for _, match := range patchedFile.FindAllStringSubmatch(string(patch), -1) {
		original := filepath.Join(root, match[1])
		copied := filepath.Join(scratch, match[1])
		if copies[original] != "" {
			continue
		}
		source, err := os.ReadFile(original)
		if err != nil {
			return fmt.Errorf("reading a file to patch: %w", err)
		}
		if err := os.MkdirAll(filepath.Dir(copied), 0o755); err != nil {
			return fmt.Errorf("making a directory for the copies: %w", err)
		}
		if err := os.WriteFile(copied, source, 0o644); err != nil {
			return fmt.Errorf("copying %s: %w", match[1], err)
		}
		copies[original] = copied
	}
	// Within some other repository, git would pass over these paths without a word.
	return run(ctx, scratch, "git", "--git-dir", os.DevNull, "apply", path)
}

func run(ctx context.Context, dir, program string, arguments ...string) error {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, output)
	}
	return nil
}
