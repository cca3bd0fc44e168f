package base

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N329.
func TestACheckpointComesWithItsCommitmentAndOneThatIsRefusedIsAskedOfAnotherNode(t *testing.T) {
	n := startNetwork(t, 3, 0)
	n.reach(n.postBurn(70).Height + protocol.FinalityDepth)
	ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
	defer cancel()
	var refused string
	n.check(n.client(n.apis).CheckpointWithoutQueue(ctx, func(offered client.AgreedCheckpoint) error {
		var checkpoint settlement.Checkpoint
		n.check(codec.Read(offered.Body, func(r *codec.Reader) { checkpoint = settlement.ReadCheckpoint(r, n.genesis) }))
		if found := settlement.NewEngine(checkpoint, parallel.Serial).Commit(); found.Hash() != offered.CommitmentHash {
			t.Errorf("the checkpoint has %+v, and comes with the hash %v", found, offered.CommitmentHash)
		}
		if !slices.Contains(n.apis, offered.Node) {
			t.Errorf("it is said to come from %q, which is none of %v", offered.Node, n.apis)
		}
		if refused == "" || refused == offered.Node {
			refused = offered.Node
			return errors.New("it is damaged")
		}
		return nil
	}))
	if refused == "" {
		t.Error("no checkpoint was offered")
	}
}
