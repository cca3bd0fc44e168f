package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/cpu"
)

// A sitting is a series of runs on one machine, of one build.
type sitting struct {
	began, commit     string
	programs, scratch string
	seed              int64 // of the current round
	progress          io.Writer
}

// measure goes through the cases in turn, several times, so that a slow spell of the machine is shared among them.
// A case that fails does not stop the others.
func (s *sitting) measure(ctx context.Context, picked []benchmark, rounds int, record string) (failed error) {
	for round := range rounds {
		for _, c := range picked {
			fmt.Fprintf(s.progress, "== %s, run %d of %d\n", c.name, round+1, rounds)
			if err := s.measureOnce(ctx, c, record); err != nil {
				failed = errors.Join(failed, fmt.Errorf("%s with seed %d: %w", c.name, s.seed, err))
			}
			if ctx.Err() != nil {
				return failed
			}
		}
		s.seed++
	}
	return failed
}

// measureOnce records whatever figures the case gave, even if it failed.
func (s *sitting) measureOnce(ctx context.Context, c benchmark, record string) error {
	dir, err := os.MkdirTemp(s.scratch, "figures-")
	if err != nil {
		return fmt.Errorf("making the run's directory: %w", err)
	}
	syscall.Sync() // or this run would wait for the last one's writes
	runs, failed := c.play(s, ctx, c, dir)
	for _, r := range runs {
		r.Case = c.name
		r.Commit = s.commit
		r.Sitting = s.began
		r.Seed = s.seed
		r.Cores = runtime.NumCPU()
		r.IFMA = cpu.X86.HasAVX512IFMA
		failed = errors.Join(failed, appendRun(record, r))
	}
	return errors.Join(failed, os.RemoveAll(dir))
}

// output runs one of our programs. An interrupt lets it stop the processes that it started.
func (s *sitting) output(ctx context.Context, environment []string, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, filepath.Join(s.programs, program), arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Env = append(os.Environ(), environment...)
	command.Stderr = s.progress
	printed, err := command.Output()
	if err != nil {
		return printed, fmt.Errorf("%s: %w\n%s", program, err, printed)
	}
	return printed, nil
}

func (s *sitting) bench(ctx context.Context, c benchmark, dir string, more ...string) error {
	arguments := strings.Fields(fmt.Sprintf("bench %s --rate %d --seed %d", c.flags, c.rate, s.seed))
	printed, err := s.output(ctx, nil, "kestrel-lab", append(append(arguments, "--out", dir), more...)...)
	if err == nil {
		fmt.Fprintf(s.progress, "%s", printed)
	}
	return err
}
