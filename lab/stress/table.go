//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// table runs rows, each run as a program of its own with its own network.
type table struct {
	program       string
	runs, abreast int
	rows          []row
	flags         []string // for every run
	record        string   // a file for lines, if any

	mu    sync.Mutex
	lines []string // a row's command, a tab, and the last line of one run
}

// runTable reports whether every promise held in every run.
func runTable(ctx context.Context, arguments []string) (ok bool, err error) {
	var t table
	flags := flag.NewFlagSet("stress table [flags] [-- flags for every run]", flag.ExitOnError)
	flags.IntVar(&t.runs, "runs", 3, "of each row")
	flags.IntVar(&t.abreast, "abreast", 1, "how many run at once, each on its share of the cores")
	flags.StringVar(&t.record, "record", "", "a file that keeps each run's last line; the runs that it has already are not made again")
	only := flags.String("only", "", "a regular expression that picks rows")
	_ = flags.Parse(arguments) // it exits if it fails
	t.flags = flags.Args()
	t.program, err = os.Executable()
	if err != nil {
		return false, fmt.Errorf("finding this program: %w", err)
	}
	picked, err := regexp.Compile(*only)
	if err != nil {
		return false, fmt.Errorf("reading -only: %w", err)
	}
	t.rows = slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return !picked.MatchString(r.command) })
	recorded, err := os.ReadFile(t.record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("reading the record: %w", err)
	}
	t.lines = slices.Collect(strings.Lines(string(recorded)))
	if err := t.fill(ctx); err != nil {
		return false, err
	}
	fmt.Print("| Case | Target | Each run | Generator late by, ms | |\n| --- | --- | --- | --- | --- |\n")
	ok = true
	for _, r := range t.rows {
		fmt.Println(r.judge(t.linesOf(r)))
		ok = ok && !slices.ContainsFunc(t.linesOf(r), func(line string) bool { return figureOf(line, "ok") != "true" })
	}
	return ok, nil
}

func (t *table) linesOf(r row) []string {
	return slices.DeleteFunc(slices.Clone(t.lines), func(line string) bool { return !strings.HasPrefix(line, r.command+"\t") })
}

// fill makes the runs that are lacking, every row's first before any row's second.
func (t *table) fill(ctx context.Context) error {
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	if t.runs < 0 || t.abreast < 1 || t.abreast > len(cores) {
		return fmt.Errorf("-runs cannot be negative, and -abreast must be from 1 to %d", len(cores))
	}
	due := make(chan row, t.runs*len(t.rows))
	for run := range t.runs {
		for _, r := range t.rows {
			if len(t.linesOf(r)) <= run {
				due <- r
			}
		}
	}
	close(due)
	share := len(cores) / t.abreast
	if len(due) > 0 {
		if err := t.findCapacity(cores[:share]); err != nil {
			return err
		}
	}
	var lanes errgroup.Group
	for own := range slices.Chunk(cores[:share*t.abreast], share) {
		lanes.Go(func() error { return t.runEach(ctx, due, own) })
	}
	return lanes.Wait()
}

// findCapacity measures what the rows with -times are multiples of, unless that is given.
func (t *table) findCapacity(cores []string) error {
	needsIt := func(r row) bool { return strings.Contains(r.command, "-times") }
	isGiven := func(flag string) bool { return strings.HasPrefix(flag, "-capacity") }
	if !slices.ContainsFunc(t.rows, needsIt) || slices.ContainsFunc(t.flags, isGiven) {
		return nil
	}
	output := t.run(cores, "capacity")
	log.Printf("stress capacity\n%s\n\n", output)
	found := figureOf(output, "capacity")
	if found == "?" {
		return errors.New("the case capacity has failed")
	}
	t.flags = append(t.flags, "-capacity", found)
	return nil
}

// run returns what a run prints. One that fails says why, and is judged by its last line like any other.
func (t *table) run(cores []string, command string) string {
	output, _ := onCores(cores, slices.Concat([]string{t.program}, t.flags, strings.Fields(command))...).CombinedOutput()
	return strings.TrimSpace(string(output))
}

func (t *table) runEach(ctx context.Context, due <-chan row, cores []string) error {
	for r := range due {
		output := t.run(cores, r.command)
		if ctx.Err() != nil {
			break
		}
		if err := t.add(r, output); err != nil {
			return err
		}
	}
	return nil
}

func (t *table) add(r row, output string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	log.Printf("stress %s\n%s\n\n", r.command, output)
	t.lines = append(t.lines, r.command+"\t"+output[strings.LastIndex(output, "\n")+1:]+"\n")
	if t.record == "" {
		return nil
	}
	return os.WriteFile(t.record, []byte(strings.Join(t.lines, "")), 0o644)
}
