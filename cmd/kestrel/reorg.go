package main

import (
	"context"
	"encoding/base64"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/cli"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (a *app) reorgCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "reorg", Short: "Replace the newest blocks of the base chain", GroupID: groupInspect, Args: cobra.NoArgs,
		Example: "  kestrel reorg --depth 40 --orphans drop\n\n" +
			"  # Replace a deposit by a transfer with the same nonce.\n" +
			"  kestrel deposit alice 5 --nonce 7\n" +
			"  kestrel reorg --depth 10 --inject $(kestrel transfer alice bob 5 --nonce 7 --sign-only)",
	}
	var order client.Reorg
	flags := command.Flags()
	flags.Uint64Var((*uint64)(&order.Depth), "depth", 1, "blocks to replace, 1 to 40")
	flags.Uint64Var((*uint64)(&order.Growth), "growth", 0, "blocks to add beyond the old height, 0 to 8")
	orphans := choiceFlag(command, "orphans", "remine", []string{"remine", "shuffle", "drop"}, "what becomes of the transactions in the replaced blocks")
	flags.Uint64Var(&order.Seed, "seed", 0, "decides a shuffle")
	forget := flags.StringSlice("forget", nil, "IDs of orphans to drop in any case")
	inject := flags.StringSlice("inject", nil, "transactions in base64 to mine first, in place of orphans that conflict with them")

	return a.adminCommand(command, func(ctx context.Context, r *rider, base *client.Base, _ []string) (err error) {
		order.Orphans = client.OrphansNamed(orphans.value)
		order.Forget, err = rpc.ParseEach(*forget, protocol.ParseHash)
		if err != nil {
			return cli.Usagef("--forget takes IDs of 64 hexadecimal digits")
		}
		order.Inject, err = rpc.ParseEach(*inject, base64.StdEncoding.DecodeString)
		if err != nil {
			return cli.Usagef("--inject takes base64: %v", err)
		}
		for i, encoded := range order.Inject {
			order.Inject[i] = protocol.WithoutPayerProof(encoded)
		}
		ctx, cancel := r.promptly(ctx)
		defer cancel()
		done, err := base.Reorg(ctx, order)
		if err != nil {
			return fmt.Errorf("replacing %d blocks: %w", order.Depth, err)
		}
		tip := func(h protocol.Header) map[string]any {
			return map[string]any{"height": uint64(h.Height), "hash": h.Hash().String()}
		}
		rows := table{
			{"old tip", uint64(done.OldTip.Height), done.OldTip.Hash().String()},
			{"new tip", uint64(done.NewTip.Height), done.NewTip.Hash().String()},
		}
		return a.Print(map[string]any{"old_tip": tip(done.OldTip), "new_tip": tip(done.NewTip), "orphaned": done.Orphaned, "mined": done.Mined},
			"%s\nThe old blocks held %s, and the new ones hold %d.", rows, counted(uint64(done.Orphaned), "transaction", "transactions"), done.Mined)
	})
}

// adminCommand is riderCommand, with a client that bears the base chain's token.
func (a *app) adminCommand(command *cobra.Command, body func(context.Context, *rider, *client.Base, []string) error) *cobra.Command {
	tokenFile := command.Flags().String("token-file", "", "the token of the base chain's administrator (default: from --dir)")
	return a.riderCommand(command, func(ctx context.Context, r *rider, args []string) error {
		if err := r.NeedBase(); err != nil {
			return err // as it is: riderCommand turns it into a usage error
		}
		token, file, err := a.adminToken(*tokenFile)
		if err != nil {
			return err
		}
		addresses := file.WithoutRetired(deploy.Base, r.layout.BaseAPIs())
		if len(addresses) == 0 {
			return protocol.Forbidden.With("the cluster file lists that base node as revoked, so it gets no token")
		}
		base := client.NewBase(addresses, client.WithToken(token), client.WithRevoked(file.Revoked...), r.trust(deploy.Base))
		defer base.Close()
		return body(ctx, r, base, args)
	})
}

// adminToken also returns the cluster file, which says who must not be given it, or an empty one if none is at hand.
func (a *app) adminToken(path string) (token string, file *deploy.File, err error) {
	file, err = deploy.Load(a.dir)
	if err != nil {
		file = new(deploy.File)
	}
	switch {
	case path != "":
		token, err = deploy.ReadToken(path)
	case err != nil:
		err = cli.Usagef("this needs the administrator's token: give --token-file, or the cluster's --dir")
	default:
		token, err = file.AdminToken(deploy.Base)
	}
	return token, file, err // as it is: it names the flag or the file
}
