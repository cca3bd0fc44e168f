package deploy

import "github.com/kestrel-transit/kestrel/internal/raft"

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
