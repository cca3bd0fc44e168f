//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// narrowForcedLane begins the chain again with a forced lane that a small crowd can fill, and that is
// still five times what the ordinary load needs. `kestrel init` has no flag for that share.
func (w *world) narrowForcedLane() {
	file, err := deploy.Load(w.dir)
	must(err)
	genesis, err := protocol.DecodeGenesis(w.file("genesis.bin"))
	must(err)
	genesis.Params.Space.Forced = uint32(max(128, float64(w.rate)*w.blockTime.Seconds()/10))
	must(os.RemoveAll(w.dir))
	_, err = deploy.Init(w.dir, file.Layout, genesis)
	must(err)
}

// fullLane keeps the forced lane full, so that the mempool's order decides what each block holds. Meanwhile a reorg
// drops the deposit that opened one of the waiting accounts, it is sent again, and base nodes restart from a snapshot.
func (in *injection) fullLane() {
	rider := pick(in.random, in.riders)
	newcomer := in.stranger()
	deposit := in.sign("first deposit", rider, in.draft(protocol.KindDeposit, rider, newcomer.Key(), 10000))
	before := in.tip()
	if in.submit(in.random, deposit) != "" {
		return
	}
	defer in.begin("")()
	ctx, cancel := context.WithTimeout(in.living, max(30*time.Second, in.blocks(60)))
	var floods sync.WaitGroup
	defer floods.Wait()
	defer cancel()
	random := split(in.random)
	floods.Go(func() { in.flood(ctx, random, append(slices.Clone(in.crowd), newcomer)) })
	in.awaitBlocks(ctx, 8)

	reorg := &injection{world: in.world, round: in.round, random: in.random, fault: Fault{Name: "reorg"}}
	reorg.order(min(protocol.MaxReorgDepth, in.tip()-before+4), "drop")
	in.submit(in.random, deposit)

	restarted := pick(in.random, [][]*machine{in.base[:1], in.base[1:2], in.base[2:], in.base})
	old := snapshots(restarted[0])
	for slices.Equal(snapshots(restarted[0]), old) && sleep(ctx, 100*time.Millisecond) {
	}
	in.awaitBlocks(ctx, 3)
	restart := &injection{world: in.world, round: in.round, random: in.random, fault: Fault{Name: "restart of"}}
	for _, m := range restarted {
		restart.fault.Name += " " + m.name
	}
	restart.downFor(0, restarted...)
	in.target = in.base
	in.awaitBlocks(ctx, 20)
}

func snapshots(m *machine) []string {
	names, _ := filepath.Glob(filepath.Join(m.data, "raft-snapshot-*[0-9]")) // the pattern is well formed
	return names
}

// flood forces half as many payments again as the blocks have room for.
func (w *world) flood(ctx context.Context, random *rand.Rand, senders []*person) {
	each := 1 + 3*int(w.genesis.Params.Space.Forced)/2/len(senders)
	var posts sync.WaitGroup
	defer posts.Wait()
	for sleep(ctx, w.blockTime) {
		var txs [][]byte
		for _, sender := range senders {
			for range each {
				request := w.draft(protocol.KindPay, sender, pick(random, w.vendors).Key(), 1)
				request.Forced = true
				signed := w.request(w.sign("forced", sender, request))
				txs = append(txs, signed.Request.Encode(w.chain))
				w.keepRead(Read{Kind: "submit", Node: "base", ID: signed.ID, Answer: string(protocol.OutcomeUnknown)}, w.now())
			}
		}
		base := pick(random, w.bases)
		posts.Go(func() {
			briefly, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			base.Post(briefly, txs...)
		})
	}
}
