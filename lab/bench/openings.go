package bench

import (
	"context"
	"fmt"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	openingsPerPost = 2048
	// openingLead is how many blocks the audit or the sequencer may fall behind, before the next is left to come in its own time.
	openingLead = 4
)

// openings returns how many deposits come before the clock starts.
func (r *run) openings() protocol.QueueIndex {
	if !r.workload.ByDeposit {
		return 0
	}
	return protocol.QueueIndex(r.workload.Accounts)
}

// openAccounts fills blocks with deposits and makes them early, until the last is final. Of several load generators, the first does.
func (r *run) openAccounts(ctx context.Context) error {
	if r.Share.Index > 0 {
		return nil
	}
	r.enter("opening the accounts")
	var nodes []*client.Base
	for n := range r.File.BaseAPIs() {
		node := client.NewBase(rotate(r.File.BaseAPIs(), n), r.File.Trust(deploy.Base))
		defer node.Close()
		nodes = append(nodes, node)
	}
	blocks := make(chan [][]byte, 2)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(blocks)
		perBlock := int(r.History.Genesis.Params.Space.Deposits)
		for first := 0; first < int(r.openings()) && ctx.Err() == nil; first += perBlock {
			select {
			case blocks <- r.signOpenings(first, min(perBlock, int(r.openings())-first)):
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	posted := make(chan struct{}) // one block's are posted while the last is made, and the mempool holds two
	stages.Go(func() error {
		defer close(posted)
		for deposits := range blocks {
			if err := r.postOpenings(ctx, nodes, deposits); err != nil {
				return err
			}
			select {
			case posted <- struct{}{}:
			case <-ctx.Done():
			}
		}
		return nil
	})
	stages.Go(func() error {
		for range posted {
			if err := r.mineOpenings(ctx); err != nil {
				return err
			}
		}
		for status := r.Auditor.Status(); status.Tip.Queue.Length < r.openings() || !status.AtRest(); status = r.Auditor.Status() {
			if err := r.mineOpenings(ctx); err != nil {
				return err
			}
			if status.Tip.Height > status.Busy+r.workload.Deadline {
				return fmt.Errorf("the chain took only %d deposits of %d", status.Tip.Queue.Length, r.openings())
			}
		}
		return nil
	})
	if err := stages.Wait(); err != nil {
		return fmt.Errorf("opening the accounts: %w", err)
	}
	return nil
}

func (r *run) signOpenings(first, count int) [][]byte {
	funder := devkeys.Funder()
	chain := r.History.Genesis.Chain
	deposits := make([][]byte, count)
	parallel.EveryCore().Chunks(count, signaturesPerJob, func(from, to int) {
		for i := from; i < to; i++ {
			deposit := protocol.Request{
				Kind:   protocol.KindDeposit,
				From:   funder.Key(),
				To:     r.History.Opened.Keys[first+i],
				Amount: r.workload.Balance,
				Nonce:  protocol.Nonce(first + i),
				Expiry: protocol.DefaultLifetime,
			}
			deposit.Sign(chain, funder)
			deposits[i] = deposit.Encode(chain)
		}
	})
	return deposits
}

// postOpenings deals deposits out among the base nodes, since a call's time goes on one node's signatures and commits.
func (r *run) postOpenings(ctx context.Context, nodes []*client.Base, deposits [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	var calls errgroup.Group
	for n := 0; n*openingsPerPost < len(deposits); n++ {
		some := deposits[n*openingsPerPost : min((n+1)*openingsPerPost, len(deposits))]
		calls.Go(func() error {
			for _, result := range nodes[n%len(nodes)].Post(ctx, some...) {
				if result.Err != nil {
					return fmt.Errorf("posting a deposit: %w", result.Err)
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// mineOpenings returns once there is another block.
func (r *run) mineOpenings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*r.Timeout)
	defer cancel()
	_, tip, err := r.Base.Chain(ctx)
	if err != nil {
		return fmt.Errorf("asking the base chain for its tip: %w", err)
	}
	if err := r.awaitHeight(ctx, tip.Height.Minus(openingLead)); err != nil {
		return err
	}
	r.awaitNodes(ctx, tip.Height.Minus(openingLead))
	if tip.Inbox.Processed < tip.Queue.Length && tip.Inbox.Clock+protocol.FinalityDepth+openingLead < tip.Height {
		await.Sleep(ctx, r.workload.BlockTime()/10) // the sequencer's batch is on its way
	}
	if _, err := r.Base.Mine(ctx, tip.Height+1); err != nil {
		return fmt.Errorf("mining a block early: %w", err)
	}
	return nil
}

// awaitOpenings waits until the last opening is final, and notes which orders are left. Every load generator finds the same.
func (r *run) awaitOpenings(ctx context.Context) error {
	if r.openings() == 0 {
		return nil
	}
	var tip protocol.Header
	for beat := (stallDetector{}); tip.Settled.Position < protocol.Position(r.openings()); {
		if err := r.checkPulse(ctx, beat.silence(tip.Height)); err != nil {
			return err
		}
		asking, cancel := context.WithTimeout(ctx, r.Timeout)
		if _, newest, err := r.Base.Chain(asking); err == nil { // or else the pulse ends the wait
			tip = newest
		}
		cancel()
		await.Sleep(ctx, min(r.workload.BlockTime(), time.Second))
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	var failure error
	last := sort.Search(int(tip.Height), func(height int) bool {
		header, err := r.Base.Header(ctx, protocol.Height(height))
		if err != nil {
			failure = fmt.Errorf("reading header %d: %w", height, err)
		}
		return header.Queue.Length >= r.openings()
	})
	r.History.OrdersFrom = protocol.Height(last) + protocol.FinalityDepth
	return failure
}
