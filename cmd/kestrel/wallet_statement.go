package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/wallet/statement"
)

func (a *app) statementCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "statement WHO", Short: "Print an account's books for a period", Long: statementHelp, GroupID: groupWallet,
		Args: cobra.ExactArgs(1), ValidArgsFunction: completeNames(1),
	}
	flags := command.Flags()
	from := flags.String("from", "", "the first `date`, such as 2027-01-08, or a time such as 2027-01-08T17:30 (default: the beginning)")
	to := flags.String("to", "", "the last `date`, or the first time that is left out (default: now)")
	zone := zoneFlag(command)
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) (err error) {
		s := statement.Statement{Follower: r.Follower, Base: r.Base, Zone: zone.Location, JSON: r.JSON, Promptly: r.promptly}
		if flags.Changed("from") {
			s.From, _, err = parseMoment("--from", *from, s.Zone)
		}
		if flags.Changed("to") && err == nil {
			_, s.To, err = parseMoment("--to", *to, s.Zone)
		}
		if err != nil {
			return err
		}
		if flags.Changed("to") && !s.To.After(s.From) {
			return cli.Usagef("--to is before --from")
		}
		if err := r.NeedFollower(); err != nil {
			return err // as it is: riderCommand turns it into a usage error
		}
		promptly, cancel := r.promptly(ctx)
		defer cancel()
		s.Key, err = r.Account(promptly, args[0])
		if err != nil {
			return fmt.Errorf("resolving the account: %w", err)
		}
		summary, err := s.Write(ctx, r.Stdout)
		if err != nil {
			return fmt.Errorf("the statement is not whole: %w", err)
		}
		r.Note("%s", summary)
		return nil
	})
}
