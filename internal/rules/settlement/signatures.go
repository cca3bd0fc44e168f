package settlement

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/protocol"
)

// GroupSize is the most signatures of a batch that are verified together, which is all of an honest sequencer's. It is
// larger than a gateway's groups, and cheaper: only the sequencer can put
// a forgery here, and so spoil a group.
const GroupSize = 6400

// oneByOneSize takes its place where signatures are verified singly. That is slow, and no job can be interrupted (journal/bugs/N382).
const oneByOneSize = GroupSize / 4

// SignatureVerifier says which payments and burns of a sequencer batch are forged, with one
// element for each, or nil for none. The keys behind a batch's indexes were
// fixed before it could be posted, so its verdict holds on every fork and may
// be remembered by the batch's ID.
type SignatureVerifier func(state *rollup.State, batch *protocol.Tx) (forged []bool)

// CheckSignatures returns the SignatureVerifier that verifies every signature.
func CheckSignatures(run parallel.Runner) SignatureVerifier {
	return func(state *rollup.State, batch *protocol.Tx) []bool {
		return FindForgeries(run, state.Keys(), []*protocol.Tx{batch})[0]
	}
}

// CheckAhead verifies all the batches among a block's transactions, and returns a
// SignatureVerifier that has the verdicts ready. That keeps more cores busy than one batch can,
// and need not wait for the blocks before. The keys may be those of any state from
// FinalityDepth blocks before onwards, since no batch can use an account sooner.
func CheckAhead(run parallel.Runner, keys rollup.Keys, txs []*protocol.Tx) SignatureVerifier {
	var batches []*protocol.Tx
	for _, tx := range txs {
		if tx.Batch != nil {
			batches = append(batches, tx)
		}
	}
	verdicts := FindForgeries(run, keys, batches)
	return func(state *rollup.State, batch *protocol.Tx) []bool {
		if i := slices.Index(batches, batch); i >= 0 {
			return verdicts[i]
		}
		return CheckSignatures(run)(state, batch)
	}
}

// FindForgeries returns a verdict for each batch, as a SignatureVerifier would.
func FindForgeries(run parallel.Runner, keys rollup.Keys, batches []*protocol.Tx) [][]bool {
	return findForgeries(run, keys, batches, false)
}

// FindLikelyForgeries gives the same verdicts, at less cost if most groups hold a forgery.
// Trying a group as a whole is then wasted.
func FindLikelyForgeries(run parallel.Runner, keys rollup.Keys, batches []*protocol.Tx) [][]bool {
	return findForgeries(run, keys, batches, true)
}

func findForgeries(run parallel.Runner, keys rollup.Keys, batches []*protocol.Tx, oneByOne bool) [][]bool {
	verdicts := make([][]bool, len(batches))
	cuts := make([][]group, len(batches))
	most := GroupSize
	if oneByOne {
		most = oneByOneSize
	}
	run(len(batches), func(i int) {
		verdicts[i] = make([]bool, batches[i].Batch.Shape.Requests)
		cuts[i] = cut(batches[i].Batch.Ops, verdicts[i], most)
	})
	groups := slices.Concat(cuts...)
	run(len(groups), func(i int) { groups[i].verify(&keys, oneByOne) })
	return verdicts
}

// group is operations that are verified together, and their part of the verdict.
type group struct {
	ops    protocol.Ops
	forged []bool
}

// cut makes as few groups as it can, all of about one size.
func cut(ops protocol.Ops, forged []bool, most int) (groups []group) {
	if len(forged) <= most {
		return []group{{ops: ops, forged: forged}}
	}
	count := (len(forged) + most - 1) / most
	size := (len(forged) + count - 1) / count
	start := 0
	requests := 0
	for offset, op := range ops.All() {
		if op.Kind == protocol.KindAdvance {
			continue
		}
		if requests == size {
			groups = append(groups, group{ops: ops[start:offset], forged: forged[:size]})
			start = offset
			requests = 0
			forged = forged[size:]
		}
		requests++
	}
	return append(groups, group{ops: ops[start:], forged: forged})
}

func (g group) verify(keys *rollup.Keys, oneByOne bool) {
	var verifier protocol.Verifier
	var request protocol.Request
	var draws []int // their places in the verdict. They have no signature, and are not forged
	place := 0
	inChunks(g.ops, func(chunk []protocol.Op) {
		for i := range chunk {
			keys.Prefetch(chunk, i)
			switch op := &chunk[i]; {
			case op.Kind == protocol.KindAdvance:
				continue
			case op.Mode == protocol.Draw:
				draws = append(draws, place)
			default:
				keys.Fill(&request, op)
				verifier.AddRequest(keys.Chain, &request)
			}
			place++
		}
	})
	verify := verifier.Verify
	if oneByOne {
		verify = verifier.VerifyEach
	}
	valid := verify()
	for i := range place {
		if len(draws) > 0 && draws[0] == i {
			draws = draws[1:]
			continue
		}
		g.forged[i] = !valid[0]
		valid = valid[1:]
	}
}
