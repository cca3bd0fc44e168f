// Package membership puts a replica's group on the API, for base nodes and
// sequencer replicas alike.
package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/raft"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Describe returns a replica's status as a message.
func Describe(n *raft.Node) *kestrelv1.Replica {
	status := n.Status()
	described := &kestrelv1.Replica{
		Id: uint64(status.ID), Leader: uint64(status.Leader), Term: status.Term, Leading: status.Leading,
		Committed: status.Committed, Applied: status.Applied, Polling: status.Polling, BootstrapId: status.BootstrapID,
	}
	for _, member := range status.Members {
		described.Members = append(described.Members, &kestrelv1.Member{Id: uint64(member.ID), Address: member.Address})
	}
	return described
}

// Names returns what the commands call the members of a role's group. They count from 0, and Raft from 1.
func Names(role string) func(raft.ID) string {
	return func(id raft.ID) string { return fmt.Sprintf("%s:%d", role, id-1) }
}

// Err gives a replica's error its stable code.
func Err(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, raft.ErrUnknown):
		return protocol.OutcomeUnknown.With("%v", err)
	case errors.Is(err, raft.ErrBusy):
		return protocol.Busy.With("%v", err)
	case errors.Is(err, raft.ErrTooLarge):
		return protocol.TooLarge.With("%v", err)
	case errors.Is(err, raft.ErrNotMember):
		return protocol.NotFound.With("%v", err)
	default: // not the leader, recovering, stopped, or a read that ran out of time
		return protocol.Unavailable.With("%v", err)
	}
}

// Handler returns MembershipService, which only an administrator may be allowed to call.
// Each vouch goes through vouching, which is to call take.
func Handler(n *raft.Node, vouching func(take func() error) error) (string, http.Handler) {
	return kestrelv1.NewMembershipServiceHandler(service{node: n, vouching: vouching}, node.Options(1<<10))
}

type service struct {
	node     *raft.Node
	vouching func(take func() error) error
}

func (s service) AddMember(ctx context.Context, r *kestrelv1.AddMemberRequest) (*kestrelv1.AddMemberResponse, error) {
	member := raft.Member{ID: raft.ID(r.GetMember().GetId()), Address: r.GetMember().GetAddress()}
	if member.ID == 0 || member.Address == "" {
		return nil, protocol.Malformed.With("a member needs an ID above 0 and an address")
	}
	return &kestrelv1.AddMemberResponse{}, Err(s.node.AddMember(ctx, member))
}

func (s service) RemoveMember(ctx context.Context, r *kestrelv1.RemoveMemberRequest) (*kestrelv1.RemoveMemberResponse, error) {
	return &kestrelv1.RemoveMemberResponse{}, Err(s.node.RemoveMember(ctx, raft.ID(r.GetId())))
}

func (s service) TransferLeadership(ctx context.Context, r *kestrelv1.TransferLeadershipRequest) (*kestrelv1.TransferLeadershipResponse, error) {
	return &kestrelv1.TransferLeadershipResponse{}, Err(s.node.TransferLeadership(ctx, raft.ID(r.GetId())))
}

func (s service) Excuse(_ context.Context, r *kestrelv1.ExcuseRequest) (*kestrelv1.ExcuseResponse, error) {
	return &kestrelv1.ExcuseResponse{}, Err(s.node.Excuse(raft.ID(r.GetId())))
}

func (s service) Vouch(context.Context, *kestrelv1.VouchRequest) (*kestrelv1.VouchResponse, error) {
	return &kestrelv1.VouchResponse{}, s.vouching(func() error { return Err(s.node.Vouch()) })
}
