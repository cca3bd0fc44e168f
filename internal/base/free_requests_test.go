package base

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/api"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// keptBytes returns what a stopped node keeps for ever: all but Raft's files, and the second links by which its snapshots pin the archive's.
func keptBytes(n *network) (total int64) {
	n.check(filepath.WalkDir(n.configs[0].Dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == store.PinsDir {
			return filepath.SkipDir
		}
		if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), "raft") {
			total += must(entry.Info())(n).Size()
		}
		return err
	}))
	return total
}

// advanceAll has the operator process the whole queue, and waits until that has been executed.
func advanceAll(n *network) {
	queued := n.tip()
	n.reach(queued.Height + protocol.FinalityDepth)
	builder := protocol.NewBatchBuilder(0)
	builder.Add(new(protocol.Advance(queued.Height)))
	n.mine(builder.Seal(n.genesis.Chain, operator, queued.Inbox.Batch, queued.Queue).Encoded)
	n.reach(n.tip().Height + protocol.FinalityDepth)
}

// A stranger with no key, no account and no money copies each block's fares into the forced lane.
// They could only fail, and every base node would keep them for ever.
func TestCopiesOfPostedFaresDoNotFillTheDiskForNothing(t *testing.T) {
	const riders, blocks = 2048, 3
	share := int(protocol.DefaultSpace.Forced)
	g := productionGenesis(t, time.Hour).Genesis
	var signers []protocol.Signer
	for i := range riders {
		signers = append(signers, unlistedSigner(i))
		g.Keys = append(g.Keys, signers[i].Key())
		g.Balances = append(g.Balances, funds)
		g.BaseBalances = append(g.BaseBalances, 0)
	}
	genesis := index(t, g)
	var batches [blocks]*protocol.Tx
	var copies [blocks][][]byte
	var parent protocol.BatchRef
	for b := range batches {
		builder := protocol.NewBatchBuilder(0)
		for i := b * share; i < (b+1)*share; i++ {
			r := protocol.Request{Kind: protocol.KindPay, To: bob.Key(), Amount: 2_75, Nonce: protocol.Nonce(i / riders), Expiry: protocol.DefaultLifetime}
			r.Sign(genesis.Chain, signers[i%riders])
			builder.Add(&protocol.Op{
				Kind: r.Kind, From: protocol.AccountIndex(2 + i%riders), To: 1, Amount: r.Amount, Nonce: r.Nonce, Expiry: r.Expiry, Signature: r.Signature,
			})
			copies[b] = append(copies[b], r.Encode(genesis.Chain)) // all of it is in the batch and the genesis
		}
		batches[b] = builder.Seal(genesis.Chain, operator, parent, protocol.QueueMark{})
		parent = batches[b].BatchRef()
	}

	run := func(copying bool) (queued protocol.QueueIndex, kept int64) {
		n := startChain(t, genesis, 1, 0)
		for b, batch := range batches {
			n.mine(batch.Encoded)
			if copying {
				for page := range slices.Chunk(copies[b], api.MaxTxsPerCall) {
					offerAll(n, page...)
				}
			}
		}
		queued = n.reach(n.tip().Height + 1).Queue.Length
		advanceAll(n)
		n.stop(0)
		return queued, keptBytes(n)
	}
	_, honest := run(false)
	queued, attacked := run(true)
	if queued > 0 {
		each := float64(attacked-honest) / float64(queued)
		perSecond := each * float64(share) / protocol.DefaultBlockTime.Seconds()
		t.Errorf("%d copies were queued in %d blocks, and take %.0f bytes each, where a fare takes %.0f: that is %.1f MB a second, or %.0f GB a day",
			queued, blocks, each, float64(honest)/float64(blocks*share), perSecond/1e6, perSecond*86400/1e9)
	}
}

// P9: nothing that she signed before voids an exit, and its claim is paid within ⌈N / share of claims⌉ + 1
// blocks. She asks to withdraw everything, the operator ignores her, and she exits. The operator
// runs her withdrawal just ahead of the exit, after dust burns of its own, which it then claims.
func TestAHeldBackWithdrawalDoesNotPutAnExitBehindDust(t *testing.T) {
	const share, dust = 8, 800 // the operator ties up 8.00, and gets it back
	g := productionGenesis(t, time.Hour).Genesis
	g.Params.Space.Exits = share / 2
	g.Params.Space.Claims = share
	n := startChain(t, index(t, g), 1, 0)
	asOp := func(from protocol.AccountIndex, r protocol.Request) *protocol.Op {
		return &protocol.Op{Kind: r.Kind, From: from, Recipient: r.To, Amount: r.Amount, Nonce: r.Nonce, Expiry: r.Expiry, Signature: r.Signature}
	}
	withdrawal := n.sign(protocol.KindBurn, alice, alice, protocol.Everything)
	exit := protocol.NewExit(n.genesis.Chain, alice, n.reach(1).Height)
	queuedAt := n.mine(exit.Encode(n.genesis.Chain))[0].Height
	queue := n.reach(queuedAt + protocol.FinalityDepth).Queue

	builder := protocol.NewBatchBuilder(0)
	for range dust {
		builder.Add(asOp(1, n.sign(protocol.KindBurn, bob, bob, 1))) // bob is the operator's
	}
	builder.Add(asOp(0, withdrawal))
	builder.Add(new(protocol.Advance(queuedAt)))
	posted := n.mine(builder.Seal(n.genesis.Chain, operator, protocol.BatchRef{}, queue).Encoded)[0].Height
	final := n.reach(posted + protocol.FinalityDepth).Height

	var flood [][]byte
	for from := protocol.BurnIndex(0); len(flood) < dust; {
		page := must(n.base.Burns(n.ctx, bob.Key(), from, api.MaxBurnsPage))(t)
		for _, burn := range page.Burns {
			flood = append(flood, burn.Claim.Encode(n.genesis.Chain))
		}
		from = page.Next
	}
	hers := must(n.base.Burns(n.ctx, alice.Key(), 0, 0))(t).Burns[0].Claim
	for blocks := 1; ; blocks++ {
		offerAll(n, hers.Encode(n.genesis.Chain))
		offerAll(n, flood[:min(share, len(flood))]...)
		flood = flood[min(share, len(flood)):]
		n.reach(final + protocol.Height(blocks))
		if must(n.base.Payouts(n.ctx, hers.Index()))(t)[0] == 0 {
			continue
		}
		if bound := (len(g.Balances)+share-1)/share + 1; blocks > bound {
			t.Errorf("her exit found the account empty: %t; her %v was paid after %d blocks, and the bound is %d", !hers.Burn.Exit, hers.Burn.Amount, blocks, bound)
		}
		return
	}
}

// offerAll sends transactions once, whatever the answer.
func offerAll(n *network, txs ...[]byte) {
	must(n.stub(0).Submit(n.ctx, &kestrelv1.SubmitRequest{Transactions: txs, NoWait: true}))(n)
}
