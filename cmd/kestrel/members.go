package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	describePatience = 2 * time.Second
	changePatience   = 30 * time.Second
)

// memberChange is one of the things that an administrator can do to a group.
type memberChange struct {
	use, short, done string
	// ask picks the nodes to tell, given the one that the command names.
	ask  func(node, named memberStatus) bool
	call func(context.Context, kestrelv1.MembershipServiceClient, *kestrelv1.Member) error
}

func askLeader(node, _ memberStatus) bool { return node.Leads }

var memberChanges = []memberChange{
	{use: "add", short: "Make a node a member; list it in the cluster file, certify it and start it first", done: "is a member", ask: askLeader,
		call: func(ctx context.Context, c kestrelv1.MembershipServiceClient, m *kestrelv1.Member) error {
			_, err := c.AddMember(ctx, &kestrelv1.AddMemberRequest{Member: m})
			return err
		}},
	{use: "remove", short: "Take a node out of its group", done: "is no longer a member", ask: askLeader,
		call: func(ctx context.Context, c kestrelv1.MembershipServiceClient, m *kestrelv1.Member) error {
			_, err := c.RemoveMember(ctx, &kestrelv1.RemoveMemberRequest{Id: m.Id})
			return err
		}},
	{use: "lead", short: "Hand the lead to a node", done: "leads", ask: askLeader,
		call: func(ctx context.Context, c kestrelv1.MembershipServiceClient, m *kestrelv1.Member) error {
			_, err := c.TransferLeadership(ctx, &kestrelv1.TransferLeadershipRequest{Id: m.Id})
			return err
		}},
	{use: "excuse", short: "Tell restarted nodes not to wait for one that is gone for good", done: "is excused; remove it next",
		ask: func(node, named memberStatus) bool { return node.Up && node.Name != named.Name },
		call: func(ctx context.Context, c kestrelv1.MembershipServiceClient, m *kestrelv1.Member) error {
			_, err := c.Excuse(ctx, &kestrelv1.ExcuseRequest{Id: m.Id})
			return err
		}},
	{use: "vouch", short: "Tell a restarted node that its disk is current; if it is not, payments may be lost", done: "has stopped waiting",
		ask: func(node, named memberStatus) bool { return node.Up && node.Name == named.Name },
		call: func(ctx context.Context, c kestrelv1.MembershipServiceClient, _ *kestrelv1.Member) error {
			_, err := c.Vouch(ctx, &kestrelv1.VouchRequest{})
			return err
		}},
}

func (a *app) membersCommand() *cobra.Command {
	members := &cobra.Command{
		Use:     "members",
		Short:   "See and change the groups of base nodes and sequencer replicas",
		GroupID: groupOperator,
		Long: `A node cannot tell whether its own disk is old, so after every start it waits until
it has heard from every other member. To replace a member that is dead for good:
append the new machine to cluster.json on every machine, certify it, start it,
and run replace. Running nodes find it in their copy of the file.

Raft counts from 1: in the nodes' logs and messages, base:0 is "member 1".`,
		Example: "  kestrel members list\n  kestrel members lead sequencer:1",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	members.AddCommand(&cobra.Command{
		Use: "list", Short: "Show each node, and why it is not ready", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return a.listMembers(command.Context()) },
	})
	for _, change := range memberChanges {
		members.AddCommand(&cobra.Command{
			Use: change.use + " base:N|sequencer:N", Short: change.short, Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, args []string) error {
				told, err := a.changeMember(command.Context(), change, args[0])
				if err != nil {
					return err
				}
				return a.Print(map[string]any{"node": args[0], "told": told}, "%s %s.", args[0], change.done)
			},
		})
	}
	members.AddCommand(&cobra.Command{
		Use: "replace DEAD NEW", Short: "Excuse and remove one node, and add another; if it fails, run it again", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			return a.replaceMember(command.Context(), args[0], args[1])
		},
	})
	return members
}

// memberStatus is what a node says of itself.
type memberStatus struct {
	Name     string   `json:"name"`
	API      string   `json:"api"`
	Up       bool     `json:"up"`
	NotReady string   `json:"not_ready,omitempty"`
	Leads    bool     `json:"leads"`
	Height   uint64   `json:"height"`
	Term     uint64   `json:"term,omitempty"`
	Members  []string `json:"members,omitempty"` // of its group, as far as it knows
}

func describeRole(ctx context.Context, file *deploy.File, role string) []memberStatus {
	ctx, cancel := context.WithTimeout(ctx, describePatience)
	defer cancel()
	nodes := make([]memberStatus, len(file.APIs(role)))
	var asking sync.WaitGroup
	for number, address := range file.APIs(role) {
		asking.Go(func() {
			said, err := client.Describe(ctx, address, file.Trust(role))
			node := memberStatus{
				Name: fmt.Sprintf("%s:%d", role, number), API: address, Up: err == nil, NotReady: said.GetNotReady(),
				Leads: said.GetReplica().GetLeading(), Height: said.GetHeight(), Term: said.GetReplica().GetTerm(),
			}
			for _, member := range said.GetReplica().GetMembers() {
				node.Members = append(node.Members, strconv.Itoa(deploy.MemberNumber(raft.ID(member.Id))))
			}
			nodes[number] = node
		})
	}
	asking.Wait()
	return nodes
}

func (a *app) listMembers(ctx context.Context) error {
	file, err := deploy.Load(a.dir)
	if err != nil {
		return err
	}
	var nodes []memberStatus
	for _, role := range deploy.Roles {
		nodes = append(nodes, describeRole(ctx, file, role)...)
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
		case node.Leads:
			state = fmt.Sprint("leads, in term ", node.Term)
		}
		fmt.Fprintf(table, "\n%s\t%s\t%d\t%s\t%s", node.Name, node.API, node.Height, strings.Join(node.Members, ","), state)
	}
	_ = table.Flush() // a strings.Builder takes everything
	return a.Print(map[string]any{"nodes": nodes}, "%s", &text)
}

// replaceMember removes before it adds, so that the majority never has to include the newcomer.
func (a *app) replaceMember(ctx context.Context, dead, newcomer string) error {
	file, err := deploy.Load(a.dir)
	if err != nil {
		return err
	}
	role, _, _ := strings.Cut(dead, ":")
	nodes := describeRole(ctx, file, role)
	answers := func(name string) bool {
		return slices.ContainsFunc(nodes, func(node memberStatus) bool { return node.Name == name && node.Up })
	}
	if answers(dead) { // excusing a member that lives could lose what only it holds
		return protocol.Forbidden.With("%s still answers: add %s, and then remove %[1]s", dead, newcomer)
	} else if !answers(newcomer) {
		return protocol.Unavailable.With("no %s node %q answers: list it in the cluster file, certify it and start it", role, newcomer)
	}
	for _, step := range [][2]string{{"excuse", dead}, {"remove", dead}, {"add", newcomer}} {
		change := memberChanges[slices.IndexFunc(memberChanges, func(c memberChange) bool { return c.use == step[0] })]
		if _, err := a.changeMember(ctx, change, step[1]); err != nil {
			return err
		}
	}
	return a.Print(map[string]any{"removed": dead, "added": newcomer}, "%s has taken the place of %s.", newcomer, dead)
}

// changeMember returns the nodes that it told.
func (a *app) changeMember(ctx context.Context, change memberChange, name string) (told []string, err error) {
	file, err := deploy.Load(a.dir)
	if err != nil {
		return nil, err
	}
	role, _, _ := strings.Cut(name, ":")
	token, err := file.AdminToken(role)
	if err != nil {
		return nil, err
	}
	nodes := describeRole(ctx, file, role)
	number := slices.IndexFunc(nodes, func(node memberStatus) bool { return node.Name == name })
	if number < 0 || file.Replicas(role) == nil {
		return nil, cli.Usagef("the cluster file lists no base node or sequencer replica %q", name)
	}
	member := &kestrelv1.Member{Id: uint64(deploy.MemberID(number)), Address: file.Replicas(role)[number].Peer}

	ctx, cancel := context.WithTimeout(ctx, changePatience)
	defer cancel()
	admin := &http.Client{Transport: rpc.WithToken(rpc.WithRoots(file.Roots(role), rpc.NewTransport(nil)), token)}
	for _, node := range nodes {
		if change.ask(node, nodes[number]) {
			told = append(told, node.Name)
			err = errors.Join(err, rpc.FromWire(change.call(ctx, kestrelv1.NewMembershipServiceClient(admin, rpc.URL(node.API)), member)))
		}
	}
	if err != nil {
		return nil, err
	} else if told == nil {
		return nil, protocol.Unavailable.With("no %s node can do that now; `kestrel members list` says why", role)
	}
	return told, nil
}
