package deploy

import (
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
)

// MemberID returns the ID that a node has in its replicated group. People count
// nodes from 0, but Raft keeps the ID 0 for "nobody".
func MemberID(number int) raft.ID { return raft.ID(number + 1) }

// MemberNumber reverses MemberID.
func MemberNumber(id raft.ID) int { return int(id) - 1 }

// Members returns a replicated role's group as this file lists it. A node needs
// that only to find its peers: the membership in force is in the group's log.
func (l *Layout) Members(role string) []raft.Member {
	var members []raft.Member
	for number, node := range l.Replicas(role) {
		members = append(members, raft.Member{ID: MemberID(number), Address: node.Peer})
	}
	return members
}

// ServingMembers is Members without the retired, whom no node talks to. A group
// that forms again from empty directories is made of these.
func (f *File) ServingMembers(role string) []raft.Member {
	return slices.DeleteFunc(f.Members(role), func(member raft.Member) bool {
		return slices.Contains(f.Revoked, pki.Name{Role: role, Number: MemberNumber(member.ID)}.String())
	})
}

// FollowingSites returns a function that gives the site of each member in the [File.Current] file.
func (f *File) FollowingSites(role string) func() map[raft.ID]string {
	current := f.Current()
	return func() map[raft.ID]string {
		sites := map[raft.ID]string{}
		for _, node := range current().ServingNodes(role) {
			sites[MemberID(node.Name.Number)] = node.Site
		}
		return sites
	}
}

// ServingAPIs is APIs without the retired. Their machines may be silent, or a thief's. A public certificate
// does not name its node, so only the address can tell.
func (f *File) ServingAPIs(role string) []string {
	var serving []string
	for _, node := range f.ServingNodes(role) {
		serving = append(serving, node.Address)
	}
	return serving
}

// WithoutRetired returns those of some addresses that are not only a retired node's.
func (f *File) WithoutRetired(role string, addresses []string) []string {
	listed := f.APIs(role)
	serving := f.ServingAPIs(role)
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		same := func(other string) bool { return hostAndPort(other) == hostAndPort(address) }
		return slices.ContainsFunc(listed, same) && !slices.ContainsFunc(serving, same)
	})
}

func hostAndPort(address string) string {
	if _, rest, found := strings.Cut(address, "://"); found {
		address = rest
	}
	return strings.TrimSuffix(address, "/")
}
