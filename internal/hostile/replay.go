package hostile

import (
	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/parallel"
	"github.com/kestrel-transit/kestrel/internal/rollup"
	"github.com/kestrel-transit/kestrel/internal/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// replay is what a rider without a follower does: run the posted data. It gives
// the receipts and the proofs, and must end at the base nodes' own commitment.
type replay struct {
	*settlement.Engine
	verify   settlement.Judge
	verdicts map[protocol.Hash][]bool // by the hash of the operations, which the batches of bad signatures share

	posted []*Attack                 // what each payment or burn in a batch must come to, in order
	queued map[protocol.Hash]*Attack // and each queue entry
}

func newReplay(genesis *account.Genesis, run parallel.Runner) *replay {
	return &replay{
		Engine: settlement.NewEngine(settlement.Genesis(genesis), run), verify: settlement.CheckSignatures(run),
		verdicts: map[protocol.Hash][]bool{}, queued: map[protocol.Hash]*Attack{},
	}
}

func (r *replay) judge(state *rollup.State, batch *protocol.Tx) []bool {
	forged, known := r.verdicts[batch.Batch.OpsHash]
	if !known {
		forged = r.verify(state, batch)
		r.verdicts[batch.Batch.OpsHash] = forged
	}
	return forged
}

// finalize hurries a block to finality, and judges every receipt up to there.
func (s *siege) finalize(height protocol.Height) {
	s.skipTo(height + protocol.FinalityDepth)
	settled := s.tip().Settled
	for s.replay.Height < settled.Height {
		block, err := s.base.Block(s.ctx, s.replay.Height+1)
		if !s.check(err) {
			return
		}
		commitment, err := s.replay.Settle(block, s.replay.judge, func(batch *protocol.Tx, receipt rollup.Receipt) {
			s.judgeReceipt(block.Height, batch, &receipt)
		})
		s.check(err)
		s.require(block.Height < settled.Height || commitment == settled, "P6: the base nodes settle %+v, and a replay gives %+v", settled, commitment)
	}
}

func (s *siege) judgeReceipt(height protocol.Height, batch *protocol.Tx, receipt *rollup.Receipt) {
	var attack *Attack
	if r := s.replay; receipt.Queued {
		id := receipt.Request.ID(s.genesis.Chain)
		attack = r.queued[id]
		delete(r.queued, id)
		s.require(height >= receipt.QueuedAt+protocol.FinalityDepth, "P2: block %d processes an entry of block %d", height, receipt.QueuedAt)
		s.require(height <= receipt.QueuedAt+s.params.Deadline, "P3: an entry of block %d had to wait for block %d", receipt.QueuedAt, height)
		for _, exit := range s.exits {
			if exit.id == id {
				exit.Processed, exit.By, exit.burn = height, batch.Kind, receipt.Burn
			}
		}
	} else if len(r.posted) > 0 {
		attack, r.posted = r.posted[0], r.posted[1:]
	}
	if attack == nil {
		s.fail("P1: position %d holds a %v that nobody sent", receipt.Position, receipt.Request.Kind)
		return
	}
	s.judge(attack, receipt.Failure)
}

// prove returns a claim against the burn log as it was with size burns.
func (s *siege) prove(burn, size protocol.BurnIndex) protocol.Claim {
	claim, err := s.replay.ProveBurn(burn, size)
	s.check(err)
	return claim
}

func (s *siege) finalBurns() protocol.BurnIndex {
	return protocol.BurnIndex(len(s.replay.State.Burns()))
}
