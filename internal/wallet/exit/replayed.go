package exit

import (
	"context"
	"fmt"
	"runtime"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/replay"
	"github.com/kestrel-transit/kestrel/protocol"
)

// replayed is a base chain whose proofs are not asked for, but built from the posted
// data alone (P5). It downloads and checks every block, once, and only when a proof is needed.
type replayed struct {
	light.Base
	key    protocol.Key
	report func(Event)

	replayer *replay.Replayer     // nil until then
	burns    []protocol.BurnIndex // those that pay the key
	searched protocol.BurnIndex   // how many have been looked at
}

// catchUp replays as far as the newest block that no reorg can reach.
func (b *replayed) catchUp(ctx context.Context) (tip protocol.Header, err error) {
	params, tip, err := b.Chain(ctx)
	if err != nil {
		return tip, fmt.Errorf("asking for the tip: %w", err)
	}
	if b.replayer == nil {
		b.report(Event{Step: StepFetch, Text: "fetching the genesis from the base chain", Height: tip.Height})
		genesis, err := light.FetchGenesis(ctx, b.Base, params.Chain())
		if err != nil {
			return tip, fmt.Errorf("fetching the genesis: %w", err)
		}
		b.replayer = replay.New(genesis, runtime.GOMAXPROCS(0))
		b.replayer.Engine().KeepBurns()
	}
	from := b.replayer.Head().Height
	to := tip.Height.Minus(protocol.MaxReorgDepth)
	err = b.replayer.Run(ctx, replay.Fixed(b.Base, from+1, to), func(block *protocol.Block) error {
		if to-from > protocol.MaxReorgDepth { // a few blocks are not worth a word
			b.report(Event{Step: StepReplay, Text: "replaying the chain", Height: block.Height, BlocksLeft: to - block.Height, Blocks: to - from})
		}
		return nil
	})
	if err != nil {
		return tip, fmt.Errorf("replaying the chain: %w", err)
	}
	log := b.replayer.Engine().Burns()
	for ; int(b.searched) < len(log); b.searched++ {
		if log[b.searched].Recipient == b.key {
			b.burns = append(b.burns, b.searched)
		}
	}
	return tip, nil
}

// prove returns the wanted burns that are final at tip and not paid for good.
func (b *replayed) prove(ctx context.Context, tip *protocol.Header, wanted func(*protocol.Burn) bool) ([]client.FinalBurn, error) {
	engine := b.replayer.Engine()
	var indexes []protocol.BurnIndex
	for _, index := range b.burns {
		if index < tip.Settled.Burns && wanted(&engine.Burns()[index]) {
			indexes = append(indexes, index)
		}
	}
	heights, err := b.Payouts(ctx, indexes...)
	if err != nil {
		return nil, fmt.Errorf("asking which burns are paid: %w", err)
	}
	var burns []client.FinalBurn
	for i, index := range indexes {
		if isSafe(heights[i], tip) {
			continue
		}
		claim, err := engine.ProveBurn(index, tip.Settled.Burns)
		if err != nil {
			return nil, err
		}
		burns = append(burns, client.FinalBurn{Claim: claim, Paid: heights[i]})
	}
	return burns, nil
}

// Exit takes the turn and the heights from a base node, and proves the burns itself.
func (b *replayed) Exit(ctx context.Context, key protocol.Key) (client.ExitStatus, error) {
	status, err := b.Base.Exit(ctx, key)
	status.Burns = nil
	if err != nil || status.LastExit == 0 { // nothing is downloaded before the exit is sent
		return status, err // as it is: it stands in for Base.Exit, whose caller says what was asked
	}
	if _, err := b.catchUp(ctx); err != nil {
		return status, err
	}
	status.Burns, err = b.prove(ctx, &status.Tip, func(burn *protocol.Burn) bool { return burn.Exit })
	return status, err
}

// Burns returns them all at once, since it has them at hand.
func (b *replayed) Burns(ctx context.Context, _ protocol.Key, _ protocol.BurnIndex, _ int) (client.BurnPage, error) {
	tip, err := b.catchUp(ctx)
	if err != nil {
		return client.BurnPage{}, err
	}
	burns, err := b.prove(ctx, &tip, func(*protocol.Burn) bool { return true })
	return client.BurnPage{Tip: tip, Burns: burns}, err
}

// RollupAccount answers from the replayed state.
func (b *replayed) RollupAccount(ctx context.Context, key protocol.Key) (client.RollupAccount, error) {
	if _, err := b.catchUp(ctx); err != nil {
		return client.RollupAccount{}, err
	}
	state := b.replayer.Posted()
	leaf, proof, err := b.replayer.Engine().ProveAccount(&key)
	return client.RollupAccount{Height: state.Height, Clock: state.Clock, StateRoot: state.StateRoot, Open: err == nil, Leaf: leaf, Proof: proof}, nil
}
