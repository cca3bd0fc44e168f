// Package admin is what an administrator does to the running nodes of a cluster file: it changes their
// groups, ends an upgrade and appoints keys. `kestrel members`, `upgrade` and `appoint` are built on it.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/health"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	describeTimeout = 2 * time.Second
	changeTimeout   = 30 * time.Second
)

// ErrUnlisted is the error for a name that is not that of a replica.
var ErrUnlisted = errors.New("the cluster file lists no base node or sequencer replica")

// Change is one of the things that an administrator can do to a group.
type Change struct {
	Name string
	// sendTo picks the nodes to tell, given the one that the change is about.
	sendTo func(node, subject Status) bool
	// check refuses a change that would do harm, before any node is told. It may be nil.
	check func(nodes []Status, subject int) error
	send  func(context.Context, kestrelv1.MembershipServiceClient, *kestrelv1.Member) error
}

func theLeader(node, _ Status) bool        { return node.Leads }
func theOthers(node, subject Status) bool  { return node.Up && node.Name != subject.Name }
func theSubject(node, subject Status) bool { return node.Up && node.Name == subject.Name }

var (
	// Add makes a node a member.
	Add = Change{
		Name:   "add",
		check:  checkAdd,
		sendTo: theLeader,
		send: func(ctx context.Context, c kestrelv1.MembershipServiceClient, m *kestrelv1.Member) error {
			_, err := c.AddMember(ctx, &kestrelv1.AddMemberRequest{Member: m})
			return err // as it is: Apply takes the stable code out of it, and names the node
		},
	}
	// Remove takes a node out of its group.
	Remove = Change{
		Name:   "remove",
		check:  checkRemove,
		sendTo: theLeader,
		send: func(ctx context.Context, c kestrelv1.MembershipServiceClient, m *kestrelv1.Member) error {
			_, err := c.RemoveMember(ctx, &kestrelv1.RemoveMemberRequest{Id: m.Id})
			return err // as it is: Apply takes the stable code out of it, and names the node
		},
	}
	// Lead transfers leadership to a node.
	Lead = Change{
		Name:   "lead",
		check:  checkLead,
		sendTo: theLeader,
		send: func(ctx context.Context, c kestrelv1.MembershipServiceClient, m *kestrelv1.Member) error {
			_, err := c.TransferLeadership(ctx, &kestrelv1.TransferLeadershipRequest{Id: m.Id})
			return err // as it is: Apply takes the stable code out of it, and names the node
		},
	}
	// Excuse tells restarted members not to wait for a node.
	Excuse = Change{
		Name:   "excuse",
		check:  checkGone,
		sendTo: theOthers,
		send: func(ctx context.Context, c kestrelv1.MembershipServiceClient, m *kestrelv1.Member) error {
			_, err := c.Excuse(ctx, &kestrelv1.ExcuseRequest{Id: m.Id})
			return err // as it is: Apply takes the stable code out of it, and names the node
		},
	}
	// Vouch tells a restarted node that its disk is current.
	Vouch = Change{
		Name:   "vouch",
		sendTo: theSubject,
		send: func(ctx context.Context, c kestrelv1.MembershipServiceClient, _ *kestrelv1.Member) error {
			_, err := c.Vouch(ctx, &kestrelv1.VouchRequest{})
			return err // as it is: Apply takes the stable code out of it, and names the node
		},
	}
)

// checkGone refuses to excuse a node that lives, which could lose what only it holds.
// One that is retired counts as gone, since no peer that has restarted will hear it.
func checkGone(nodes []Status, subject int) error {
	if node := nodes[subject]; node.Up {
		return protocol.Forbidden.With("%s still answers, so it is not gone; `kestrel members list` says whom each node waits for", node.Name)
	}
	return nil
}

// checkLead refuses to hand the lead to a node that cannot take it, since the leader takes no proposal while it tries.
func checkLead(nodes []Status, subject int) error {
	switch node := nodes[subject]; {
	case !node.Up:
		return protocol.Unavailable.With("%s does not answer, or is retired, so it cannot take the lead", node.Name)
	case node.Leads:
	case !node.votes(), node.NotReady != "" && strings.HasPrefix(node.Name, deploy.Sequencer): // a base node can lead without old blocks
		return protocol.Unavailable.With("%s cannot take the lead: %s", node.Name, rpc.Plain(cmp.Or(node.NotReady, "it takes no part in the group")))
	}
	return nil
}

// checkRemove refuses to leave a group without a majority, or without a member that can do the subject's work.
func checkRemove(nodes []Status, subject int) error {
	leader := slices.IndexFunc(nodes, func(node Status) bool { return node.Leads })
	if leader < 0 || !slices.Contains(nodes[leader].Members, strconv.Itoa(subject)) {
		return nil // nothing will change
	}
	if len(nodes[leader].Members) == 1 {
		return protocol.Forbidden.With("%s is the last member of its group", nodes[subject].Name)
	}
	if err := checkMajority(nodes, subject, false); err != nil || !nodes[subject].Up {
		return err // as it is: the refusal is written for the administrator
	}
	for number, node := range nodes {
		if number != subject && slices.Contains(nodes[leader].Members, strconv.Itoa(number)) && node.votes() && node.NotReady == "" && node.Refilling == "" {
			return nil
		}
	}
	return protocol.Unavailable.With("that could stop the group: none of the members that would stay is ready, so only %s may have a key or blocks that they need; `kestrel members list` says what they lack", nodes[subject].Name)
}

// inFavourOf makes a change a step of a replacement, which is refused if the last step is sure to be. It also refuses if
// the newcomer is a member beside the subject, which no earlier try can have brought about: the group would only shrink.
func (step Change) inFavourOf(newcomer int) Change {
	change := step
	change.check = func(nodes []Status, subject int) error {
		for _, node := range nodes {
			if node.Leads && slices.Contains(node.Members, strconv.Itoa(newcomer)) && slices.Contains(node.Members, strconv.Itoa(subject)) {
				return protocol.Forbidden.With("%s is a member already: name a new node or, if you mean the group to shrink, remove %s", nodes[newcomer].Name, nodes[subject].Name)
			}
			if node.Leads && !nodes[newcomer].polling { // one that polls may need the excuse in order to give its log up
				if err := checkOrigin(node, nodes[newcomer]); err != nil {
					return err // as it is: the refusal is written for the administrator
				}
			}
		}
		return step.check(nodes, subject)
	}
	return change
}

// checkOrigin refuses a newcomer with another group's log, which would count in every majority and never vote.
func checkOrigin(leader, newcomer Status) error {
	switch {
	case newcomer.bootstrapID == 0 || newcomer.bootstrapID == leader.bootstrapID:
		return nil
	case newcomer.polling:
		return protocol.Unavailable.With("%s holds the log of a group that was formed apart from this one: a sequencer replica soon gives that up, and for a base node see the runbook", newcomer.Name)
	}
	return protocol.Forbidden.With("%s holds the log of a group that was formed apart from this one: restart it, and see what `kestrel status` then says of it", newcomer.Name)
}

// checkAdd refuses a newcomer that could harm the group, or that it may have to wait for.
func checkAdd(nodes []Status, subject int) error {
	leader := slices.IndexFunc(nodes, func(node Status) bool { return node.Leads })
	if leader < 0 || slices.Contains(nodes[leader].Members, strconv.Itoa(subject)) {
		return nil // nothing will change
	}
	newcomer := nodes[subject]
	if err := cmp.Or(checkProgram(nodes, newcomer), checkMajority(nodes, subject, true), checkOrigin(nodes[leader], newcomer)); err != nil {
		return err // as it is: the refusal is written for the administrator
	}
	// That the group has a leader shows only that a bare majority is heard, and one more member can raise the majority.
	raisesMajority := len(nodes[leader].Members)%2 == 1
	switch {
	case !newcomer.Up:
		return protocol.Unavailable.With("%s does not answer, so nothing shows whose log it holds: start it first", newcomer.Name)
	case newcomer.diskIsFull:
		return protocol.Unavailable.With("%s has too little disk left to take the group's log: free or add space", newcomer.Name)
	case raisesMajority && newcomer.polling:
		return protocol.Unavailable.With("that could stop the group: %s is still in its restart poll, perhaps for a member that the leader cannot hear either; `kestrel members list` says whom it waits for", newcomer.Name)
	}
	return nil
}

// checkProgram refuses a newcomer that answers, and would count in every majority without ever being able to vote.
func checkProgram(nodes []Status, newcomer Status) error {
	if newcomer.stranger {
		return protocol.WrongChain.With("a node of another role, chain or number is at the address of %s", newcomer.Name)
	}
	// A group whose programs are all newer may have been upgraded for good.
	peers := slices.DeleteFunc(slices.Clone(nodes), func(node Status) bool { return !node.Up || node.stranger || node.Name == newcomer.Name })
	isNoNewer := func(node Status) bool { return node.generation <= newcomer.generation }
	if newcomer.Up && len(peers) > 0 && !slices.ContainsFunc(peers, isNoNewer) {
		return NotUpgraded.With("%s runs an earlier release than the rest of its group: upgrade it first", newcomer.Name)
	}
	return nil
}

// checkMajority refuses a change after which too few members would be running to commit anything, even its undoing.
func checkMajority(nodes []Status, subject int, joins bool) error {
	leader := slices.IndexFunc(nodes, func(node Status) bool { return node.Leads })
	if leader < 0 || slices.Contains(nodes[leader].Members, strconv.Itoa(subject)) == joins {
		return nil // nothing will change
	}
	var members, silent []string
	for number, node := range nodes {
		member := slices.Contains(nodes[leader].Members, strconv.Itoa(number))
		if number == subject {
			member = joins
		}
		if member {
			members = append(members, node.Name)
		}
		if member && (!node.Up || node.polling || number != subject && !node.votes()) { // a newcomer has no leader or log yet
			silent = append(silent, node.Name)
		}
	}
	if len(silent) > 0 && 2*len(silent) >= len(members) {
		return protocol.Unavailable.With("that would stop the group: its members would be %s, and there is no answer from %s (a node that waits in its restart poll, or knows no leader, gives none to its group)",
			strings.Join(members, ", "), strings.Join(silent, ", "))
	}
	// Nothing shows that a newcomer will ever hold the log, so the others must be a majority without it. A group of one has no such choice.
	if joins && len(silent) > 0 && !slices.Contains(silent, nodes[subject].Name) && 2*(len(silent)+1) >= len(members) {
		return protocol.Unavailable.With("that would stop the group until %s has caught up, and for good if it cannot: first bring back or remove %s, or use `kestrel members replace`",
			nodes[subject].Name, strings.Join(silent, ", "))
	}
	return nil
}

// Status is what a node says of itself.
type Status struct {
	Name      string   `json:"name"`
	API       string   `json:"api"`
	Up        bool     `json:"up"`
	NotReady  string   `json:"not_ready,omitempty"`
	Refilling string   `json:"refilling,omitempty"` // what a base node still lacks of the past
	Leads     bool     `json:"leads"`
	Height    uint64   `json:"height"`
	Term      uint64   `json:"term,omitempty"`
	Members   []string `json:"members,omitempty"` // of its group, as far as it knows

	polling, leaderless bool
	stranger            bool // what answers at its address has another role, chain or number
	lacksLog            bool // it has not applied the log as far as its own admission
	diskIsFull          bool // known only of a newcomer
	bootstrapID         uint64
	generation          uint32 // of its program
}

func (s Status) role() string {
	role, _, _ := strings.Cut(s.Name, ":")
	return role
}

// votes reports whether a member can be counted on for a majority.
func (s Status) votes() bool {
	return s.Up && !s.polling && !s.leaderless && !s.stranger && !s.lacksLog
}

// HeightIsUnknown reports whether this is a base node that has yet to replay its log.
func (s Status) HeightIsUnknown() bool {
	return s.polling && strings.HasPrefix(s.Name, deploy.Base+":")
}

// Describe asks all the nodes of a role at once, and returns their answers in order.
func Describe(ctx context.Context, file *deploy.File, role string) []Status {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	nodes := make([]Status, len(file.APIs(role)))
	var asking sync.WaitGroup
	for number, address := range file.APIs(role) {
		asking.Go(func() {
			said, err := client.Describe(ctx, address, file.Trust(role))
			node := Status{
				Name:      fmt.Sprintf("%s:%d", role, number),
				API:       address,
				Up:        err == nil,
				NotReady:  said.GetNotReady(),
				Refilling: said.GetRefilling(),
				Leads:     said.GetReplica().GetLeading(),
				Height:    said.GetHeight(),
				Term:      said.GetReplica().GetTerm(),

				polling:     said.GetReplica().GetPolling(),
				leaderless:  said.GetReplica().GetLeader() == 0,
				bootstrapID: said.GetReplica().GetBootstrapId(),
				generation:  said.GetMaxLevel(),
			}
			if node.Up {
				node.stranger = said.Role != role || said.Chain != file.Chain.String() || said.GetReplica().GetId() != uint64(deploy.MemberID(number))
			}
			for _, member := range said.GetReplica().GetMembers() {
				node.Members = append(node.Members, strconv.Itoa(deploy.MemberNumber(raft.ID(member.Id))))
			}
			node.lacksLog = said.GetReplica().GetApplied() == 0 || !slices.Contains(node.Members, strconv.Itoa(number))
			nodes[number] = node
		})
	}
	asking.Wait()
	return nodes
}

// Apply makes a change that is about a node such as "base:1", and returns the nodes that it told.
func Apply(ctx context.Context, file *deploy.File, change Change, name string) (told []string, err error) {
	role, _, _ := strings.Cut(name, ":")
	token, err := file.AdminToken(role)
	if err != nil {
		return nil, fmt.Errorf("reading the administrator's token: %w", err)
	}
	nodes := Describe(ctx, file, role)
	for i, node := range nodes {
		if slices.Contains(file.Revoked, node.Name) { // it may be a thief's, so it is neither believed nor told
			nodes[i] = Status{Name: node.Name, API: node.API}
		}
	}
	number := slices.IndexFunc(nodes, func(node Status) bool { return node.Name == name })
	if number < 0 || file.Replicas(role) == nil {
		return nil, fmt.Errorf("%w %q", ErrUnlisted, name)
	}
	if change.Name == Add.Name && nodes[number].Up {
		asking, cancel := context.WithTimeout(ctx, describeTimeout)
		nodes[number].diskIsFull = health.DiskIsFull(asking, nodes[number].API, file.Roots(role))
		cancel()
	}
	if change.check != nil {
		if err := change.check(nodes, number); err != nil {
			return nil, err // as it is: the refusal is written for the administrator
		}
	}
	member := &kestrelv1.Member{Id: uint64(deploy.MemberID(number)), Address: file.Replicas(role)[number].Peer}

	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	httpClient := bearing(token, file, role)
	var failures []error
	for _, node := range nodes {
		if !change.sendTo(node, nodes[number]) {
			continue
		}
		told = append(told, node.Name)
		service := kestrelv1.NewMembershipServiceClient(httpClient, rpc.URL(node.API))
		if err := change.send(ctx, service, member); err != nil {
			failures = append(failures, fmt.Errorf("telling %s: %w", node.Name, rpc.FromWire(err)))
		}
	}
	if len(failures) > 0 {
		return nil, errors.Join(failures...)
	}
	if told == nil {
		return nil, protocol.Unavailable.With("no %s node can do that now; `kestrel members list` says why", role)
	}
	return told, nil
}

// bearing returns a client that shows a token to the nodes of one role, unless they are revoked.
func bearing(token string, file *deploy.File, role string) *http.Client {
	transport := rpc.WithRoots(file.Roots(role), rpc.NewTransport(nil))
	transport.TLSClientConfig.VerifyConnection = pki.Require(role, file.Revoked)
	return rpc.Caller(rpc.WithToken(transport, token))
}

// Replace puts a running node in the place of a member that is dead for good. It removes
// before it adds, so that the quorum never has to include the new node.
func Replace(ctx context.Context, file *deploy.File, dead, replacement string) error {
	role, _, _ := strings.Cut(dead, ":")
	if file.Replicas(role) == nil {
		return fmt.Errorf("%w %q: any other node is replaced with no command, as docs/runbook.md says", ErrUnlisted, dead)
	}
	nodes := Describe(ctx, file, role)
	answers := func(name string) bool {
		return slices.ContainsFunc(nodes, func(node Status) bool { return node.Name == name && node.Up })
	}
	if answers(dead) && slices.Contains(file.Revoked, dead) { // the new node refuses its certificate, so it cannot be added first
		return protocol.Forbidden.With("%s is retired and still answers: stop it and try again, or remove %[1]s, and then add %[2]s", dead, replacement)
	}
	if answers(dead) { // excusing a member that lives could lose what only it holds
		return protocol.Forbidden.With("%s still answers: add %s, and then remove %[1]s", dead, replacement)
	}
	if slices.Contains(file.Revoked, replacement) {
		return protocol.Forbidden.With("%s is retired, so the group would never hear it: name a new node", replacement)
	}
	if !answers(replacement) {
		return protocol.Unavailable.With("no %s node %q answers: list it in the cluster file, certify it and start it", role, replacement)
	}
	newcomer := slices.IndexFunc(nodes, func(node Status) bool { return node.Name == replacement })
	if err := checkProgram(nodes, nodes[newcomer]); err != nil {
		return err // as it is: the refusal is written for the administrator
	}
	if _, err := Apply(ctx, file, Excuse.inFavourOf(newcomer), dead); err != nil {
		return fmt.Errorf("excusing %s: %w", dead, err)
	}
	if _, err := Apply(ctx, file, Remove.inFavourOf(newcomer), dead); err != nil {
		return fmt.Errorf("removing %s: %w", dead, err)
	}
	if _, err := Apply(ctx, file, Add, replacement); err != nil {
		return fmt.Errorf("adding %s: %w", replacement, err)
	}
	return nil
}
