// Package replay rebuilds both layers from the genesis and the blocks, and
// believes nothing else: it checks each hash link, each signature, each of the
// bridge's rules, and each header's commitment against a settlement of its own.
//
// Nearly all the work is signatures, and they depend on no balance, only on
// which key has which index. So three stages run at once, each some blocks ahead
// of the next: loading, verifying on every core, and executing on one.
package replay

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Mismatch is the code of a chain that does not check out.
const Mismatch protocol.Code = "mismatch"

const (
	// loadsAhead bounds the blocks that are being fetched, or wait to be checked. A base node asks its group before
	// it gives each, so over three sites this sets the pace (journal/bugs/N871).
	loadsAhead = 32
	// checksAhead bounds those that are being checked, or wait to be executed.
	checksAhead = 8
)

// Load produces one block. Several may run at once.
type Load func(context.Context) (*protocol.Block, error)

// Replayer is a chain as far as it has been checked. After an error it must not be used.
type Replayer struct {
	genesis *account.Genesis
	run     parallel.Runner
	bridge  *bridge.Bridge
	engine  *settlement.Engine

	// keys runs ahead of engine, and is told only of the deposits that open accounts.
	keys *rollup.State

	// By height, modulo their length.
	commitments [protocol.FinalityDepth + 1]protocol.Commitment
	hashes      [protocol.MaxReorgDepth + 1]protocol.Hash

	signatures uint64
}

// New returns a replayer at block 0.
func New(genesis *account.Genesis, workers int) *Replayer {
	r := &Replayer{genesis: genesis, run: parallel.Workers(workers)}
	r.engine = settlement.NewEngine(settlement.Genesis(genesis), r.run)
	r.commitments[0] = r.engine.Commit()
	r.bridge = bridge.New(genesis, r.commitments[0], &bridge.Bits{})
	r.keys = r.engine.State.Clone()
	head := r.bridge.Head()
	r.hashes[0] = head.Hash()
	return r
}

// Head returns the header of the latest block checked.
func (r *Replayer) Head() protocol.Header { return r.bridge.Head() }

// Posted returns the rollup's state after the batches of the latest block.
func (r *Replayer) Posted() protocol.Commitment { return *r.commitment(r.engine.Height) }

// Engine returns the settlement, for proofs.
func (r *Replayer) Engine() *settlement.Engine { return r.engine }

// Signatures returns how many signatures have been checked.
func (r *Replayer) Signatures() uint64 { return r.signatures }

func (r *Replayer) commitment(height protocol.Height) *protocol.Commitment {
	return &r.commitments[int(height)%len(r.commitments)]
}

func (r *Replayer) hash(height protocol.Height) *protocol.Hash {
	return &r.hashes[int(height)%len(r.hashes)]
}

// verified is a block whose requests' signatures have all been checked.
type verified struct {
	block             *protocol.Block
	signatureVerifier settlement.SignatureVerifier
	signatures        int
}

// Run checks the blocks that follow Head, and calls visit after each.
func (r *Replayer) Run(ctx context.Context, blocks iter.Seq[Load], visit func(*protocol.Block) error) error {
	stages, ctx := errgroup.WithContext(ctx)
	loaded := make(pipeline[*protocol.Block], loadsAhead)
	checked := make(pipeline[verified], checksAhead)
	stages.Go(func() error {
		defer close(loaded)
		for load := range blocks {
			if err := loaded.start(ctx, func() (*protocol.Block, error) { return load(ctx) }); err != nil {
				return err
			}
		}
		return nil
	})
	stages.Go(func() error {
		defer close(checked)
		for wait := range loaded {
			if err := checked.start(ctx, r.verifier(wait())); err != nil {
				return err
			}
		}
		return nil
	})
	stages.Go(func() error {
		for wait := range checked {
			next, err := wait()
			if err == nil {
				err = r.execute(next)
			}
			if err == nil {
				err = visit(next.block)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}

// verifier numbers the accounts that a block opens, and returns the job that
// checks its signatures. A failure to load is passed down the pipeline, so that the
// first bad block is the one reported.
func (r *Replayer) verifier(block *protocol.Block, err error) func() (verified, error) {
	if err != nil {
		return func() (verified, error) { return verified{}, err }
	}
	opening := slices.DeleteFunc(block.Entries(), func(e protocol.Entry) bool {
		_, open := r.keys.Find(&e.Request.To)
		return open || e.Request.Kind != protocol.KindDeposit
	})
	for i := range opening {
		opening[i].Request.Amount = 0 // nothing has checked it yet, and only the key matters here
	}
	if len(opening) > 0 {
		r.keys.Enqueue(opening)
		r.keys.Advance(block.Height, nil)
	}
	keys := r.keys.Keys()
	return func() (verified, error) { return r.verify(block, keys) }
}

// verify leaves the operator's own signatures to the bridge, which knows whose they must be.
func (r *Replayer) verify(block *protocol.Block, keys rollup.Keys) (verified, error) {
	requests := slices.DeleteFunc(slices.Clone(block.Txs), func(tx *protocol.Tx) bool { return tx.Request == nil })
	valid := make([]bool, len(requests))
	r.run.Chunks(len(valid), protocol.VerifyGroupSize, func(from, to int) {
		var group protocol.Verifier
		for _, tx := range requests[from:to] {
			group.AddRequest(r.genesis.Chain, tx.Request)
		}
		copy(valid[from:], group.Verify())
	})
	if i := slices.Index(valid, false); i >= 0 {
		return verified{}, Mismatch.With("block %d holds %v %v, whose signature is false", block.Height, requests[i].Kind, requests[i].ID)
	}
	result := verified{block: block, signatureVerifier: settlement.CheckAhead(r.run, keys, block.Txs)}
	for _, tx := range block.Txs {
		switch {
		case tx.Request != nil, tx.Appointment != nil:
			result.signatures++
		case tx.Batch != nil:
			result.signatures += 1 + tx.Batch.Shape.Requests
		}
	}
	return result, nil
}

func (r *Replayer) execute(next verified) error {
	block := next.block
	height := r.engine.Height + 1
	if block.Height != height || block.Parent != *r.hash(height - 1) {
		return Mismatch.With("block %d does not follow block %d, %v", block.Height, height-1, r.hash(height-1))
	}
	if own := r.commitment(r.genesis.Params.Eligible(height)); block.Settled != *own {
		return Mismatch.With("block %d records %s, and replay finds %s", height, describe(&block.Settled), describe(own))
	}
	if err := r.bridge.Replay(block); err != nil {
		return Mismatch.With("%v", err)
	}
	r.bridge.Pack()
	commitment, err := r.engine.Settle(block, next.signatureVerifier, nil)
	*r.commitment(height) = commitment
	*r.hash(height) = block.Hash()
	r.signatures += uint64(next.signatures)
	return err
}

func describe(c *protocol.Commitment) string {
	return fmt.Sprintf("state root %v and burn root %v after block %d (position %d, supply %v)", c.StateRoot, c.BurnRoot, c.Height, c.Position, c.Supply)
}

// pipeline holds jobs that run at once and are collected in the order they started.
type pipeline[T any] chan func() (T, error)

// start waits for room in the pipeline, and runs job in the background.
func (l pipeline[T]) start(ctx context.Context, job func() (T, error)) error {
	var value T
	var err error
	done := make(chan struct{})
	select {
	case l <- func() (T, error) { <-done; return value, err }:
	case <-ctx.Done():
		return ctx.Err()
	}
	go func() {
		defer close(done)
		value, err = job()
	}()
	return nil
}
