package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/deploy/admin"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/protocol"
)

const floatHelp = `The float is the operator's money on the rollup. It pays a guaranteed
payment that fails after it was confirmed. Nobody has its key.

This shows what it held some 40 blocks ago, as a base node proves it.`

func (a *app) floatCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "float", Short: "Show the money that backs guaranteed payments, add to it, or take from it", Long: floatHelp,
		GroupID: groupOperator, Args: cobra.NoArgs,
	}
	command.AddCommand(a.floatAddCommand(), a.floatTakeCommand())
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

func (a *app) floatTakeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "take TO AMOUNT", Short: "Pay a rollup account from the part of the float that no guarantee needs", Args: cobra.ExactArgs(2),
	}
	var order protocol.Order
	command.Flags().Var(&parsedFlag[protocol.Order]{value: &order, parse: protocol.ParseOrder}, "order", "the `order` of an earlier try; it is drawn at most once")
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) error {
		amount, err := protocol.ParseAmount(args[1])
		if err != nil {
			return cli.Usagef("the amount: %v", err)
		}
		file, err := deploy.Load(a.dir)
		if err != nil {
			return err // as it is: it names the cluster file, and the remedy
		}
		ctx, cancel := r.promptly(ctx)
		defer cancel()
		to, err := r.Address(ctx, args[0])
		if err != nil {
			return fmt.Errorf("resolving the payee: %w", err)
		}
		if !command.Flags().Changed("order") {
			order, err = r.NewOrder(ctx)
			if err != nil {
				return fmt.Errorf("drawing an order: %w", err)
			}
		}
		switch err := admin.DrawFloat(ctx, file, to, amount, order); {
		case errors.Is(err, protocol.NonceUsed):
			if err := admin.CheckDrawn(ctx, file, to, amount, order); err != nil {
				return fmt.Errorf("taking from the float: %w", err)
			}
			return a.Print(map[string]any{"order": order, "state": "unchanged"}, "Order %v has been drawn already. Nothing more is taken.", order)
		case err != nil && protocol.CodeOf(err).Class() == protocol.Refused:
			return fmt.Errorf("taking from the float: %w", err)
		case err != nil:
			return fmt.Errorf("taking from the float, which may yet happen (to try again, add --order %v): %w", order, err)
		}
		return a.Print(map[string]any{"order": order, "state": "confirmed"}, "Took %v from the float, for %v.", amount, to)
	})
}

// checkFirstFloat refuses a setting that differs from the one that a chain began with, since it would be ignored.
func checkFirstFloat(dir, setting string) error {
	if setting == "" {
		return nil
	}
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
