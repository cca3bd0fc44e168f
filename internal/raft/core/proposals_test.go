package core_test

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
)

func TestForwardedProposalFailsWithTheLinkToItsLeader(t *testing.T) {
	w := ledByFirst(3)
	follower := w.nodes[1]
	var failure error
	follower.Propose([]byte("lost on the way"), func(_ any, err error) { failure = err })
	follower.Unreachable(3)
	w.collect(follower)
	if failure != nil {
		t.Fatalf("losing the link to another follower gave %v", failure)
	}
	follower.Unreachable(1)
	w.collect(follower)
	if !errors.Is(failure, core.ErrUnknown) {
		t.Fatalf("losing the link to the leader gave %v", failure)
	}
}
