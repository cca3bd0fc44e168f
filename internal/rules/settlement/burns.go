package settlement

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/protocol"
)

// burnLog is every burn since the genesis, with the tree over them.
type burnLog struct {
	burns []protocol.Burn
	tree  merkle.Tree
}

func (l *burnLog) add(burns []protocol.Burn, run parallel.Runner) {
	l.burns = append(l.burns, burns...)
	l.tree.Update(len(l.burns), nil, func(i int) protocol.Hash { return l.burns[i].Hash() }, run)
}

// KeepBurns makes the engine hold the whole burn log in memory, so that it can prove
// burns. That grows with the chain, so it is for tools and tests: a node keeps NewBurns
// on disk. The arguments are the burns so far, which at the genesis are none. It returns e.
func (e *Engine) KeepBurns(earlier ...protocol.Burn) *Engine {
	e.kept = &burnLog{}
	e.kept.add(earlier, e.Run)
	return e
}

// Burns returns the burn log if it is kept. Its elements never change.
func (e *Engine) Burns() []protocol.Burn {
	if e.kept == nil {
		return nil
	}
	return slices.Clip(e.kept.burns)
}

// ProveBurn returns a claim against the kept burn log, as it was with size burns.
func (e *Engine) ProveBurn(index, size protocol.BurnIndex) (protocol.Claim, error) {
	burns := e.Burns()
	kept := protocol.BurnIndex(len(burns))
	if index >= size || size > kept {
		return protocol.Claim{}, protocol.NotFound.With("burn %d is not among %d settled burns", index, min(size, kept))
	}
	return protocol.Claim{Burn: burns[index], Proof: e.kept.tree.Prove(int(index), int(size))}, nil
}
