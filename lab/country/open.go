package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// keepOpening has the first account open others by deposit, a block's worth at a time.
func (c *country) keepOpening(file *deploy.File, rate int, duration time.Duration) error {
	name, _ := devkeys.NameOf(c.genesis.Keys[0])
	funder, known := devkeys.Named(name)
	if !known {
		return fmt.Errorf("the first account, %v, must be a well-known one such as alice", c.genesis.Keys[0])
	}
	base := client.NewBase(file.BaseAPIs(), file.Trust(deploy.Base))
	defer base.Close()
	ctx, cancel := context.WithTimeout(context.Background(), duration+time.Minute)
	defer cancel()
	opened := 0
	for start := time.Now(); time.Since(start) < duration; {
		next := time.After(c.genesis.Params.BlockTime)
		_, tip, err := base.Chain(ctx)
		if err != nil {
			return fmt.Errorf("asking for the tip: %w", err)
		}
		for _, result := range base.Submit(ctx, c.signOpenings(funder, int(float64(rate)*c.genesis.Params.BlockTime.Seconds()), tip.Height)...) {
			if result.Err == nil {
				opened++
			}
		}
		<-next
	}
	fmt.Printf("blocks took %d deposits to new keys in %v\n", opened, duration)
	return nil
}

func (c *country) signOpenings(funder protocol.Signer, count int, tip protocol.Height) [][]byte {
	deposits := make([][]byte, count)
	parallel.EveryCore()(count, func(i int) {
		deposit := protocol.Request{Kind: protocol.KindDeposit, To: funder.Key(), Amount: balance, Nonce: protocol.NewOrder(tip, uint32(i)).Try(0), Expiry: tip + protocol.DefaultLifetime}
		rand.Read(deposit.To[1:])
		deposit.Sign(c.genesis.Chain, funder)
		deposits[i] = deposit.Encode(c.genesis.Chain)
	})
	return deposits
}
