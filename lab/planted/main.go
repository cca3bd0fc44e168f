// Planted proves that the checks can fail. It builds kestrel with each of the
// bugs in this directory, runs a bench or a drill built in the same way against its
// nodes, and requires the run to fail with the right promise named. The checker
// is thus built from the same broken code as the nodes, as it would be if the bug
// were real. Other bugs are for the exhaustive search and the simulation, which
// are built with them in the same way. Each check also runs without a bug, and must pass.
// The bugs in edits.go must each fail one ordinary test.
//
//	go run ./lab/planted [PATTERN]    from the repository's root; `make planted` runs all
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	trialsAtOnce = 2
	// quoted is how much of a violation is shown.
	quoted = 200
)

// trial is one check of one build.
type trial struct {
	patches []string // none for a control
	check   check
	caught  string // a pattern that one of the violations must match
}

const (
	wrongTurn   = `^P9: .* has turn \d+`
	passedOver  = `^P9: block \d+ passes over`
	beyondBound = `^P9: .* beyond its bound`
)

var trials = []trial{
	{check: calm},
	{patches: nil, check: apart},
	{patches: nil, check: stormy},
	{patches: nil, check: hostile},
	{patches: []string{"inbox-credits-at-63"}, check: hostile, caught: `^P2: .* at depth 63$`},
	{patches: []string{"sequencer-credits-at-63"}, check: calm, caught: `^P2: row \d+ was confirmed on top of a deposit`},
	{patches: []string{"sequencer-credits-at-63"}, check: apart, caught: `^P2: row \d+ was confirmed on top of a deposit`},
	{patches: []string{"nullifier-does-not-unwind"}, check: stormy, caught: `^P5: `},
	{patches: []string{"inbox-skips-overdue"}, check: hostile, caught: `^a frozen clock: the outcome is success`},
	{patches: []string{"inbox-skips-overdue"}, check: stormy, caught: `^P3: .* skips an overdue entry`},
	{patches: []string{"last-call-is-late"}, check: stormy, caught: `^P3: .* past its deadline`},
	{patches: []string{"minted-cent"}, check: calm, caught: `P1 fails in block \d+.*`},
	{patches: []string{"minted-cent", "no-solvency-check"}, check: calm, caught: `^P1: `},
	{patches: []string{"minted-cent", "no-solvency-check"}, check: hostile, caught: `^P1: account \d+ has`},
	{patches: []string{"root-in-map-order", "members-never-compare"}, check: calm, caught: `^P6: `},

	{check: orders},
	{patches: []string{"paid-order-stays-open", "no-model-of-orders"}, check: orders, caught: `^P12: .* charged twice`},
	{patches: []string{"decline-uses-nothing", "no-model-of-orders"}, check: orders, caught: `^P12: .* failed with insufficient_funds`},
	{patches: []string{"unknown-payee-uses-nothing", "no-model-of-orders"}, check: orders, caught: `^P12: .* failed with unknown_payee`},
	{patches: []string{"opening-closes-too-few", "no-model-of-orders"}, check: orders, caught: `^P12: .* failed with unknown_account`},
	{patches: []string{"early-try-is-refused", "no-model-of-orders"}, check: orders, caught: `^P12: .* failed with overflow`},
	{patches: []string{"gaps-age-too-soon", "no-model-of-orders"}, check: orders, caught: `^P12: a funded fresh order`},
	{patches: []string{"old-key-still-posts"}, check: interleavings, caught: `^the model refuses its batch: bad_signature`},
	{patches: []string{"sequencer-appoints"}, check: interleavings, caught: `^the model refuses its appointment: bad_signature`},

	{check: landings},
	{patches: []string{"queue-takes-taps"}, check: landings, caught: `^P12: bytes that were refused are charged`},
	{patches: []string{"queue-takes-taps"}, check: liars, caught: `^P3: the operator has made a forced request fail`},
	{patches: []string{"void-is-a-payment"}, check: landings, caught: `^P12: bytes that were refused are charged`},
	{patches: []string{"fallback-expires-taps"}, check: landings, caught: `^P7: a confirmed tap fails with expired`},
	{patches: []string{"cover-is-only-for-funds"}, check: landings, caught: `^P7: a guaranteed tap fails`},
	{patches: []string{"covered-order-stays-open"}, check: landings, caught: `^P12: an order is charged after its payee was paid`},
	{patches: []string{"draw-takes-from-anyone"}, check: liars, caught: `^P1: the operator has drawn on a rider`},
	{patches: []string{"eight-gaps-among-orders"}, check: landings, caught: `^P12: taps alone have had a live order forgotten`},
	{check: version5},
	{patches: []string{"late-batches-have-no-cap", "no-model-of-blocks"}, check: version5, caught: `^P12: .* left the batch clock overdue`},
	{patches: []string{"late-batch-goes-stale", "no-model-of-blocks"}, check: version5, caught: `^P7: a sealed batch has gone stale`},
	{patches: []string{"late-batch-skips-overdue", "no-model-of-blocks"}, check: version5, caught: `^P3: a sequencer batch skipped overdue`},
	{patches: []string{"void-comes-at-once", "no-model-of-blocks"}, check: version5, caught: `^P3: the operator has voided a forced request`},
	{patches: []string{"upgrade-revives-taps", "no-model-of-blocks"}, check: version5, caught: `^P12: a tap that expired`},

	{check: interleavings},
	{check: search},
	{patches: nil, check: simulation},
	{patches: []string{"burn-is-paid-twice"}, check: interleavings, caught: `^P5: `},
	{patches: []string{"exit-keeps-its-turn"}, check: search, caught: wrongTurn},
	{patches: []string{"exit-keeps-its-turn"}, check: simulation, caught: wrongTurn},
	{patches: []string{"new-account-goes-first"}, check: search, caught: wrongTurn},
	{patches: []string{"new-account-goes-first"}, check: simulation, caught: wrongTurn},
	{patches: []string{"turns-survive-a-reorg"}, check: search, caught: wrongTurn},
	{patches: []string{"turns-survive-a-reorg"}, check: simulation, caught: wrongTurn},
	{patches: []string{"exits-go-by-arrival"}, check: search, caught: passedOver},
	{patches: []string{"exits-go-by-arrival"}, check: simulation, caught: passedOver},
	{patches: []string{"exits-go-by-arrival", "only-the-bound"}, check: search, caught: beyondBound},
	{patches: []string{"exits-go-by-index", "only-the-bound"}, check: search, caught: beyondBound},
	{patches: []string{"exits-go-by-index", "only-the-bound"}, check: simulation, caught: beyondBound},
	{patches: []string{"full-pool-refuses"}, check: search, caught: passedOver},
	{patches: []string{"full-pool-refuses"}, check: simulation, caught: passedOver},
	{patches: []string{"full-pool-refuses", "only-the-bound"}, check: search, caught: beyondBound},
	{patches: []string{"exit-claims-wait-for-dust"}, check: search, caught: passedOver},
	{patches: []string{"exit-claims-wait-for-dust"}, check: simulation, caught: passedOver},
	{patches: []string{"exit-claims-wait-for-dust", "only-the-bound"}, check: search, caught: beyondBound},
	{patches: []string{"exit-claims-wait-for-dust", "only-the-bound"}, check: simulation, caught: beyondBound},
	{patches: []string{"claim-keeps-its-turn"}, check: search, caught: passedOver},
	{patches: []string{"claim-keeps-its-turn"}, check: simulation, caught: passedOver},
	{patches: []string{"early-orphans-wait"}, check: search, caught: passedOver},
	{patches: []string{"early-orphans-wait"}, check: simulation, caught: passedOver},
	{patches: []string{"exits-pile-up"}, check: search, caught: `^P10: an exit is queued while`},
	{patches: []string{"exits-pile-up"}, check: simulation, caught: `^P6: .* exit that the rules refuse: exit_pending`},
	{patches: []string{"fee-is-not-debited"}, check: search, caught: `^P1: base accounts`},
	{patches: []string{"fee-is-not-debited"}, check: simulation, caught: `^P1: base accounts`},
	{patches: []string{"old-requests-are-forgotten"}, check: simulation, caught: `^P9: the (pay|burn) of block \d+ is queued again`},
	{patches: []string{"sequencer-confirms-at-once"}, check: simulation, caught: `^P7: .* eligible since`},
	{patches: []string{"sequencer-never-stops"}, check: simulation, caught: `^P7: .* eligible for \d+ blocks`},
	{patches: []string{"sequencer-confirms-unposted"}, check: simulation, caught: `^P7: .* without being posted`},
	{patches: []string{"lanes-never-narrow"}, check: simulation, caught: `^P6: .* that the rules refuse: busy`},
	{patches: []string{"refusal-has-no-void"}, check: simulation, caught: `^P12: .* was refused as`},
	{patches: []string{"rejoin-forgets-voids"}, check: simulation, caught: `^P7: .* has moved|^P12: .* was refused as`},
	{patches: []string{"guarantee-is-not-posted"}, check: simulation, caught: `^P7: .* was guaranteed`},
	{patches: []string{"float-is-promised-twice"}, check: simulation, caught: `^P7: .* guaranteed`},
	{patches: []string{"payer-has-no-cap"}, check: simulation, caught: `^P7: .* and the cap is`},
	{patches: []string{"ticket-admits-any-attempt"}, check: simulation, caught: `^P11: .* now opens another`},
	{patches: []string{"collected-fare-is-admitted"}, check: simulation, caught: `^P11: .* after it had taken effect`},
	{patches: []string{"rejoin-forgets-attempts"}, check: simulation, caught: `^P11: .* the attempt that it confirmed`},
}

func (t *trial) String() string {
	return cmp.Or(strings.Join(t.patches, " + "), "control") + ", by " + t.check.name
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := runAll(ctx, strings.Join(os.Args[1:], " ")); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

// runnable is a trial, or an edit.
type runnable interface {
	fmt.Stringer
	run(context.Context) (finding string, err error)
}

func everyTrial() (all []runnable) {
	for i := range trials {
		all = append(all, &trials[i])
	}
	for i := range edits {
		all = append(all, &edits[i])
	}
	return all
}

func runAll(ctx context.Context, pattern string) error {
	chosen, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("reading the pattern of trials: %w", err)
	}
	var running errgroup.Group
	running.SetLimit(trialsAtOnce)
	var ran, failed atomic.Int32
	for _, t := range everyTrial() {
		if !chosen.MatchString(t.String()) {
			continue
		}
		ran.Add(1)
		running.Go(func() error {
			began := time.Now()
			verdict := "ok  "
			finding, err := t.run(ctx)
			if err != nil {
				failed.Add(1)
				verdict = "FAIL"
				finding = err.Error()
			}
			fmt.Printf("%s %v (%v)\n       %s\n", verdict, t, time.Since(began).Round(time.Second), finding)
			return nil
		})
	}
	_ = running.Wait() // failures are counted
	if ran.Load() == 0 || failed.Load() > 0 {
		return fmt.Errorf("%d of %d trials went wrong", failed.Load(), ran.Load())
	}
	return nil
}

// run returns what caught the bug. It leaves its directory behind only with an error.
func (t *trial) run(ctx context.Context) (finding string, err error) {
	dir, err := os.MkdirTemp("", "kestrel-planted-")
	if err != nil {
		return "", fmt.Errorf("making the trial's directory: %w", err)
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w\n       see %s", err, dir)
		} else {
			err = os.RemoveAll(dir)
		}
	}()
	if t.check.test != nil {
		return t.runTest(ctx, dir)
	}
	program := filepath.Join(dir, "kestrel")
	out := filepath.Join(dir, "run")
	if err := goWith(ctx, ".", dir, t.patches, "build", "-o", dir, "./cmd/kestrel", "./cmd/kestrel-lab"); err != nil {
		return "", err
	}
	arguments, err := t.check.prepare(out)
	if err != nil {
		return "", err
	}
	if t.check.running {
		cluster, err := startCluster(ctx, program, out, filepath.Join(dir, "cluster"))
		if err != nil {
			return "", err
		}
		defer cluster.Close()
		arguments = append(arguments, "--cluster", cluster.File().Dir())
	}
	var log bytes.Buffer
	command := exec.CommandContext(ctx, program+"-lab", append(arguments, "--out", out, "--json")...)
	command.Stderr = &log
	output, failure := command.Output()
	var report struct{ Violations []string }
	if err := json.NewDecoder(bytes.NewReader(output)).Decode(&report); err != nil || report.Violations == nil {
		return "", fmt.Errorf("the check gave no report: %w\n%s%s", errors.Join(failure, err), output, &log)
	}
	return t.evaluate(report.Violations, failure)
}

// brokenPromise finds the complaints in a test's output.
var brokenPromise = regexp.MustCompile(`\b(P\d+:|the model refuses) .*`)

func (t *trial) runTest(ctx context.Context, dir string) (finding string, err error) {
	failure := goWith(ctx, ".", dir, t.patches, "test", append([]string{"-count=1"}, t.check.test...)...)
	if failure == nil {
		return t.evaluate(nil, nil)
	}
	violations := brokenPromise.FindAllString(failure.Error(), -1)
	if len(violations) == 0 {
		return "", fmt.Errorf("the check names no promise: %w", failure)
	}
	return t.evaluate(violations, failure)
}

func (t *trial) evaluate(violations []string, failure error) (string, error) {
	switch {
	case t.patches == nil && (failure != nil || len(violations) > 0):
		return "", fmt.Errorf("the unpatched program fails its check: %q", violations)
	case t.patches == nil:
		return "passes, as it must", nil
	case failure == nil:
		return "", errors.New("the bug was not caught")
	}
	caught := regexp.MustCompile(t.caught)
	i := slices.IndexFunc(violations, caught.MatchString)
	if i < 0 {
		return "", fmt.Errorf("the check failed, but not with %s: %q", caught, violations)
	}
	finding := violations[i][caught.FindStringIndex(violations[i])[0]:]
	finding, _, _ = strings.Cut(finding, "\n")
	if !strings.HasPrefix(violations[i], finding) {
		finding = "a node halted itself: " + finding
	}
	return "caught: " + finding[:min(len(finding), quoted)], nil
}
