package light

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/settlement"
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
// more blocks. Its older burns can be proved at once.
type Snapshot struct {
	*settlement.Engine
	Commitment protocol.Commitment // as computed here
}

// NewSnapshot takes over an engine, which must not settle while the Snapshot is in use.
func NewSnapshot(engine *settlement.Engine) *Snapshot { return &Snapshot{engine, engine.Commit()} }

// FetchSnapshot downloads a checkpoint and hashes it.
func FetchSnapshot(ctx context.Context, base Base, genesis *account.Genesis, run parallel.Runner) (*Snapshot, error) {
	encoded, err := base.Checkpoint(ctx)
	if err != nil {
		return nil, err
	}
	var checkpoint settlement.Checkpoint
	if err := codec.Decode(encoded, func(r *codec.Reader) { checkpoint = settlement.ReadCheckpoint(r, genesis) }); err != nil {
		return nil, err
	}
	return NewSnapshot(settlement.NewEngine(checkpoint, run)), nil
}

// CommittedAt returns the height of the header that commits to the snapshot.
func (s *Snapshot) CommittedAt() protocol.Height { return s.Height + protocol.FinalityDepth }

// Anchor returns the newest commitment on the base chain that is not ahead of
// the snapshot, after checking the snapshot against it: the burn log always, and
// everything once tip has reached CommittedAt.
func (s *Snapshot) Anchor(ctx context.Context, base Base, tip *protocol.Header) (protocol.Commitment, error) {
	settled := tip.Settled
	if tip.Height > s.CommittedAt() {
		header, err := base.Header(ctx, s.CommittedAt())
		if err != nil {
			return settled, err
		}
		settled = header.Settled
	}
	if settled.Height == s.Height && settled != s.Commitment {
		return settled, protocol.BadProof.With("the checkpoint of block %d is not the state that the base chain settled", s.Height)
	}
	if settled.Burns == 0 {
		return settled, nil
	}
	// One proof pins the whole log, because its path is made from all the other burns.
	_, err := s.Claim(0, &settled)
	return settled, err
}

// Claim proves a burn against a commitment that Anchor returned.
func (s *Snapshot) Claim(index protocol.BurnIndex, settled *protocol.Commitment) (protocol.Claim, error) {
	claim, err := s.ProveBurn(index, settled.Burns)
	if err != nil {
		return claim, protocol.BadProof.With("the checkpoint of block %d lacks burns that are final", s.Height)
	}
	return claim, claim.Verify(settled)
}

// FindBurns returns the index of each burn that matches, final or not.
func (s *Snapshot) FindBurns(match func(*protocol.Burn) bool) []protocol.BurnIndex {
	var found []protocol.BurnIndex
	burns := s.Burns()
	for i := range burns {
		if match(&burns[i]) {
			found = append(found, protocol.BurnIndex(i))
		}
	}
	return found
}
