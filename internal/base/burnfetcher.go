package base

import (
	"context"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// burnsPerSync keeps a large sync from holding up a log on the same disk, and spares
	// a quiet chain any but those of its snapshots.
	burnsPerSync = 2048
	// burnFetchTimeout is how long peers have to send a page, before the archive is tried.
	burnFetchTimeout = 5 * time.Second
	// rebuildPeriod is how long the archive is executed, before peers are tried again.
	rebuildPeriod = 30 * time.Second
	// maxRejected is when peers are no longer asked. The first time, the fault may have been in this node's own files.
	maxRejected = 3
	// burnsPerFetch is how many burns are asked for, and then written, at once.
	burnsPerFetch = 16 << 10
)

// BurnPeers are the other base nodes. *client.Base provides it.
type BurnPeers interface {
	BurnLog(ctx context.Context, from protocol.BurnIndex, limit int) ([]protocol.Burn, error)
}

// burnFetcher closes gaps in the burn log, and syncs it. It asks peers. While none can
// help, it executes the archive from the genesis, so the last copy of the log is never lost (P5).
type burnFetcher struct {
	*machine
	peers  BurnPeers
	synced protocol.BurnIndex

	// The rollup after some block, while the archive is being executed.
	state  *rollup.State
	height protocol.Height
	// rejected counts the times that what peers sent has failed to lead to the root.
	rejected int
}

func (f *burnFetcher) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := f.maintain(); err != nil {
			return err
		}
		from, to := f.burns.gap()
		if from == to {
			f.state = nil
			f.rejected = 0
			_, _ = receive(ctx, f.burns.wake) // the loop's condition sees the end of ctx
			continue
		}
		fetched, err := f.fetch(ctx, from, to)
		if err == nil && !fetched {
			err = f.rebuild(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// maintain deals with damage, and with burns that are not synced.
func (f *burnFetcher) maintain() error {
	if err := f.burns.discardIfDamaged(); err != nil {
		return err
	}
	size := f.burns.burns.Len()
	f.synced = min(f.synced, size)
	if size < f.synced+burnsPerSync {
		return nil
	}
	f.synced = size
	return f.burns.sync()
}

// fetch asks peers for the next page of a gap. It fails only if the disk does.
func (f *burnFetcher) fetch(ctx context.Context, from, to protocol.BurnIndex) (fetched bool, err error) {
	if f.rejected == maxRejected {
		return false, nil
	}
	fetching, cancel := context.WithTimeout(checkingHashes(ctx), burnFetchTimeout)
	defer cancel()
	count := int(min(to-from, burnsPerFetch))
	burns, err := f.peers.BurnLog(fetching, from, count)
	for err == nil && len(burns) == 0 && await.Sleep(fetching, raftHeartbeat) { // the peer has yet to settle them
		burns, err = f.peers.BurnLog(fetching, from, count)
	}
	if len(burns) == 0 {
		if ctx.Err() == nil {
			f.log.Warn("cannot fetch old burns", "from", from, "to", to, "error", err)
		}
		return false, nil
	}
	err = f.burns.fill(from, burns[:min(count, len(burns))])
	if f.burns.burns.Len() <= from {
		f.rejected++
	}
	return true, err
}

// rebuild executes archived blocks for a while, and keeps their burns. It takes one
// core, and a second copy of the rollup's accounts. It fails only if the disk does.
func (f *burnFetcher) rebuild(ctx context.Context) error {
	for began := time.Now(); time.Since(began) < rebuildPeriod && ctx.Err() == nil; {
		from, to := f.burns.gap()
		if from == to {
			return nil
		}
		if f.state == nil || f.state.BurnCount() > from {
			f.log.Info("making the burn log again from the archive")
			f.state = rollup.New(f.genesis)
			f.height = 0
		}
		block := f.nextBlock()
		if block == nil {
			await.Sleep(ctx, scanPause)
			return nil
		}
		first := f.state.BurnCount()
		var burns []protocol.Burn
		f.state.OnBurn(func(burn protocol.Burn) { burns = append(burns, burn) })
		settlement.ExecuteBlock(f.state, block, settlement.CheckSignatures(parallel.Serial), nil)
		f.height++
		if err := f.burns.fill(first, burns); err != nil {
			return err
		}
		if err := f.maintain(); err != nil {
			return err
		}
	}
	return nil
}

// nextBlock returns nil if the backfiller has yet to fetch the block.
func (f *burnFetcher) nextBlock() *protocol.Block {
	fixed := f.fixedView()
	if f.height >= fixed.fixed.Height {
		return nil
	}
	block, _ := f.history.block(fixed, f.height+1)
	return block
}
