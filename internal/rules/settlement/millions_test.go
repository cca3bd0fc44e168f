package settlement_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/merkle"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// It takes so many for pages to be packed, and for the tree to drop a level as it grows.
func TestMillionsOfDepositsLeaveTheRootOfAPlainTree(t *testing.T) {
	if testing.Short() {
		t.Skip("it opens over eight million accounts")
	}
	const perBlock, blocks, deposit, fare = 1<<19 + 77, 17, 1000, 1
	random := rand.New(rand.NewPCG(6, 51))
	engine := settlement.NewEngine(settlement.Genesis(scenario.Genesis(scenario.WithVersion5(1))), parallel.EveryCore())
	first := engine.State.Accounts()
	supply := engine.Commit().Supply
	newest := engine.State.Clone()
	paid := map[int]protocol.Amount{} // by each account, and all to the first
	for height := protocol.Height(1); height <= blocks; height++ {
		entries := make([]protocol.Entry, perBlock)
		for i := range entries {
			to := countryKey(int(height-1)*perBlock + i)
			entries[i] = protocol.Entry{Height: height, Request: protocol.Request{Kind: protocol.KindDeposit, To: to, Amount: deposit}}
		}
		ops := make([]protocol.Op, 20_000)
		for i := range ops {
			from := first + int(height)*perBlock - 1 - random.IntN(min(int(height)*perBlock, 1<<(10+random.IntN(14))))
			ops[i] = countryFare(protocol.AccountIndex(from), 0, protocol.NewOrder(100+height, uint32(i)))
			ops[i].Amount = fare
			paid[from] += fare
		}
		both := []*rollup.State{newest, engine.State}
		parallel.EveryCore()(len(both), func(n int) {
			both[n].Enqueue(entries)
			both[n].Advance(height, nil)
			for i := range ops {
				if receipt := both[n].Run(&ops[i]); receipt.Failure != "" {
					t.Errorf("a fare fails with %q", receipt.Failure)
					return
				}
			}
		})
		supply += perBlock * deposit
		if settled, err := engine.Settle(&protocol.Block{Header: protocol.Header{Height: height}}, nil, nil); err != nil || settled.Supply != supply {
			t.Fatalf("after block %d there is %d, not %d: %v", height, settled.Supply, supply, err)
		}
		newest.Follow(math.MaxInt, parallel.EveryCore())
	}
	settled := engine.Commit()
	plain := merkle.Tree{Unstored: 1}
	plain.Update(newest.Accounts(), nil, func(i int) protocol.Hash {
		leaf := protocol.AccountLeaf{Key: countryKey(i - first), Balance: deposit - paid[i], GapsHash: newest.Nonces(protocol.AccountIndex(i)).GapsHash()}
		if i < first {
			leaf = newest.Leaf(protocol.AccountIndex(i))
		}
		return leaf.Hash()
	}, parallel.EveryCore())
	if root := plain.Root(first + blocks*perBlock); root != settled.StateRoot {
		t.Fatalf("the root is %v, not %v", settled.StateRoot, root)
	}
	for _, i := range []int{0, 6_000_001, blocks*perBlock - 9, blocks*perBlock - 1} {
		leaf, proof, err := engine.ProveAccount(new(countryKey(i)))
		if err != nil || leaf.Verify(proof, &settled) != nil || leaf.Balance != deposit-paid[first+i] {
			t.Errorf("account %d has no proof of its balance: %+v, %v", i, leaf, err)
		}
	}
}
