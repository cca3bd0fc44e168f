package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/payout"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (a *app) payoutCommand() *cobra.Command {
	command := &cobra.Command{Use: "payout FROM FILE.csv", Short: "Pay or top up a list of accounts", Long: payoutHelp, GroupID: groupWallet, Args: cobra.ExactArgs(2)}
	flags := command.Flags()
	var choice payout.Choice
	flags.StringVar(&choice.Name, "name", "", "the payout that this list is, such as 2027-01; rows that it has signed before are not paid again")
	// It pays a list again. It is off because a repeat after a crash would then pay twice (journal/decisions/137).
	flags.BoolVar(&choice.New, "new", false, "this is another payout, even if an earlier one had the same rows")
	command.MarkFlagsMutuallyExclusive("name", "new")
	// It needs no operator, and no money on the rollup. It is off because each deposit has a fee, and takes 64 blocks (journal/decisions/137).
	topUp := flags.Bool("top-up", false, "deposit every row from the base account")
	// These two are off because a person wants to see the total and then decide. Nothing was measured.
	dryRun := flags.Bool("dry-run", false, "check the list and show the total, and sign nothing")
	yes := flags.Bool("yes", false, "do not ask first")
	wait := choiceFlag(command, "wait", string(wallet.TierConfirmed), []string{string(wallet.TierConfirmed), string(wallet.TierFinal)}, "return only once every row has got this far")

	var start payout.Start
	command.PreRunE = func(*cobra.Command, []string) (err error) { // before anything else can fail
		if !*dryRun && (choice.New || flags.Changed("name")) {
			start, err = payout.Begin(command.Flag("wallet").Value.String(), choice.Name)
		}
		return err // as it is: it says what was being done
	}
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) error {
		if flags.Changed("name") && choice.Name == "" {
			return cli.Usagef("--name is empty")
		}
		p, err := r.openPayout(ctx, args[0], args[1], choice)
		if err != nil {
			return err
		}
		defer p.Close()
		plan, err := r.planPayout(ctx, p, *topUp)
		if err != nil || *dryRun {
			return err
		}
		if plan.Total > 0 && !*yes && !r.JSON && isTerminal(os.Stdin) && !r.agrees("Send it?") {
			return cli.CodeFailed.With("nothing was sent")
		}
		promptly, cancel := r.promptly(ctx)
		defer cancel()
		if err := p.Sign(promptly); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		start.End()
		sometimes := rate.Sometimes{Interval: time.Second}
		err = p.Run(ctx, wallet.Tier(wait.value) == wallet.TierFinal, func(done payout.Progress) {
			sometimes.Do(func() { r.Note("%s", describeProgress(done)) })
		})
		return cmp.Or(err, unreported(r.printOutcomes(p), "the payout %s was sent", p.Name))
	})
}

func (r *rider) openPayout(ctx context.Context, from, path string, choice payout.Choice) (*payout.Payout, error) {
	if err := r.NeedBase(); err != nil {
		return nil, err // as it is: riderCommand turns it into a usage error
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the list: %w", err)
	}
	defer file.Close()
	signer, err := r.signer(ctx, from)
	if err != nil {
		return nil, err
	}
	list, err := payout.ReadList(file, func(key protocol.Key) error { return r.Allow(ctx, key) })
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	promptly, cancel := r.promptly(ctx)
	defer cancel()
	terms, err := r.Terms(promptly)
	if err != nil {
		return nil, fmt.Errorf("asking for the chain's parameters: %w", err)
	}
	nodes := payout.Nodes{Base: r.Base, Sender: r.Sender(), CheckOtherLayer: r.Tracker().CheckOtherLayer, TakeOrders: r.TakeOrders}
	return payout.Open(r.Store.Dir, nodes, terms, signer, list, choice)
}

func (r *rider) planPayout(ctx context.Context, p *payout.Payout, topUp bool) (*payout.Plan, error) {
	ctx, cancel := r.promptly(ctx)
	defer cancel()
	plan, err := p.Plan(ctx, topUp)
	if err != nil {
		return nil, fmt.Errorf("looking up the accounts: %w", err)
	}
	text := fmt.Sprintf("Payout %s has %s.", plan.Name, counted(uint64(plan.Rows), "row", "rows"))
	if plan.SignedBefore > 0 {
		text += fmt.Sprintf("\n  %d signed on %s, and not paid again; --new would make another payout", plan.SignedBefore, p.SignedAt.Format(time.DateOnly))
	}
	if plan.Payments > 0 {
		text += fmt.Sprintf("\n  %s: %v from the rollup account", counted(uint64(plan.Payments), "payment", "payments"), plan.FromRollup)
	}
	if plan.Deposits > 0 {
		text += fmt.Sprintf("\n  %s, %d to new accounts: %v from the base account, with %v of fees", counted(uint64(plan.Deposits), "deposit", "deposits"), plan.NewAccounts, plan.FromBase, plan.Fees)
	}
	if plan.Total > 0 {
		text += fmt.Sprintf("\n  The total is %v, and the fees are %v.", plan.Total, plan.Fees)
	}
	if err := r.Print(plan, "%s", text); err != nil {
		return nil, fmt.Errorf("showing the total: %w", err)
	}
	return plan, p.CheckFunds(ctx, plan)
}

// printOutcomes prints the rows that are unpaid, or as JSON all of them, and then the sum.
func (r *rider) printOutcomes(p *payout.Payout) error {
	buffer := bufio.NewWriter(r.Stdout)
	out := cli.Output{JSON: r.JSON, Stdout: buffer}
	for row := range p.Outcomes {
		if r.JSON || row.Failure != "" {
			_ = out.Print(row, "line %d, %v to %v: %s", row.Line, row.Amount, row.To, row.Failure) // Flush reports it
		}
	}
	sum := struct {
		Name string `json:"name"`
		payout.Progress
	}{p.Name, p.Progress()}
	_ = out.Print(sum, "Payout %s: %s.", p.Name, describeProgress(sum.Progress)) // likewise
	return buffer.Flush()
}

func describeProgress(done payout.Progress) string {
	text := fmt.Sprintf("%d of %d rows paid", done.Paid, done.Rows)
	if done.Final > 0 {
		text += fmt.Sprintf(", %d final", done.Final)
	}
	return text
}

func (a *app) agrees(question string) bool {
	fmt.Fprintf(a.Stderr, "%s [y/N] ", question)
	answer, err := a.unlessInterrupted(func() ([]byte, error) { return bufio.NewReader(os.Stdin).ReadBytes('\n') })
	return err == nil && slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(string(answer))))
}
