// Command ci runs every test of the repository, as `make test-all`. Run it from the root.
//
// It builds each program once, and makes a job of every Go test, every file of the pages' tests and
// the Python checker. One pool runs them, the longest first, as many at once as the cores allow.
// It fails unless every job has passed. plan.go has all that is special about any test, and
// journal/decisions/135 the measurements.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"
)

var (
	only  = flag.String("only", "", "run only the jobs whose names match this `pattern`")
	times = flag.Int("times", 1, "run each job this often, to find one that fails only now and then")
	// It keeps the pool full and not too full. It is off because it changes the tree, and is true only of a quiet
	// machine. Turn it on after adding slow tests (journal/decisions/135).
	record = flag.Bool("record", false, "write what each job cost to "+costsFile)
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	began := time.Now()
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return fmt.Errorf("-only: %w", err)
	}
	known, err := readCosts()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "ci-")
	if err != nil {
		return fmt.Errorf("making room for the programs: %w", err)
	}
	defer os.RemoveAll(scratch)
	jobs, err := prepare(ctx, scratch)
	if err != nil {
		return err
	}
	known.assign(jobs)
	chosen := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !wanted.MatchString(j.name) })
	if len(chosen) == 0 {
		return errors.New("no job has such a name")
	}
	chosen = repeat(chosen, *times)
	machine := findMachine(scratch)
	fmt.Printf("Built in %.0f s. Running %d jobs on %d cores.\n", time.Since(began).Seconds(), len(chosen), len(machine.cores))

	report := newReport(len(chosen))
	schedule(ctx, chosen, machine.cores, func(j *job, cores []int) { report.add(j, machine.run(ctx, j, cores)) })
	if *record {
		if err := writeCosts(jobs, report.results); err != nil {
			return err
		}
	}
	return report.finish(chosen, time.Since(began))
}
