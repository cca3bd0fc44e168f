package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/lab/bench/gates"
	"github.com/kestrel-transit/kestrel/lab/bench/workload"
	"github.com/kestrel-transit/kestrel/protocol"
)

// dialsAtOnce stays below a listener's backlog.
const dialsAtOnce = 64

func (r *run) checkOptions() error {
	shared := r.Share.Of > 1
	switch {
	case r.Share.Index >= max(r.Share.Of, 1):
		return protocol.Malformed.With("there is no share %d of %d: they count from 0", r.Share.Index, r.Share.Of)
	case len(r.Cues) > 0 && r.Hook == nil:
		return protocol.Malformed.With("cues need a hook to give them")
	case r.Workers > 0 && (shared || r.Cluster == "" || !r.StartAt.IsZero() || len(r.Cues) > 0):
		return protocol.Malformed.With("a coordinator needs a running cluster, has no share, and chooses the time to start")
	case r.Share.part == onlyTaps && r.Cluster == "":
		return protocol.Malformed.With("a worker needs a running cluster")
	case shared && r.Share.part != onlyTaps && (r.Cluster == "" || r.StartAt.IsZero()):
		return protocol.Malformed.With("load generators that share a workload need a running cluster and a time to start")
	}
	for _, fault := range r.workload.Faults {
		if r.Cluster != "" && fault.Do != workload.Reorg {
			return protocol.Malformed.With("cannot %v: a reorg is the only fault for a cluster that is already running", &fault)
		}
	}
	return nil
}

// findCluster creates the cluster or finds the running one, and completes the genesis to match.
func (r *run) findCluster(ctx context.Context) (_ *account.Genesis, err error) {
	var genesis *protocol.Genesis
	if r.workload.ByDeposit {
		genesis = r.workload.FundersGenesis()
	} else if r.Cluster == "" {
		genesis = r.workload.Genesis(parallel.EveryCore())
	}
	if r.Cluster == "" {
		if err := r.create(genesis); err != nil {
			return nil, err
		}
	} else {
		r.File, err = deploy.Load(r.Cluster)
		if err != nil {
			return nil, fmt.Errorf("reading the cluster's file: %w", err)
		}
		if genesis == nil {
			genesis = r.recallGenesis()
		}
	}
	options := []client.Option{r.File.Trust(deploy.Base)}
	if token, err := r.File.AdminToken(deploy.Base); err == nil {
		options = append(options, client.WithToken(token), client.WithRevoked(r.File.Revoked...))
	}
	r.Base = client.NewBase(r.File.BaseAPIs(), options...)
	if r.Net == nil {
		if err := r.adopt(ctx, genesis); err != nil {
			return nil, err
		}
	}
	return account.IndexGenesisOn(genesis, parallel.EveryCore())
}

// recallGenesis takes the workload's keys from a running cluster's genesis file if
// that is at hand and has them. Deriving them takes a core 13 s for each million.
func (r *run) recallGenesis() *protocol.Genesis {
	var known []protocol.Key
	if genesis, err := node.LoadGenesis(r.File.GenesisPath()); err == nil {
		known = genesis.Keys
	}
	return r.workload.GenesisFrom(known, parallel.EveryCore())
}

func (r *run) create(genesis *protocol.Genesis) (err error) {
	r.scratch, err = os.MkdirTemp(r.Out, "cluster-")
	if err != nil {
		return fmt.Errorf("making a directory for the cluster: %w", err)
	}
	config := r.Local
	sizes := r.workload.Cluster
	config.Dir = r.scratch
	config.Genesis = genesis
	config.NoFallbacks = sizes.NoFallbacks
	config.Base = sizes.Base
	config.Sequencers = sizes.Sequencers
	config.Gateways = sizes.Gateways
	config.Followers = sizes.Followers
	config.Flags = map[string][]string{}
	maps.Copy(config.Flags, r.Local.Flags)
	config.Flags[deploy.Sequencer] = slices.Concat([]string{"--guarantee=" + r.workload.GuaranteedPayees()}, config.Flags[deploy.Sequencer])
	r.Net, err = devnet.Create(config)
	if err != nil {
		return errors.Join(err, os.RemoveAll(r.scratch))
	}
	r.File = r.Net.File()
	return nil
}

// adopt takes the parameters of a running chain, if it is the one that the workload describes.
func (r *run) adopt(ctx context.Context, genesis *protocol.Genesis) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	params, tip, err := r.Base.Chain(ctx)
	if err != nil {
		return fmt.Errorf("asking the base chain for its parameters: %w", err)
	}
	genesis.Owner = devkeys.Cold().Key() // a workload's keys are well known, so its chain is a development chain
	genesis.Seal()
	if want := &genesis.Params; params.Allocations != want.Allocations || params.BlockTime != want.BlockTime || params.Deadline != want.Deadline {
		return protocol.WrongGenesis.With("the cluster's accounts, block time or deadline are not the workload's: `kestrel-lab bench --prepare` says how to make one")
	}
	fees := r.workload.Fees()
	fees.Account = params.Fees.Account // whoever made the chain chose it
	if params.Fees != fees {
		return protocol.WrongGenesis.With("the cluster's fees are not the workload's: `kestrel-lab bench --prepare` says how to make one")
	}
	if opened := r.openings(); tip.Queue.Length > opened || tip.Settled.Position > protocol.Position(opened) {
		return protocol.NonceUsed.With("money has moved on this chain: a workload needs a new one")
	}
	if tip.Height+min(protocol.Height(r.workload.Span()/params.BlockTime), audit.SameExpiryBlocks) > protocol.DefaultLifetime {
		return protocol.Expired.With("this chain is at block %d, so requests would expire before they are sent: a workload needs a new one", tip.Height)
	}
	genesis.Params = params
	return nil
}

func (r *run) startCluster(ctx context.Context) error {
	if r.Net == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 4*r.Timeout)
	defer cancel()
	if _, err := r.Net.Start(ctx, "all"); err != nil {
		return fmt.Errorf("starting the nodes: %w", err)
	}
	if err := r.Net.WaitReady(ctx); err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, r.Net.LogDir())
	}
	return nil
}

// connectGates opens a connection for each gate of the share, the same number to each gateway.
func (r *run) connectGates(ctx context.Context) error {
	if r.Workers > 0 {
		return nil
	}
	w := r.workload
	wanted := make([]bool, w.Gates)
	for gate := r.Share.Index; gate < w.Gates; gate += max(r.Share.Of, 1) {
		wanted[gate] = true
	}
	for i := range w.Rows {
		if w.Rows[i].Kind.Repeats() && r.Share.Plays(w, i) {
			wanted[w.Rows[i].Gate] = true
		}
	}
	r.enter("connecting the gates")
	r.standby = 2*int(w.Gates/max(r.Share.Of, 1)) <= roomForLines()
	fleet, err := gates.NewFleet(gates.Config{
		Roots:    r.File.Roots(deploy.Gateway),
		Loops:    len(r.signatures),
		Standby:  r.standby,
		MaxLines: roomForLines(),
	})
	if err != nil {
		return fmt.Errorf("making the gates: %w", err)
	}
	r.fleet = fleet
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(dialsAtOnce)
	r.gates = make([]*gates.Gate, w.Gates)
	turn := 0
	gateways := r.gateways()
	for i := range wanted {
		if !wanted[i] || ctx.Err() != nil {
			continue
		}
		gate := fleet.Add(rotate(gateways, turn))
		r.gates[i] = gate
		turn = turn + 1
		dials.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, r.Timeout)
			defer cancel()
			return gate.Connect(ctx)
		})
	}
	return dials.Wait()
}

// gateways returns the gateways as the gates address them.
func (r *run) gateways() (urls []string) {
	scheme := "https://"
	if r.Plaintext {
		scheme = "http://"
	}
	for _, address := range r.File.Gateways {
		urls = append(urls, scheme+address)
	}
	return urls
}

// roomForLines returns how many connections the process may hold, with files to spare.
func roomForLines() int {
	const otherFiles = 1000
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for a bad argument
	files := int(min(limit.Cur, math.MaxInt32))
	return files - min(otherFiles, files/10)
}

// rotate returns addresses, starting from the nth.
func rotate(addresses []string, n int) []string {
	n %= max(len(addresses), 1)
	return slices.Concat(addresses[n:], addresses[:n])
}

// closeGates returns once every tap has had its answer recorded.
func (r *run) closeGates() {
	if r.fleet != nil {
		r.fleet.Close()
	}
	r.fleet = nil
	r.gates = nil
	for r.tapping.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
}

func (r *run) close() error {
	r.closeGates()
	if r.Base != nil {
		r.Base.Close()
	}
	if r.Net == nil {
		return nil
	}
	return r.Net.Close()
}
