package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet/isolate"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// action is something that can be done to a node.
type action struct {
	apply   func(*Net, context.Context, *machine) error
	applies func(*machine) bool
	unless  string // what is wrong with a node that it does not apply to
	undoes  bool   // it is the second half of a pair, such as start after kill
}

var actions = map[string]action{
	"kill":    {apply: (*Net).kill, applies: isRunning, unless: "is not running"},
	"stop":    {apply: (*Net).stop, applies: isRunning, unless: "is not running"},
	"start":   {apply: (*Net).start, applies: isStopped, unless: "is running", undoes: true},
	"pause":   {apply: (*Net).pause, applies: canPause, unless: "is paused or not running"},
	"resume":  {apply: (*Net).resume, applies: isPaused, unless: "is not paused", undoes: true},
	"isolate": {apply: (*Net).isolate, applies: isConnected, unless: "is isolated"},
	"sever":   {apply: (*Net).sever, applies: canSever, unless: "is a base node, or is cut off already"},
	"heal":    {apply: (*Net).heal, applies: isIsolated, unless: "is not isolated", undoes: true},
	"wipe":    {apply: (*Net).wipe, applies: always},
	"backup":  {apply: (*Net).backUp, applies: always},
	"restore": {apply: (*Net).restore, applies: (*machine).hasBackup, unless: "has no backup", undoes: true},
}

func always(*machine) bool        { return true }
func isRunning(m *machine) bool   { return m.describe().Running }
func isStopped(m *machine) bool   { return !isRunning(m) }
func isPaused(m *machine) bool    { return m.describe().Paused }
func isIsolated(m *machine) bool  { return m.wiring != isolate.Connected }
func isConnected(m *machine) bool { return m.wiring != isolate.Isolated }
func canSever(m *machine) bool    { return m.wiring == isolate.Connected && m.role != deploy.Base }

func canPause(m *machine) bool {
	node := m.describe()
	return node.Running && !node.Paused
}

// Start is Do with the action "start". It does not wait: see WaitReady.
func (n *Net) Start(ctx context.Context, target string) ([]string, error) {
	return n.Do(ctx, "start", target)
}

// Do applies an action to a target, and returns the names of the nodes that it
// acted on once it has taken effect. The actions are
//
//	kill, start      SIGKILL; start again on the same disk
//	stop             SIGTERM, as a service manager sends it
//	pause, resume    SIGSTOP; SIGCONT
//	isolate, heal    cut off from every other process, even across a restart; reconnect
//	sever            cut off from the base chain alone, until heal
//	wipe             kill, and empty its disk
//	backup, restore  copy its disk as a crash would leave it; kill, and put that copy back
//
// A start after most replicas were wiped or restored is followed by `kestrel members restored`.
//
// A target is one node ("gateway:1", "base:leader") or a group: a role,
// "operator" for every sequencer and gateway, or "all". In a group, nodes that
// the action does not apply to are passed over; for one node that is an error.
// For the second action of a pair, "leader" means the node that the first hit.
func (n *Net) Do(ctx context.Context, name, target string) ([]string, error) {
	act, ok := actions[name]
	if !ok {
		return nil, protocol.Malformed.With("%q is not a fault", name)
	}
	role, which, single := strings.Cut(target, ":")
	if which == "leader" {
		var err error
		if target, err = n.aimAtLeader(ctx, act, role); err != nil {
			return nil, err
		}
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return nil, errors.New("the cluster has been closed")
	}
	matched := slices.DeleteFunc(slices.Clone(n.machines), func(m *machine) bool { return !m.matches(target) })
	if len(matched) == 0 {
		return nil, protocol.NotFound.With("the cluster has no %q", target)
	}
	var names []string
	var hit []*machine
	var together errgroup.Group // a group goes down at one instant, as in a power cut
	for _, m := range matched {
		if act.applies(m) {
			names = append(names, m.name())
			hit = append(hit, m)
			m.hitAsLeader = m.hitAsLeader || which == "leader"
			together.Go(func() error { return act.apply(n, ctx, m) })
		} else if single {
			return nil, fmt.Errorf("cannot %s %s, which %s", name, m.name(), act.unless)
		}
	}
	if err := together.Wait(); err != nil {
		return nil, fmt.Errorf("%s %s: %w", name, target, err)
	}
	if name == "start" {
		n.attendToLostDisks(hit)
	}
	return names, nil
}

func (m *machine) matches(target string) bool {
	operated := m.role == deploy.Sequencer || m.role == deploy.Gateway
	return target == m.name() || target == m.role || target == "all" || target == "operator" && operated
}

func (n *Net) aimAtLeader(ctx context.Context, act action, role string) (string, error) {
	n.mu.Lock()
	former := slices.IndexFunc(n.machines, func(m *machine) bool {
		return act.undoes && m.role == role && m.hitAsLeader && act.applies(m)
	})
	n.mu.Unlock()
	if former >= 0 {
		return n.machines[former].name(), nil
	}
	return n.Leader(ctx, role)
}

// Leader returns the name of the reachable node that leads a group, and waits
// for an election if need be.
func (n *Net) Leader(ctx context.Context, role string) (string, error) {
	if n.file.Replicas(role) == nil {
		return "", protocol.Malformed.With("%q is not a role that has a leader", role)
	}
	for {
		leader := ""
		newest := uint64(0)
		for _, node := range n.Nodes() {
			if node.Role != role || !node.Reachable() {
				continue
			}
			description, _ := probe(ctx, node.API) // one that does not answer does not lead
			replica := description.GetReplica()
			if replica.GetTerm() > newest {
				leader = "" // any leader so far has been deposed
				newest = replica.GetTerm()
			}
			if replica.GetLeading() && replica.GetTerm() == newest {
				leader = node.Name
			}
		}
		if leader != "" {
			return leader, nil
		}
		if !await.Sleep(ctx, pollInterval) {
			return "", fmt.Errorf("no %s node leads: %w", role, ctx.Err())
		}
	}
}
