package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (a *app) payCommand() *cobra.Command {
	return a.orderCommand(groupWallet, "pay FROM TO AMOUNT", "Pay on the rollup", wallet.Order{Kind: protocol.KindPay})
}

func (a *app) depositCommand() *cobra.Command {
	return a.orderCommand(groupWallet, "deposit FROM AMOUNT|all", "Move money from the base chain onto the rollup", wallet.Order{Kind: protocol.KindDeposit})
}

func (a *app) withdrawCommand() *cobra.Command {
	return a.orderCommand(groupWallet, "withdraw WHO AMOUNT|all", "Burn rollup money, to claim it on the base chain", wallet.Order{Kind: protocol.KindBurn})
}

func (a *app) transferCommand() *cobra.Command {
	return a.orderCommand(groupWallet, "transfer FROM TO AMOUNT|all", "Pay on the base chain, which needs no operator", wallet.Order{Kind: protocol.KindTransfer})
}

func (a *app) forceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "force", Short: "Pay or burn through the base chain's queue, which the operator cannot ignore", GroupID: groupWallet,
		Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		a.orderCommand("", "pay FROM TO AMOUNT", "Force a payment", wallet.Order{Kind: protocol.KindPay, Force: true}),
		a.orderCommand("", "burn WHO AMOUNT|all", "Force a burn", wallet.Order{Kind: protocol.KindBurn, Force: true}),
	)
	return command
}

// orderCommand makes a command that signs and sends one kind of request. A payment
// or transfer names its payee; a deposit or burn pays the signer, or --to.
func (a *app) orderCommand(group, use, short string, order wallet.Order) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, GroupID: group}
	flags := command.Flags()
	names := 2
	to := ""
	if order.Kind == protocol.KindDeposit || order.Kind == protocol.KindBurn {
		names = 1
		flags.StringVar(&to, "to", "", "who gets the money (default: the signer)")
		_ = command.RegisterFlagCompletionFunc("to", completeName) // the flag exists
	}
	command.Args = cobra.ExactArgs(names + 1)
	command.ValidArgsFunction = completeNames(names)
	nonce := flags.Uint64("nonce", 0, "use this nonce (default: the next one)")
	expiry := flags.Uint64("expiry", 0, "the last block at which it is valid (default: up to 43200 blocks ahead; the operator takes it only in its last 43240)")
	// It lets something else deliver the request, such as a gate. It is off because nothing is then sent. Turn it on
	// to play a phone, or to hand the bytes to another program. Nothing was measured, and there is no journal entry.
	signOnly := flags.Bool("sign-only", false, "print the signed bytes in base64, for a gate, curl or \"kestrel send\", and send nothing")
	wait := waitFlag(command, wallet.TierConfirmed)
	var claim bool
	if order.Kind == protocol.KindBurn {
		// It saves running `claim` afterwards. It is off because the command then waits until the burn is final. Turn
		// it on when the command can be left running. Nothing was measured, and there is no journal entry.
		flags.BoolVar(&claim, "claim", false, "wait until the burn is final, and claim it")
		command.MarkFlagsMutuallyExclusive("claim", "wait", "sign-only")
	}

	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) (err error) {
		order.Amount, err = parseOrderAmount(args[names], order.Kind)
		if err != nil {
			return err
		}
		if flags.Changed("nonce") {
			order.Nonce = (*protocol.Nonce)(nonce)
		}
		if flags.Changed("expiry") {
			order.Expiry = (*protocol.Height)(expiry)
		}
		order.SignOnly = *signOnly
		tier := wallet.Tier(wait.value)
		if claim {
			tier = wallet.TierFinal
		}
		if err := r.CanAwait(tier); err != nil && !*signOnly {
			return err // as it is: riderCommand turns it into a usage error
		}
		signer, err := r.signer(ctx, args[0])
		if err != nil {
			return err
		}
		signed, err := r.sign(ctx, signer, args[0], cmp.Or(to, args[names-1]), order)
		if err != nil {
			return err
		}
		if signed.Fee > 0 {
			r.Note("The fee is %v, so this takes %v from the base account.", signed.Fee, signed.Amount+signed.Fee)
		}
		if *signOnly {
			return r.printSigned(signer, signed)
		}
		if order.Kind == protocol.KindBurn && !order.Force {
			r.Note("A burn cannot be undone. It takes %s to become final, and must then be claimed.", (&countdown{blockTime: r.BlockTime()}).blocks(protocol.FinalityDepth+1))
		}
		if claim {
			return r.sendAndClaim(ctx, signed)
		}
		return r.send(ctx, signed, tier)
	})
}

func (r *rider) sendAndClaim(ctx context.Context, burn *wallet.Signed) error {
	// If a forced burn could not be judged, a claim may show that it was made. That there is none shows nothing.
	unjudged := r.send(ctx, burn, wallet.TierFinal)
	if unjudged != nil && !errors.Is(unjudged, wallet.ErrUnjudged) {
		return unjudged
	}
	// The burn may have happened, so nothing that goes wrong from here on is a refusal of it.
	err := r.claim(ctx, wallet.Burns{ID: burn.ID}, wallet.TierPosted)
	switch {
	case errors.Is(err, protocol.AlreadyClaimed):
		r.Note("Somebody else sent the claim: %v", err)
	case err != nil && unjudged != nil:
		return unjudged
	case err != nil && !errors.Is(err, protocol.NotFound):
		return protocol.OutcomeUnknown.With("the burn is final, but may not be claimed yet (%v); run `kestrel claim %v`", wallet.Cause(err), burn.ID)
	case err != nil:
		return err
	}
	return nil
}

func parseOrderAmount(text string, kind protocol.Kind) (protocol.Amount, error) {
	if text == "all" && kind != protocol.KindPay {
		return protocol.Everything, nil
	}
	amount, err := protocol.ParseAmount(text)
	if bad, ok := errors.AsType[*protocol.Error](err); ok && bad.Code == protocol.Malformed {
		return 0, cli.Usagef("%s", bad.Detail)
	}
	if err == nil && amount == 0 { // which, in a burn, would mean everything
		return 0, protocol.ZeroAmount.With("the amount must be at least 0.01")
	}
	return amount, err
}

func (r *rider) sign(ctx context.Context, signer protocol.Signer, from, to string, order wallet.Order) (*wallet.Signed, error) {
	if err := r.complete(ctx, signer, from, to, &order); err != nil {
		return nil, err
	}
	for {
		promptly, cancel := r.promptly(ctx)
		signed, err := r.Sign(promptly, signer, order)
		cancel()
		if !errors.Is(err, wallet.ErrForcedUnjudged) {
			return signed, err // as it is: it says what to do
		}
		r.Note("waiting until a base node shows how the forced request before this one went; nothing is signed yet")
		if !r.AwaitForced(ctx, signer.Key(), order) {
			return nil, err // as it is: it says what was waited for
		}
	}
}

// complete fills in an order's payee, and the amount of "all" on the base chain.
func (r *rider) complete(ctx context.Context, signer protocol.Signer, from, to string, order *wallet.Order) (err error) {
	ctx, cancel := r.promptly(ctx)
	defer cancel()
	order.To = signer.Key()
	if to != from { // a key from a pipe can be read only once
		order.To, err = r.Address(ctx, to)
		if err != nil {
			return fmt.Errorf("resolving the payee: %w", err)
		}
	}
	if order.Amount == protocol.Everything && !order.Kind.OnRollup() {
		order.Amount, err = r.AllBaseMoney(ctx, signer.Key(), *order)
		if err != nil {
			return fmt.Errorf("working out how much \"all\" is: %w", err)
		}
	}
	return nil
}

func (a *app) sendCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "send BYTES", Short: "Send a signed request, for the first time or again", GroupID: groupWallet,
		Long: "Send a request from --sign-only, or one whose outcome is unknown. However often the same\nbytes are sent, and by whichever way, they move their money once.",
		Args: cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	// It needs no operator. It is off because the queue gives no confirmation, and can take D blocks: half an hour by
	// default. Turn it on when the operator is down or censors. The bound is a rule, not a measurement
	// (journal/decisions/003).
	force := command.Flags().Bool("force", false, "send a payment or burn to the base chain's queue, not to the operator")
	wait := waitFlag(command, wallet.TierConfirmed)
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) error {
		encoded, err := base64.StdEncoding.DecodeString(args[0])
		if err != nil {
			return cli.Usagef("the bytes are not base64: %v", err)
		}
		if err := r.CanAwait(wallet.Tier(wait.value)); err != nil {
			return err // as it is: riderCommand turns it into a usage error
		}
		promptly, cancel := r.promptly(ctx)
		defer cancel()
		signed, err := r.Decode(promptly, protocol.WithoutPayerProof(encoded), *force)
		if err != nil {
			return fmt.Errorf("reading the signed request: %w", err)
		}
		return r.send(ctx, signed, wallet.Tier(wait.value))
	})
}

// sealed is a signed request, as JSON.
type sealed struct {
	ID      protocol.Hash   `json:"id"`
	Nonce   protocol.Nonce  `json:"nonce"`
	Expiry  protocol.Height `json:"expiry"`
	Fee     protocol.Amount `json:"fee,omitempty"`
	Request []byte          `json:"request"`
	Ticket  []byte          `json:"ticket,omitempty"`
}

func sealedOf(signed *wallet.Signed) sealed {
	return sealed{ID: signed.ID, Nonce: signed.Nonce, Expiry: signed.Expiry, Fee: signed.Fee, Request: signed.Encoded}
}

// printSigned prints a request for somebody else to send. A payment that is not
// meant for the queue is printed as a ticket, so that it can be shown at a gate.
func (r *rider) printSigned(signer protocol.Signer, signed *wallet.Signed) error {
	printed := sealedOf(signed)
	shown := signed.Encoded
	if signed.Kind == protocol.KindPay && !signed.ToBase {
		chain := protocol.Hash(signed.Encoded) // which begins with it
		ticket := protocol.NewTicket(chain, signer, &signed.Request)
		printed.Ticket = ticket.Encode(chain)
		shown = printed.Ticket
	}
	return r.Print(printed, "%s", base64.StdEncoding.EncodeToString(shown))
}

func (r *rider) send(ctx context.Context, signed *wallet.Signed, tier wallet.Tier) error {
	promptly, cancel := r.promptly(ctx)
	defer cancel()
	first := signed.Unsent()
	status, err := r.Send(promptly, signed)
	if err == nil {
		return r.await(ctx, status, signed, tier)
	}
	code := protocol.CodeOf(err)
	if code.Class() == protocol.Refused {
		if !signed.ToBase {
			r.Note("The operator declined %v. The next payment or withdrawal takes its nonce, so only one of the two can be charged.", signed.ID)
		}
		return err // as it is: it is the verdict on the request, with its remedy
	}
	if errors.Is(err, wallet.ErrNonceUsed) {
		return fmt.Errorf("%w. Signing another could pay twice; see `kestrel status %v`, with a follower", err, signed.ID)
	}
	resend := "kestrel send " + base64.StdEncoding.EncodeToString(signed.Encoded)
	if signed.ToBase && signed.Kind.OnRollup() {
		resend += " --force"
	}
	if r.JSON {
		_ = r.Print(sealedOf(signed), "") // the error follows
	}
	fate := "has not taken effect"
	if !first {
		fate = "was not taken this time, which says nothing of any earlier time"
	}
	if code.Class() == protocol.Unknown {
		fate = "may or may not have taken effect, and signing another could pay twice"
	}
	return code.With("%v %s (%v). Send the same bytes again with:\n  %s", signed.ID, fate, wallet.Cause(err), resend)
}

// await shows a request's progress up to a tier, and prints where it got to.
func (r *rider) await(ctx context.Context, status *wallet.Status, signed *wallet.Signed, tier wallet.Tier) error {
	progress := countdown{app: r.app, blockTime: r.BlockTime()}
	if !status.Reached(tier) {
		r.Note("waiting for %v to be %s", status.ID, tier)
	}
	status, err := r.Await(ctx, status, signed, tier, func(s *wallet.Status) {
		switch {
		case s.BlocksLeft == 0:
			progress.show(fmt.Sprintf("%s: %s", s.State, s.Next), 0, 0)
		case s.State != wallet.StateObserved:
			progress.show(fmt.Sprintf("%s%s, not yet final", s.State, whoseWord(s)), s.BlocksLeft, protocol.FinalityDepth)
		case s.Depth < protocol.FinalityDepth:
			progress.show("observed, not yet eligible", s.BlocksLeft, protocol.FinalityDepth)
		default:
			progress.show("waiting in the queue", s.Deadline.Minus(s.Height), s.Deadline-s.QueueHeight)
		}
	})
	progress.end()
	if signed != nil {
		status.Fee = signed.Fee
	}
	printErr := r.printStatus(status)
	return cmp.Or(err, unreported(printErr, "%v is %s", status.ID, status.State))
}

// unreported restates a failure to print the result of something that has been done. Its exit
// status must not be that of a refusal, or a script would do the thing again.
func unreported(err error, format string, args ...any) error {
	if err == nil {
		return nil
	}
	return protocol.OutcomeUnknown.With("%s, but that could not be printed (%v)", fmt.Sprintf(format, args...), err)
}
