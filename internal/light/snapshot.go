package light

import (
	"context"
	"fmt"
	"io"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// FetchGenesis downloads and indexes the genesis of the given chain.
func FetchGenesis(ctx context.Context, base Base, chain protocol.Hash) (*account.Genesis, error) {
	genesis, err := base.Genesis(ctx)
	if err != nil {
		return nil, err
	}
	if found := genesis.Params.Chain(); found != chain {
		return nil, protocol.WrongGenesis.With("the genesis is of chain %v, not %v", found, chain)
	}
	return account.IndexGenesis(genesis)
}

// Snapshot is the rollup's state at a block that no reorg can reach. That block
// may not be final yet, and then no header commits to all of it for up to 24
// more blocks.
type Snapshot struct {
	*settlement.Engine
	Commitment protocol.Commitment // as computed here
}

// NewSnapshot takes over an engine, which must not settle while the Snapshot is in use.
func NewSnapshot(engine *settlement.Engine) *Snapshot { return &Snapshot{engine, engine.Commit()} }

// CheckpointSource is a Base that also gives checkpoints, as [client.Base] does.
type CheckpointSource interface {
	Base
	ReadCheckpoint(ctx context.Context, read func(io.Reader) error) error
}

// FetchSnapshot decodes a checkpoint as it comes, since its bytes are as large as the state, and hashes it.
func FetchSnapshot(ctx context.Context, base CheckpointSource, genesis *account.Genesis, run parallel.Runner) (*Snapshot, error) {
	var checkpoint settlement.Checkpoint
	err := base.ReadCheckpoint(ctx, func(in io.Reader) error {
		checkpoint = settlement.Checkpoint{} // which lets go of an earlier attempt's
		return codec.Read(in, func(r *codec.Reader) { checkpoint = settlement.ReadCheckpointOn(r, genesis, run) })
	})
	if err != nil {
		return nil, fmt.Errorf("reading a base node's checkpoint: %w", err)
	}
	state, err := base.State(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkpoint.CheckMandate(state.Mandate); err != nil {
		return nil, fmt.Errorf("checking a base node's checkpoint: %w", err)
	}
	own, err := base.Header(ctx, checkpoint.Height)
	if err != nil {
		return nil, err
	}
	if err := checkpoint.CheckBatchClock(&own); err != nil {
		return nil, fmt.Errorf("checking a base node's checkpoint: %w", err)
	}
	return NewSnapshot(settlement.NewEngine(checkpoint, run)), nil
}
