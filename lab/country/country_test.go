package main

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/base/machine"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestABaseNodeTakesTheMadeUpAccountsAndTheirFares(t *testing.T) {
	const rich = 1 << 40
	genesis := scenario.Genesis(scenario.WithVersion5(1), func(g *protocol.Genesis) { g.Balances[0] = rich })
	c := country{genesis: genesis, accounts: 70_000, stride: 16}
	var snapshot bytes.Buffer
	if err := c.writeSnapshot(&snapshot); err != nil {
		t.Fatal(err)
	}
	node := machine.NewInline(genesis, basefixture.NoArchive{}, slog.New(slog.DiscardHandler))
	if err := node.Restore(&snapshot); err != nil {
		t.Fatal(err)
	}
	mine := func(blocks int) {
		for range blocks {
			node.Apply(machine.MineOn(new(node.Bridge().Head()), 0))
		}
	}
	mine(30)
	command, _ := node.SubmitCommand(c.nextBatch(scenario.Operator, new(node.Bridge().Head()), protocol.BatchRef{}))
	node.Apply(command)
	mine(42)
	settled, payee, _ := node.Machine().ProveAccount(&genesis.Keys[0])
	paid := payee.Leaf.Balance - (rich - balance*70_000)
	if node.Err() != nil || settled.Accounts != 70_003 || paid > faresPerBatch*fare || paid < faresPerBatch*fare*99/100 {
		t.Fatalf("%d accounts have paid %d: %v", settled.Accounts, paid, node.Err())
	}
}
