// Package basetest is the base chain in memory, for tests. [Chain] runs the real rules
// and settlement, and [Base] puts a client's methods in front of it. A block is made
// only when a test asks for one, so it sees the same heights on every run.
package basetest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Base has the methods of [client.Base] that a rider needs. Its reads may be
// called from any goroutine, and all else from one at a time.
type Base struct {
	Params protocol.Params
	ID     protocol.Hash

	t         testing.TB
	genesis   *protocol.Genesis
	sequencer protocol.Signer

	mu    sync.Mutex
	chain *Chain
	paid  map[protocol.BurnIndex]protocol.Height // in fixed blocks
	nonce protocol.Nonce
}

// New starts a chain with the shortest deadline and the given accounts. It has version 5 if
// the genesis has been through [protocol.Genesis.StartOnVersion5].
func New(t testing.TB, genesis *protocol.Genesis) *Base {
	b := &Base{
		t:         t,
		genesis:   genesis,
		paid:      map[protocol.BurnIndex]protocol.Height{},
		sequencer: protocol.NewSigner([32]byte{1}),
	}
	params := &genesis.Params
	params.Sequencer = b.sequencer.Key()
	params.BlockTime = time.Millisecond
	params.Deadline = protocol.MinDeadline
	params.Space = protocol.DefaultSpace
	params.Depths = protocol.StandardDepths
	if genesis.Version5 {
		genesis.Owner = cmp.Or(genesis.Owner, devkeys.Cold().Key())
	}
	genesis.Seal()
	indexed, err := account.IndexGenesis(genesis)
	b.must(err)
	b.Params = *params
	b.ID = indexed.Chain
	b.chain = NewChain(indexed, parallel.Workers(8))
	return b
}

// Signer returns a well-known key, or for any other name, one that no genesis has.
func Signer(name string) protocol.Signer {
	if signer, known := devkeys.Named(name); known {
		return signer
	}
	var seed [32]byte
	copy(seed[:], name)
	return protocol.NewSigner(seed)
}

func (b *Base) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// Tip returns the latest header.
func (b *Base) Tip() protocol.Header {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.chain.Tip()
}

// Mine makes blocks, and returns the results of the last.
func (b *Base) Mine(blocks protocol.Height) (results []chain.Result) {
	for range blocks {
		results = b.update(func() (chain.Update, error) { return b.chain.Mine(0) })
	}
	return results
}

// Reorg replaces blocks.
func (b *Base) Reorg(order chain.Reorg) {
	b.update(func() (chain.Update, error) { return b.chain.Reorg(order) })
}

func (b *Base) update(command func() (chain.Update, error)) []chain.Result {
	b.mu.Lock()
	defer b.mu.Unlock()
	update, err := command()
	b.must(err)
	for _, block := range update.Fixed {
		for _, claim := range chain.DigestOf(block).Claims {
			b.paid[claim.Burn] = block.Height
		}
	}
	return update.Results
}

// Sign returns a request between two named keys, with a nonce that it has not used before.
func (b *Base) Sign(kind protocol.Kind, from, to string, amount protocol.Amount) *protocol.Request {
	request := &protocol.Request{
		Kind:   kind,
		To:     Signer(to).Key(),
		Amount: amount,
		Nonce:  b.nonce,
		Expiry: protocol.DefaultLifetime,
	}
	b.nonce++
	request.Sign(b.ID, Signer(from))
	return request
}

// Send mines a request, which must be accepted.
func (b *Base) Send(request *protocol.Request) client.Result {
	b.t.Helper()
	result := b.Submit(b.t.Context(), request.Encode(b.ID))[0]
	b.must(result.Err)
	return result
}

// Op returns a payment or burn as the sequencer posts it. Its accounts must have
// been credited in a block that is fixed.
func (b *Base) Op(r *protocol.Request) protocol.Op {
	op := r.Op()
	op.From, _ = b.chain.Engine.State.Find(&r.From)
	if r.Kind == protocol.KindPay {
		op.To, _ = b.chain.Engine.State.Find(&r.To)
	}
	return op
}

// PostBatch mines a sequencer batch that takes every eligible entry, and then ops.
func (b *Base) PostBatch(ops ...protocol.Op) {
	b.t.Helper()
	tip := b.Tip()
	eligible, err := b.Header(b.t.Context(), b.Params.Eligible(tip.Height+1))
	b.must(err)
	builder := protocol.NewBatchBuilder(0)
	for _, op := range slices.Insert(ops, 0, protocol.Advance(eligible.Height)) {
		builder.Add(&op)
	}
	b.must(b.Submit(b.t.Context(), builder.Seal(b.ID, b.sequencer, tip.Inbox.Batch, eligible.Queue).Encoded)[0].Err)
}

// Submit mines one block with the transactions, if any of them has to wait for one.
func (b *Base) Submit(_ context.Context, txs ...[]byte) []client.Result {
	results := make([]client.Result, len(txs))
	record := func(i int, r chain.Result) {
		results[i] = client.Result{ID: r.ID, Inclusion: client.Inclusion(r.Inclusion), Err: r.Err}
	}
	waiting := map[protocol.Hash]int{}
	for i, encoded := range txs {
		tx, err := protocol.DecodeTx(b.ID, encoded)
		b.must(err)
		if result, waits, _ := b.chain.Rules.Submit(tx); waits {
			waiting[tx.ID] = i
		} else {
			record(i, result)
		}
	}
	if len(waiting) > 0 {
		for _, result := range b.Mine(1) {
			if i, ours := waiting[result.ID]; ours {
				record(i, result)
			}
		}
	}
	return results
}

// Chain returns the rules and the tip.
func (b *Base) Chain(ctx context.Context) (protocol.Params, protocol.Header, error) {
	return b.Params, b.Tip(), ctx.Err()
}

// State is Chain with the mandates.
func (b *Base) State(ctx context.Context) (client.ChainState, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tip := b.chain.Rules.Tip()
	return client.ChainState{
		Params:       b.Params,
		Tip:          tip.Head(),
		Mandate:      tip.Mandate(),
		FinalMandate: tip.MandateAfter(tip.Head().Settled.Height),
	}, ctx.Err()
}

// Genesis returns the genesis.
func (b *Base) Genesis(context.Context) (*protocol.Genesis, error) { return b.genesis, nil }

// Checkpoint returns the rollup after the newest fixed block.
func (b *Base) Checkpoint(context.Context) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return codec.Encode(b.chain.Engine.Checkpoint.Write), nil
}

// Block returns a block of the current fork.
func (b *Base) Block(_ context.Context, height protocol.Height) (*protocol.Block, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	block := b.chain.Block(height)
	if block == nil {
		return nil, protocol.NotFound
	}
	return block, nil
}

// Header returns a header of the current fork.
func (b *Base) Header(ctx context.Context, height protocol.Height) (protocol.Header, error) {
	block, err := b.Block(ctx, height)
	if err != nil {
		return protocol.Header{}, err
	}
	return block.Header, nil
}

// Queue returns the entries of one block only, so that its callers have to page.
func (b *Base) Queue(ctx context.Context, from, _ protocol.Height, _ int) ([]protocol.Entry, protocol.Height, error) {
	block, err := b.Block(ctx, from)
	if err != nil {
		return nil, 0, err
	}
	return block.Entries(), from, nil
}

// Accounts returns base accounts at the tip.
func (b *Base) Accounts(_ context.Context, keys ...protocol.Key) ([]client.BaseAccount, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	accounts := make([]client.BaseAccount, len(keys))
	for i := range keys {
		accounts[i].Balance, accounts[i].NextNonce = b.chain.Rules.Tip().Account(&keys[i])
		accounts[i].Opened = b.chain.Rules.Tip().Opened(&keys[i])
		accounts[i].Exists = b.chain.Rules.Tip().HasAccount(&keys[i])
		accounts[i].FixedBalance = b.chain.Rules.FixedBalance(&keys[i])
	}
	return accounts, nil
}

// Payouts returns the block that paid each burn, or 0.
func (b *Base) Payouts(_ context.Context, indexes ...protocol.BurnIndex) ([]protocol.Height, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	heights := make([]protocol.Height, len(indexes))
	for i, index := range indexes {
		heights[i] = b.paidAt(index)
	}
	return heights, nil
}

func (b *Base) paidAt(index protocol.BurnIndex) protocol.Height {
	if payout, recent := b.chain.Rules.Payout(index); recent {
		return payout.Height
	}
	return b.paid[index]
}

// Exit says how a key's exits stand.
func (b *Base) Exit(ctx context.Context, key protocol.Key) (client.ExitStatus, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tip := b.chain.Rules.Tip()
	activity, opened := tip.Activity(&key)
	balance, _ := tip.Account(&key)
	return client.ExitStatus{
		Tip:         tip.Head(),
		Opened:      opened,
		Turn:        activity.Turn,
		LastExit:    activity.LastExit,
		LastDeposit: activity.LastDeposit,
		BaseBalance: balance,
		Burns:       slices.DeleteFunc(b.finalBurns(key, 0), func(burn client.FinalBurn) bool { return !burn.Claim.Burn.Exit }),
	}, ctx.Err()
}

// Burns returns the final burns that pay a key and are not paid for good.
func (b *Base) Burns(_ context.Context, recipient protocol.Key, from protocol.BurnIndex, limit int) (client.BurnPage, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.pageOf(b.finalBurns(recipient, from), limit), nil
}

// BurnsBy is Burns for those that one account made, apart from its exits.
func (b *Base) BurnsBy(_ context.Context, sender protocol.AccountIndex, recipient protocol.Key, from protocol.BurnIndex, limit int) (client.BurnPage, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	isOther := func(burn client.FinalBurn) bool { return burn.Claim.Burn.Exit || burn.Claim.Burn.Sender != sender }
	return b.pageOf(slices.DeleteFunc(b.finalBurns(recipient, from), isOther), limit), nil
}

func (b *Base) pageOf(burns []client.FinalBurn, limit int) client.BurnPage {
	page := client.BurnPage{Tip: b.chain.Tip(), Burns: burns}
	limit = cmp.Or(limit, 64)
	if len(page.Burns) > limit {
		page.More = true
		page.Next = page.Burns[limit].Claim.Index()
		page.Burns = page.Burns[:limit]
	}
	return page
}

func (b *Base) finalBurns(recipient protocol.Key, from protocol.BurnIndex) (burns []client.FinalBurn) {
	size := b.chain.Tip().Settled.Burns
	for index := from; index < size; index++ {
		if b.chain.Engine.Burns()[index].Recipient == recipient && b.paid[index] == 0 {
			claim, err := b.chain.Engine.ProveBurn(index, size)
			b.must(err)
			burns = append(burns, client.FinalBurn{Claim: claim, Paid: b.paidAt(index)})
		}
	}
	return burns
}

// RollupAccount returns an account after the newest fixed block.
func (b *Base) RollupAccount(_ context.Context, key protocol.Key) (client.RollupAccount, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	state := b.chain.commitments[len(b.chain.commitments)-1]
	account := client.RollupAccount{Height: state.Height, Clock: state.Clock, StateRoot: state.StateRoot}
	if leaf, proof, err := b.chain.Engine.ProveAccount(&key); err == nil {
		account.Open = true
		account.Leaf = leaf
		account.Proof = proof
	}
	return account, nil
}
