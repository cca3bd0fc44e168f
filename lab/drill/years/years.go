// Package years ages a cluster of real processes: it mines a long chain on demand, under load and through reorgs,
// while the nodes prune, the keys change and each machine is replaced. Then a rider who has slept through it all leaves.
//
//	years.go    the story. Start here.
//	traffic.go  what riders send, and the blocks and reorgs that go with it
//	witness.go  checks every block of every fork against what was sent
//	chores.go   what an administrator does meanwhile
//	sizes.go    what each node has in memory and on disk
//	ending.go   the audit, and the way out with no operator
package years

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// patience is how long anything may take on a new chain, and patiencePerBlock how much longer for each block that it may have to read.
	patience         = 3 * time.Minute
	patiencePerBlock = 2 * time.Millisecond
	pollInterval     = 50 * time.Millisecond
	probeTimeout     = 10 * time.Second
)

// Config describes a run.
type Config struct {
	Dir    string // for the cluster and its archives
	Binary string // the kestrel program
	Seed   uint64

	Blocks             protocol.Height // under load
	Keep               protocol.Height // on base nodes
	Riders             int
	BlockTime          time.Duration // of the blocks that nobody asks for
	SnapshotAfterBytes int64

	Progress func(line string)
}

// Report is what a run saw.
type Report struct {
	Failures []string // broken promises, nodes that died, and whatever ended the run early

	Height, OnDemand protocol.Height // when the load ended, and how many of those blocks were asked for
	Reorgs           int
	Fares, Others    int // that were confirmed or queued. Others are deposits, forced payments and withdrawals
	Final            int // of both
	Repeats          int // old tickets and transactions that were sent again
	Epochs           int // that began after the genesis
	Replaced         int
	Steps            []Step
	Samples          []Sample
	Usage            map[string]devnet.Usage

	Balances          int             // that were compared with the drill's books, on every follower and the base chain
	Replayed          protocol.Height // by `kestrel replay`
	Segments          int             // in each archive
	Sleeper, FirstOut protocol.Amount // what those two have on the base chain at the end
}

// Step is a chore, or a part of the ending.
type Step struct {
	What   string
	Height protocol.Height // when it began
	Took   time.Duration
}

// world is a cluster and all that drives it. Its first failure ends ctx, after which every wait returns at once.
type world struct {
	Config
	ctx   context.Context
	stop  context.CancelCauseFunc
	began time.Time

	net      *devnet.Net
	chain    protocol.Hash
	base     *client.Base // with the administrator's token
	archives []string
	people   []protocol.Signer // by account
	witness  *witness

	saying sync.Mutex
	report Report // each field has one writer
}

var errFinished = errors.New("the drill has finished")

// Run fails only if it cannot make the cluster.
func Run(ctx context.Context, config Config) (*Report, error) {
	w := &world{Config: config, began: time.Now()}
	w.ctx, w.stop = context.WithCancelCause(ctx)
	defer w.stop(errFinished)
	if err := w.create(); err != nil {
		return nil, err
	}
	w.do("start", "all")
	w.await("the nodes to start", func(ctx context.Context) bool { return w.net.WaitReady(ctx) == nil })

	var watching sync.WaitGroup
	watching.Go(func() {
		w.check("following the chain", w.base.Subscribe(w.ctx, client.Subscription{Next: 1}, w.witness.see))
	})
	watching.Go(func() {
		for await.Sleep(w.ctx, time.Second) && len(w.net.Crashes()) == 0 {
		}
		w.fail("a node has died")
	})
	t := newTraffic(w)
	w.age(t)
	w.end(t)
	w.stop(errFinished)
	watching.Wait()

	t.close()
	w.base.Close()
	closeErr := w.net.Close()
	w.report.Usage = w.net.Usage()
	w.report.Final = w.witness.executed
	for _, err := range append(w.net.Crashes(), context.Cause(w.ctx), closeErr) {
		if err != nil && !errors.Is(err, errFinished) {
			w.report.Failures = append(w.report.Failures, err.Error())
		}
	}
	return &w.report, nil
}

func (w *world) create() (err error) {
	for _, name := range []string{"archive-a", "archive-b"} {
		w.archives = append(w.archives, filepath.Join(w.Dir, name))
		if err := os.Mkdir(filepath.Join(w.Dir, name), 0o700); err != nil {
			return fmt.Errorf("making an archive: %w", err)
		}
	}
	genesis := &protocol.Genesis{Params: protocol.Params{BlockTime: w.BlockTime, Deadline: protocol.DefaultDeadline}}
	for person := range firstRider + w.Riders {
		w.people = append(w.people, protocol.NewSigner(seedOf(person)))
		genesis.Keys = append(genesis.Keys, w.people[person].Key())
		genesis.Balances = append(genesis.Balances, Savings)
		genesis.BaseBalances = append(genesis.BaseBalances, firstBaseBalance(person))
	}
	flags := map[string][]string{
		deploy.Base: {fmt.Sprint("--keep=", time.Duration(w.Keep)*w.BlockTime), "--archive=" + strings.Join(w.archives, ",")},
		// A follower goes by the clock too, and a block that is asked for takes about a millisecond.
		deploy.Follower: {fmt.Sprint("--keep=", time.Duration(w.Keep)*time.Millisecond)},
	}
	w.net, err = devnet.Create(devnet.Config{
		Dir:                w.Dir,
		Binary:             w.Binary,
		Genesis:            genesis,
		SnapshotAfterBytes: w.SnapshotAfterBytes,
		Threads:            1, // with blocks so small, more would only wake each other: journal/decisions/260
		Flags:              flags,
	})
	if err != nil {
		return fmt.Errorf("making the cluster: %w", err)
	}
	indexed, err := node.LoadGenesis(w.net.File().GenesisPath())
	token, tokenErr := w.net.File().AdminToken(deploy.Base)
	if err := errors.Join(err, tokenErr); err != nil {
		return errors.Join(err, w.net.Close())
	}
	w.chain = indexed.Chain
	w.base = client.NewBase(w.net.File().BaseAPIs(), client.WithToken(token))
	w.witness = newWitness(indexed, w.fail)
	return nil
}

// age keeps the traffic going until the chores are done, and the chain is long and pruned.
func (w *world) age(t *traffic) {
	aging, aged := context.WithCancel(w.ctx)
	var beside sync.WaitGroup
	beside.Go(func() { w.sample(aging) })
	beside.Go(func() {
		defer aged()
		w.doChores(t)
		w.awaitPruning()
	})
	t.run(aging)
	beside.Wait()
	w.report.Height = t.height
	w.report.OnDemand = t.mined
}

// step does and times one part of the story, unless the run has failed.
func (w *world) step(what string, do func()) {
	if !w.going() {
		return
	}
	step := Step{What: what, Height: w.witness.height()}
	w.say("block %d: %s", step.Height, what)
	began := time.Now()
	do()
	step.Took = time.Since(began)
	w.report.Steps = append(w.report.Steps, step)
}

// patiently returns a context for something that must come to an end.
func (w *world) patiently() (context.Context, context.CancelFunc) {
	return context.WithTimeout(w.ctx, patience+time.Duration(w.witness.height())*patiencePerBlock)
}

// await asks until done says yes, and fails the run if that takes too long.
func (w *world) await(what string, done func(context.Context) bool) {
	ctx, cancel := w.patiently()
	defer cancel()
	for !done(ctx) {
		if !await.Sleep(ctx, pollInterval) {
			w.fail("at block %d, the drill gave up waiting for %s", w.witness.height(), what)
			return
		}
	}
}

// kestrel runs a command, which must work, and returns what it printed.
func (w *world) kestrel(arguments ...string) []byte {
	ctx, cancel := w.patiently()
	defer cancel()
	var complaints bytes.Buffer
	command := exec.CommandContext(ctx, w.net.Binary(), append(arguments, "--dir", w.Dir, "--json")...)
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		w.fail("kestrel %s: %w: %s%s", arguments[0], err, complaints.Bytes(), output)
	}
	return output
}

func (w *world) do(action, target string) {
	_, err := w.net.Do(w.ctx, action, target)
	w.check("acting on the cluster", err)
}

func (w *world) say(format string, args ...any) {
	if w.Progress != nil {
		w.saying.Lock()
		defer w.saying.Unlock()
		w.Progress(fmt.Sprintf("%5.0fs  ", time.Since(w.began).Seconds()) + fmt.Sprintf(format, args...))
	}
}

func (w *world) going() bool { return w.ctx.Err() == nil }

func (w *world) fail(format string, args ...any) { w.stop(fmt.Errorf(format, args...)) }

func (w *world) check(doing string, err error) {
	if err != nil {
		w.fail("%s: %w", doing, err)
	}
}
