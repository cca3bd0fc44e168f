// Package sequencer is the process that orders and confirms payments on a chain below protocol 5, and
// hands over to package replica when that is upgraded. It
// replicates an [ordering.Machine], feeds it what gateways send, and keeps it in
// sync with the base chain.
//
// A request is replicated first and executed after. So there is no speculative
// state to undo when a leader is deposed, and an answer exists only once most
// replicas have the request on disk (P7).
package sequencer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/node/membership"
	"github.com/kestrel-transit/kestrel/internal/peak"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/internal/sequencer/replica"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// A failover takes one to two election timeouts, and has to fit in a tap's 500 ms.
	heartbeat       = 20 * time.Millisecond
	electionTimeout = 160 * time.Millisecond

	// snapshotAfterWork is about the most that a restart spends on its log, unless snapshots are slow to save.
	snapshotAfterWork = time.Second
	// defaultStepEntries is the most queue entries in one command, which makes it 2.6 MiB.
	defaultStepEntries = 16 << 10
	// defaultCheckpointAfter entries take about as long to process as a checkpoint takes to load.
	defaultCheckpointAfter = 1 << 20
	// maxAuditJobs is how far the audit may fall behind before it holds up taps.
	maxAuditJobs = 1024
)

// Config describes one replica.
type Config struct {
	Genesis    *account.Genesis
	Dir        string
	ID         raft.ID
	Members    []raft.Member
	MemberAPIs map[raft.ID]string
	PeerListen string

	// Signers reads the private keys. It is called again whenever one is lacking, so a new one needs no restart.
	Signers func() ([]protocol.Signer, error)
	Base    []string // API addresses
	Workers int      // cores for the audit, and for a rebase

	SnapshotAfterBytes int64      // 0 for the default
	MaxBacklog         int        // bytes confirmed and never posted, beyond which taps are asked to try again; 0 for the default
	FaultHooks         FaultHooks // nil for an honest sequencer

	Now func() time.Time // nil for time.Now. It times the base chain's silence, and a simulation has its own

	// Tests lower these two, so that a short queue takes the paths of a long one. Each is 0 for the default.
	StepEntries     int    // the most queue entries in one command, and about the most work
	CheckpointAfter uint64 // a rebase starts from a checkpoint once fallbacks have made more entries than this final
}

func (c *Config) stepEntries() int { return cmp.Or(c.StepEntries, defaultStepEntries) }

func (c *Config) peak() peak.Rate { return peak.Of(&c.Genesis.Params) }

func (c *Config) backlogLimit() int64 { return cmp.Or(int64(c.MaxBacklog), c.peak().Backlog()) }

// Base is what the sequencer needs of the base chain. *client.Base provides it.
type Base interface {
	Chain(ctx context.Context) (protocol.Params, protocol.Header, error)
	Subscribe(ctx context.Context, from client.Subscription, handle func(client.Event) error) error
	SubscribeQueuePages(ctx context.Context, from protocol.Height, next protocol.QueueIndex, handle func(client.QueuePage) error) error
	Queue(ctx context.Context, from, to protocol.Height, limit int) ([]protocol.Entry, protocol.Height, error)
	State(ctx context.Context) (client.ChainState, error)
	Header(ctx context.Context, height protocol.Height) (protocol.Header, error)
	Block(ctx context.Context, height protocol.Height) (*protocol.Block, error)
	CheckpointWithoutQueue(ctx context.Context, accept func(client.AgreedCheckpoint) error) error
	Post(ctx context.Context, txs ...[]byte) []client.Result
}

// Group is what the sequencer needs of replication. *raft.Node provides it.
type Group interface {
	Status() raft.Status
	Propose(command []byte, done func(result any, err error))
	Commit(ctx context.Context, command []byte) (any, error)
	ReadIndex(ctx context.Context) error
}

// Order asks for a group of taps to be confirmed. It returns at once and does
// not keep the taps, and done must be quick.
type Order func(taps []ordering.Tap, done func(ordering.Verdicts, error))

// Except is o for all but the taps at some places, which get a failure in their stead. It may write over taps.
func (o Order) Except(excepted func(place int) bool, failure protocol.Code, taps []ordering.Tap, done func(ordering.Verdicts, error)) {
	var places []int
	for i := range taps {
		if excepted(i) {
			places = append(places, i)
		} else if len(places) > 0 {
			taps[i-len(places)] = taps[i]
		}
	}
	finish := func(verdicts ordering.Verdicts, err error) {
		for i := 0; i < len(places) && err == nil; i++ {
			verdicts.Each = slices.Insert(verdicts.Each, places[i], ordering.Verdict{Failure: failure})
		}
		done(verdicts, err)
	}
	o(taps[:len(taps)-len(places)], finish)
}

// FaultHooks let a drill make a sequencer misbehave, by standing between the
// honest code and the world.
type FaultHooks interface {
	WrapOrder(Order) Order
	WrapBase(Base) Base
	WrapPauseReason(error) error // returning nil overrules the reason to stop confirming
	Serve(*node.Server)
}

type sequencer struct {
	Config
	env     *node.Env
	params  *protocol.Params
	replica *raft.Node
	group   Group // the same, as far as confirming and answering need it
	base    Base
	metrics *metrics
	feed    feed
	forced  forcedRequests
	doubted doubtedOrders
	bills   bills
	hold    holdList
	// directory is nil in a simulation.
	directory *disk.Locked
	// await returns once changed is closed or ctx has ended. A simulation has its own.
	await func(ctx context.Context, changed <-chan struct{})
	// halt ends the replica, with a cause that wraps ErrHalted.
	halt func(cause error)

	keys           keyring
	mandate        watched[*heardMandate]       // nil until the base chain has said
	mandateUnasked atomic.Bool                  // holds taps from a start until it has been asked
	awaitedKey     atomic.Pointer[protocol.Key] // the log's next entry needs it
	// pauseForKey lets a little time pass, and reports false once the replica is ending.
	pauseForKey func() bool

	mu      sync.Mutex // taken once for each command, not for each payment
	machine *ordering.Machine
	posted  protocol.BatchRef // the machine's newest batch that this replica has seen on any fork

	tip          watched[*protocol.Header] // nil until the base chain has been heard from
	tipHeardAt   atomic.Pointer[time.Time]
	unreadTip    atomic.Uint64              // the chain's height, by the last of the missed blocks that came after a break
	caughtUpTerm watched[uint64]            // the term in which this replica has caught up with it, or 0
	sealed       watched[protocol.BatchRef] // the newest batch
	progress     watched[ordering.Progress]
	endedForks   atomic.Pointer[[]client.EndedFork] // never older than tip; nil if there are none
	fixedBatch   atomic.Uint64                      // the number of a batch of the machine's that no reorg can reach
	replayed     atomic.Bool                        // it has caught up with its group since the start
	level        atomic.Uint32                      // the machine's, or 0 for the released one
	handingOver  atomic.Bool                        // so it reads no more of the queue
	overtaken    atomic.Bool                        // by a fallback in the tip, so a rebase is due
	backlog      atomic.Int64
	backlogAge   backlogAge
	unanswered   atomic.Int64
	audited      atomic.Pointer[protocol.Commitment]
	posts        pendingPost
	gatewayHeard lastGateway
	silence      silence

	// queueUnchecked holds taps from a start until the entries in its log have been found on the chain.
	queueUnchecked atomic.Bool
	headers        recentHeaders
}

// Run runs a replica until ctx ends, or until it finds that it must not go on.
func Run(ctx context.Context, env *node.Env, cfg Config) (err error) {
	lock, err := disk.Lock(cfg.Dir, "sequencer", directoryFormats, cfg.Genesis.Chain)
	if err != nil {
		return fmt.Errorf("opening the sequencer's data directory: %w", err)
	}
	defer lock.Close()
	if lock.Format() == replica.DirectoryFormat {
		return ErrUpgraded
	}
	outer := ctx
	ctx, halt := context.WithCancelCause(ctx)
	defer halt(nil)

	s := &sequencer{
		Config:    cfg,
		env:       env,
		params:    &cfg.Genesis.Params,
		await:     awaitChange,
		halt:      halt,
		directory: lock,
	}
	err = s.readKeys()
	if err != nil {
		return err
	}
	base := client.NewBase(cfg.Base, client.WithDial(env.Dial), client.WithChangingSequencerKey(s.postingSigner),
		client.WithBlockTime(cfg.Genesis.Params.BlockTime), env.Discover("base"))
	defer base.Close()
	defer func() { err = handOver(outer, lock, base, err) }()
	s.base = base
	s.queueUnchecked.Store(true)
	s.silence.asked = s.now()
	s.mandateUnasked.Store(true)
	stopMachine := s.startMachine()
	defer stopMachine()
	s.metrics = newMetrics(env.Metrics, s)
	s.replica, err = s.openReplica()
	if err != nil {
		return err
	}
	s.group = s.replica
	server := s.newServer()

	tasks, ctx := errgroup.WithContext(ctx)
	s.pauseForKey = func() bool { return await.Sleep(ctx, keyPause) }
	tasks.Go(func() error { return s.replica.Run(ctx) })
	tasks.Go(func() error { return server.Run(ctx) })
	tasks.Go(func() error { return s.watchBase(ctx) })
	tasks.Go(func() error { s.askBase(ctx); return nil })
	tasks.Go(func() error { s.watchStandstill(ctx); return nil })
	tasks.Go(func() error { s.watchFinality(ctx); return nil })
	tasks.Go(func() error { s.watchFence(ctx); return nil })
	tasks.Go(func() error { s.watchMandate(ctx); return nil })
	tasks.Go(func() error { s.watchKeys(ctx); return nil })
	tasks.Go(func() error { s.watchQueue(ctx); return nil })
	tasks.Go(func() error { s.watchForced(ctx); return nil })
	tasks.Go(func() error { s.probePosting(ctx); return nil })
	tasks.Go(func() error { s.watchFirstBatch(ctx); return nil })
	tasks.Go(func() error { s.watchRestore(ctx); return nil })
	tasks.Go(func() error { return s.awaitReplay(ctx) })
	batcher := &batcher{sequencer: s, commit: s.commit}
	tasks.Go(func() error { return batcher.run(ctx) })
	err = tasks.Wait()
	cause := context.Cause(ctx)
	if errors.Is(cause, ErrHalted) || errors.Is(cause, ErrUpgraded) {
		return cause // as it is: it says why, and whatever failed afterwards follows from it
	}
	return err // as it is: each task says what it was doing
}

// ErrHalted marks the end of a replica that a restart would not help: its state differs from
// settlement's, the base chain has lost final blocks, or its log has an entry that this release cannot read.
var ErrHalted = errors.New("the sequencer has halted")

func (s *sequencer) haltBecause(err error) {
	s.env.Log.Error("halting", "error", err)
	s.halt(fmt.Errorf("%w: %w", ErrHalted, err))
}

func (s *sequencer) startMachine() (stop func()) {
	audit, stop := s.startAudit()
	s.machine = ordering.New(s.Genesis, s.keys.all, parallel.Workers(s.Workers), audit)
	s.machine.UseStorage(newStorage(func(data []byte) blob.Blob { return s.replica.Keep(data) }))
	s.machine.Preallocate(preallocator(func(job func()) { go job() }))
	s.publishLevel()
	return stop
}

func (s *sequencer) startAudit() (audit ordering.Audit, stop func()) {
	jobs := make(chan func(), maxAuditJobs)
	var worker sync.WaitGroup
	worker.Go(func() {
		for job := range jobs {
			job()
		}
	})
	turn := parallel.TurnOf(uint64(s.ID), s.Genesis.Params.BlockTime)
	audit = ordering.Audit{
		Later: func(job func()) (wait func()) {
			done := make(chan struct{})
			jobs <- func() {
				job()
				close(done)
			}
			return func() { <-done }
		},
		Run:    parallel.Workers(s.Workers).Paced(func() int { return len(jobs) }),
		InTurn: func(work func()) { turn.Take(func() bool { return len(jobs) > 0 }, work) },
		Report: func(state protocol.Commitment, err error) {
			if err != nil {
				s.haltBecause(fmt.Errorf("the audit failed: %w", err))
			}
			s.audited.Store(&state)
		},
	}
	return audit, func() {
		close(jobs)
		worker.Wait()
	}
}

func (s *sequencer) openReplica() (*raft.Node, error) {
	copied, err := disk.IsCopy(s.Dir)
	if err != nil {
		return nil, fmt.Errorf("finding out whether the directory is a copy: %w", err)
	}
	if copied {
		s.env.Log.Warn("the data directory is a copy, and counts as a lost disk until it has caught up")
	}
	listener, err := s.env.ListenForPeers(s.PeerListen)
	if err != nil {
		return nil, fmt.Errorf("listening for the other replicas: %w", err)
	}
	return raft.Open(raft.Config{
		ID:       s.ID,
		Members:  s.Members,
		Name:     membership.Names("sequencer"),
		Group:    "sequencer/" + s.Genesis.Chain.String(),
		Dir:      s.Dir,
		Listener: listener,
		Dial:     s.env.Dial,
		// The base chain has all that empty replicas need in order to start again.
		BootstrapWhenAllEmpty: true,
		ReportsLoss:           true,
		Copied:                copied,
		Heartbeat:             heartbeat,
		ElectionTimeout:       electionTimeout,
		RoundTrip:             s.env.RoundTrip,
		SnapshotAfterBytes:    s.SnapshotAfterBytes,
		SnapshotAfterWork:     snapshotAfterWork,
		Prepare:               s.prepare,
		Condition:             s.condition,
		ProgressSlack:         hearingSlack,
		Stalled:               "it hears no more of the base chain, and a peer does",
		Log:                   s.env.Log,
		Metrics:               s.env.Metrics,
	}, s)
}

func (s *sequencer) newServer() *node.Server {
	server := node.NewServer(s.env, s.describe)
	service := &service{runID: rand.Uint64(), sequencer: s, order: coalesce(s.order)}
	if s.FaultHooks != nil {
		service.order = s.FaultHooks.WrapOrder(service.order)
		s.base = s.FaultHooks.WrapBase(s.base)
		s.FaultHooks.Serve(server)
	}
	path, handler := kestrelv1.NewSequencerServiceHandler(service, node.Options(maxGroupBytes))
	server.HandleForRole("gateway", path, handler)
	// What comes over this connection counts as checked.
	server.HandleFunc("GET "+rpc.FramedOrderPath, node.RequireRole("gateway", http.HandlerFunc(service.serveGateway)).ServeHTTP)
	server.HandleAdmin(membership.Handler(s.replica, func(take func() error) error { return take() }))
	server.HandleLevel(s)
	server.HandleAdmin(kestrelv1.NewRestoreServiceHandler(service, node.Options(1<<10)))
	return server
}

// watchBase keeps the tip current on standbys too, so that one which is elected
// has nothing to ask the base chain before it confirms.
func (s *sequencer) watchBase(ctx context.Context) error {
	err := s.base.Subscribe(ctx, client.Subscription{FromTip: true, HeadersOnly: true, WithEndedForks: true}, func(event client.Event) error {
		s.takeEvent(event)
		return nil
	})
	if ctx.Err() != nil || err == nil {
		return nil
	}
	if protocol.CodeOf(err) == protocol.WrongGenesis {
		s.haltIfFinalityIsLost(ctx)
	}
	return fmt.Errorf("following the base chain's headers: %w", err)
}

func (s *sequencer) takeEvent(event client.Event) {
	if len(event.EndedForks) > 0 {
		s.endedForks.Store(&event.EndedForks)
	}
	if event.Block == nil {
		return
	}
	s.headers.add(&event.Block.Header)
	// After a break the blocks that were missed come first. To have caught up with one of those means nothing.
	if event.Block.Height+s.params.Depths.Growth < event.Tip {
		s.unreadTip.Store(uint64(event.Tip))
		return
	}
	s.hear(&event.Block.Header)
}

// hear takes a header from the subscription.
func (s *sequencer) hear(header *protocol.Header) {
	old, _ := s.tip.get()
	// A reorg's blocks come one by one, and those below the old tip were never a tip.
	if old != nil && header.Height < old.Height {
		return
	}
	// The batcher may be busy with an older tip, and no tap may see this one without the flag.
	if endsWithFallback(header) || old != nil && endsWithFallback(old) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.overtaken.Store(s.isOvertaken(header))
	}
	s.tipHeardAt.Store(new(s.now()))
	s.tip.set(header)
}

// awaitReplay keeps a replica that could not take over yet from looking ready,
// which is what a rolling restart goes by.
func (s *sequencer) awaitReplay(ctx context.Context) error {
	for s.replica.ReadIndex(ctx) != nil {
		if !await.Sleep(ctx, heartbeat) {
			return nil
		}
	}
	s.replayed.Store(true)
	s.env.Log.Info("caught up")
	return s.markOriginal(ctx)
}

// Apply implements raft.Machine.
func (s *sequencer) Apply(command []byte) any {
	if bytes.Equal(command, machine.InheritEntry()) { // another member has handed over first, and leads
		s.halt(ErrUpgraded)
		s.mu.Lock()
		s.machine.Stop(protocol.OutcomeUnknown.With("%v", ErrUpgraded))
		s.mu.Unlock()
	}
	return s.applyWith(func() any { return s.machine.Answer(command) })
}

// applyWith takes the call that gives the machine a log entry.
func (s *sequencer) applyWith(apply func() any) any {
	for {
		result := s.applyNow(apply)
		missing, lacksKey := result.(ordering.MissingKeyError)
		if !lacksKey {
			return result
		}
		if !s.awaitKey(missing.Key) {
			s.mu.Lock()
			s.machine.Stop(protocol.OutcomeUnknown.With("%v, and is ending", missing))
			s.mu.Unlock()
		}
	}
}

func (s *sequencer) applyNow(apply func() any) any {
	s.mu.Lock()
	defer s.mu.Unlock()
	result := apply()
	if verdicts, taps := result.(ordering.Verdicts); taps {
		s.doubted.note(verdicts.Each)
	} else {
		err, _ := result.(error)
		if errors.Is(err, ordering.ErrUnreadable) || errors.Is(err, blob.ErrGone) { // Raft itself stops at any other failure to read
			s.haltBecause(err)
			return err // as it is: the machine's result
		}
		s.feed.follow(s.machine.Known())
	}
	s.publish()
	return result
}

// publish tells other goroutines what they need to know of the machine. The caller holds the lock.
func (s *sequencer) publish() {
	s.publishLevel()
	s.sealed.set(s.machine.Head())
	if tip, _ := s.tip.get(); tip != nil {
		s.overtaken.Store(s.isOvertaken(tip))
		s.measureBacklog(tip.Inbox.Batch)
		s.backlogAge.note(int(s.backlog.Load()), tip.Height)
	}
	s.progress.set(s.machine.Progress(s.posted))
}

// publishForTip is for a tip that may bring no command. What is published depends on which
// batches are posted, and a log that was replayed before the first tip has left none of them so.
func (s *sequencer) publishForTip() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.publish()
}

// measureBacklog counts what has never been posted. Batches that a reorg drops were being
// kept anyway, and no series of reorgs drops more than the last 40 blocks held, so
// turning taps away for them would bound nothing. A replica that has restarted since does
// not know that they were posted, and errs towards refusing. The caller holds the lock.
func (s *sequencer) measureBacklog(onChain protocol.BatchRef) {
	backlog := s.machine.Backlog(s.posted)
	if offChain := s.machine.Backlog(onChain); offChain <= backlog {
		s.posted = onChain
		backlog = offChain
	}
	s.backlog.Store(int64(backlog))
}

// Snapshot implements raft.Machine.
func (s *sequencer) Snapshot() func(io.Writer) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.machine.Snapshot()
}

// Restore implements raft.Machine.
func (s *sequencer) Restore(r io.Reader) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.machine.Restore(r)
	if err != nil {
		return fmt.Errorf("restoring the ordering machine: %w", err)
	}
	s.feed.follow(s.machine.Known())
	s.publish()
	return nil
}

// commit replicates an encoded ordering.Command.
func (s *sequencer) commit(ctx context.Context, command []byte) error {
	result, err := s.group.Commit(ctx, command)
	if refused, ok := result.(error); ok {
		return refused
	}
	return err
}

func (s *sequencer) view() ordering.View {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.machine.View()
}

// accepting reports whether this replica confirms requests. A new leader first
// has to process every eligible entry, or after an outage it would
// confirm payments against balances that forced requests have since spent.
func (s *sequencer) accepting() (term uint64, accepting bool) {
	status := s.group.Status()
	caughtUpTerm, _ := s.caughtUpTerm.get()
	checked := !s.queueUnchecked.Load() && !s.mandateUnasked.Load() || s.unlessOverruled(errCatchingUp) == nil
	return status.Term, status.Leading && !status.WentBack && caughtUpTerm == status.Term && checked
}

func (s *sequencer) height() protocol.Height {
	if tip, _ := s.tip.get(); tip != nil {
		return tip.Height
	}
	return 0
}

// refusal says why a leader that is accepting turns taps away, or is nil. It is errReorgHold only if there is no other reason.
func (s *sequencer) refusal() error {
	honest := s.pauseReason()
	pauseReason := s.unlessOverruled(honest)
	if pauseReason != honest {
		if progress, _ := s.progress.get(); s.awaitsFence(progress) { // a censor ignores the queue, and not its lost disks
			return errLostBatches
		}
	}
	if (pauseReason == nil || pauseReason == errReorgHold) && s.backlog.Load() > s.backlogLimit() {
		return protocol.BacklogFull
	}
	return pauseReason
}

// whyNotConfirming is the refusal in words for an administrator, or is empty.
func (s *sequencer) whyNotConfirming() string {
	refusal := cmp.Or(s.refusal(), s.whyOutOfDate())
	switch {
	case refusal == nil:
		return ""
	case s.keyFault() != "":
		return s.keyFault()
	case s.hasRival():
		return refusal.Error() + ". The chain has a batch with its signature that it never held: unless it has lost its disks, its key is stolen"
	}
	return refusal.Error()
}

// hasRival reports whether the chain has shown a batch that the machine never held, and none of
// its own has become final since. Lost disks and a stolen key look the same from here.
func (s *sequencer) hasRival() bool {
	progress, _ := s.progress.get()
	return progress.Fence > 0
}

// isCrowded reports whether declines may take up an eighth of the backlog's limit, or a whole block. They
// move no money, so they give way first, and no flood of them fills the backlog or keeps a fare off the chain for long.
func (s *sequencer) isCrowded() bool {
	progress, _ := s.progress.get()
	room := min(s.backlogLimit()/8, int64(s.params.Space.BatchBytes))
	return int64(progress.UnpostedDeclines)*int64(protocol.MaxOpSize) > room
}

func (s *sequencer) encodeOrder(taps []ordering.Tap) []byte {
	if s.Level() == level.Released {
		return ordering.Order(taps, s.height())
	}
	return ordering.Pack(s.Genesis, taps, s.height(), s.isCrowded())
}

// order is the honest Order.
func (s *sequencer) order(taps []ordering.Tap, done func(ordering.Verdicts, error)) {
	s.hold.mu.Lock()
	defer s.hold.mu.Unlock()
	term, accepting := s.accepting()
	if !accepting {
		done(ordering.Verdicts{}, protocol.Unavailable)
		return
	}
	switch refusal := s.refusal(); refusal {
	case nil:
		s.propose(taps, done)
	case errReorgHold:
		s.orderInHold(term, taps, done)
	default:
		done(ordering.Verdicts{}, refusal)
	}
}

// propose is the Order for taps that need not wait.
func (s *sequencer) propose(taps []ordering.Tap, done func(ordering.Verdicts, error)) {
	if s.unanswered.Load() >= s.peak().Unanswered() {
		done(ordering.Verdicts{}, protocol.Busy)
		return
	}
	if s.whyOutOfDate() != nil {
		s.recall(taps, done)
		return
	}
	proposed := time.Now()
	count := int64(len(taps))
	s.unanswered.Add(count)
	billed := s.bills.match(s.Genesis.Chain, taps)
	s.group.Propose(s.encodeOrder(taps), func(result any, err error) {
		s.unanswered.Add(-count)
		s.metrics.commit.Observe(time.Since(proposed).Seconds())
		verdicts, _ := result.(ordering.Verdicts)
		s.bills.note(billed, verdicts.Each)
		refused, _ := result.(error)
		done(verdicts, cmp.Or(membership.Err(err), refused))
	})
}

func (s *sequencer) describe() *kestrelv1.GetNodeResponse {
	status := s.replica.Status()
	described := &kestrelv1.GetNodeResponse{
		Role:    "sequencer",
		Chain:   s.Genesis.Chain.String(),
		Height:  uint64(s.height()),
		Replica: membership.Describe(s.replica),
	}
	for _, signer := range s.keys.all() {
		described.SequencerKeys = append(described.SequencerKeys, signer.Key().String())
	}
	if audited := s.audited.Load(); audited != nil {
		described.FinalHeight = uint64(audited.Height)
		described.StateRoot = audited.StateRoot.String()
	}
	if status.Leading {
		described.NotConfirming = s.whyNotConfirming()
	}
	tip, _ := s.tip.get()
	_, accepting := s.accepting()
	switch {
	case tip == nil && status.BootstrapID == 0: // only the chain can say whether empty directories have lost anything
		described.NotReady = "the base chain has not been heard from"
	case status.Recovering != "":
		described.NotReady = status.Recovering
	case s.keyFault() != "":
		described.NotReady = s.keyFault()
	case status.Leader == 0:
		described.NotReady = "there is no leader"
	case !s.replayed.Load():
		described.NotReady = "replaying its log"
	case tip == nil:
		described.NotReady = "the base chain has not been heard from"
	case status.Unable != "":
		described.NotReady = status.Unable
	case status.Leader == status.ID && !accepting:
		described.NotReady = "catching up with the base chain"
	}
	return described
}
