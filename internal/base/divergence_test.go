package base

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Three nodes on a production genesis, with the default shares. A reorg drops the deposit that
// opened a rider's account while her forced requests wait, and she sends the deposit again. Then
// one node restarts. It reads her place in the mempool from its snapshot, the others remember
// it from the reorg, and the next full block is a different one on that node.
func TestARestartedNodeMakesTheSameBlocksAsItsPeers(t *testing.T) {
	space := protocol.DefaultSpace
	quota := int(space.ForcedPerAccount)
	g := &protocol.Genesis{Params: protocol.Params{
		Sequencer: operator.Key(), BlockTime: time.Hour, Deadline: protocol.MinDeadline,
		Space: space, Depths: protocol.StandardDepths,
		Fees: protocol.Fees{Account: bob.Key(), Flat: 1, Opening: 100, GapBond: 100},
	}}
	crowd := make([]protocol.Signer, int(space.Forced)/quota) // just enough to fill the lane
	for i := range crowd {
		crowd[i] = protocol.NewSigner([32]byte{9, byte(i), byte(i >> 8)})
		g.Keys = append(g.Keys, crowd[i].Key())
		g.BaseBalances = append(g.BaseBalances, funds)
		g.Balances = append(g.Balances, funds)
	}
	n := startChain(t, index(t, g), 3, 64<<10)
	forced := func(count int, senders ...protocol.Signer) (txs [][]byte) {
		for _, from := range senders {
			for range count {
				txs = append(txs, n.request(protocol.KindBurn, from, from, 1))
			}
		}
		return txs
	}
	post := func(txs ...[]byte) {
		for _, result := range n.base.Post(n.ctx, txs...) {
			n.check(result.Err)
		}
	}

	n.mine(forced(1, crowd...)...) // everyone has used the lane before
	deposit := n.request(protocol.KindDeposit, crowd[0], stranger, 1000)
	n.mine(deposit)
	post(forced(2*quota, stranger)...)
	must(n.base.Reorg(n.ctx, client.Reorg{Depth: 1, Orphans: client.OrphansDrop}))(t)
	n.mine(deposit)
	post(forced(quota, crowd...)...) // which is also enough log for a snapshot

	const restarted = 2
	n.eventually("a snapshot", func() bool { return len(n.files(restarted, "raft-snapshot-*")) > 0 })
	time.Sleep(time.Second)
	n.stop(restarted)
	n.start(restarted)
	n.eventually("the node is back", func() bool { node := n.describe(restarted); return node != nil && node.NotReady == "" })

	full := n.tip().Height + 1
	n.reach(full + protocol.MinDeadline + protocol.FinalityDepth + 1) // the last call processes the queue
	var blocks, tips [3]protocol.Header
	for i := range blocks {
		blocks[i] = must(n.only(i).Header(n.ctx, full))(t)
		_, tip, err := n.only(i).Chain(n.ctx)
		n.check(err)
		tips[i] = tip
		t.Logf("node %d says %q: final block %d is %.8v, and the final burn root %.8v",
			i, n.describe(i).NotReady, full, blocks[i].Hash().String(), tip.Settled.BurnRoot.String())
	}
	if blocks[restarted] != blocks[0] || tips[restarted].Settled != tips[0].Settled {
		t.Error("P4, P6, P8: the node that restarted has another final block, and other final roots, than its peers")
	}
}
