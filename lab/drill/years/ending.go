package years

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// end audits the whole cluster, and then takes away all but the base nodes' own disks.
func (w *world) end(t *traffic) {
	w.step("letting everything become final", t.drain)
	w.step("comparing every root and balance", func() {
		for _, node := range w.net.Nodes() {
			w.awaitWhole(node, t.height)
		}
		t.compareBooks()
	})
	w.step("destroying the operator and the followers", func() {
		w.do("wipe", "operator")
		w.do("wipe", deploy.Follower)
	})
	w.step("replaying the chain from its archives", func() {
		var replayed struct{ Height protocol.Height }
		w.check("reading the replay's report", json.Unmarshal(w.kestrel("replay"), &replayed))
		w.report.Replayed = replayed.Height
	})
	w.step("destroying the archives", w.loseArchives)
	w.step("the exit of a rider who has not been seen since block 0", func() {
		t.exit()
		w.report.Sleeper = w.baseBalances(sleeper + 1)[sleeper]
	})
	w.step("claiming the oldest burn", func() {
		t.claim(firstOut)
		t.advance(protocol.FinalityDepth)
		w.report.FirstOut = w.baseBalances(firstOut + 1)[firstOut]
	})
}

// drain mines until every request is final, and the vendor has been paid.
func (t *traffic) drain() {
	t.await("every request to take effect, and every claim", func(context.Context) bool {
		t.claim(firstVendor)
		t.advance(strideBlocks)
		return t.witness.waiting() == 0 && t.baseBalances(firstVendor + 1)[firstVendor] >= t.onBase[firstVendor]
	})
	t.advance(protocol.FinalityDepth)
}

// baseBalances returns those of the first accounts.
func (w *world) baseBalances(count int) []protocol.Amount {
	ctx, cancel := w.patiently()
	defer cancel()
	accounts, err := w.base.Accounts(ctx, w.witness.genesis.Keys[:count]...)
	w.check("reading the base chain's balances", err)
	balances := make([]protocol.Amount, count)
	for i := range accounts {
		balances[i] = accounts[i].Balance
	}
	return balances
}

func (t *traffic) compareBooks() {
	ctx, cancel := t.patiently()
	defer cancel()
	t.compare("the base chain", t.onBase, t.baseBalances(len(t.people)))
	for _, follower := range t.followers.Each() {
		var balances []protocol.Amount
		err := follower.ListAccounts(ctx, func(_ protocol.Key, balance protocol.Amount) { balances = append(balances, balance) })
		t.check("reading a follower's balances", err)
		t.compare("a follower", append(slices.Clip(t.rollup), deploy.DevelopmentFloat), balances)

		claims, err := follower.Claims(ctx, t.firstBurn)
		t.check("asking a follower for the oldest burn", err)
		if err == nil && (claims[0].Err != nil || claims[0].Claimed || claims[0].Burn.Amount != FirstBurn) {
			t.fail("P5: a follower says of the oldest burn: %+v", claims[0])
		}
	}
}

func (t *traffic) compare(who string, want, got []protocol.Amount) {
	if slices.Equal(want, got) {
		t.report.Balances += len(got)
	} else {
		t.fail("P1: the balances of %s are not those that the requests add up to", who)
	}
}

func (w *world) loseArchives() {
	ctx, cancel := w.patiently()
	defer cancel()
	for _, dir := range w.archives {
		segments, err := filepath.Glob(filepath.Join(dir, "*.blocks"))
		w.report.Segments = len(segments)
		lost := dir + ".lost" // first, since a node may be writing in it
		w.check("destroying an archive", errors.Join(err, os.Rename(dir, lost), os.RemoveAll(lost)))
	}
	var err error
	for height := protocol.Height(1); height < archive.SegmentBlocks && err == nil; height++ { // nodes still hold the few that they last read back
		_, err = w.base.Block(ctx, height)
	}
	if !errors.Is(err, protocol.Pruned) {
		w.fail("with no archive, the answer for an old block is %v, and not that it is pruned", err)
	}
	if _, err := w.base.Receipts(ctx, 0); !errors.Is(err, protocol.Pruned) {
		w.fail("the answer for the first receipt is %v, and not that it is pruned", err)
	}
}

// exit runs `kestrel exit` with nothing but the sleeper's key, and mines until that ends.
func (t *traffic) exit() {
	key := filepath.Join(t.Dir, "sleeper.key")
	t.check("writing the rider's key", os.WriteFile(key, []byte(seedOf(sleeper).String()), 0o600))
	leaving, left := context.WithCancel(t.ctx)
	var command sync.WaitGroup
	defer command.Wait()
	command.Go(func() {
		defer left()
		t.kestrel("exit", key, "--wallet", filepath.Join(t.Dir, "wallet"))
	})
	for await.Sleep(leaving, pollInterval) {
		t.advance(strideBlocks)
	}
}
