// Kestrel is a payment rollup. This one program is every kind of node, the
// wallet, and the operator's tools. It holds flags and output, and no logic.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/kit/settings"
	"github.com/kestrel-transit/kestrel/protocol"
)

const defaultDir = ".kestrel"

// Exit statuses. Scripts depend on them.
const (
	exitDone     = 0
	exitFailed   = 1
	exitUsage    = 2
	exitTryAgain = 3
	exitUnknown  = 4
	exitHalted   = 5 // of a node that must not simply be started again
)

// exitStatus ends a command that has said all there is to say.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

// Codes for failures that happen on this side of the API.
const (
	codeUsage  protocol.Code = "usage"
	codeFailed protocol.Code = "failed"
	codeHalted protocol.Code = "halted"
)

// The headings that `kestrel help` sorts commands under.
const (
	groupStart    = "start"
	groupWallet   = "wallet"
	groupInspect  = "inspect"
	groupOperator = "operator"
)

// app is what every command shares: the global flags, and where output goes.
type app struct {
	json   bool
	dir    string
	stdout io.Writer // results
	stderr io.Writer // progress, logs and errors
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "kestrel",
		Short: "A payment rollup for transit fares",
		Long: "Kestrel confirms a tap at a gate in milliseconds and makes it final on a base chain.\n" +
			"Start with `kestrel up`.\n\n" +
			"Exit status: 0 done, 1 refused or failed, 2 bad usage, 3 try again, 4 outcome unknown,\n" +
			"5 a node halted because it disagrees with the chain.",
		SilenceErrors: true, SilenceUsage: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return settings.FromEnvironment(command.Flags()) },
	}
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print results and errors as JSON")
	root.PersistentFlags().StringVar(&a.dir, "dir", defaultDir, "the cluster's directory (or set KESTREL_DIR)")
	_ = root.MarkPersistentFlagDirname("dir") // fails only for a flag that does not exist
	settings.Offer(root.PersistentFlags(), "dir", "json")
	root.AddGroup(
		&cobra.Group{ID: groupStart, Title: "Try it:"},
		&cobra.Group{ID: groupWallet, Title: "Move money:"},
		&cobra.Group{ID: groupInspect, Title: "Check and test a chain:"},
		&cobra.Group{ID: groupOperator, Title: "Run nodes:"},
	)
	root.AddCommand(
		a.upCommand(),
		a.keyCommand(),
		a.depositCommand(),
		a.payCommand(),
		a.balanceCommand(),
		a.historyCommand(),
		a.statusCommand(),
		a.watchCommand(),
		a.withdrawCommand(),
		a.claimCommand(),
		a.exitCommand(),
		a.sweepCommand(),
		a.forceCommand(),
		a.fallbackCommand(),
		a.transferCommand(),
		a.sendCommand(),
		a.replayCommand(),
		a.reorgCommand(),
		a.hurryCommand(),
		a.initCommand(),
		a.configurable(a.baseCommand()),
		a.configurable(a.sequencerCommand()),
		a.configurable(a.gatewayCommand()),
		a.configurable(a.followerCommand()),
		a.membersCommand(),
		a.certifyCommand(),
		a.benchCommand(),
		a.drillCommand(),
		a.versionCommand(),
	)
	return root
}

func main() {
	cobra.EnableCommandSorting = false
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C does not wait for a tidy end
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// run runs one command line and returns its exit status.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	a := &app{stdout: stdout, stderr: stderr}
	root := a.root()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	noteStart(root, &started)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	} else if status, bare := err.(exitStatus); bare {
		return int(status)
	}
	if !started {
		a.json = a.json || slices.Contains(args, "--json") // parsing may have stopped short of it
		if strings.Contains(err.Error(), " arg(s)") {      // cobra counts the arguments, and does not name them
			err = fmt.Errorf("expected `%s`", command.UseLine())
		}
		err = usagef("%v; see `%s --help`", err, command.CommandPath())
	}
	return a.fail(err)
}

// noteStart tells cobra's own complaints, which are all about usage, from the
// errors of a command that got as far as running.
func noteStart(command *cobra.Command, started *bool) {
	if body := command.RunE; body != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			*started = true
			return body(command, args)
		}
	}
	for _, child := range command.Commands() {
		noteStart(child, started)
	}
}

// usagef returns an error for a command line that makes no sense.
func usagef(format string, args ...any) error { return codeUsage.With(format, args...) }

// print writes a result: value as one line of JSON under --json, and otherwise
// the formatted text and a newline.
func (a *app) print(value any, format string, args ...any) error {
	if a.json {
		return json.NewEncoder(a.stdout).Encode(value)
	}
	_, err := fmt.Fprintf(a.stdout, format+"\n", args...)
	return err
}

// note tells a person what is going on. It never disturbs a result or JSON.
func (a *app) note(format string, args ...any) {
	if !a.json {
		fmt.Fprintf(a.stderr, format+"\n", args...)
	}
}

// fail reports err under its stable code, and returns the exit status for it.
// Under --json the report is the last line of standard output.
func (a *app) fail(err error) int {
	code := codeFor(err)
	detail := strings.Replace(err.Error(), string(code)+": ", "", 1)
	switch {
	case a.json:
		_ = a.print(map[string]any{"error": map[string]any{"code": code, "detail": detail}}, "") // nowhere left to complain
	case detail == string(code):
		fmt.Fprintf(a.stderr, "kestrel: %s\n", code)
	default:
		fmt.Fprintf(a.stderr, "kestrel: %s: %s\n", code, detail)
	}
	switch {
	case code == codeUsage:
		return exitUsage
	case code == codeHalted:
		return exitHalted
	case code.Class() == protocol.TryAgain:
		return exitTryAgain
	case code.Class() == protocol.Unknown:
		return exitUnknown
	}
	return exitFailed
}

// codeFor is protocol.CodeOf, except that a local failure, such as a missing
// file, is not passed off as a call whose outcome is unknown.
func codeFor(err error) protocol.Code {
	if code, ok := errors.AsType[protocol.Code](err); ok {
		return code
	}
	_, remote := errors.AsType[*connect.Error](err)
	if remote || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return protocol.OutcomeUnknown
	}
	return codeFailed
}
