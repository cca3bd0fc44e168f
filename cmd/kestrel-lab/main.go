// Kestrel-lab measures and attacks Kestrel. It is a program of its own so that
// the one which holds the sequencer's key contains no tool for floods or forgeries.
package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/kit/settings"
	"github.com/kestrel-transit/kestrel/lab/drill/offline"
)

// app is what every command shares: the global flags, and where output goes.
type app struct {
	cli.Output
	kestrel string // the program that the nodes run, if the user chose one
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "kestrel-lab",
		Short: "Benchmarks and disaster drills for Kestrel",
		Long: "Kestrel-lab starts clusters of real processes, loads them, injects faults, and checks every promise.\n\n" +
			"The nodes run the program that --kestrel names. Without it they run the `kestrel` that lies\n" +
			"beside this program, or else one that it builds from the checkout.",
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return settings.FromEnvironment(command.Flags()) },
	}
	// It gives programs output with stable names. It is off because people read the default. Turn it on in scripts.
	// Nothing was measured, and there is no journal entry.
	root.PersistentFlags().BoolVar(&a.JSON, "json", false, "print results and errors as JSON")
	root.PersistentFlags().StringVar(&a.kestrel, "kestrel", "", "the `program` that the nodes run, such as another release")
	settings.Offer(root.PersistentFlags(), "json")
	root.AddCommand(a.benchCommand(), a.drillCommand())
	return root
}

func main() {
	offline.ServeIfDistrict()
	cli.Main(run)
}

// run runs one command line and returns its exit status.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	a := &app{Output: cli.Output{Stdout: stdout, Stderr: stderr}}
	return a.Execute(ctx, a.root(), args)
}
