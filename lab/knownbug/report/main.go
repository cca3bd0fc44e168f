// Command report runs the tests that are marked as expected to fail, and says which still do.
// Whatever they do, it exits with 0. Run it from the root of the repository, as `make known-bugs`.
//
// Its arguments, if there are any, are the IDs of the bugs to try.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

const (
	// testTimeout is when a test is taken to hang, as those of some bugs do.
	testTimeout = 6 * time.Minute
	// runTimeout keeps a small machine within CI's time.
	runTimeout = 20 * time.Minute
	// coresPerTest is what a cluster needs.
	coresPerTest = 4
)

var (
	promtool = flag.String("promtool", "", "the package and version of promtool, for `go run`")
	// It shows why each test fails. It is off because that buries the summary. Turn it on while fixing a bug. Nothing
	// was measured, and there is no journal entry.
	verbose = flag.Bool("v", false, "print each test's output")
)

func main() {
	flag.Parse()
	marks, err := knownbug.Find(".")
	if err != nil {
		log.Fatal(err)
	}
	if flag.NArg() > 0 {
		marks = slices.DeleteFunc(marks, func(mark knownbug.Mark) bool { return !slices.Contains(flag.Args(), mark.Bug) })
	}
	ctx, cancel := context.WithTimeout(context.Background(), runTimeout)
	defer cancel()
	var tests errgroup.Group
	tests.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerTest))
	for _, mark := range marks {
		tests.Go(func() error {
			verdict, output := try(ctx, mark)
			if !*verbose {
				output = ""
			}
			fmt.Printf("%-4s %-12s %s %s\n%s", mark.Bug, verdict, mark.File, mark.Test, output)
			return nil
		})
	}
	_ = tests.Wait() // none returns an error
}

// try runs one test in a process group of its own, so that it can neither stop the others nor leave a node behind.
func try(ctx context.Context, mark knownbug.Mark) (verdict, output string) {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	var command *exec.Cmd
	only := "^" + regexp.QuoteMeta(mark.Test) + "$"
	var passed string // what the output has if the test passed, and was not skipped
	var failed string // and if it ran and failed: a build that breaks or a tool that is missing proves nothing
	switch filepath.Ext(mark.File) {
	case ".go":
		command = exec.CommandContext(ctx, "go", "test", "-count=1", "-v", "-run", only, "./"+filepath.Dir(mark.File))
		passed = "--- PASS: " + mark.Test + " "
		failed = "=== RUN   " + mark.Test + "\n"
	case ".ts":
		command = exec.CommandContext(ctx, "npx", "tsx", "--test", "--test-reporter=tap", "--test-name-pattern", only, "../"+mark.File)
		command.Dir = "web"
		passed = " - " + mark.Test + "\n"
		failed = passed
	default:
		command = exec.CommandContext(ctx, "go", "run", *promtool, "test", "rules", mark.File)
		failed = "FAILED:"
	}
	command.Env = append(os.Environ(), knownbug.Variable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = time.Second
	printed, err := command.CombinedOutput()
	switch {
	case command.Process == nil:
		verdict = "not run"
	case ctx.Err() != nil:
		verdict = "timed out"
	case err != nil && strings.Contains(string(printed), failed):
		verdict = "still fails"
	case err == nil && strings.Contains(string(printed), passed):
		verdict = "PASSED"
	default:
		verdict = "not run"
	}
	return verdict, string(printed)
}
