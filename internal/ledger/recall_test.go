package ledger

import (
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/chain"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The proposer looked in its index, and was then paused while the same request went through another node.
func TestACheckThatTheChainHasOutrunCountsForNothing(t *testing.T) {
	m := newLoneMachine(t)
	m.start(m.settler.run, m.history.run)
	forced := protocol.Request{Kind: protocol.KindPay, To: bob.Key(), Amount: 2 * funds, Expiry: 1000}
	forced.Sign(m.genesis.Chain, alice)
	txs := []*protocol.Tx{must(protocol.DecodeTx(m.genesis.Chain, forced.Encode(m.genesis.Chain)))(t), sampleTx(t, m.genesis.Chain)}
	_, checked := m.recall(txs)
	late := submitCommand{{txs: txs, checked: checked}}
	m.apply(late)

	m.mineTo(protocol.FinalityDepth)
	for _, o := range m.apply(late).([]outcome) {
		if o.Inclusion.Height != 1 {
			t.Errorf("while the chain remembers, the answer is %+v", o)
		}
	}
	m.mineTo(protocol.FinalityDepth + 1)
	for _, o := range m.apply(late).([]outcome) {
		expectCode(t, "once the chain has forgotten", o.Err, protocol.Unavailable)
	}
	answer := m.apply(reorgCommand{order: chain.Reorg{Depth: 1, Inject: txs}, checked: checked}).(reorgAnswer)
	if m.mineTo(protocol.FinalityDepth + 2); !answer.late || m.view.Load().tip.Queue.Length != 2 {
		t.Errorf("the order's answer is %+v, and the queue has %d entries", answer, m.view.Load().tip.Queue.Length)
	}
}

func TestAPaidClaimKeepsItsFirstAnswerAfterItsProofHasExpired(t *testing.T) {
	f := startFullLanes(t, 2000, 4096, parallel.Serial)
	f.genesis.Params.Depths.ProofLifetime = 5
	isClaim := func(tx *protocol.Tx) bool { return tx.Claim != nil }
	block := f.mine()
	for !slices.ContainsFunc(block.Txs, isClaim) {
		block = f.mine()
	}
	paid := block.Txs[slices.IndexFunc(block.Txs, isClaim)]
	for range protocol.FinalityDepth {
		f.mine()
	}
	expectCode(t, "the old proof", f.chain.Tip().CheckProof(paid.Claim), protocol.StaleProof)

	// Nothing can check a proof that is so old, so only the very same claim is believed.
	forged := must(protocol.DecodeClaim(f.genesis.Chain, paid.Encoded))(t)
	forged.Burn.Amount++
	final := f.view.Load().tip.Settled
	fresh := must(f.burns.prove(paid.Claim.Index, &final))(t)
	answers, _ := f.recall([]*protocol.Tx{paid, f.decode(fresh.Encode(f.genesis.Chain)), f.decode(forged.Encode(f.genesis.Chain))})
	for i, answer := range answers[:2] {
		if answer == nil || answer.Err != nil || answer.Inclusion.Height != block.Height {
			t.Errorf("claim %d was paid in block %d, and gets %+v", i, block.Height, answer)
		}
	}
	if answers[2] != nil {
		t.Errorf("a forgery gets %+v", answers[2])
	}
}
