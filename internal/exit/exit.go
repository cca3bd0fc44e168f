// Package exit gets all of a rider's money out of the rollup with nothing but a
// key and the base chain (P5).
//
// It keeps no state of its own. At each block it works out from the chain what
// is missing, and supplies that: a burn, a fallback batch, a claim. So a first
// run, a run after a crash, a run on another machine and a run that has just
// seen a reorg are all the same code, and none starts a wait again.
package exit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/replay"
	"github.com/kestrel-transit/kestrel/protocol"
)

// DefaultRounds bounds the burns of one run, because anyone can keep an account
// from staying empty by paying it a cent.
const DefaultRounds = 3

// Options adjust a run. The zero value is the usual one.
type Options struct {
	Rounds int  // the most burns to sign; 0 means DefaultRounds
	Replay bool // replay the chain from its genesis instead of taking a checkpoint
	Report func(Event)
}

// Result is what a run achieved. Every payout in it is out of a reorg's reach.
type Result struct {
	Key         protocol.Key    `json:"key"`
	Height      protocol.Height `json:"height"`
	Claimed     protocol.Amount `json:"claimed"`
	Payouts     []Payout        `json:"payouts"`
	BaseBalance protocol.Amount `json:"base_balance"`
	// Complete is false if money kept arriving until the rounds ran out. Left is
	// then the least that remains on the rollup.
	Complete bool            `json:"complete"`
	Left     protocol.Amount `json:"left"`
}

type run struct {
	Options
	base    light.Base
	signer  protocol.Signer
	key     protocol.Key
	params  protocol.Params
	genesis *account.Genesis
	tip     protocol.Header

	replayer *replay.Replayer // under Options.Replay
	snapshot *light.Snapshot
	holdings *holdings
	payouts  payouts

	burn   *protocol.Request // the newest exit burn, to send again if a reorg drops it
	signed int
	burned bool // this run has signed or adopted a burn
	sent   bool // something may have reached the chain
}

// Run returns once the rider's money is on the base chain for good. If ctx ends
// first, another Run carries on.
func Run(ctx context.Context, base light.Base, signer protocol.Signer, options Options) (Result, error) {
	options.Rounds = cmp.Or(options.Rounds, DefaultRounds)
	r := &run{Options: options, base: base, signer: signer, key: signer.Key(), payouts: payouts{}}
	result, err := r.run(ctx)
	if err == nil || protocol.CodeOf(err).Class() == protocol.Refused {
		return result, err
	}
	code := protocol.Unavailable
	if r.sent {
		code = protocol.OutcomeUnknown
	}
	return result, code.With("the exit is unfinished (%v); run the same command again, on any machine, and it carries on", cmp.Or(ctx.Err(), err))
}

func (r *run) run(ctx context.Context) (_ Result, err error) {
	if r.params, r.tip, err = r.base.Chain(ctx); err != nil {
		return Result{}, err
	}
	r.tell(StepFetch, "fetching the genesis from the base chain")
	if r.genesis, err = light.FetchGenesis(ctx, r.base, r.params.Chain()); err != nil {
		return Result{}, err
	}
	if err := r.look(ctx); err != nil {
		return Result{}, err
	}
	for {
		if _, r.tip, err = r.base.Chain(ctx); err != nil {
			return Result{}, err
		}
		if done, err := r.step(ctx); err != nil {
			return Result{}, err
		} else if done {
			return r.result(ctx)
		}
		if err := light.Pause(ctx, r.params.BlockTime); err != nil {
			return Result{}, err
		}
	}
}

// look takes a new snapshot, and starts afresh from it.
func (r *run) look(ctx context.Context) (err error) {
	r.snapshot, r.holdings, r.burn = nil, nil, nil // never hold two states at once
	if r.Replay {
		r.snapshot, err = r.replay(ctx)
	} else {
		r.tell(StepFetch, "fetching a checkpoint")
		r.snapshot, err = light.FetchSnapshot(ctx, r.base, r.genesis, parallel.EveryCore())
	}
	if err != nil {
		return err
	}
	r.holdings = newHoldings(r.snapshot, r.key)
	r.tell(StepFetch, "after block %d the rollup held %v for this key", r.snapshot.Height, r.holdings.balance)
	return r.findBurns(ctx)
}

// replay carries the rider's own settlement forward to the newest fixed block.
func (r *run) replay(ctx context.Context) (*light.Snapshot, error) {
	if r.replayer == nil {
		r.replayer = replay.New(r.genesis, runtime.GOMAXPROCS(0))
	}
	from, to := r.replayer.Head().Height, r.tip.Height.Minus(protocol.MaxReorgDepth)
	err := r.replayer.Run(ctx, replay.Fixed(r.base, from+1, to), func(block *protocol.Block) error {
		r.report(Event{Step: StepReplay, Text: "replaying the chain", Height: block.Height, BlocksLeft: to - block.Height, Blocks: to - from})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return light.NewSnapshot(r.replayer.Engine()), nil
}

// step does whatever the chain lacks at this tip, and reports whether all is done.
func (r *run) step(ctx context.Context) (done bool, err error) {
	if err := r.holdings.readQueue(ctx, r.base, &r.tip); err != nil {
		return false, err
	}
	burns, uncovered := r.holdings.assess()
	if len(burns) > 0 && burns[0].Height <= r.tip.Settled.Clock {
		r.tell(StepFinal, "the burn is final")
		return false, r.look(ctx)
	}
	if len(burns) > 0 {
		r.adopt(&burns[len(burns)-1])
	}
	if uncovered && (r.dropped(burns) || r.signed < r.Rounds) {
		return false, r.sendBurn(ctx, burns)
	}
	settled, err := r.snapshot.Anchor(ctx, r.base, &r.tip)
	if err != nil {
		return false, err
	}
	if err := r.claim(ctx, &settled); err != nil {
		return false, err
	}
	switch safeAt := r.payouts.safeAt(&r.tip); {
	case len(burns) > 0:
		return false, r.follow(ctx, burns)
	case settled.Height < r.snapshot.Height && r.payouts.waitFor(&settled):
		r.await(StepFinality, r.snapshot.CommittedAt(), protocol.FinalityDepth, "waiting to be final")
	case safeAt > r.tip.Height:
		r.await(StepDeepen, safeAt, protocol.MaxReorgDepth, "waiting out any reorg")
	case settled.Height < r.snapshot.Height:
		r.await(StepCheck, r.snapshot.CommittedAt(), protocol.FinalityDepth-protocol.MaxReorgDepth, "checking the checkpoint")
	case uncovered:
		return true, nil
	default:
		err := r.holdings.readBatches(ctx, r.base, &r.tip)
		return err == nil && !r.holdings.paid, err
	}
	return false, nil
}

// adopt takes a burn in the queue as this run's own, unless a newer one of its
// own has yet to be put back.
func (r *run) adopt(entry *protocol.Entry) {
	if r.burn == nil {
		r.burn, r.burned = &entry.Request, true
		r.tell(StepBurn, "carrying on with burn %v, which is in block %d", r.burn.ID(r.genesis.Chain), entry.Height)
	}
}

// dropped reports whether a reorg has taken this run's burn out of the queue.
func (r *run) dropped(queued []protocol.Entry) bool {
	for i := range queued {
		if r.burn != nil && queued[i].Request == *r.burn {
			return false
		}
	}
	return r.burn != nil
}

func (r *run) sendBurn(ctx context.Context, queued []protocol.Entry) error {
	if r.dropped(queued) {
		r.tell(StepResend, "a reorg dropped the burn; sending it again")
	} else {
		if r.burned {
			r.tell(StepRound, "there is money that no earlier burn covers; burning that too")
		}
		r.burn = &protocol.Request{
			Kind: protocol.KindBurn, To: r.key, Amount: protocol.Everything,
			Nonce: exitNonce(r.holdings.nextNonce, queued), Expiry: r.tip.Height + protocol.DefaultLifetime,
		}
		r.burn.Sign(r.genesis.Chain, r.signer)
		r.signed, r.burned = r.signed+1, true
	}
	r.sent = true
	result := r.base.Submit(ctx, r.burn.Encode(r.genesis.Chain))[0]
	if errors.Is(result.Err, protocol.UnknownAccount) {
		return nil // a reorg has just taken the deposit that opened the account
	}
	if result.Err == nil {
		r.report(Event{
			Step: StepBurn, Height: result.Height, ID: result.ID,
			Text: fmt.Sprintf("forced a burn of everything: %v is in block %d", result.ID, result.Height),
		})
	}
	return result.Err
}

// follow posts the fallback for any burn that is overdue, and says what the
// oldest is waiting for.
func (r *run) follow(ctx context.Context, burns []protocol.Entry) error {
	var due protocol.Height
	for i := range burns {
		if height := burns[i].Height; height > r.tip.Inbox.Clock && height <= r.params.Overdue(r.tip.Height+1) {
			due = height
		}
	}
	if due != 0 {
		return r.postFallback(ctx, due)
	}
	height := burns[0].Height
	if height > r.tip.Inbox.Clock {
		overdue := r.params.OverdueAt(height)
		r.await(StepQueue, overdue, overdue-height, "waiting in the queue")
		return nil
	}
	processed, err := r.holdings.processedAt(ctx, r.base, &r.tip, height)
	if err == nil {
		r.await(StepFinality, processed+protocol.FinalityDepth, protocol.FinalityDepth, "waiting to be final")
	}
	return err
}

func (r *run) postFallback(ctx context.Context, clock protocol.Height) error {
	r.sent = true
	result := r.base.Submit(ctx, protocol.NewFallback(r.genesis.Chain, clock).Encoded)[0]
	switch code := protocol.CodeOf(result.Err); code {
	case "":
		r.tell(StepFallback, "the burn was overdue, so a fallback batch was posted, in block %d", result.Height)
	case protocol.NothingToProcess, protocol.NotOverdue: // somebody was quicker, or a reorg moved the burn
	default:
		return result.Err
	}
	return nil
}

func (r *run) result(ctx context.Context) (Result, error) {
	accounts, err := r.base.Accounts(ctx, r.key)
	if err != nil {
		return Result{}, err
	}
	_, uncovered := r.holdings.assess()
	result := Result{
		Key: r.key, Height: r.tip.Height, Payouts: r.payouts.sorted(), BaseBalance: accounts[0].Balance,
		Complete: !uncovered, Left: r.holdings.certain(),
	}
	for _, payout := range result.Payouts {
		result.Claimed += payout.Amount
	}
	return result, nil
}
