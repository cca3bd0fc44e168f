// Package follower is the node that anyone can run, with only the genesis file
// and the address of a base node. It replays what was posted, and answers for
// balances, receipts, histories and claims. It never contacts the operator.
//
// The [Core] keeps the rollup twice: final, 64 blocks below the tip, with Merkle
// trees whose roots must equal those in every header; and posted, at the tip. A
// reorg clones the first and executes forward, so nothing needs an undo. What
// each block did goes to a [history.History], which also keeps the blocks that
// were orphaned: that is how the event stream can take them back for a
// subscriber that was away.
//
// The rest of the package is I/O: it feeds the Core from a subscription, stores
// its checkpoints, knows when it is too far behind to be believed, serves the
// API, and posts fallback batches. Everything on disk can be computed again, so
// damage costs a rebuild and no more. While a follower with a long way to go
// replays, a provisional Core answers from a base node's checkpoint (see checkpointsync.go).
package follower

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/follower/overview"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc/fair"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	role = "follower"
	// pollInterval is how often the base chain is asked for its tip.
	pollInterval = 250 * time.Millisecond
	// Calls that wait for the tip have it asked sooner, but with pollGap between one answer and the next question.
	pollGap = 10 * time.Millisecond
	// postTimeout bounds one attempt to post a fallback, after which a newer one may be due.
	postTimeout = 5 * time.Second
	// markTimeout bounds the wait for the header that the finalMark names, which base nodes may lack.
	markTimeout = 10 * time.Second
)

// diskFormats go from that of a directory with no orders, which every release can use, to that of one with an index
// of payers. A release that lacks the index must not use that, since what it then left out would pass for unpaid.
var diskFormats = disk.Formats{Oldest: 3, Newest: 5}

// Config describes a follower.
type Config struct {
	Genesis       *account.Genesis
	Dir           string
	Base          []string       // API addresses of base nodes
	Roots         *x509.CertPool // for those that are reached by https; nil for the system's
	PostFallbacks bool
	WebProxy      http.Handler // serves every path that the follower does not; may be nil
	Workers       int          // cores for signatures, hashing and lookups; 0 for all
	// MaxReplay is how many requests a follower that starts may have to replay before
	// it answers from a checkpoint meanwhile. 0 is about a minute's work.
	MaxReplay uint64
	Keep      time.Duration // for how long it keeps receipts; 0 for ever
}

type follower struct {
	Config
	log         *slog.Logger
	directory   *disk.Locked
	base        *client.Base
	freshness   *Freshness
	mark        *finalMark
	overview    *overview.Tracker
	full        atomic.Pointer[feeder] // nil until the first Core has been loaded
	provisional atomic.Pointer[feeder] // nil unless there is one

	scheduler *fair.Scheduler // for queries
	waiting   fair.Quota      // queries, until they have had their turn
	watchers  fair.Quota

	reorgs    prometheus.Counter
	rebuilds  prometheus.Counter
	fallbacks prometheus.Counter
}

// Run follows the base chain and serves until ctx ends, or until it must halt.
func Run(ctx context.Context, env *node.Env, cfg Config) error {
	if err := checkKeep(&cfg.Genesis.Params, cfg.Keep); err != nil {
		return err
	}
	lock, err := disk.Lock(cfg.Dir, role, diskFormats, cfg.Genesis.Chain)
	if err != nil {
		return err // as it is: it names the directory and what is wrong with it
	}
	defer lock.Close()
	mark, err := openFinalMark(disk.Dir(cfg.Dir), env.Log)
	if err != nil {
		return err
	}
	cfg.Workers = cmp.Or(cfg.Workers, runtime.GOMAXPROCS(0))
	f := &follower{
		Config:    cfg,
		log:       env.Log,
		directory: lock,
		base:      client.NewBase(cfg.Base, client.WithDial(env.Dial), client.WithRoots(cfg.Roots), env.Discover("base")),
		freshness: NewFreshness(cfg.Genesis.Params.BlockTime),
		mark:      mark,
		overview:  overview.New(cfg.Genesis.Params),
		scheduler: fair.NewScheduler(maxQueries),
		waiting:   fair.Quota{Limit: maxWaiting, GracePeriod: gracePeriod},
		watchers:  fair.Quota{Limit: maxWatchers, GracePeriod: gracePeriod},
	}
	defer f.base.Close()
	if err := f.raiseFormat(cfg.Genesis.Mandate().OrdersFrom); err != nil {
		return err
	}
	f.registerMetrics(env.Metrics)
	server := node.NewServer(env, f.describe)
	uploads := &fair.Quota{Limit: maxUploads, GracePeriod: uploadGrace}
	path, service := kestrelv1.NewFollowerServiceHandler(f, node.Options(maxRequestSize))
	server.Handle(path, buffer(uploads, service))
	path, service = kestrelv1.NewExplorerServiceHandler(f, node.Options(maxRequestSize))
	server.Handle(path, buffer(uploads, service))
	if cfg.WebProxy != nil {
		server.HandlePublic("/", limitSite(uploads, cfg.WebProxy))
	}

	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Run(running) })
	tasks.Go(func() error { return f.follow(running) })
	tasks.Go(func() error { return f.poll(running) })
	tasks.Go(func() error { return mark.keepSynced(running) })
	if cfg.PostFallbacks {
		tasks.Go(func() error { f.postFallbacks(running); return nil })
	}
	err = tasks.Wait()
	return errors.Join(err, mark.close())
}

// follow feeds one Core after another: a new one whenever the disk proves damaged.
func (f *follower) follow(ctx context.Context) error {
	for rebuild := false; ; rebuild = true {
		began := time.Now()
		err := f.followFromDisk(ctx, rebuild)
		if !errors.Is(err, history.ErrDamaged) {
			return err
		}
		f.log.Error("rebuilding from the base chain", "error", err)
		f.rebuilds.Inc()
		if rebuild { // a disk that keeps failing must not make this spin
			pause(ctx, nil, staleAfter-time.Since(began))
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}

func (f *follower) followFromDisk(ctx context.Context, rebuild bool) (err error) {
	if !rebuild {
		if err := f.convertIfNeeded(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	store, err := openStore(f.Dir, f.Genesis, rebuild, parallel.Workers(f.Workers), f.log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.close()) }()
	feeder := f.newFeeder(store.core, f.overview)
	f.full.Store(feeder)
	f.log.Info("following the base chain", "from", store.core.tip.Height+1)

	// A base node of another chain would seem to have reorged the genesis away.
	if err := f.askTip(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	err = f.checkMark(ctx)
	if err != nil {
		return err
	}
	if err := f.dropLostBlocks(ctx, store.core); err != nil {
		return err
	}
	var syncing sync.WaitGroup
	defer syncing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	syncing.Go(func() { f.checkpointSync(ctx, store.core) })
	err = feeder.run(ctx, func() error {
		feeder.yieldToProvisional(ctx)
		return f.saveIfDue(store)
	})
	if protocol.CodeOf(err) == protocol.WrongGenesis && f.isLost(ctx, &store.core.finalHeader) {
		return idOf(&store.core.finalHeader).errLost()
	}
	if err != nil {
		return err
	}
	return store.saveNow()
}

// checkMark fails if the base chain lacks the last block that an earlier run called final.
// If no base node can say, the two are compared when the replay gets there.
func (f *follower) checkMark(ctx context.Context) error {
	marked, inDoubt := f.mark.doubted()
	if !inDoubt {
		return nil
	}
	if f.freshness.baseTip().Height < marked.height {
		return marked.errLost()
	}
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	header, err := f.base.Header(ctx, marked.height)
	if err != nil {
		f.log.Warn("could not check the last final block yet", "height", marked.height, "error", err)
		return nil
	}
	return f.mark.advance(idOf(&header))
}

// dropLostBlocks takes a Core back to its final block unless the base chain may still have the later ones that it had saved.
// A chain that was restored can have lost more of them than a reorg would.
func (f *follower) dropLostBlocks(ctx context.Context, core *Core) error {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	if len(core.recent) == 0 || !f.isLost(ctx, &core.tip) {
		return nil
	}
	return core.Rewind(core.finalHeader.Height)
}

// isLost reports whether the base chain is known to lack a block. If it has lost only later ones, a restart is enough.
func (f *follower) isLost(ctx context.Context, final *protocol.Header) bool {
	params, tip, err := f.base.Chain(ctx)
	if err != nil || params.Chain() != f.Genesis.Chain {
		return false
	}
	if tip.Height < final.Height {
		return true
	}
	now, err := f.base.Header(ctx, final.Height)
	return err == nil && now.Hash() != final.Hash()
}

func (f *follower) saveIfDue(s *store) error {
	now := time.Now()
	return s.saveIfDue(now, f.freshness.Behind(s.core.Progress(), now) == "")
}

// poll keeps asking the base chain for its tip.
func (f *follower) poll(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := f.askTip(ctx); err != nil {
			return err
		}
		pause(ctx, nil, pollGap)
		pause(ctx, f.freshness.wanted, pollInterval-pollGap)
	}
	return nil
}

// askTip waits for one answer. It returns nil if ctx ends first.
func (f *follower) askTip(ctx context.Context) error {
	asked := time.Now()
	params, tip, err := f.base.Chain(ctx)
	switch {
	case ctx.Err() != nil:
		return nil
	case err != nil:
		return fmt.Errorf("asking for the base chain's tip: %w", err)
	case params.Chain() != f.Genesis.Chain:
		return protocol.WrongGenesis.With("the base chain is %v, and the genesis file is of %v", params.Chain(), f.Genesis.Chain)
	}
	f.freshness.RecordTip(&tip, asked)
	return nil
}

// postFallbacks offers the base chain a fallback at every block that leaves an
// entry overdue. Any number of followers do the same, and all but one lose.
func (f *follower) postFallbacks(ctx context.Context) {
	var last protocol.Hash
	for ctx.Err() == nil {
		outdated := f.progress().Outdated
		if tx := f.fallback(); tx != nil {
			attempt, cancel := context.WithTimeout(ctx, postTimeout)
			err := f.base.Post(attempt, tx.Encoded)[0].Err
			cancel()
			if err != nil {
				f.log.Debug("a fallback was not taken", "clock", tx.Clock, "error", err)
			} else if tx.ID != last {
				f.log.Info("posted a fallback", "clock", tx.Clock)
				f.fallbacks.Inc()
				last = tx.ID
			}
		}
		pause(ctx, outdated, pollInterval)
	}
}

// fallback returns the fallback to post, or nil. What is overdue in the state of
// a follower that is behind has most likely been processed long since.
func (f *follower) fallback() *protocol.Tx {
	core := f.answering()
	if core == nil || f.freshness.Behind(core.Progress(), time.Now()) != "" {
		return nil
	}
	return core.Fallback()
}

// serving returns the feeder of the Core that answers, or nil while there is none.
func (f *follower) serving() *feeder {
	if provisional := f.provisional.Load(); provisional != nil && provisional.active.Load() {
		return provisional
	}
	return f.full.Load()
}

func (f *follower) answering() *Core {
	if serving := f.serving(); serving != nil {
		return serving.core
	}
	return nil
}

// progress is the Core's, or all zero while there is none.
func (f *follower) progress() *Progress {
	if core := f.answering(); core != nil {
		return core.Progress()
	}
	return &Progress{}
}

func (f *follower) describe() *kestrelv1.GetNodeResponse {
	description := &kestrelv1.GetNodeResponse{Role: role, Chain: f.Genesis.Chain.String(), NotReady: "loading its history"}
	if core := f.answering(); core != nil && !core.Progress().Closed {
		progress := core.Progress()
		description.NotReady = f.freshness.Behind(progress, time.Now())
		description.Height = uint64(progress.Tip.Height)
		description.FinalHeight = uint64(progress.Tip.Settled.Height)
		description.StateRoot = progress.Tip.Settled.StateRoot.String()
	}
	return description
}
