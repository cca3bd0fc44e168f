package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/internal/wallet/exit"
	"github.com/kestrel-transit/kestrel/internal/wallet/seed"
	"github.com/kestrel-transit/kestrel/protocol"
)

// phoneRow is one phone in the JSON of `kestrel key phones`.
type phoneRow struct {
	wallet.Phone
	Balance *wallet.Balance `json:"balance"`
}

func (a *app) phonesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "phones NAME", Short: "List the phones of a key's seed that have held money, with their balances",
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeNames(1),
	}
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) error {
		root, err := r.Store.Seed(args[0])
		if err != nil {
			return fmt.Errorf("opening the seed: %w", err)
		}
		promptly, cancel := r.promptly(ctx)
		defer cancel()
		_, err = r.Terms(promptly)
		if err != nil {
			return fmt.Errorf("asking for the chain's parameters: %w", err)
		}
		phones, err := r.Phones(promptly, root)
		if err != nil {
			return fmt.Errorf("looking for the seed's phones: %w", err)
		}
		if len(phones) == 0 {
			return protocol.NotFound.With("none of this seed's first %d phones has ever held money on this chain; if one should have, a word is wrong", seed.SearchGap)
		}
		var list []phoneRow
		rows := table{{"PHONE", "ADDRESS", "CONFIRMED", "FINAL", "UNCLAIMED", "BASE"}}
		for _, phone := range phones {
			balance, err := r.phoneBalance(ctx, phone)
			if err != nil {
				return err
			}
			list = append(list, phoneRow{Phone: phone, Balance: balance})
			final := orUnknown(balance.Final)
			if balance.Final != nil && !balance.Proved {
				final += " (not proved)"
			}
			rows.add(phone.Number, phone.Key, orUnknown(balance.Confirmed), final, orUnknown(balance.Unclaimed), orUnknown(balance.Base))
		}
		return r.Print(map[string]any{"phones": list}, "%s", rows)
	})
}

func (r *rider) phoneBalance(ctx context.Context, phone wallet.Phone) (*wallet.Balance, error) {
	ctx, cancel := r.promptly(ctx)
	defer cancel()
	balance, err := r.Balance(ctx, phone.Key)
	if err != nil {
		return nil, fmt.Errorf("phone %d: %w", phone.Number, err)
	}
	return balance, nil
}

func orUnknown(amount *protocol.Amount) string {
	if amount == nil {
		return "?"
	}
	return amount.String()
}

func (a *app) sweepCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sweep FROM TO", Short: "Move all of a key's money to another, as from a lost phone", GroupID: groupWallet,
		Long: "Move everything that FROM has, on the rollup and on the base chain, to TO. What can move at\n" +
			"once does. An exit then collects the rest, so a base node is all that this needs.\n\n" +
			"It is safe to stop at any point. Run it again, on any machine, and it carries on.",
		Example: "  kestrel key restore mine < words.txt\n  kestrel key phones mine\n  kestrel sweep mine:0 mine:1",
		Args:    cobra.ExactArgs(2), ValidArgsFunction: completeNames(2),
	}
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) error {
		signer, err := r.signer(ctx, args[0])
		if err != nil {
			return err
		}
		promptly, cancel := r.promptly(ctx)
		defer cancel()
		to, err := r.Address(promptly, args[1])
		if err != nil {
			return fmt.Errorf("resolving the recipient: %w", err)
		}
		progress := &countdown{app: a, blockTime: r.BlockTime()}
		swept, err := r.Sweep(ctx, signer, to, func(event exit.Event) { a.printStep(event, progress) })
		progress.end()
		if err != nil {
			return err // as it is: it tells the rider how the sweep stands, and what to do
		}
		if !swept.Complete {
			return protocol.Busy.With("money is still arriving; run the same command again to move the rest")
		}
		if swept.Dust > 0 {
			a.Note("%v stays behind, since the fee for moving it is no less.", swept.Dust)
		}
		return a.Print(swept, "Nothing more can be moved from %s. See `kestrel balance %s`.", args[0], args[1])
	})
}
