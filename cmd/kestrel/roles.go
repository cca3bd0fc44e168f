package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/base"
	"github.com/kestrel-transit/kestrel/internal/base/api"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/follower"
	"github.com/kestrel-transit/kestrel/internal/gateway"
	"github.com/kestrel-transit/kestrel/internal/node/pages"
	"github.com/kestrel-transit/kestrel/internal/raft"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
	"github.com/kestrel-transit/kestrel/web"
)

func (a *app) baseCommand() *cobra.Command {
	var regroup bool
	var backup string
	var keep time.Duration
	var archives, ownFollowers []string
	var reserveMiB int32
	command := a.roleCommand(deploy.Base, "Run a node of the base chain", func(ctx context.Context, n *nodeSetup) error {
		if backup != "" {
			if err := base.Backup(ctx, n.data, backup, n.file.Chain, deploy.MemberID(n.number)); err != nil {
				return fmt.Errorf("backing up: %w", err)
			}
			return a.Print(map[string]any{"data": n.data, "backup": backup}, "Copied %s to %s.", n.data, backup)
		}
		if regroup {
			return a.regroup(ctx, n)
		}
		genesis, err := n.loadGenesis()
		if err != nil {
			return err
		}
		own := n.file.Tunnelled(n.file.BaseAPIs())[n.number]
		peers := slices.DeleteFunc(slices.Clone(n.base), func(address string) bool { return address == own })
		exitPage, err := pages.LoadFile(web.Pages(), pages.StandaloneExit)
		if err != nil {
			return fmt.Errorf("loading the exit page: %w", err)
		}
		var reserve *uint64
		if reserveMiB >= 0 {
			reserve = new(uint64(reserveMiB) << 20)
		}
		var followers api.Followers
		if len(ownFollowers) > 0 {
			followers = client.NewFollower(ownFollowers) // with the system's roots, since the cluster's followers have the operator's
		} else if all := n.file.ServingAPIs(deploy.Follower); genesis.Params.Development && len(all) > 0 { // one party runs all of such a cluster
			followers = client.NewFollower(all, n.file.Trust(deploy.Follower))
		}
		return base.Run(ctx, n.env, base.Config{
			Followers:          followers,
			Genesis:            genesis,
			Dir:                n.data,
			Peers:              peers,
			Workers:            n.workers,
			ID:                 deploy.MemberID(n.number),
			Members:            n.file.ServingMembers(deploy.Base),
			PeerListen:         n.peerListen,
			SnapshotAfterBytes: n.snapshotAfterBytes,
			DiskReserve:        reserve,
			Keep:               keep,
			Archives:           archives,
			ExitPage:           exitPage,
		})
	})
	// It gives the chain a majority again when most machines are gone for good. It is off because it loses any block
	// that this node lacks. Turn it on for one run, as the runbook says. Nothing was measured (journal/bugs/D4).
	command.Flags().BoolVar(&regroup, "regroup", false, "once most members are retired, make this node the only one, and end; any block that it lacks is lost")
	command.Flags().StringVar(&backup, "backup", "", "copy the node's data, even while it runs, to this new `directory`, and end")
	command.MarkFlagsMutuallyExclusive("regroup", "backup")
	// It keeps a node's disk from growing with the fares, by 113 bytes each. It is off because it needs two more file
	// systems. Turn it on before the disk runs short (journal/decisions/196).
	command.Flags().DurationVar(&keep, "keep", 0, "move blocks that are older than this to the archives, and give up their receipts (default: keep all)")
	command.Flags().StringSliceVar(&archives, "archive", nil, "two or more independent `places` for old blocks: directories, or S3 buckets as https://HOST/BUCKET/FOLDER?keys=FILE&region=REGION")
	// It lets a rider learn that a closed order was never paid, which nothing else proves. It is off because only the node's
	// owner knows which followers are its own. Turn it on at every base site that runs one (journal/decisions/520).
	command.Flags().StringSliceVar(&ownFollowers, "own-followers", nil, "`addresses` of followers that this node's owner runs, and whose word on orders it passes on as its own (default: none, or all of a development chain's)")
	// It lets a rehearsal or a test run on a small disk. It is off because with too little kept free, a full disk can
	// stop the exits. Set it only where the money is not real. Nothing was measured (journal/decisions/135).
	command.Flags().Int32Var(&reserveMiB, diskReserveFlag, -1, "the `MiB` of disk to keep free for exits; -1 for as much as every rider's would take")
	return command
}

// regroup refuses while a base node runs, since it would remember the old group. A retired one
// may be a thief's, who must have no veto, and no node that starts from now on will hear it.
func (a *app) regroup(ctx context.Context, n *nodeSetup) error {
	for _, other := range admin.Describe(ctx, n.file, deploy.Base) {
		if other.Up && !slices.Contains(n.file.Revoked, other.Name) {
			return protocol.Forbidden.With("%s still answers: stop every base node first", other.Name)
		}
	}
	if err := base.Regroup(n.data, n.file.Chain, deploy.MemberID(n.number), n.file.ServingMembers(deploy.Base)); err != nil {
		return fmt.Errorf("regrouping: %w", err)
	}
	name := fmt.Sprint(deploy.Base, ":", n.number)
	return a.Print(map[string]any{"node": name}, "%s is the only member. Start it, start the others empty, and `kestrel members add` each.", name)
}

func (a *app) sequencerCommand() *cobra.Command {
	var maxBacklog uint32
	guarantees := newGuarantees()
	command := a.roleCommand(deploy.Sequencer, "Run a replica of the sequencer", func(ctx context.Context, n *nodeSetup) error {
		for {
			err := runSequencer(ctx, n, int(maxBacklog), guarantees)
			if !errors.Is(err, raft.ErrDiscarded) {
				return err
			}
			n.env.Log.Warn("starting again with an empty log", "why", err)
		}
	})
	command.Flags().Uint32Var(&maxBacklog, "max-backlog", 0, "the `bytes` that may be confirmed and never posted, before gates are asked to try again (default: three minutes of the chain's peak)")
	guarantees.addFlags(command.Flags())
	return command
}

func (a *app) gatewayCommand() *cobra.Command {
	return a.roleCommand(deploy.Gateway, "Run a gateway, where gates connect", func(ctx context.Context, n *nodeSetup) error {
		return gateway.Run(ctx, n.env, gateway.Config{
			Params:     n.params,
			Site:       n.file.SiteOf(deploy.Gateway, n.number),
			Sequencers: n.file.Tunnelled(n.file.SequencerAPIs()),
			Followers:  n.file.Tunnelled(n.file.ServingAPIs(deploy.Follower)),
			Workers:    n.workers,
			Gateways:   gatewaysOf(n.file.Current()),
		})
	})
}

// gatewaysOf returns a function that lists the gateways in service, as gates dial them.
func gatewaysOf(current func() *deploy.File) func() []*kestrelv1.GatewayAddress {
	return func() (gateways []*kestrelv1.GatewayAddress) {
		for _, serving := range current().ServingNodes(deploy.Gateway) {
			gateways = append(gateways, &kestrelv1.GatewayAddress{Address: serving.Address, Site: serving.Site})
		}
		return gateways
	}
}

func (a *app) followerCommand() *cobra.Command {
	var noFallbacks bool
	var maxReplay uint64
	var keep time.Duration
	var pages webProxyFlags
	command := a.roleCommand(deploy.Follower, "Run a follower, which replays the posted data; anyone can", func(ctx context.Context, n *nodeSetup) error {
		roots, rootsErr := n.baseRoots()
		genesis, genesisErr := n.loadGenesis()
		proxy, proxyErr := pages.open(n, roots)
		if err := cmp.Or(rootsErr, genesisErr, proxyErr); err != nil {
			return err
		}
		return follower.Run(ctx, n.env, follower.Config{
			Genesis:       genesis,
			Dir:           n.data,
			Base:          n.base,
			Roots:         roots,
			PostFallbacks: !noFallbacks,
			WebProxy:      proxy,
			Workers:       n.workers,
			MaxReplay:     maxReplay,
			Keep:          keep,
		})
	})
	// It spares a follower the posting of fallbacks, a saving that was not measured. It is off because, if nobody
	// posts one, an overdue request waits 48 blocks more for its last call. Turn it on where others are known to post
	// them, or to rehearse that wait (journal/decisions/003).
	command.Flags().BoolVar(&noFallbacks, "no-fallbacks", false, "leave overdue queue entries for others to post")
	command.Flags().Uint64Var(&maxReplay, "max-replay", 0, "with more `requests` than this to replay at its start, answer from a checkpoint meanwhile (default: 2 million for each worker)")
	// It keeps a follower's disk from growing with the fares, by 88 bytes each. It is off because statements and refunds
	// then reach no further back. Turn it on before the disk runs short (journal/decisions/197).
	command.Flags().DurationVar(&keep, "keep", 0, "give up the receipts that are older than this, such as 2160h (default: keep all)")
	pages.addFlags(command)
	return command
}
