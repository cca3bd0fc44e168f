package sequencer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// survivor returns a copy of a chain that has had no reorg, as on the disk of a base node that dies now.
func (w *world) survivor() *basetest.Chain {
	w.t.Helper()
	copied := basetest.NewChain(w.genesis, parallel.Serial)
	copied.Observe = w.chain.Observe
	for height := protocol.Height(1); height <= w.tip().Height; height++ {
		for _, tx := range w.block(height).Txs {
			copied.Rules.Submit(tx)
		}
		_, err := copied.Mine(0)
		w.must(err)
	}
	if copied.Tip() != w.tip() {
		w.t.Fatal("the copy of the chain differs")
	}
	return copied
}

// N180. The count of reorgs goes down when the base chain goes on from a disk that missed one.
func TestPaymentsOutliveASurvivorThatMissedAReorg(t *testing.T) {
	for _, c := range []struct{ depth, missed, away int }{{1, 0, 0}, {1, 10, 0}, {1, 10, 30}, {20, 30, 0}, {3, 55, 100}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newWorld(t)
			w.run(100)
			survivor := w.survivor()
			w.reorg(chain.Reorg{Depth: protocol.Height(c.depth), Orphans: chain.Drop})
			confirmed := []protocol.Hash{w.confirm(w.request(pay, alice, bob, 1))}
			w.run(c.missed)
			w.round()

			w.chain = survivor
			clear(w.outcomes)
			w.mine(c.away)
			w.restart(w.snapshot())
			for range 100 {
				w.round()
				w.batcher.checkFinality(t.Context())
				request := w.request(pay, alice, bob, 1)
				if w.offer(request) == nil {
					confirmed = append(confirmed, request.ID(w.genesis.Chain))
				}
				w.mine(1)
			}
			w.must(w.offer(w.request(pay, alice, bob, 1)))
			w.run(untilFinal)
			for _, id := range confirmed {
				w.wantFinal(id)
			}
		})
	}
}

// N121. The lost blocks hold no batch, and the new ones have queued at least as many entries.
func TestAReplicaNoticesThatItsFinalEntriesWereReplaced(t *testing.T) {
	for _, c := range []struct{ lost, instead int }{{1, 1}, {1, 3}, {0, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newWorld(t)
			w.run(100)
			survivor := w.survivor()
			deposit := func(count int, amount protocol.Amount) {
				for range count {
					w.submit(w.request(protocol.KindDeposit, alice, alice, amount))
				}
				w.mine(70)
			}
			deposit(c.lost, 5000)
			w.round()
			w.batcher.replayed.Store(true)
			w.batcher.queueUnchecked.Store(true)
			w.batcher.checkFinality(t.Context())
			w.must(w.offer(w.request(pay, alice, bob, 1)))

			w.chain = survivor
			deposit(c.instead, 1)
			w.restart(w.snapshot())
			var halted error
			w.batcher.halt = func(cause error) { halted = cause }
			w.batcher.queueUnchecked.Store(true)
			_ = w.tryRound() // the inbox refuses its batch
			if w.offer(w.request(pay, alice, bob, 1)) == nil {
				t.Error("a tap was confirmed on the lost queue")
			}
			w.batcher.replayed.Store(true)
			w.batcher.checkFinality(t.Context())
			if !errors.Is(halted, ErrHalted) || !strings.Contains(halted.Error(), "the base chain has lost final blocks") {
				t.Fatalf("the replica goes on: %v", halted)
			}
		})
	}
}

func TestNoReorgMakesTheQueueLookLost(t *testing.T) {
	w := newWorld(t)
	for i := range 200 {
		w.submit(w.request(protocol.KindDeposit, alice, bob, 1))
		w.run(1)
		w.batcher.checkFinality(t.Context())
		if i%50 == 49 {
			w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Shuffle, Seed: uint64(i)})
		}
	}
}

// unreadableHeaders is a base chain that has lost its majority since it showed its last tip.
type unreadableHeaders struct{ *world }

func (unreadableHeaders) Header(context.Context, protocol.Height) (protocol.Header, error) {
	return protocol.Header{}, protocol.Unavailable
}

// The replica has heard every block since its start, and the outage begins before it has replayed its log.
func TestAReplicaThatStartedJustBeforeABaseOutageConfirms(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.submit(w.request(protocol.KindDeposit, alice, alice, 1))
	w.run(2)
	w.restart(w.snapshot())
	w.batcher.queueUnchecked.Store(true)
	w.round()
	w.batcher.checkFinality(t.Context())

	w.batcher.base = unreadableHeaders{w}
	w.batcher.replayed.Store(true)
	w.batcher.checkFinality(t.Context())
	w.must(w.offer(w.request(pay, alice, bob, 1)))
}
