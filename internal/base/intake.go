package base

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// Pieces are gathered while maxProposals are under way, so an idle node adds no
	// delay and a busy one makes few, large proposals.
	maxProposals  = 4
	proposalBytes = 1 << 20 // gathering stops at this size

	// A node has at most this much on its way through the log. That is all that a Mine
	// command can find ahead of it, and five nodes' worth is well within the group's backlog.
	batchBytesProposed = protocol.MaxTxSize + 4<<20
	otherBytesProposed = 4 << 20
	// Applying takes time by the transaction and by the piece, so each counts as at least this.
	minTxBytes    = 400
	minPieceBytes = 1 << 10

	// rationBlocks is how many blocks' worth a node may propose in a burst: as many as the pool holds.
	rationBlocks = 8
	// minTxRation keeps a genesis with tiny shares from slowing callers down.
	minTxRation = 16 << 10
)

// intake gets screened transactions into the replicated pool. It rations the log: over time
// a node proposes no more than blocks could take, and addresses take turns at that.
type intake struct {
	*machine
	group *raft.Node
	// The sequencer has a ration of its own, since nobody else can sign a batch.
	batches *ration // of bytes
	others  *ration // of transactions
	queue   chan *piece
}

type ration struct {
	rate     *fair.Limiter
	proposed *semaphore.Weighted // bytes whose proposal has not had its outcome
}

func newRation(perBlock int, blockTime time.Duration, bytesProposed int64) *ration {
	// A chain of slow blocks is usually made by hand, and faster.
	period := min(blockTime, protocol.DefaultBlockTime)
	return &ration{
		rate:     fair.NewLimiter(float64(perBlock)/period.Seconds(), rationBlocks*perBlock),
		proposed: semaphore.NewWeighted(bytesProposed),
	}
}

// piece is a part of one call: one batch, some other transactions, or only the call's try.
type piece struct {
	offering
	call   *submission
	places []int // of its transactions in the call
	// The intake sets these.
	ration *ration
	size   int
}

func newIntake(m *machine, group *raft.Node) *intake {
	params := &m.genesis.Params
	txsPerBlock := 0
	for _, share := range bridge.Shares(&params.Space) {
		txsPerBlock += share
	}
	return &intake{
		machine: m,
		group:   group,
		batches: newRation(int(params.Space.BatchBytes), params.BlockTime, batchBytesProposed),
		others:  newRation(max(txsPerBlock, minTxRation), params.BlockTime, otherBytesProposed),
		queue:   make(chan *piece, (batchBytesProposed+otherBytesProposed)/minPieceBytes),
	}
}

// offer waits for source's turn at the ration, and queues a piece for a proposal.
func (in *intake) offer(ctx context.Context, source fair.Source, p *piece) error {
	for _, tx := range p.txs {
		p.size += max(len(tx.Encoded), minTxBytes)
	}
	p.size = max(p.size, minPieceBytes)
	p.ration = in.others
	cost := max(len(p.txs), 1)
	if len(p.txs) > 0 && p.txs[0].Batch != nil {
		p.ration = in.batches
		cost = p.size
	}
	end, err := p.ration.rate.Begin(ctx, source, cost)
	if err != nil {
		return errNoTurn
	}
	defer end()
	if p.ration.proposed.Acquire(ctx, int64(p.size)) != nil {
		return errNoTurn
	}
	in.waiters.expect(p.call)
	in.queue <- p // it has room for all that the semaphores allow
	return nil
}

func (in *intake) run(ctx context.Context) error {
	underWay := make(chan struct{}, maxProposals)
	for send(ctx, underWay, struct{}{}) == nil {
		pieces, command := in.gather(ctx)
		if len(pieces) == 0 {
			break
		}
		// A result comes on the apply goroutine, before the next command. So the
		// calls are among the waiters before any block can answer them.
		in.group.Propose(codec.Encode(command.write), func(result any, err error) {
			<-underWay
			outcomes, applied := result.([]outcome)
			for _, p := range pieces {
				switch {
				case applied:
					in.waiters.admit(p, outcomes[:len(p.places)])
					outcomes = outcomes[len(p.places):]
				case err != nil:
					in.waiters.fail(p, membership.Err(err))
				default:
					in.waiters.fail(p, protocol.OutcomeUnknown)
				}
				p.ration.proposed.Release(int64(p.size))
			}
		})
	}
	return nil
}

// gather waits for one piece, and takes along those that are queued behind it.
func (in *intake) gather(ctx context.Context) (pieces []*piece, command submitCommand) {
	for size := 0; len(pieces) == 0 || size < proposalBytes && len(in.queue) > 0; {
		p, stopped := receive(ctx, in.queue)
		if stopped != nil {
			return nil, nil
		}
		size += p.size
		pieces = append(pieces, p)
		command = append(command, p.offering)
		p.txs = nil // the command's encoding replaces them
	}
	return pieces, command
}
