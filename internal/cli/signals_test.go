package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"
)

const asProgram = "KESTREL_TEST_AS_PROGRAM"

// endTidily is a command whose tidy end lasts until its input is closed.
func endTidily(ctx context.Context, _ []string, stdout, _ io.Writer) int {
	fmt.Fprintln(stdout, "running")
	<-ctx.Done()
	time.Sleep(100 * time.Millisecond) // so that a handler which is given up is gone by the next signal
	fmt.Fprintln(stdout, context.Cause(ctx))
	_, _ = io.Copy(io.Discard, os.Stdin)
	return ExitDone
}

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		Main(endTidily)
	}
	m.Run()
}

func start(t *testing.T, under string) (*exec.Cmd, io.Closer, *bufio.Scanner) {
	command := exec.CommandContext(t.Context(), under, os.Args[0])
	command.Env = append(os.Environ(), asProgram+"=1")
	input, _ := command.StdinPipe() // Start fails if these did
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	return command, input, bufio.NewScanner(output)
}

// N1471.
func TestAHangUpAndARepeatedSIGTERMLeaveTimeForATidyEnd(t *testing.T) {
	for name, test := range map[string]struct {
		under        string
		first, later []syscall.Signal
		cause        syscall.Signal
	}{
		"a closed terminal": {"env", []syscall.Signal{syscall.SIGHUP}, []syscall.Signal{syscall.SIGHUP}, syscall.SIGHUP},
		"timeout":           {"env", []syscall.Signal{syscall.SIGTERM}, []syscall.Signal{syscall.SIGTERM}, syscall.SIGTERM},
		"nohup":             {"nohup", []syscall.Signal{syscall.SIGHUP, syscall.SIGTERM}, nil, syscall.SIGTERM},
	} {
		t.Run(name, func(t *testing.T) {
			// Catching a signal undoes a nohup that the tests themselves may run under, for the programs that they start.
			_, stop := signal.NotifyContext(t.Context(), syscall.SIGHUP)
			defer stop()
			command, input, lines := start(t, test.under)
			for _, signals := range [][]syscall.Signal{test.first, test.later} {
				lines.Scan()
				for _, each := range signals {
					_ = command.Process.Signal(each) // Wait tells if it has ended
				}
			}
			input.Close()
			if err := command.Wait(); err != nil || !strings.Contains(lines.Text(), test.cause.String()) {
				t.Errorf("it said %q, and ended with %v", lines.Text(), err)
			}
		})
	}
}

func TestSIGTERMEndsACommandThatIsStuck(t *testing.T) {
	command, _, lines := start(t, "env")
	lines.Scan()
	go func() {
		for deadline := time.Now().Add(6 * repeatTime); time.Now().Before(deadline) && command.Process.Signal(syscall.SIGTERM) == nil; {
			time.Sleep(100 * time.Millisecond)
		}
		_ = command.Process.Kill() // unless it has ended
	}()
	if err := command.Wait(); command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		t.Errorf("it ended with %v", err)
	}
}
