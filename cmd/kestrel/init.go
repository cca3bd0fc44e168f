package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/topology"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/peak"
	"github.com/kestrel-transit/kestrel/protocol"
)

// What each named account starts with, in cents.
const namedRollupBalance, namedBaseBalance = 100_00, 1000_00

const initHelp = `Init writes a new chain into --dir, and never overwrites one.

With --topology it writes a folder for each machine, under machines/, that holds
the genesis, a config and that machine's secrets alone. deploy/topology.toml is an
example. When the file has changed, --update writes the folders again.

With flags instead, it writes one folder for all. Give every machine cluster.json
and genesis.bin, and besides:

  base node N   secrets/base/base-N.pem, data/base-N
  sequencer N   secrets/operator/sequencer-N.pem, secrets/operator/sequencer.key
  gateway N     secrets/operator/gateway-N.pem
  follower N    secrets/operator/follower-N.pem

No node needs an authority.pem or an admin.token. Those in secrets/base are for
whoever runs the base chain, and the operator must not keep a copy. Publish
base-ca.crt and operator-ca.crt, for riders and gates to check the nodes by.

Transfers, deposits and new accounts pay fees, which only a development chain may
set to 0. The operator must not get them, or a flood would cost it nothing. So
unless --fee-account names an address, its key is made as secrets/base/fees.key.

The cold key, secrets/cold.key, replaces a lost or stolen sequencer key: see
kestrel appoint. No node needs it, so keep it offline. A development chain has a
well-known one instead.

Give each group five members: with three, one dead member and one restart stop it.
Base nodes and sequencer replicas also listen for their peers, 100 ports above
their API.

The accounts file is CSV with the header account,rollup,base: a key, and its
balances, such as 2.75. An empty rollup cell leaves the account unopened.`

func (a *app) initCommand() *cobra.Command {
	var (
		params                 protocol.Params
		fees                   deploy.FeeSettings
		layout                 deploy.Layout
		base, sequencers       []string
		accounts, topologyPath string
		roundTrip, float       string
		update                 bool
		busiest                peak.Rate
		expected               uint32
	)
	command := &cobra.Command{
		Use:     "init",
		Short:   "Start a new chain: write its genesis, cluster file and secrets",
		GroupID: groupOperator,
		Long:    initHelp,
		Example: `  kestrel init --topology topology.toml --dir chain
  kestrel init --development
  kestrel init --accounts riders.csv --base a:7400,b:7400,c:7400,d:7400,e:7400 \
      --sequencers f:7407,g:7407,h:7407,i:7407,j:7407 --gateways k:7403 --followers l:7405`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if topologyPath != "" {
				return a.initTopology(topologyPath, update)
			} else if update {
				return cli.Usagef("--update needs --topology")
			}
			genesis, err := readAccounts(accounts, params.Development)
			if err != nil {
				return err
			}
			params.Fees, err = fees.Parse(params.Development)
			if err != nil {
				return fmt.Errorf("reading the fees: %w", err)
			}
			if command.Flags().Changed("exits-per-block") && params.Space.Exits == 0 || params.Space.Backlog == 0 || params.Space.Accounts == 0 { // further down, zero would mean the default
				return cli.Usagef("none of --exits-per-block, --max-waiting and --max-accounts can be 0")
			}
			if err := busiest.Size(&params); err != nil {
				return fmt.Errorf("reading --peak: %w", err)
			}
			genesis.Params = params
			deploy.Expect(genesis, int(expected))
			if err := deploy.FundFloat(genesis, float); err != nil {
				return err // as it is: it names the setting
			}
			layout.RoundTripMs, err = topology.ParseRoundTrip(roundTrip)
			if err != nil {
				return err // as it is: it names the flag
			}
			for _, list := range [][]string{base, sequencers, layout.Gateways, layout.Followers} {
				trimEach(list)
			}
			if !command.Flags().Changed("base") {
				base = loopbackGroup(params.Development, 7400, 7401, 7402, 7411, 7412)
			}
			if !command.Flags().Changed("sequencers") {
				sequencers = loopbackGroup(params.Development, 7407, 7408, 7409, 7413, 7414)
			}
			layout.Base = deploy.WithPeerPorts(base)
			layout.Sequencers = deploy.WithPeerPorts(sequencers)
			file, err := deploy.Init(a.dir, layout, genesis)
			if err != nil {
				return fmt.Errorf("starting the chain: %w", err)
			}
			return a.Print(file, "Wrote chain %v, with %d accounts, to %s.\n%s\n"+
				"Start each node by its role and number, as in: kestrel base 0 --dir %[3]s\n"+
				"`kestrel init --help` says which files go to which machine.%[5]s",
				file.Chain, len(genesis.Keys)-1, a.dir, describeFees(genesis.Params.Fees)+"\n"+describeFloat(genesis)+"\n\n"+describeSizes(genesis, int(expected))+"\n",
				coldKeyAdvice(file.ColdKeyPath()))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&base, "base", nil, "each base node's API address"+defaultMembers)
	flags.StringSliceVar(&layout.Gateways, "gateways", []string{"127.0.0.1:7403", "127.0.0.1:7404"}, "each gateway's address")
	flags.StringSliceVar(&layout.Followers, "followers", []string{"127.0.0.1:7405", "127.0.0.1:7406"}, "each follower's address")
	flags.StringSliceVar(&sequencers, "sequencers", nil, "each sequencer replica's API address"+defaultMembers)
	flags.StringVar(&roundTrip, "round-trip", "", "the longest `time` there and back between two nodes; elections are timed by it")
	flags.StringVar(&accounts, "accounts", "", "a CSV `file` of the first accounts")
	// It allows ready-made accounts, injected faults and mining on demand. It is off because anyone can sign with the
	// well-known keys. Turn it on only for a chain whose money is worthless. Nothing was measured
	// (journal/incidents/017).
	flags.BoolVar(&params.Development, "development", false, "allow drills and well-known keys; without --accounts, fund alice, bob and the rest")
	timingFlags(command, &params)
	feeFlags(command, &fees)
	floatFlag(command, &float)
	flags.IntVar((*int)(&busiest), "peak", 0, "the `payments` a second of the busiest hour, which size blocks and queues (default: 100000, with blocks of 2s)")
	flags.Uint32Var(&params.Space.Exits, "exits-per-block", 0, "how many exits a block has room for (default: 40960, or what queues one of every account in two hours)")
	flags.Uint32Var(&expected, "expected-accounts", 0, "how many accounts will be opened in the end, which sizes blocks for good (default: the first accounts)")
	flags.Uint32Var(&params.Space.Backlog, "max-waiting", protocol.DefaultSpace.Backlog, "how many deposits and forced requests may wait in the queue before blocks take only a few more")
	flags.Uint32Var(&params.Space.Accounts, "max-accounts", protocol.DefaultSpace.Accounts, "the most accounts that the base chain will ever have")
	flags.StringVar(&topologyPath, "topology", "", "a `file` that describes the chain and its machines, in place of the flags")
	// It carries a changed topology to a chain that exists. It is off so that init never rewrites a deployment
	// unasked. Turn it on to add, replace or retire a machine. Nothing was measured (journal/decisions/022).
	flags.BoolVar(&update, "update", false, "keep the chain in --dir, and write its machines' folders again")
	inTopology := []string{
		"base", "gateways", "followers", "sequencers", "accounts", "development", "block-time", "deadline",
		"fee", "opening-fee", "gap-bond", "fee-account", "expected-accounts", "exits-per-block", "max-waiting", "max-accounts", "round-trip", "peak", "float",
	}
	for _, name := range inTopology {
		command.MarkFlagsMutuallyExclusive("topology", name)
	}
	return command
}

const defaultMembers = " (default: five on this machine, or three for a development chain)"

// loopbackGroup returns the addresses of a group that the flags do not name.
func loopbackGroup(development bool, ports ...int) (addresses []string) {
	if development {
		ports = ports[:3]
	}
	for _, port := range ports {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
	}
	return addresses
}

func (a *app) initTopology(path string, update bool) error {
	plan, err := topology.Read(path, checkSettings)
	if err != nil {
		return err // as it is: it names the topology's file and line
	}
	carryOut := a.deploy
	if update {
		carryOut = a.redeploy
	}
	deployment, genesis, err := carryOut(path, plan)
	if err != nil {
		return err
	}
	rows := table{{"SITE", "MACHINE", "RUNS", "FOLDER"}}
	for _, machine := range deployment.Machines {
		rows.add(machine.Site, machine.Name, strings.Join(machine.Nodes, " "), cmp.Or(machine.Folder, "none: its party's secrets are not here"))
	}
	next := "Move each folder to its machine, and start each role there, as in: kestrel base --dir FOLDER\n" +
		"Hand " + filepath.Join(a.dir, deployment.Paths.Secrets, deploy.Base) + " to whoever runs the base chain, and keep no copy." +
		coldKeyAdvice(deployment.ColdKeyPath())
	if update {
		next = "Copy each folder over the one on its machine, leaving out data/.\n" +
			"Running nodes find added nodes by themselves, and take up the rest when they next start."
	}
	if deployment.Uncertified != nil {
		next += "\n\nBrowsers will refuse " + strings.Join(deployment.Uncertified, " ") + ", so no wallet or exit page works through them.\n" +
			"Give each a public authority's certificate, with the settings tls-cert and tls-key."
	}
	sizes := describeSizes(genesis, plan.Expected) + "\nA machine needs the sum for the nodes that it runs."
	if !update {
		sizes = describeFloat(genesis) + "\n\n" + sizes
	}
	return a.Print(deployment, "Chain %v\n\n%s\n\n%s\n\n%s", deployment.Chain, rows.withoutEmptyColumn(0), sizes, next)
}

// coldKeyAdvice is a paragraph to append, if there is a cold key at path.
func coldKeyAdvice(path string) string {
	if _, err := os.Stat(path); err != nil {
		return ""
	}
	return "\n\nThe cold key is " + path + ". Move it offline, and keep it in two places.\n" +
		"No node needs it. Only it can replace a lost or stolen sequencer key, with: kestrel appoint"
}

func (a *app) deploy(path string, plan *topology.Topology) (*topology.Deployment, *protocol.Genesis, error) {
	genesis, err := readAccounts(plan.Accounts, plan.Params.Development)
	if err != nil {
		return nil, nil, err
	}
	genesis.Params = plan.Params
	if err := deploy.FundFloat(genesis, plan.Float); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	deployment, err := plan.Create(a.dir, genesis)
	return deployment, genesis, err // as it is: it says which step failed
}

func (a *app) redeploy(_ string, plan *topology.Topology) (*topology.Deployment, *protocol.Genesis, error) {
	file, err := deploy.Load(a.dir)
	if err != nil {
		return nil, nil, err // as it is: it names the cluster file, and the remedy
	}
	has, err := node.LoadGenesis(file.GenesisPath())
	if err != nil {
		return nil, nil, err // as it is: it says that it was reading the genesis
	}
	if err := checkAccountsUnchanged(plan.Accounts, has.Genesis); err != nil {
		return nil, nil, err
	}
	if err := checkFirstFloat(a.dir, plan.Float); err != nil {
		return nil, nil, err
	}
	deployment, err := plan.Update(a.dir)
	return deployment, has.Genesis, err // as it is: it says what cannot change
}

// checkAccountsUnchanged lets an accounts file be gone, since the genesis holds it all.
func checkAccountsUnchanged(path string, has *protocol.Genesis) error {
	listed, err := readAccountsFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if float := len(listed.Balances) - 1; has.Version5 {
		listed.Balances[float] = deploy.FloatOf(has)
	} else {
		listed.Keys = slices.Delete(listed.Keys, float, float+1)
		listed.BaseBalances = slices.Delete(listed.BaseBalances, float, float+1)
		listed.Balances = listed.Balances[:float]
	}
	if !slices.Equal(has.Keys, listed.Keys) || !slices.Equal(has.Balances, listed.Balances) || !slices.Equal(has.BaseBalances, listed.BaseBalances) {
		return protocol.WrongGenesis.With("%s has changed, and a chain keeps its first accounts for good: put it back, and open new ones with `kestrel deposit --to`", path)
	}
	return nil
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

// feeFlags adds the flags for what a new chain charges.
func feeFlags(command *cobra.Command, fees *deploy.FeeSettings) {
	usual := func(amount protocol.Amount) string {
		return fmt.Sprintf(" (default: %v, or 0 on a development chain)", amount)
	}
	flags := command.Flags()
	// These three put a price on accounts and nonce gaps, and so on a node's memory. On a development chain they are
	// off, so that its sums come out round. Set them there to rehearse production. Their gain was not measured by
	// itself (journal/decisions/050).
	flags.StringVar(&fees.Fee, "fee", "", "the `amount` that a transfer or a deposit costs"+usual(deploy.ProductionFees.Flat))
	flags.StringVar(&fees.OpeningFee, "opening-fee", "", "the `amount` that opening an account costs"+usual(deploy.ProductionFees.Opening))
	flags.StringVar(&fees.GapBond, "gap-bond", "", "the `amount` of balance that keeps one more skipped nonce usable"+usual(deploy.ProductionFees.GapBond))
	flags.StringVar(&fees.Account, "fee-account", "", "the `address` that gets the fees, never the operator's (default: a new key, in secrets/base/fees.key)")
}

// floatFlag adds the flag for the money that backs a new chain's guarantees.
func floatFlag(command *cobra.Command, float *string) {
	command.Flags().StringVar(float, "float", "", fmt.Sprintf("the `amount` that the operator starts with, to pay guaranteed payments that fail "+
		"(default: a hundredth of the accounts' money, or %v on a development chain)", deploy.DevelopmentFloat))
}

func describeFloat(genesis *protocol.Genesis) string {
	return fmt.Sprintf("The operator's float, which backs guaranteed fares, starts with %v on top of the accounts' money.", deploy.FloatOf(genesis))
}

func describeFees(fees protocol.Fees) string {
	if !fees.Charged() {
		return "It charges no fees."
	}
	return fmt.Sprintf("A transfer or a deposit costs %v, and %v more if it opens an account. Fees go to %v.", fees.Flat, fees.Opening, fees.Account)
}

func readAccounts(path string, development bool) (*protocol.Genesis, error) {
	if path == "" && development {
		return devkeys.Genesis(namedRollupBalance, namedBaseBalance), nil
	} else if path == "" {
		return nil, cli.Usagef("all of a chain's money is in its genesis: name its accounts file, or make it a development chain")
	}
	genesis, err := readAccountsFile(path)
	if err != nil || development {
		return genesis, err
	}
	if err := deploy.CheckMoney(genesis); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

func readAccountsFile(path string) (*protocol.Genesis, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the accounts: %w", err)
	}
	defer file.Close()
	genesis, err := deploy.ReadAccounts(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}
