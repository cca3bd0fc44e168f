// Package lockout tries to shut the way out, and to exhaust the nodes, on real
// processes with a production genesis and a hard limit on their memory.
//
// It has four drills. [Lockout] plays every known attack at once against riders
// who are leaving (P9). [Soak] watches the nodes' memory under a load that never
// ends (P10). [Backlog] brings the sequencer back to millions of forced requests (P7).
// [Country] has everyone leave through a relay.
//
// Each returns what it saw on the chain, and the caller judges that. A production
// chain cannot be fast-forwarded, so a short run needs short blocks.
package lockout

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// leastShare is the smallest share of a block that scaling leaves to a lane.
	leastShare = 8
	// progressInterval is the time between two lines of progress.
	progressInterval = 15 * time.Second
	// diskReserve is the free space at which a run gives up, before the nodes do.
	diskReserve = 1 << 30
)

// fees are those that `kestrel init` gives a production chain.
var fees = protocol.Fees{Flat: 1, Opening: 100, GapBond: 100}

// Config is what all the drills need.
type Config struct {
	Dir    string // for the cluster
	Binary string // the kestrel program
	// Scale multiplies every number of accounts and every share of a block. Their
	// ratios, and so the bounds in blocks, are the same at any scale.
	Scale     float64
	BlockTime time.Duration
	Deadline  protocol.Height // D
	Replicas  int             // base nodes, and sequencers too if any run
	Addresses int             // that the attackers call from
	// Shares multiplies the shares and the backlog once more, but no number of accounts. 0 means 1.
	Shares float64
	// Memory is each role's hard limit, in bytes.
	Memory map[string]uint64
	Cores  int // as in devnet.Config

	Progress func(line string)

	usual protocol.Space // before scaling, if it is not the default
}

// scaled returns what becomes of a count at this scale.
func (c *Config) scaled(full, least int) int {
	return max(least, int(math.Round(float64(full)*c.Scale)))
}

func (c *Config) space() protocol.Space {
	space := cmp.Or(c.usual, protocol.DefaultSpace)
	for _, share := range []*uint32{&space.Transfers, &space.Deposits, &space.Forced, &space.Exits, &space.Claims} {
		*share = uint32(c.scaled(int(float64(*share)*cmp.Or(c.Shares, 1)), leastShare))
	}
	space.Claims = max(space.Claims, space.Exits+1) // as a production genesis must have it
	space.Backlog = uint32(c.scaled(int(float64(space.Backlog)*cmp.Or(c.Shares, 1)), 100*leastShare))
	return space
}

// Run is what every drill reports.
type Run struct {
	Params   protocol.Params
	Accounts int
	Limits   map[string]uint64 // on memory, by role
	// Failures are whatever ended the run early, and every node that died.
	Failures []string
	Blocks   []Block // the final fork, by height
	Gaps     []Gap
	Memory   []NodeMemory
	Usage    map[string]devnet.Usage // by role
	Floods   []FloodCount
}

// world is a cluster, and all that is watching or attacking it. Its first failure
// ends ctx, after which every wait returns at once.
type world struct {
	Config
	ctx   context.Context
	stop  context.CancelCauseFunc
	began time.Time
	cores parallel.Runner

	people *population
	net    *devnet.Net
	params protocol.Params
	chain  protocol.Hash
	// base is the drill's own client, which has the administrator's token.
	base      *client.Base
	baseRoots *x509.CertPool

	headers *tipFollower
	record  *record
	memory  *watchdog
	floods  []*flood
	// addressesTaken counts the attackers' addresses that have a use.
	addressesTaken int

	background sync.WaitGroup
}

// errFinished ends a run in which nothing failed.
var errFinished = errors.New("the drill has finished")

// newWorld makes a cluster, and starts none of it. It fails if the disk has less
// room than the run is expected to fill.
func newWorld(ctx context.Context, config Config, cast cast, diskBytes float64) (*world, error) {
	w := &world{Config: config, began: time.Now(), cores: parallel.EveryCore()}
	if err := CheckAddresses(); err != nil {
		return nil, fmt.Errorf("this drill calls from many addresses in 127.0.0.0/8, as only Linux allows: %w", err)
	}
	free, err := freeDisk(config.Dir)
	if err != nil {
		return nil, err
	}
	if needed := diskBytes + diskReserve; float64(free) < needed {
		return nil, fmt.Errorf("this run may write %.0f GB, and %s has %.0f GB free: try fewer replicas or a smaller scale",
			needed/1e9, config.Dir, float64(free)/1e9)
	}
	w.say("making %d keys; the run may write %.1f GB", cast.total(), diskBytes/1e9)
	w.people = newPopulation(cast, w.cores)
	genesis := w.people.genesis()
	genesis.Params = protocol.Params{BlockTime: config.BlockTime, Deadline: config.Deadline, Space: config.space(), Fees: fees}
	w.net, err = devnet.Create(devnet.Config{
		Dir:          config.Dir,
		Binary:       config.Binary,
		Genesis:      genesis,
		Production:   true,
		Base:         config.Replicas,
		Sequencers:   config.Replicas,
		Gateways:     1,
		Followers:    cmp.Or(cast.followers, 1),
		MemoryLimits: softMemoryLimits(config.Memory),
		Cores:        config.Cores,
	})
	if err != nil {
		return nil, fmt.Errorf("making the cluster: %w", err)
	}
	token, err := w.net.File().AdminToken(deploy.Base)
	if err != nil {
		return nil, errors.Join(err, w.net.Close())
	}
	w.params = w.net.Params()
	w.chain = w.params.Chain()
	w.base = client.NewBase(w.net.File().BaseAPIs(), client.WithToken(token))
	w.baseRoots = w.net.File().Roots(deploy.Base)
	w.ctx, w.stop = context.WithCancelCause(ctx)
	w.headers = newTipFollower()
	w.record = newRecord(&w.params, w.people)
	w.memory = newWatchdog(w)
	return w, nil
}

// start starts the nodes of some roles, and all that watches them.
func (w *world) start(roles ...string) {
	w.say("starting %v", roles)
	w.background.Go(w.memory.enforce)
	for _, role := range roles {
		_, err := w.net.Start(w.ctx, role)
		w.check("starting the nodes", err)
	}
	w.check("starting the nodes", w.net.WaitReady(w.ctx))
	w.background.Go(w.followHeaders)
	w.background.Go(w.followBlocks)
	w.background.Go(w.memory.sample)
	w.background.Go(w.reportProgress)
	w.awaitHeight(1)
}

// finish stops everything, and returns what was seen.
func (w *world) finish() Run {
	w.stop(errFinished)
	w.background.Wait()
	w.base.Close()
	closeErr := w.net.Close()
	run := Run{
		Params:   w.params,
		Accounts: w.people.total(),
		Limits:   w.Memory,
		Blocks:   w.record.blocks,
		Gaps:     w.headers.gaps,
		Memory:   w.memory.nodes,
		Usage:    w.net.Usage(),
	}
	for _, err := range append(w.net.Crashes(), context.Cause(w.ctx), closeErr) {
		if err != nil && !errors.Is(err, errFinished) {
			run.Failures = append(run.Failures, err.Error())
		}
	}
	for _, f := range w.floods {
		run.Floods = append(run.Floods, f.count())
	}
	return run
}

func (w *world) reportProgress() {
	for await.Sleep(w.ctx, progressInterval) {
		tip := w.headers.tip()
		w.say("%s; %d entries wait; longest gap %.2f s; %s",
			w.record.latest(), tip.Queue.Length-tip.Inbox.Processed, w.headers.takeLongest().Seconds(), w.memory.latest())
	}
}

func (w *world) say(format string, args ...any) {
	if w.Progress != nil {
		w.Progress(fmt.Sprintf("%5.0fs  ", time.Since(w.began).Seconds()) + fmt.Sprintf(format, args...))
	}
}

func (w *world) going() bool { return w.ctx.Err() == nil }

func (w *world) fail(format string, args ...any) { w.stop(fmt.Errorf(format, args...)) }

// check ends the run if err is not nil.
func (w *world) check(doing string, err error) {
	if err != nil {
		w.fail("%s: %w", doing, err)
	}
}

// awaitHeight returns once the chain is that high, or the run has ended.
func (w *world) awaitHeight(height protocol.Height) {
	w.headers.await(w.ctx, func(tip *protocol.Header) bool { return tip.Height >= height })
}

// awaitRecord returns once done is true of the blocks that have been read. It
// ends the run if they pass the height limit first.
func (w *world) awaitRecord(what string, limit protocol.Height, done func(*record) bool) {
	for w.going() {
		w.record.mu.Lock()
		finished := done(w.record)
		height := w.record.height()
		w.record.mu.Unlock()
		if finished {
			return
		}
		if height > limit {
			w.fail("by block %d, the drill was still waiting for %s", height, what)
		}
		if w.headers.tip().Height > height+timeout {
			w.fail("the drill could not read the blocks after %d", height)
		}
		await.Sleep(w.ctx, w.BlockTime/10)
	}
}

// Reorg describes the one reorg of a run.
type Reorg struct {
	Height   protocol.Height // of the new tip
	Depth    int
	Orphaned int // transactions that were dropped
	Batches  int // of those, the sequencer's
	Took     time.Duration
}

// reorg replaces the newest 40 blocks with empty ones.
func (w *world) reorg() Reorg {
	if !w.going() {
		return Reorg{}
	}
	began := time.Now()
	response, err := w.base.Reorg(w.ctx, client.Reorg{Depth: protocol.MaxReorgDepth, Orphans: client.OrphansDrop})
	if err != nil {
		w.check("ordering the reorg", err)
		return Reorg{}
	}
	oldTip := response.OldTip
	newTip := response.NewTip
	reorg := Reorg{
		Height:   newTip.Height,
		Depth:    len(response.Removed),
		Orphaned: int(response.Orphaned),
		Batches:  int(oldTip.Inbox.Batch.Number - newTip.Inbox.Batch.Number),
		Took:     time.Since(began),
	}
	w.say("a reorg at block %d dropped %d transactions, in %.2f s", reorg.Height, reorg.Orphaned, reorg.Took.Seconds())
	w.awaitRecord("the new fork", math.MaxUint32, func(r *record) bool { return r.fork == newTip.Fork && r.height() >= newTip.Height })
	return reorg
}

func freeDisk(dir string) (uint64, error) {
	return disk.Dir(dir).FreeBytes()
}

// claimSize is about the size of a claim on a long burn log.
const claimSize = 950

// laneBytes returns the size of a block in which every lane but that of batches is full.
func laneBytes(space protocol.Space) float64 {
	return float64(space.Transfers+space.Deposits+space.Forced)*float64(protocol.RequestSize) + float64(space.Claims)*claimSize
}
