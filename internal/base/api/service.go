package api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/base/waiters"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// readIndexTimeout outlasts an election, but not a client's timeout.
const readIndexTimeout = 2 * time.Second

// Config is what a service is given.
type Config struct {
	Genesis    *account.Genesis
	Machine    machineView
	Waiters    *waiters.List
	Own        *machine.OwnProposals
	Store      *store.Store
	Group      *raft.Node
	Mine       MineFunc
	Now        func() time.Time // for the blocks that a call makes
	FenceIsDue func() bool      // while it is, no reorg may be proposed
	Followers  Followers        // nil if the base chain's party runs none
	Shares     *Shares
	Workers    parallel.Runner
	Log        *slog.Logger
}

// MineFunc reports whether it made a block on tip.
type MineFunc func(ctx context.Context, tip *protocol.Header, now time.Time) (bool, error)

// Service implements kestrelv1.BaseServiceHandler.
type Service struct {
	genesis *account.Genesis
	workers parallel.Runner
	log     *slog.Logger

	machine   machineView
	index     indexView
	burns     burnsView
	receipts  receiptsView
	storeGap  func() string // one that keeps the node from being ready
	refilling func() string // any
	thaw      func(context.Context, protocol.Height) error

	followers Followers

	group      *raft.Node
	intake     *intake
	waiters    *waiters.List
	mine       MineFunc
	now        func() time.Time
	fenceIsDue func() bool
	caughtUp   atomic.Bool // at least once since the start

	shares          *Shares
	sequencerShares *Shares // for calls that show a new batch
	checkpoints     checkpoints
}

// New returns a service whose parts have yet to be run.
func New(cfg Config) *Service {
	return &Service{
		genesis:         cfg.Genesis,
		workers:         cfg.Workers,
		log:             cfg.Log,
		machine:         cfg.Machine,
		index:           cfg.Store.Indexer,
		burns:           cfg.Store.Burns,
		receipts:        cfg.Store.Receipts,
		storeGap:        cfg.Store.WhyNotReady,
		refilling:       cfg.Store.Refilling,
		thaw:            cfg.Store.History.Thaw,
		followers:       cfg.Followers,
		group:           cfg.Group,
		intake:          newIntake(&cfg),
		waiters:         cfg.Waiters,
		mine:            cfg.Mine,
		now:             cfg.Now,
		fenceIsDue:      cfg.FenceIsDue,
		shares:          cfg.Shares,
		sequencerShares: newSequencerShares(),
	}
}

// Parts returns the service's goroutines.
func (s *Service) Parts() []func(context.Context) error {
	return []func(context.Context) error{s.intake.run, s.catchUp}
}

// agreed returns the newest view, once its fixed blocks are agreed and nothing is in dispute.
func (s *Service) agreed(ctx context.Context) (*machine.View, error) {
	return s.machine.AgreedView(ctx, func() { endTurn(ctx) })
}

// current returns a view that has everything committed before the call (P8), and whose fixed blocks are the group's.
func (s *Service) current(ctx context.Context) (*machine.View, error) {
	return s.currentOr(ctx, func(*machine.View) bool { return false })
}

// currentOr is current, but does not wait for the members to agree if they have on all that the caller wants of the view.
func (s *Service) currentOr(ctx context.Context, suffices func(*machine.View) bool) (*machine.View, error) {
	endTurn(ctx)
	ctx, cancel := context.WithTimeout(ctx, readIndexTimeout)
	defer cancel()
	err := s.group.ReadIndex(ctx)
	switch {
	case s.machine.Err() != nil:
		return nil, machine.ErrStopping
	case errors.Is(err, raft.ErrRecovering):
		return nil, protocol.Unavailable.With("%v", err)
	case err != nil:
		return nil, protocol.Unavailable.With("this node cannot make sure that it is up to date")
	}
	if v := s.machine.View(); suffices(v) {
		return v, nil
	}
	return s.agreed(ctx)
}

// viewOfPast is currentOr for blocks and burns. Even what is fixed here needs a read index, since the group may
// have gone on from another disk while this node was frozen or cut off (journal/bugs/N313). Only a caller
// that checks it by its hash can do without, so that peers go on copying it while there is no majority.
func (s *Service) viewOfPast(ctx context.Context, suffices func(*machine.View) bool) (*machine.View, error) {
	if s.caughtUp.Load() && store.ChecksHashes(ctx) {
		if v := s.machine.View(); suffices(v) {
			return v, nil
		}
	}
	return s.currentOr(ctx, suffices)
}

// viewOf returns a view that is right about the blocks up to a height.
func (s *Service) viewOf(ctx context.Context, height protocol.Height) (*machine.View, error) {
	return s.viewOfPast(ctx, func(v *machine.View) bool { return height <= min(v.Fixed.Height, s.machine.Agreement().Blocks()) })
}

// viewInTurn is viewOf for a read that takes work. It returns in the caller's turn.
func (s *Service) viewInTurn(ctx context.Context, height protocol.Height) (*machine.View, error) {
	// A later view is as right, and one that was kept during the wait would pin its blocks.
	if _, err := s.viewOf(ctx, height); err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	return s.machine.View(), nil
}

// catchUp keeps the node from looking healthy while it still replays its log.
func (s *Service) catchUp(ctx context.Context) error {
	for s.group.ReadIndex(ctx) != nil {
		if !await.Sleep(ctx, machine.Heartbeat) {
			return nil
		}
	}
	s.caughtUp.Store(true)
	s.log.Info("caught up", "height", s.machine.View().Tip.Height)
	return nil
}

func (s *Service) describe() *kestrelv1.GetNodeResponse {
	view := s.machine.View()
	tip := view.Tip
	status := s.group.Status()
	response := &kestrelv1.GetNodeResponse{
		Role:     "base",
		Chain:    s.genesis.Chain.String(),
		Height:   uint64(tip.Height),
		TipAgeMs: uint64(time.Since(view.MinedAt).Milliseconds()),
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
		response.NotReady = cmp.Or(s.machine.Agreement().Dispute(), s.storeGap())
	}
	response.Refilling = s.refilling()
	if final, err := s.machine.Commitment(s.genesis.Params.Eligible(tip.Height)); err == nil {
		response.FinalHeight = uint64(final.Height)
		response.StateRoot = final.StateRoot.String()
	}
	return response
}

// NewServer puts the service on a node's port. exitPage may be nil, and each vouch for the disk goes through fence.
func (s *Service) NewServer(env *node.Env, exitPage http.Handler, fence func(vouch func() error) error) *node.Server {
	limits := &env.APIListener.Limits
	limits.Connections = min(limits.Connections, maxConnections)
	limits.Calls = min(limits.Calls, maxCalls)
	server := node.NewServer(env, s.describe)
	path, handler := kestrelv1.NewBaseServiceHandler(s, node.Options(MaxMessageSize))
	handler = server.NoteAdmin(handler)
	server.Handle(path, s.meter(handler))
	server.RestrictToAdmin(kestrelv1.BaseServiceReorgProcedure, handler)
	server.RestrictToAdmin(kestrelv1.BaseServiceHurryProcedure, handler)
	records := connect.NewUnaryHandlerSimple(store.GetRecordsProcedure, s.getRecords, node.Options(MaxMessageSize))
	server.HandleFunc(store.GetRecordsProcedure, s.meter(records).ServeHTTP)
	server.HandleAdmin(membership.Handler(s.group, fence))
	if exitPage != nil {
		for _, pattern := range []string{"GET /{$}", "GET /exit", "GET /exit.html"} {
			server.HandleFunc(pattern, s.meter(inPieces(exitPage)).ServeHTTP)
		}
	}
	return server
}
