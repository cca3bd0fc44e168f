package chain

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAChainThatCannotReplayItsOwnBlockSaysSo(t *testing.T) {
	damaged := func() *testChain {
		c := newTestChain(t, 1, shares(8))
		for c.height() < protocol.MaxReorgDepth {
			c.mine(t)
		}
		c.recent[0].Locked++
		return c
	}
	c := damaged()
	if _, err := c.Mine(0, 0, c.settled); !errors.Is(err, bridge.ErrBroken) {
		t.Errorf("fixing the damaged block gives %v", err)
	}
	c = damaged()
	if _, err := c.Reorg(&Reorg{Depth: 1}, 0, c.settled); !errors.Is(err, bridge.ErrBroken) {
		t.Errorf("a reorg above the damaged block gives %v", err)
	}
}

// displace replaces the tip with a block that a rival fills, so that its orphans find no place.
// It returns the results of all but the rival. The chain must take one transfer a block.
func (c *testChain) displace(t *testing.T, rivalAccount int, others ...*protocol.Tx) []Result {
	rival := c.send(protocol.KindTransfer, rivalAccount, 0, far)
	update, err := c.Reorg(&Reorg{Depth: 1, Inject: append([]*protocol.Tx{rival}, others...)}, 0, c.settled)
	if err != nil || !slices.Equal(update.Added[0].Txs, []*protocol.Tx{rival}) {
		t.Fatalf("the rival does not have the new block to itself: %v", err)
	}
	return slices.DeleteFunc(update.Results, func(r Result) bool { return r.ID == rival.ID })
}

func TestAnOrphanThatIsWaitingAlreadyWaitsOnce(t *testing.T) {
	c := newTestChain(t, 3, shares(1))
	tx := c.send(protocol.KindTransfer, 1, 0, far)
	c.Submit(tx)
	if results := c.displace(t, 2, tx); len(results) > 0 {
		t.Errorf("it is answered with %+v", results)
	}
	if items := c.mempool.items(); len(items) != 1 {
		t.Errorf("the mempool has %d items", len(items))
	}
}

func TestWhoeverLosesWhenAnOrphanFindsTheMempoolFullIsTold(t *testing.T) {
	const orphanAccount, rivalAccount = mempoolBlocks, mempoolBlocks + 1
	for name, c := range map[string]struct {
		filler     func(c *testChain, i int) *protocol.Tx
		orphanWins bool
	}{
		"each account has one waiting": {
			filler: func(c *testChain, i int) *protocol.Tx { return c.send(protocol.KindTransfer, i, 0, far) },
		},
		"one account has them all": {
			filler: func(c *testChain, i int) *protocol.Tx {
				return c.send(protocol.KindTransfer, 1, 0, far+protocol.Height(i))
			},
			orphanWins: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			chain := newTestChain(t, rivalAccount+1, shares(1))
			orphan := chain.send(protocol.KindTransfer, orphanAccount, 0, far)
			chain.Submit(orphan)
			chain.mine(t)
			var last *protocol.Tx
			for i := range mempoolBlocks {
				last = c.filler(chain, i)
				if result, waiting, _ := chain.Submit(last); !waiting {
					t.Fatal(result.Err)
				}
			}
			loser := orphan
			if c.orphanWins {
				loser = last
			}
			results := chain.displace(t, rivalAccount)
			if len(results) != 1 || results[0].ID != loser.ID || !errors.Is(results[0].Err, protocol.Busy) {
				t.Errorf("the results are %+v, and should turn away %v", results, loser.ID)
			}
			if chain.mempool.has(orphan.ID) != c.orphanWins || chain.Waiting() != mempoolBlocks {
				t.Errorf("%d are waiting, the orphan among them: %v", chain.Waiting(), chain.mempool.has(orphan.ID))
			}
		})
	}
}

func TestTheSeedOrdersShuffledOrphansWithinABlock(t *testing.T) {
	const count = 16
	shuffle := func(seed uint64) (ids []protocol.Hash) {
		c := newTestChain(t, count, shares(count))
		for from := range count {
			c.Submit(c.send(protocol.KindPay, from, 0, far))
		}
		c.mine(t)
		order := &Reorg{Depth: 1, Orphans: Shuffle, Seed: seed}
		update, err := c.Reorg(order, 0, c.settled)
		if err != nil {
			t.Fatal(err)
		}
		txs := update.Added[0].Txs
		byRank := func(a, b *protocol.Tx) int { return cmp.Compare(order.rank(a), order.rank(b)) }
		if len(txs) != count || !slices.IsSortedFunc(txs, byRank) {
			t.Errorf("with seed %d, the block does not have all %d in the order of their ranks", seed, count)
		}
		for _, tx := range txs {
			ids = append(ids, tx.ID)
		}
		return ids
	}
	if slices.Equal(shuffle(1), shuffle(2)) {
		t.Error("two seeds give one order")
	}
}
