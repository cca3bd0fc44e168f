package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/protocol"
)

const floatHelp = `The float is the operator's money on the rollup. From version 5 it pays a guaranteed
payment that fails after it was confirmed. Nobody has its key.

This shows what it held some 40 blocks ago, as a base node proves it.`

func (a *app) floatCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "float", Short: "Show the money that backs guaranteed payments, or add to it", Long: floatHelp,
		GroupID: groupOperator, Args: cobra.NoArgs,
		Hidden: true, // until the sequencer serves version 5
	}
	command.AddCommand(a.floatAddCommand())
	return a.riderCommand(command, func(ctx context.Context, r *rider, _ []string) error {
		if err := r.NeedBase(); err != nil {
			return err // as it is: riderCommand turns it into a usage error
		}
		ctx, cancel := r.promptly(ctx)
		defer cancel()
		float, err := r.Base.RollupAccount(ctx, protocol.FloatKey)
		if err != nil {
			return fmt.Errorf("asking for the float: %w", err)
		}
		report := map[string]any{"address": protocol.FloatKey, "balance": uint64(float.Leaf.Balance), "height": uint64(float.Height)}
		return a.Print(report, "The float held %v after block %d.", float.Leaf.Balance, float.Height)
	})
}

// floatAddCommand is a deposit with its payee fixed. Base money that is sent to that address in any other way is lost.
func (a *app) floatAddCommand() *cobra.Command {
	command := a.depositCommand()
	command.Use = "add FROM AMOUNT|all"
	command.Short = "Deposit base money into the float, which opens it if need be"
	command.GroupID = ""
	_ = command.Flags().MarkHidden("to") // the flag exists
	command.PreRunE = func(*cobra.Command, []string) error {
		if command.Flags().Changed("to") {
			return cli.Usagef("this always pays the float; to pay another account, use `kestrel deposit --to`")
		}
		return command.Flags().Set("to", protocol.FloatKey.String())
	}
	return command
}

// checkFirstFloat refuses a setting that differs from the one that a chain began with, since it would be ignored.
func checkFirstFloat(dir, setting string) error {
	var asked protocol.Genesis
	if err := deploy.FundFloat(&asked, setting); err != nil {
		return err // as it is: it names the setting
	}
	file, err := deploy.Load(dir)
	if err != nil {
		return err // as it is: it names the cluster file, and the remedy
	}
	has, err := node.LoadGenesis(file.GenesisPath())
	if err != nil {
		return err // as it is: it says that it was reading the genesis
	}
	if has.Version5 != asked.Version5 || deploy.FloatOf(has.Genesis) != deploy.FloatOf(&asked) {
		return protocol.WrongGenesis.With("the chain in %s began with another float: put that setting back, and add money with `kestrel float add`", dir)
	}
	return nil
}
