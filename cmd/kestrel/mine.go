package main

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (a *app) mineCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "mine BLOCKS", Aliases: []string{"hurry"}, Short: "Make blocks now, to skip a wait on a development chain", GroupID: groupInspect, Args: cobra.ExactArgs(1),
		Example: "  kestrel deposit alice 10\n  kestrel mine 64",
	}
	return a.adminCommand(command, func(ctx context.Context, r *rider, base *client.Base, args []string) error {
		blocks, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return cli.Usagef("%q is not a number of blocks", args[0])
		}
		height, err := r.mine(ctx, base, 0) // block 0 is never the next, so this only asks
		for goal := height + protocol.Height(blocks); err == nil && height < goal; {
			height, err = r.mine(ctx, base, height+1)
		}
		if err != nil {
			return err
		}
		return a.Print(map[string]any{"height": height}, "The chain is at block %d.", height)
	})
}

func (r *rider) mine(ctx context.Context, base *client.Base, next protocol.Height) (protocol.Height, error) {
	ctx, cancel := r.promptly(ctx)
	defer cancel()
	return base.Mine(ctx, next)
}
