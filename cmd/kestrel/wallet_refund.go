package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (a *app) refundCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "refund ID [KEY]", Short: "Pay a sale back, at most once", Long: refundHelp, GroupID: groupWallet,
		Args: cobra.RangeArgs(1, 2), ValidArgsFunction: cobra.NoFileCompletions,
	}
	wait := waitFlag(command, wallet.TierConfirmed)
	readAgency := a.agencyFlag(command)
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) error {
		id, err := protocol.ParseHash(args[0])
		if err != nil {
			return cli.Usagef("an ID is 64 hexadecimal digits")
		}
		if err := cmp.Or(r.NeedBase(), r.NeedFollower()); err != nil {
			return err
		}
		sale, err := r.finalSale(ctx, id)
		if err != nil {
			return err
		}
		payee := r.Names()(sale.To)
		if len(args) == 2 {
			payee = args[1]
		} else if payee == sale.To.String() {
			return cli.Usagef("%v paid %s, which is not in this wallet; name its key after the ID", id, payee)
		}
		signer, err := r.signer(ctx, payee)
		if err != nil {
			return err
		}
		refund := &wallet.Refund{Wallet: &r.Wallet, Signer: signer, Sale: sale}
		if _, agency, err := readAgency(); err == nil && agency.Payee == sale.To {
			refund.Office = agency.Key
		} else if err != nil && command.Flags().Changed("agency") {
			return err
		}
		return r.refund(ctx, refund, wallet.Tier(wait.value))
	})
}

func (r *rider) finalSale(ctx context.Context, id protocol.Hash) (*wallet.Status, error) {
	promptly, cancel := r.promptly(ctx)
	defer cancel()
	if _, err := r.Terms(promptly); err != nil {
		return nil, err // as it is: it says who was silent
	}
	sale, err := r.Status(promptly, id)
	if err != nil {
		return nil, err // as it is: it is the answer, such as that nobody knows of the request
	}
	if !sale.Reached(wallet.TierFinal) {
		r.Note("waiting for the sale to be final, which takes up to %s", (&countdown{blockTime: r.BlockTime()}).blocks(protocol.FinalityDepth+1))
		sale, err = r.Await(ctx, sale, nil, wallet.TierFinal, func(*wallet.Status) {})
	}
	if sale.State == wallet.StateUnverified {
		return nil, protocol.OutcomeUnknown.With("nothing was refunded, since no base node that answered has the sale's receipt. If all have pruned it, refund it by hand")
	}
	if err != nil && sale.Failure == "" {
		return nil, protocol.TooEarly.With("nothing was refunded, since the sale is not final (%v)", wallet.Cause(err))
	}
	return sale, wallet.CheckSale(sale, sale.To)
}

func (r *rider) refund(ctx context.Context, refund *wallet.Refund, tier wallet.Tier) error {
	var awaited error
	for {
		promptly, cancel := r.promptly(ctx)
		signed, status, err := refund.Try(promptly)
		cancel()
		if refund.IsLate() {
			tier = wallet.TierFinal
		}
		switch {
		case signed != nil && err != nil:
			return fmt.Errorf("%w. It is safe to run this again", err)
		case signed != nil:
			return r.await(ctx, status, signed, tier)
		case err == nil:
			r.Note("It has been refunded already.")
			return r.await(ctx, status, nil, tier)
		case err == awaited:
		case err == wallet.ErrRefundPending:
			r.Note("waiting to learn whether another device has just refunded it")
		case err == wallet.ErrOfficesTurn:
			r.Note("the sale has expired; waiting until no office can be refunding it, which takes up to %s", (&countdown{blockTime: r.BlockTime()}).blocks(amends.LongestWait))
		default:
			return err // as it is: it says what to do
		}
		awaited = err
		if refund.Pause(ctx) != nil {
			return err // as it is: it says what to do
		}
	}
}
