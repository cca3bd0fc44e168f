package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// cursorBlocks is how often a quiet feed prints its cursor. A follower that prunes refuses an old one.
const cursorBlocks = 32

func (a *app) watchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "watch [WHO...]", Short: "Print events as they happen, and take back what a reorg undoes", GroupID: groupWallet,
		Long:              watchHelp,
		ValidArgsFunction: completeName,
	}
	cursor := command.Flags().String("cursor", "", "resume after a message that --json printed")
	from := command.Flags().String("from", "", "start at this `time`, such as 2027-01-08 or 2027-01-08T17:30, and not now")
	zone := zoneFlag(command)
	command.MarkFlagsMutuallyExclusive("cursor", "from")
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) (err error) {
		promptly, cancel := r.promptly(ctx)
		defer cancel()
		keys := make([]protocol.Key, len(args))
		for i, who := range args {
			keys[i], err = r.Account(promptly, who)
			if err != nil {
				return fmt.Errorf("resolving account %d of those to watch: %w", i+1, err)
			}
		}
		if command.Flags().Changed("from") {
			*cursor, err = r.cursorAt(promptly, *from, zone.Location)
			if err != nil {
				return err
			}
		}
		feed := feedPrinter{rider: r, name: r.Names()}
		var printErr error
		err = r.Watch(ctx, *cursor, keys, func(update wallet.Update) error {
			printErr = feed.print(update)
			return printErr
		})
		if printErr == nil && feed.heldBack != nil {
			printErr = r.Print(feed.heldBack, "")
		}
		if printErr != nil { // such as a closed pipe, which is not the follower's doing
			return fmt.Errorf("printing an update: %w", printErr)
		}
		if feed.started && ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, wallet.ErrNoStart) {
			return err // as it is: it says who was silent
		}
		return wallet.Unanswered("the follower", err)
	})
}

func (r *rider) cursorAt(ctx context.Context, text string, zone *time.Location) (string, error) {
	from, _, err := parseMoment("--from", text, zone)
	if err := cmp.Or(err, r.NeedFollower()); err != nil {
		return "", err
	}
	if from.After(time.Now()) {
		return "", cli.Usagef("--from is in the future")
	}
	cursor, err := r.Follower.CursorAt(ctx, from)
	return cursor, wallet.Unanswered("a follower", err)
}

// feedPrinter prints a feed's events, and under --json enough of its cursors.
type feedPrinter struct {
	*rider
	name func(protocol.Key) string

	started  bool
	printed  protocol.Height
	heldBack *wallet.Update // the newest, if that had only a cursor
}

func (f *feedPrinter) print(update wallet.Update) error {
	isCursorDue := !f.started || update.Height >= f.printed+cursorBlocks
	if !f.started {
		f.Note("watching from block %d", update.Height)
	}
	f.started = true
	var lines []string
	if update.VoidAbove != nil {
		lines = append(lines, fmt.Sprintf("reverted: everything above block %d that is not final, and any claim there that was not yet safe; what survived follows", *update.VoidAbove))
	}
	for _, status := range update.Events {
		block := cmp.Or(status.ClaimHeight, status.BatchHeight, status.QueueHeight, update.Height)
		line := fmt.Sprintf("block %d  %s: %s  %v  %s  %s", block, whatMoves(status, f.name), whereRunStands(status), status.ID, orderOf(status), localTime(status))
		lines = append(lines, strings.TrimSpace(line))
	}
	switch {
	case lines != nil, f.JSON && isCursorDue:
		f.printed = update.Height
		f.heldBack = nil
		return f.Print(update, "%s", strings.Join(lines, "\n"))
	case f.JSON:
		f.heldBack = &update
	}
	return nil
}
