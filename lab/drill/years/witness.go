package years

import (
	"context"
	"fmt"
	"sync"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// witness checks each block of each fork, and executes those that are fixed. Unlike bench's
// auditor it forgets a request once that has taken effect, so a run may have any number of them.
type witness struct {
	genesis *account.Genesis
	fail    func(format string, args ...any)

	mu          sync.Mutex
	grown       chan struct{} // closed, and replaced, at each block
	checker     *audit.ChainChecker
	engine      *settlement.Engine
	commitments []protocol.Commitment // the engine's, by height
	burns       []protocol.Burn
	unfixed     []*protocol.Block // above the engine's height

	expected map[protocol.Request]struct{} // signed, and not yet executed
	forQueue map[protocol.Request]struct{} // of those, the ones for the base chain that no fixed block has
	executed int
}

func newWitness(genesis *account.Genesis, fail func(format string, args ...any)) *witness {
	w := &witness{
		genesis:  genesis,
		fail:     fail,
		grown:    make(chan struct{}),
		engine:   settlement.NewEngine(settlement.Genesis(genesis), parallel.Serial),
		expected: map[protocol.Request]struct{}{},
		forQueue: map[protocol.Request]struct{}{},
	}
	w.commitments = []protocol.Commitment{w.engine.Commit()}
	burnsAfter := func(height protocol.Height) []protocol.Burn { return w.burns[:w.commitments[height].Burns] }
	w.checker = audit.NewChainChecker(genesis.Genesis, burnsAfter, w.violate)
	return w
}

func (w *witness) violate(promise audit.Promise, format string, args ...any) {
	w.fail("%s: %s", promise, fmt.Sprintf(format, args...))
}

func (w *witness) see(event client.Event) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case event.Reorg && event.ReorgTo < w.engine.Height:
		return fmt.Errorf("%s: a reorg removed block %d, which was fixed", audit.Finality, event.ReorgTo+1)
	case event.Reorg:
		w.unfixed = w.unfixed[:event.ReorgTo-w.engine.Height]
		w.checker.Rewind(event.ReorgTo)
	case event.Block != nil:
		close(w.grown)
		w.grown = make(chan struct{})
		return w.add(event.Block)
	}
	return nil
}

func (w *witness) add(block *protocol.Block) error {
	w.checker.Add(block)
	if want := w.commitments[block.Height.Minus(protocol.FinalityDepth)]; block.Settled != want {
		w.violate(audit.Replay, "block %d settles %+v, and a replay gives %+v", block.Height, block.Settled, want)
	}
	w.unfixed = append(w.unfixed, block)
	if len(w.unfixed) <= int(protocol.MaxReorgDepth) {
		return nil
	}
	fixed := w.unfixed[0]
	w.unfixed = w.unfixed[1:]
	for _, entry := range fixed.Entries() {
		delete(w.forQueue, entry.Request)
	}
	// Only the very requests that the drill signed pass observe, so no signature needs checking.
	noneForged := func(_ *rollup.State, tx *protocol.Tx) []bool { return make([]bool, tx.Batch.Shape.Requests) }
	commitment, err := w.engine.Settle(fixed, noneForged, w.observe)
	if err != nil {
		return fmt.Errorf("executing block %d: %w", fixed.Height, err)
	}
	w.commitments = append(w.commitments, commitment)
	return nil
}

func (w *witness) observe(_ *protocol.Tx, receipt rollup.Receipt) {
	request := &receipt.Request
	if receipt.Failure != "" {
		w.violate(audit.Confirmations, "the %v at position %d failed with %s", request.Kind, receipt.Position, receipt.Failure)
		return
	}
	isExit := request.Kind == protocol.KindExit
	if isExit || request.Kind == protocol.KindBurn {
		sender, _ := w.engine.State.Find(&request.From) // or it would have failed
		w.burns = append(w.burns, protocol.Burn{Exit: isExit, Sender: sender, Recipient: request.To, Amount: receipt.Moved, Request: request.ID(w.genesis.Chain)})
	}
	if _, found := w.expected[*request]; found {
		delete(w.expected, *request)
		w.executed++
	} else if !isExit || request.From != w.genesis.Keys[sleeper] {
		w.violate(audit.Orders, "the %v at position %d was never sent, or has taken effect before", request.Kind, receipt.Position)
	}
}

func (w *witness) expect(request *protocol.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.expected[*request] = struct{}{}
}

func (w *witness) expectInQueue(request *protocol.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forQueue[*request] = struct{}{}
}

// unqueued returns the transactions that a reorg may have dropped.
func (w *witness) unqueued() (txs [][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for request := range w.forQueue {
		txs = append(txs, request.Encode(w.genesis.Chain))
	}
	return txs
}

// waiting returns how many requests have yet to take effect.
func (w *witness) waiting() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.expected)
}

func (w *witness) tip() (height protocol.Height, grown <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.engine.Height + protocol.Height(len(w.unfixed)), w.grown
}

func (w *witness) height() protocol.Height {
	height, _ := w.tip()
	return height
}

func (w *witness) awaitHeight(ctx context.Context, wanted protocol.Height) error {
	for height, grown := w.tip(); height < wanted; height, grown = w.tip() {
		if _, err := await.Receive(ctx, grown); err != nil {
			return fmt.Errorf("block %d has not come: %w", wanted, err)
		}
	}
	return nil
}

// checkRoot compares the state root that a node calls final with the witness's own.
func (w *witness) checkRoot(ctx context.Context, node string, height protocol.Height, root string) {
	if w.awaitHeight(ctx, height+protocol.MaxReorgDepth) != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if want := w.commitments[height].StateRoot.String(); root != want {
		w.violate(audit.Faults, "%s has the state root %s after block %d, and a replay gives %s", node, root, height, want)
	}
}
