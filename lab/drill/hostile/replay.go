package hostile

import (
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// replay is what a rider without a follower does: run the posted data. It gives
// the receipts and the proofs, and must end at the base nodes' own commitment.
type replay struct {
	*settlement.Engine
	verify   settlement.SignatureVerifier
	verdicts map[protocol.Hash][]bool // by the hash of the operations, which the batches of bad signatures share

	checker    *audit.ChainChecker
	burnCounts []int // after each block

	posted []*Attack                 // what each payment or burn in a batch must come to, in order
	queued map[protocol.Hash]*Attack // and each queue entry
}

func (h *attackRun) newReplay() *replay {
	r := &replay{
		Engine:     settlement.NewEngine(settlement.Genesis(h.genesis), h.run).KeepBurns(),
		verify:     settlement.CheckSignatures(h.run),
		verdicts:   map[protocol.Hash][]bool{},
		burnCounts: []int{0},
		queued:     map[protocol.Hash]*Attack{},
	}
	burnsAfter := func(height protocol.Height) []protocol.Burn { return r.Burns()[:r.burnCounts[height]] }
	r.checker = audit.NewChainChecker(h.genesis.Genesis, burnsAfter, func(promise audit.Promise, format string, args ...any) {
		h.fail(string(promise)+": "+format, args...)
	})
	return r
}

func (r *replay) judge(state *rollup.State, batch *protocol.Tx) []bool {
	forged, known := r.verdicts[batch.Batch.OpsHash]
	if !known {
		forged = r.verify(state, batch)
		r.verdicts[batch.Batch.OpsHash] = forged
	}
	return forged
}

// finalize fast-forwards a block to finality, and judges every receipt up to there.
func (h *attackRun) finalize(height protocol.Height) {
	h.skipTo(height + protocol.FinalityDepth)
	settled := h.tip().Settled
	for h.replay.Height < settled.Height {
		block, err := h.base.Block(h.ctx, h.replay.Height+1)
		if !h.check(err) {
			return
		}
		h.replay.checker.Add(block)
		commitment, err := h.replay.Settle(block, h.replay.judge, func(batch *protocol.Tx, receipt rollup.Receipt) {
			h.judgeReceipt(block.Height, batch, &receipt)
		})
		if !h.check(err) {
			return
		}
		h.replay.burnCounts = append(h.replay.burnCounts, len(h.replay.Burns()))
		h.require(block.Height < settled.Height || commitment == settled, "P6: the base nodes settle %+v, and a replay gives %+v", settled, commitment)
	}
}

func (h *attackRun) judgeReceipt(height protocol.Height, batch *protocol.Tx, receipt *rollup.Receipt) {
	var attack *Attack
	if r := h.replay; receipt.Queued {
		id := receipt.Request.ID(h.genesis.Chain)
		attack = r.queued[id]
		delete(r.queued, id)
		// The checker has held the batch to P2 and P3. They hold for the entry too if it ran with that batch.
		onTime := r.checker.Processed(height-1) <= receipt.QueueIndex && receipt.QueueIndex < r.checker.Processed(height)
		h.require(onTime, "P2, P3: entry %d, of block %d, ran in block %d, whose batches do not reach it", receipt.QueueIndex, receipt.QueuedAt, height)
		for _, exit := range h.exits {
			if exit.id == id {
				exit.Processed = height
				exit.By = batch.Kind
				exit.burn = receipt.Burn
			}
		}
	} else if len(r.posted) > 0 {
		attack = r.posted[0]
		r.posted = r.posted[1:]
	}
	if attack == nil {
		h.fail("P1: position %d holds a %v that nobody sent", receipt.Position, receipt.Request.Kind)
		return
	}
	h.judge(attack, receipt.Failure)
}

// prove returns a claim against the burn log as it was with size burns.
func (h *attackRun) prove(burn, size protocol.BurnIndex) protocol.Claim {
	claim, err := h.replay.ProveBurn(burn, size)
	h.check(err)
	return claim
}

func (h *attackRun) finalBurns() protocol.BurnIndex {
	return protocol.BurnIndex(len(h.replay.Burns()))
}
