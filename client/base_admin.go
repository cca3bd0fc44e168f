package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Orphans says what becomes of the transactions in the blocks that a reorg replaces.
// The zero value is treated as OrphansRemine.
type Orphans int32

const (
	// OrphansRemine mines them again in their old order.
	OrphansRemine = Orphans(kestrelv1.Orphans_ORPHANS_REMINE)
	// OrphansShuffle mines them again in an order that Reorg.Seed decides.
	OrphansShuffle = Orphans(kestrelv1.Orphans_ORPHANS_SHUFFLE)
	// OrphansDrop forgets them.
	OrphansDrop = Orphans(kestrelv1.Orphans_ORPHANS_DROP)
)

// OrphansNamed returns the treatment that is called "shuffle" or "drop", and OrphansRemine for any other name.
func OrphansNamed(name string) Orphans {
	switch name {
	case "shuffle":
		return OrphansShuffle
	case "drop":
		return OrphansDrop
	}
	return OrphansRemine
}

// Reorg is an order to replace the newest blocks.
type Reorg struct {
	Depth, Growth protocol.Height // blocks to replace, and to add beyond the old height
	Orphans       Orphans
	Seed          uint64          // for a shuffle
	Forget        []protocol.Hash // orphans to drop in any case
	Inject        [][]byte        // transactions to mine first
}

// ReorgResult is what a reorg did.
type ReorgResult struct {
	OldTip   protocol.Header
	NewTip   protocol.Header
	Removed  []protocol.Header // oldest first
	Orphaned uint64            // transactions in the removed blocks
	Mined    uint64            // transactions in the new ones
}

// Reorg carries out an order at most once, however often it has to be sent, and
// does not wait for a node that is frozen. It needs [WithToken].
func (b *Base) Reorg(ctx context.Context, order Reorg) (ReorgResult, error) {
	var id protocol.Hash
	rand.Read(id[:])
	request := &kestrelv1.ReorgRequest{
		Id:      id.String(),
		Depth:   uint64(order.Depth),
		Growth:  uint64(order.Growth),
		Orphans: kestrelv1.Orphans(order.Orphans),
		Seed:    order.Seed,
		Inject:  order.Inject,
	}
	for _, orphan := range order.Forget {
		request.Forget = append(request.Forget, orphan.String())
	}
	response, err := hedge(ctx, b.nodes, hedgeDelay, func(ctx context.Context, stub baseStub) (*kestrelv1.ReorgResponse, error) {
		ctx, cancel := whileAnswering(ctx, stub, b.pacedSilence())
		defer cancel()
		return stub.Reorg(ctx, request)
	})
	if err != nil {
		return ReorgResult{}, err
	}
	return parseReorg(response)
}

func parseReorg(response *kestrelv1.ReorgResponse) (ReorgResult, error) {
	result := ReorgResult{Orphaned: response.GetOrphaned(), Mined: response.GetMined()}
	var err error
	result.OldTip, err = rpc.ParseHeader(response.GetOldTip())
	if err != nil {
		return ReorgResult{}, fmt.Errorf("reading the tip before the reorg: %w", err)
	}
	result.NewTip, err = rpc.ParseHeader(response.GetNewTip())
	if err != nil {
		return ReorgResult{}, fmt.Errorf("reading the tip after the reorg: %w", err)
	}
	for _, encoded := range response.GetRemoved() {
		header, err := rpc.ParseHeader(encoded)
		if err != nil {
			return ReorgResult{}, fmt.Errorf("reading a header that the reorg removed: %w", err)
		}
		result.Removed = append(result.Removed, header)
	}
	return result, nil
}

// Mine makes a development chain's next block now, if that is the one at height,
// and returns the height of the tip. It needs [WithToken].
func (b *Base) Mine(ctx context.Context, height protocol.Height) (protocol.Height, error) {
	return b.MineRun(ctx, height, height)
}

// MineRun is [Base.Mine], and goes on towards the block at last for as long as a node will in one call.
func (b *Base) MineRun(ctx context.Context, height, last protocol.Height) (protocol.Height, error) {
	request := &kestrelv1.HurryRequest{Height: uint64(height), More: uint32(min(last.Minus(height), math.MaxUint32))}
	response, err := call(withSilenceLimit(ctx, briefSilence), b.nodes, 0, baseStub.Hurry, request)
	return protocol.Height(response.GetTipHeight()), err
}
