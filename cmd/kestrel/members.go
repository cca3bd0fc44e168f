package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-transit/kestrel/internal/deploy/admin"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
)

// memberCommand is the words for one change to a group.
type memberCommand struct {
	change admin.Change
	short  string
	done   string
}

var memberCommands = []memberCommand{
	{change: admin.Add, short: "Make a node a member; list it in the cluster file, certify it and start it first", done: "is a member"},
	{change: admin.Remove, short: "Take a node out of its group", done: "is no longer a member; retire it next, or a restart may wait for it"},
	{change: admin.Lead, short: "Hand the lead to a node", done: "leads"},
	{change: admin.Excuse, short: "Tell restarted nodes not to wait for one that is gone for good, or for a site that is down", done: "is excused; remove it next"},
	{change: admin.Vouch, short: "Tell a restarted node that its disk is current; if it is not, payments may be lost", done: "has stopped waiting"},
}

func (a *app) membersCommand() *cobra.Command {
	members := &cobra.Command{
		Use:     "members",
		Short:   "See and change the groups of base nodes and sequencer replicas",
		GroupID: groupOperator,
		Long: `A node cannot tell whether its own disk is old, so after every start it waits
until all the other members have answered, or have committed without it.

To replace a member that is dead for good, append the new machine
to cluster.json on every machine, certify it, start it,
and run replace. Running nodes find it in their copy of the file. Retire what
you replace or remove, or a later restart may wait for it.

Raft counts from 1: in the nodes' logs and messages, base:0 is "member 1".`,
		Example: "  kestrel members list\n  kestrel members lead sequencer:1",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	members.AddCommand(&cobra.Command{
		Use: "list", Short: "Show each node, and why it is not ready", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return a.listMembers(command.Context()) },
	})
	for _, c := range memberCommands {
		use := c.change.Name + " base:N|sequencer:N"
		if c.change.Name == admin.Excuse.Name {
			use += "|SITE"
		}
		members.AddCommand(&cobra.Command{
			Use:   use,
			Short: c.short,
			Args:  cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, args []string) error {
				return a.changeMember(command.Context(), c, args[0])
			},
		})
	}
	members.AddCommand(&cobra.Command{
		Use:   "replace DEAD NEW",
		Short: "Excuse and remove one node, and add another; if it fails, run it again",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			return a.replaceMember(command.Context(), args[0], args[1])
		},
	})
	members.AddCommand(&cobra.Command{
		Use:   "restored",
		Short: "Say that most of the sequencer's disks were lost, or put back from copies",
		Long: `Run this once the replicas have started, and before the gateways do. Empty replicas
wait for it. Payments that only the lost disks had are given up, each of their tickets
can open one more gate, and nothing is confirmed for about 41 blocks.
So if the replicas are empty only because their volumes are not mounted, mount
those and restart instead. One lost disk among sound ones needs no command.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return a.declareRestore(command.Context()) },
	})
	return members
}

func (a *app) declareRestore(ctx context.Context) error {
	file, err := deploy.Load(a.dir)
	if err != nil {
		return err // as it is: it names the cluster file, and the remedy
	}
	leader, err := admin.Restored(ctx, file)
	if err != nil {
		return err // as it is: it is written for the administrator
	}
	return a.Print(map[string]any{"recorded_by": leader}, "%s has recorded the restore. Gates open again in about 41 blocks.", leader)
}

func (a *app) changeMember(ctx context.Context, c memberCommand, name string) error {
	file, err := deploy.Load(a.dir)
	if err != nil {
		return err // as it is: it names the cluster file, and the remedy
	}
	if c.change.Name == admin.Excuse.Name && admin.IsSite(file, name) {
		return a.excuseSite(ctx, file, name)
	}
	told, err := admin.Apply(ctx, file, c.change, name)
	if err != nil {
		return usageIfUnlisted(err)
	}
	return a.Print(map[string]any{"node": name, "told": told}, "%s %s.", name, c.done)
}

func (a *app) excuseSite(ctx context.Context, file *deploy.File, site string) error {
	done, err := admin.ExcuseSite(ctx, file, site)
	if err != nil {
		return err // as it is: it is written for the administrator
	}
	text := "Nobody was excused: no group that you administer waits for site " + site + "."
	if len(done.Excused) > 0 {
		text = "Nobody waits for " + strings.Join(done.Excused, " ") + " any more. They are still members, and rejoin when their site returns."
	}
	for _, role := range done.Remaining {
		text += "\nThe " + role + " group waits too, so its administrator must run the same command."
	}
	return a.Print(done, "%s", text)
}

func (a *app) replaceMember(ctx context.Context, dead, replacement string) error {
	file, err := deploy.Load(a.dir)
	if err != nil {
		return err // as it is: it names the cluster file, and the remedy
	}
	if err := admin.Replace(ctx, file, dead, replacement); err != nil {
		return usageIfUnlisted(err)
	}
	return a.Print(map[string]any{"removed": dead, "added": replacement}, "%s has taken the place of %s.", replacement, dead)
}

func usageIfUnlisted(err error) error {
	if errors.Is(err, admin.ErrUnlisted) {
		return cli.Usagef("%v", err)
	}
	return err
}

func (a *app) listMembers(ctx context.Context) error {
	file, err := deploy.Load(a.dir)
	if err != nil {
		return err // as it is: it names the cluster file, and the remedy
	}
	var nodes []admin.Status
	for _, role := range deploy.Roles {
		nodes = append(nodes, admin.Describe(ctx, file, role)...)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "NODE\tADDRESS\tHEIGHT\tMEMBERS\tSTATE")
	for _, node := range nodes {
		state := "ready"
		switch {
		case !node.Up:
			state = "does not answer"
		case node.NotReady != "":
			state = node.NotReady
		case node.Refilling != "":
			state = "serves, and is still " + node.Refilling
		case node.Leads:
			state = fmt.Sprint("leads, in term ", node.Term)
		}
		var height any = node.Height
		if node.HeightIsUnknown() {
			height = unknownHeight
		}
		fmt.Fprintf(table, "\n%s\t%s\t%v\t%s\t%s", node.Name, node.API, height, strings.Join(node.Members, ","), state)
	}
	_ = table.Flush() // a strings.Builder takes everything
	return a.Print(map[string]any{"nodes": nodes}, "%s", &text)
}
