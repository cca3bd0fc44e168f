package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// nodes describes the nodes of a role, or all of them, that the run began with.
func (r *run) nodes(roles ...string) (nodes []devnet.Node) {
	if r.Net != nil {
		nodes = r.Net.Nodes()
	} else {
		nodes = listedIn(r.File)
	}
	return slices.DeleteFunc(nodes, func(n devnet.Node) bool { return len(roles) > 0 && !slices.Contains(roles, n.Role) })
}

// listedIn takes the nodes of a cluster that was already running to be in good health.
func listedIn(file *deploy.File) (nodes []devnet.Node) {
	for _, role := range deploy.Roles {
		for number, address := range file.APIs(role) {
			nodes = append(nodes, devnet.Node{Name: pki.Name{Role: role, Number: number}.String(), Role: role, API: address, Running: true})
		}
	}
	return nodes
}

// reachable is nodes, without those that faults have put out of reach.
func (r *run) reachable(roles ...string) []devnet.Node {
	return slices.DeleteFunc(r.nodes(roles...), func(n devnet.Node) bool { return !n.Reachable() })
}

// whole reports whether every node of the roles is reachable.
func (r *run) whole(roles ...string) bool {
	return len(r.reachable(roles...)) == len(r.nodes(roles...))
}

// finalMembership is the cluster at the end of a run, during which an administrator may have replaced machines.
type finalMembership struct {
	nodes   []devnet.Node // those within reach
	revoked []string
}

func (r *run) readMembership() (finalMembership, error) {
	if r.Net != nil {
		return finalMembership{nodes: r.reachable()}, nil
	}
	file, err := deploy.Load(r.Cluster)
	if err != nil {
		return finalMembership{}, fmt.Errorf("reading the cluster's file again: %w", err)
	}
	return finalMembership{listedIn(file), file.Revoked}, nil
}

// retired reports whether a node is out of service. For a replica only its group's
// leader can say so: until then it counts in every majority, revoked or not.
func (r *run) retired(ctx context.Context, all finalMembership, node devnet.Node) bool {
	if r.File.Replicas(node.Role) == nil {
		return slices.Contains(all.revoked, node.Name)
	}
	var leader *kestrelv1.Replica
	for _, peer := range all.nodes {
		if peer.Role != node.Role || peer == node {
			continue
		}
		if said := r.probe(ctx, peer).GetReplica(); said.GetLeading() && said.GetTerm() > leader.GetTerm() {
			leader = said
		}
	}
	return leader != nil && !slices.ContainsFunc(leader.GetMembers(), func(member *kestrelv1.Member) bool {
		return pki.Name{Role: node.Role, Number: deploy.MemberNumber(raft.ID(member.GetId()))}.String() == node.Name
	})
}
