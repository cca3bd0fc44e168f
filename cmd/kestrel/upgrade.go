package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
)

const upgradeHelp = `A cluster upgrades in place, and keeps its chain:

  1. Replace the program on every node, one at a time. From a67a205 or
     8ffac259, stop them all instead, and start them with the new program.
  2. Run: kestrel upgrade finalize
  3. On a chain that a67a205 made, have other people upgrade their
     followers, and run: kestrel appoint

kestrel status says which step is next.`

const finalizeHelp = `Finalize refuses unless every node that is listed and not retired, and every
member, answers and runs this release. If the sequencer still works by the rules
of an earlier one, it then raises that group's level, for which the operator's
admin.token must be in --dir. It is safe to run again.`

func (a *app) upgradeCommand() *cobra.Command {
	upgrade := &cobra.Command{
		Use:     "upgrade",
		Short:   "Take a running cluster to this release",
		GroupID: groupOperator,
		Long:    upgradeHelp,
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	upgrade.AddCommand(&cobra.Command{
		Use:   "finalize",
		Short: "Check that every node has the new program, and end the old rules; there is no way back",
		Long:  finalizeHelp,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, err := deploy.Load(a.dir)
			if err != nil {
				return err // as it is: it names the cluster file, and the remedy
			}
			done, err := admin.Finalize(command.Context(), file)
			if err != nil {
				return err // as it is: it is written for the administrator
			}
			next := "`kestrel status` shows any step that is left."
			for _, role := range done.Remaining {
				next = fmt.Sprintf("Whoever has %s must run this too.", file.AdminTokenPath(role))
			}
			return a.Print(done, "Every node runs this release.\n%s", next)
		},
	})
	return upgrade
}
