// Command country shows one node at a time at a country's size. `country settle` makes up the accounts in a new
// development chain's only base node, as if deposits had opened them, `country ride` has them pay fares,
// and `country open` adds more by real deposits.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/protocol"
)

// country is a chain, and the accounts that follow those of its genesis.
type country struct {
	genesis  *account.Genesis
	accounts int
	stride   int // one in so many has a key that can sign
}

func (c *country) riders() int { return (c.accounts + c.stride - 1) / c.stride }

func (c *country) rider(n int) (protocol.AccountIndex, protocol.Signer) {
	return protocol.AccountIndex(len(c.genesis.Balances) + n*c.stride), devkeys.Numbered(uint64(n))
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "country:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	var c country
	flags := flag.NewFlagSet("country", flag.ExitOnError)
	dir := flags.String("dir", "", "what kestrel init --development has written, with one base node and a rich first account")
	flags.IntVar(&c.accounts, "accounts", 1_000_000, "how many are made up")
	flags.IntVar(&c.stride, "stride", 16, "one account in so many rides")
	rate := flags.Int("rate", 10_000, "fares or deposits a second")
	duration := flags.Duration("for", time.Minute, "how long they go on")
	alone := flags.Bool("alone", false, "post batches to the base node, with no gateway or sequencer")
	if len(args) == 0 || !slices.Contains([]string{"settle", "ride", "open"}, args[0]) {
		return errors.New("usage: country settle|ride|open -dir DIR -accounts N; see lab/README.md")
	}
	_ = flags.Parse(args[1:]) // it exits at an error
	if c.accounts < 1 || c.stride < 1 || *rate < 1 {
		return errors.New("-accounts, -stride and -rate must be positive")
	}
	file, err := deploy.Load(*dir)
	if err != nil {
		return err // as it is: it names the cluster file, and the remedy
	}
	c.genesis, err = node.LoadGenesis(file.GenesisPath())
	switch {
	case err != nil:
		return err // as it is: it says that it was reading the genesis
	case !c.genesis.Params.Development || len(file.BaseAPIs()) != 1:
		return errors.New("it takes a development chain with one base node")
	case args[0] == "settle":
		return c.settleIn(file.DataDir(deploy.Base, 0))
	case args[0] == "open":
		return c.keepOpening(file, *rate, *duration)
	case *alone:
		return c.post(file, *rate, *duration)
	}
	return c.tap(file, *rate, *duration)
}
