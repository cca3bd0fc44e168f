// Command figures runs the headline benchmarks, adds each run to runs.jsonl, and from that file
// writes the table and the plot of docs/performance.md. Run it from the root of the repository.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"
)

const (
	runsFile = "lab/figures/runs.jsonl"
	pageFile = "docs/performance.md"
	plotFile = "docs/wait-by-rate.svg"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := measureAndWrite(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "figures:", err)
		os.Exit(1)
	}
}

func measureAndWrite(ctx context.Context) error {
	s := sitting{began: time.Now().UTC().Format(time.RFC3339), progress: os.Stderr}
	only := flag.String("only", "", "a `pattern` that picks cases by name")
	rounds := flag.Int("runs", 3, "how often to run each case; with 0, only the documents are written")
	flag.Int64Var(&s.seed, "seed", time.Now().Unix(), "the first round's seed")
	flag.StringVar(&s.commit, "commit", "", "the commit that the programs were built from")
	flag.StringVar(&s.programs, "programs", "bin", "the `directory` with kestrel, kestrel-lab and peers")
	flag.StringVar(&s.scratch, "out", os.TempDir(), "a `directory` on the disk that is to be measured")
	flag.Parse()

	pattern, err := regexp.Compile(*only)
	if err != nil {
		return fmt.Errorf("-only: %w", err)
	}
	picked := slices.DeleteFunc(cases(), func(c benchmark) bool { return !pattern.MatchString(c.name) })
	if len(picked) == 0 {
		return errors.New("-only picks no case; lab/figures/README.md lists them")
	}
	if *rounds > 0 && s.commit == "" {
		return errors.New("-commit is needed; `make figures` gives it")
	}
	failed := s.measure(ctx, picked, *rounds, runsFile)
	return errors.Join(failed, writeDocuments())
}

func writeDocuments() error {
	runs, err := readRuns(runsFile)
	if err != nil {
		return err
	}
	page, err := os.ReadFile(pageFile)
	if err != nil {
		return fmt.Errorf("reading the page: %w", err)
	}
	rewritten, err := withTable(string(page), runs)
	if err != nil {
		return err
	}
	if err := os.WriteFile(pageFile, []byte(rewritten), 0o644); err != nil {
		return fmt.Errorf("writing the page: %w", err)
	}
	if plot := waitByRate(runs); plot != nil {
		if err := os.WriteFile(plotFile, []byte(plot.SVG()), 0o644); err != nil {
			return fmt.Errorf("writing the plot: %w", err)
		}
	}
	return nil
}
