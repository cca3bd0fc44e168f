package ledger

import (
	"context"

	"github.com/kestrel-transit/kestrel/internal/chain"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/replica"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	maxQueuedCalls = 16 << 10
	// Calls are gathered while maxProposals are under way, so an idle node adds no
	// delay and a busy one makes few, large proposals.
	maxProposals  = 4
	proposalBytes = 1 << 20 // gathering stops at this size
)

// intake checks transactions and gets them into the replicated pool.
type intake struct {
	*machine
	group    *replica.Node
	checkers chan struct{} // a token for each core that is checking signatures
	queue    chan *submission
}

// submission is the transactions of one call that passed the checks.
type submission struct {
	txs     []*protocol.Tx // nil once they are proposed
	try     try
	checked protocol.Height
	count   int
	wait    bool          // for a block, not only for the pool
	pooled  chan struct{} // closed once the proposal has had its outcome
	done    chan struct{} // closed once no more results will come
	results []chain.Result
	pending int // results to come; like them, guarded by the waiters' mutex
}

func newIntake(m *machine, group *replica.Node, workers int) *intake {
	return &intake{m, group, make(chan struct{}, workers), make(chan *submission, maxQueuedCalls)}
}

// check decodes transactions and verifies their signatures, which no other node
// will do. One that is forged gets a Tx as well as its fault.
func (in *intake) check(encoded [][]byte) (txs []*protocol.Tx, faults []error) {
	txs, faults = make([]*protocol.Tx, len(encoded)), make([]error, len(encoded))
	in.workers.Chunks(len(encoded), protocol.VerifyGroupSize, func(from, to int) {
		in.checkers <- struct{}{}
		defer func() { <-in.checkers }()
		var group []*protocol.Tx
		var places []int
		for i := from; i < to; i++ {
			if txs[i], faults[i] = protocol.DecodeTx(in.genesis.Chain, encoded[i]); faults[i] == nil {
				group, places = append(group, txs[i]), append(places, i)
			}
		}
		for n, valid := range protocol.VerifyTxs(in.genesis.Chain, in.genesis.Params.Sequencer, group) {
			if !valid {
				faults[places[n]] = protocol.BadSignature
			}
		}
	})
	return txs, faults
}

// offer queues checked transactions for a proposal.
func (in *intake) offer(txs []*protocol.Tx, try try, checked protocol.Height, wait bool) (*submission, error) {
	s := &submission{
		txs: txs, try: try, checked: checked, count: len(txs), wait: wait,
		pooled: make(chan struct{}), done: make(chan struct{}), results: make([]chain.Result, len(txs)),
	}
	for i, tx := range txs {
		s.results[i] = chain.Result{ID: tx.ID, Err: protocol.OutcomeUnknown}
	}
	select {
	case in.queue <- s:
		return s, nil
	default:
		return nil, protocol.Busy.With("too many calls are waiting for the pool")
	}
}

func (in *intake) run(ctx context.Context) error {
	underWay := make(chan struct{}, maxProposals)
	for send(ctx, underWay, struct{}{}) == nil {
		calls, command := in.gather(ctx)
		if len(calls) == 0 {
			break
		}
		// A result comes on the apply goroutine, before the next command. So the
		// calls are among the waiters before any block can answer them.
		in.group.Propose(codec.Encode(command.write), func(result any, err error) {
			<-underWay
			outcomes, applied := result.([]outcome)
			for _, s := range calls {
				switch {
				case applied:
					in.waiters.admit(s, outcomes[:s.count])
					outcomes = outcomes[s.count:]
				case err != nil:
					in.waiters.fail(s, membership.Err(err))
				default:
					in.waiters.fail(s, protocol.OutcomeUnknown)
				}
				close(s.pooled)
			}
		})
	}
	return nil
}

// gather waits for one call, and takes along those that are queued behind it.
func (in *intake) gather(ctx context.Context) (calls []*submission, command submitCommand) {
	for size := 0; len(calls) == 0 || size < proposalBytes && len(in.queue) > 0; {
		s, stopped := receive(ctx, in.queue)
		if stopped != nil {
			return nil, nil
		}
		for _, tx := range s.txs {
			size += len(tx.Encoded)
		}
		calls, command, s.txs = append(calls, s), append(command, offering{try: s.try, txs: s.txs, checked: s.checked}), nil
	}
	return calls, command
}
