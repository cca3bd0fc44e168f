package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cluster"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// peerPortOffset is how far above its API port a replica listens for its peers.
	peerPortOffset = 100
	// What each named account starts with, in cents.
	namedRollupBalance, namedBaseBalance = 100_00, 1000_00
)

func (a *app) initCommand() *cobra.Command {
	var (
		params           protocol.Params
		layout           cluster.Layout
		base, sequencers []string
		accounts         string
	)
	command := &cobra.Command{
		Use:     "init",
		Short:   "Start a new chain: write its genesis, cluster file and secrets",
		GroupID: groupOperator,
		Long: `Init writes a new chain into --dir, and never overwrites one. Give every machine
cluster.json and genesis.bin, and besides:

  base node N   secrets/base/base-N.pem, data/base-N
  sequencer N   secrets/operator/sequencer-N.pem, secrets/operator/sequencer.key
  gateway N     secrets/operator/gateway-N.pem
  follower N    secrets/operator/follower-N.pem

No node needs an authority.pem or an admin.token. Those in secrets/base are for
whoever runs the base chain, and the operator must not keep a copy. Publish
base-ca.crt and operator-ca.crt, for riders and gates to check the nodes by.

Base nodes and sequencer replicas also listen for their peers, 100 ports above
their API.

The accounts file is CSV with the header account,rollup,base: a key, and its
balances, such as 2.75. An empty rollup cell leaves the account unopened.`,
		Example: `  kestrel init --development
  kestrel init --accounts riders.csv --base a:7400,b:7400,c:7400 \
      --sequencers d:7407,e:7407,f:7407 --gateways g:7403 --followers h:7405`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			genesis, err := readAccounts(accounts, params.Development)
			if err != nil {
				return err
			}
			genesis.Params = params
			layout.Base, layout.Sequencers = withPeers(base), withPeers(sequencers)
			file, err := cluster.Init(a.dir, layout, genesis)
			if err != nil {
				return err
			}
			return a.print(file, "Wrote chain %v, with %d accounts, to %s.\n"+
				"Start each node by its role and number, as in: kestrel base 0 --dir %[3]s\n"+
				"`kestrel init --help` says which files go to which machine.", file.Chain, len(genesis.Keys), a.dir)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&base, "base", []string{"127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"}, "each base node's API address")
	flags.StringSliceVar(&layout.Gateways, "gateways", []string{"127.0.0.1:7403", "127.0.0.1:7404"}, "each gateway's address")
	flags.StringSliceVar(&layout.Followers, "followers", []string{"127.0.0.1:7405", "127.0.0.1:7406"}, "each follower's address")
	flags.StringSliceVar(&sequencers, "sequencers", []string{"127.0.0.1:7407", "127.0.0.1:7408", "127.0.0.1:7409"}, "each sequencer replica's API address")
	flags.StringVar(&accounts, "accounts", "", "a CSV `file` of the first accounts")
	flags.BoolVar(&params.Development, "development", false, "allow drills and well-known keys; without --accounts, fund alice, bob and the rest")
	timingFlags(command, &params)
	return command
}

// timingFlags adds the flags for the two rules that a new chain's maker chooses.
func timingFlags(command *cobra.Command, params *protocol.Params) {
	command.Flags().DurationVar(&params.BlockTime, "block-time", protocol.DefaultBlockTime, "the time between base blocks")
	command.Flags().Uint64Var((*uint64)(&params.Deadline), "deadline", uint64(protocol.DefaultDeadline),
		fmt.Sprintf("the `blocks` within which a forced request is processed; at least %d", protocol.MinDeadline))
	command.PreRunE = func(*cobra.Command, []string) error {
		if params.BlockTime == 0 || params.Deadline == 0 { // further down, zero would mean the default
			return errors.New("neither --block-time nor --deadline can be 0")
		}
		return nil
	}
}

func readAccounts(path string, development bool) (*protocol.Genesis, error) {
	if path == "" && development {
		return devkeys.Genesis(namedRollupBalance, namedBaseBalance), nil
	} else if path == "" {
		return nil, usagef("all of a chain's money is in its genesis: give --accounts, or --development")
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	genesis, err := cluster.ReadAccounts(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// withPeers gives each API address its peer address. It lets a malformed one
// through, for cluster.Init to explain.
func withPeers(addresses []string) []cluster.Replica {
	var replicas []cluster.Replica
	for _, address := range addresses {
		host, port, _ := net.SplitHostPort(address)
		number, _ := strconv.Atoi(port)
		replicas = append(replicas, cluster.Replica{API: address, Peer: net.JoinHostPort(host, strconv.Itoa(number+peerPortOffset))})
	}
	return replicas
}
