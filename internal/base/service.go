package base

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// readIndexTimeout outlasts an election, but not a client's timeout.
const readIndexTimeout = 2 * time.Second

var errStopping = protocol.Unavailable.With("the node is stopping")

// service implements kestrelv1.BaseServiceHandler.
type service struct {
	*machine
	group     *raft.Node
	intake    *intake
	fenceNote *fenceNote  // nil in a simulation
	caughtUp  atomic.Bool // at least once since the start

	shares          *shares
	sequencerShares *shares // for calls that show a new batch

	checkpoints checkpoints
	layouts     blockMemo[layout]
	queued      blockMemo[[]int32]
}

func newService(m *machine, group *raft.Node, shares *shares) *service {
	return &service{
		machine:         m,
		group:           group,
		intake:          newIntake(m, group),
		shares:          shares,
		sequencerShares: newSequencerShares(),
	}
}

// current returns a view that has everything committed before the call (P8), and whose fixed blocks are the group's.
func (s *service) current(ctx context.Context) (*view, error) {
	endTurn(ctx)
	ctx, cancel := context.WithTimeout(ctx, readIndexTimeout)
	defer cancel()
	err := s.group.ReadIndex(ctx)
	switch {
	case s.running.Err() != nil:
		return nil, errStopping
	case errors.Is(err, raft.ErrRecovering):
		return nil, protocol.Unavailable.With("%v", err)
	case err != nil:
		return nil, protocol.Unavailable.With("this node cannot make sure that it is up to date")
	}
	return s.agreedView(ctx)
}

// viewOf returns a view that is right about the blocks up to a height. A block
// that is fixed here, and agreed, is fixed everywhere, so there is nobody to ask about it. But a node
// that has yet to join may be on a disk of a history that the group has lost.
func (s *service) viewOf(ctx context.Context, height protocol.Height) (*view, error) {
	joined := s.caughtUp.Load()
	if v := s.view.Load(); joined && height <= min(v.fixed.Height, s.agreement.Load().blocks.agreed) {
		return v, nil
	}
	return s.current(ctx)
}

// viewInTurn is viewOf for a read that takes work. It returns in the caller's turn.
func (s *service) viewInTurn(ctx context.Context, height protocol.Height) (*view, error) {
	// A later view is as right, and one that was kept during the wait would pin its blocks.
	if _, err := s.viewOf(ctx, height); err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	return s.view.Load(), nil
}

// catchUp keeps the node from looking healthy while it still replays its log.
func (s *service) catchUp(ctx context.Context) error {
	for s.group.ReadIndex(ctx) != nil {
		if !await.Sleep(ctx, raftHeartbeat) {
			return nil
		}
	}
	s.caughtUp.Store(true)
	s.log.Info("caught up", "height", s.view.Load().tip.Height)
	return nil
}

func (s *service) describe() *kestrelv1.GetNodeResponse {
	view := s.view.Load()
	tip := view.tip
	status := s.group.Status()
	response := &kestrelv1.GetNodeResponse{
		Role:     role,
		Chain:    s.genesis.Chain.String(),
		Height:   uint64(tip.Height),
		TipAgeMs: uint64(time.Since(view.minedAt).Milliseconds()),
		Replica:  membership.Describe(s.group),
	}
	switch {
	case status.Recovering != "":
		response.NotReady = status.Recovering
	case status.Leader == 0:
		response.NotReady = "no leader is known"
	case !s.caughtUp.Load():
		response.NotReady = "catching up"
	case status.Unable != "":
		response.NotReady = status.Unable
	default:
		response.NotReady = cmp.Or(s.agreement.Load().dispute(), s.indexer.whyNotReady(), s.history.whyNotReady(), s.receipts.whyNotReady())
	}
	if final, err := s.settler.commitment(s.genesis.Params.Eligible(tip.Height)); err == nil {
		response.FinalHeight = uint64(final.Height)
		response.StateRoot = final.StateRoot.String()
	}
	return response
}

// detailOf returns an error's explanation without its code.
func detailOf(err error) string { return rpc.Failure(err).Detail }
