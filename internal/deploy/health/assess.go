package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Health sums up a cluster.
type Health string

const (
	Healthy  Health = "healthy"
	Degraded Health = "degraded" // it does its job, and needs attention
	Failing  Health = "failing"  // gates get no confirmations, blocks are not made, or nodes disagree
)

// A lag is a problem once it is over both of these, so that neither a slow chain
// nor a quick one is blamed for its pace.
const (
	toleratedBlocks = 15
	toleratedTime   = 30 * time.Second
)

// assess fills in Health and Problems from the rest.
func (r *Report) assess() {
	grave := slices.Concat(r.outages(), r.disagreements())
	lesser := slices.Concat(r.lags(), r.absences(), r.retiredMembers())
	r.Problems = append(append([]string{}, grave...), lesser...)
	switch {
	case len(grave) > 0:
		r.Health = Failing
	case len(lesser) > 0:
		r.Health = Degraded
	default:
		r.Health = Healthy
	}
}

// count returns how many nodes of a role should serve, and how many do.
func (r *Report) count(role string) (listed, serving int) {
	for _, node := range r.Nodes {
		if node.role == role && node.State != Retired {
			listed++
			if node.Serves() {
				serving++
			}
		}
	}
	return listed, serving
}

// outages judges the sequencer by its gateways: they are ready only while it
// confirms, and can be reached from places where it cannot.
func (r *Report) outages() (problems []string) {
	if listed, _ := r.count(deploy.Base); listed > 0 && r.Chain == nil {
		problems = append(problems, "no base node is serving: nothing becomes final, and nobody can exit")
	} else if c := r.Chain; c != nil && c.AgeMs/c.BlockTimeMs > int64(c.tolerance()) {
		problems = append(problems, fmt.Sprintf("the base chain has made no block for %d s", c.AgeMs/1000))
	}
	if listed, serving := r.count(deploy.Gateway); listed > 0 && serving == 0 {
		problems = append(problems, "no gateway is serving: gates get no confirmations")
	}
	return problems
}

// disagreements compares the nodes that happen to be at the same final block.
func (r *Report) disagreements() (problems []string) {
	first := map[protocol.Height]Node{}
	for _, node := range r.Nodes {
		if node.StateRoot == "" {
			continue
		}
		if other, seen := first[node.FinalHeight]; !seen {
			first[node.FinalHeight] = node
		} else if other.StateRoot != node.StateRoot {
			problems = append(problems, fmt.Sprintf("%s and %s have different roots for block %d", other.Name, node.Name, node.FinalHeight))
		}
	}
	return problems
}

func (r *Report) lags() (problems []string) {
	c := r.Chain
	if c == nil {
		return nil
	}
	if c.DueAt != 0 && c.DueAt.Minus(c.Height) <= protocol.FallbackLead {
		problems = append(problems, fmt.Sprintf("the oldest queue entry is overdue, with %d blocks to its deadline", c.DueAt.Minus(c.Height)))
	}
	if c.PostingLag > c.tolerance() {
		problems = append(problems, fmt.Sprintf("the sequencer's batches are %d blocks late", c.PostingLag))
	}
	for _, node := range r.Nodes {
		if behind := c.Height.Minus(node.Height); node.Serves() && behind > c.tolerance() {
			problems = append(problems, fmt.Sprintf("%s is %d blocks behind", node.Name, behind))
		}
	}
	return problems
}

func (r *Report) absences() (problems []string) {
	for _, node := range r.Nodes {
		if node.Serves() || node.State == Retired {
			continue
		}
		problem := fmt.Sprintf("%s is %s", node.Name, node.State)
		if _, serving := r.count(node.role); serving > 0 && node.State != Waiting && (node.role == deploy.Base || node.role == deploy.Sequencer) {
			problem += ": restart no other member of its group meanwhile"
		}
		problems = append(problems, problem)
	}
	return problems
}

// retiredMembers finds the machines that are gone, and still count in their group's every majority.
func (r *Report) retiredMembers() (problems []string) {
	for _, node := range r.Nodes {
		counts := func(other Node) bool { return other.Serves() && slices.Contains(other.members, node.Name) }
		if node.State == Retired && slices.ContainsFunc(r.Nodes, counts) {
			problems = append(problems, fmt.Sprintf(
				"%s is retired and still a member: run `kestrel members replace` or `remove`, and restart no other member before that", node.Name))
		}
	}
	return problems
}

func (c *Chain) tolerance() protocol.Height {
	return protocol.Height(max(toleratedBlocks, toleratedTime.Milliseconds()/c.BlockTimeMs))
}
