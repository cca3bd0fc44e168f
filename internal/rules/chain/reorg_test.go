package chain

import (
	"encoding/binary"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// exodus returns a chain whose last 40 blocks hold a forced burn and a claim for
// each rider, as many as fit. The chain checks neither signatures nor Merkle paths
// itself, so none are made.
func exodus(b *testing.B, riders int) (*Chain, Settled) {
	g := &protocol.Genesis{Params: protocol.Params{Deadline: protocol.DefaultDeadline, Space: protocol.DefaultSpace, Depths: protocol.StandardDepths}}
	for i := range riders {
		var key protocol.Key
		binary.BigEndian.PutUint64(key[1:], uint64(i))
		g.Keys = append(g.Keys, key)
		g.Balances = append(g.Balances, 1)
		g.BaseBalances = append(g.BaseBalances, 0)
	}
	genesis, err := account.IndexGenesis(g)
	if err != nil {
		b.Fatal(err)
	}
	burns := protocol.BurnIndex(riders)
	settled := func(height protocol.Height) (protocol.Commitment, error) {
		return protocol.Commitment{Height: height, Burns: burns, Burned: protocol.Amount(riders)}, nil
	}
	c := New(genesis, protocol.Commitment{Supply: protocol.Amount(riders)}, &bridge.Bits{})
	mine := func() {
		if _, err := c.Mine(0, 0, settled); err != nil {
			b.Fatal(err)
		}
	}
	mine()
	for i, key := range g.Keys {
		burn := &protocol.Tx{Kind: protocol.KindBurn, Request: &protocol.Request{Kind: protocol.KindBurn, From: key, To: key, Expiry: 1000}}
		claim := &protocol.Tx{Kind: protocol.KindClaim, Claim: &protocol.PostedClaim{
			Burn: protocol.Burn{Recipient: key, Amount: 1}, Index: protocol.BurnIndex(i), Size: burns,
		}}
		for n, tx := range []*protocol.Tx{burn, claim} {
			binary.BigEndian.PutUint64(tx.ID[:], uint64(2*i+n))
			if result, waiting, _ := c.Submit(tx); !waiting {
				b.Fatal(result.Err)
			}
		}
		if (i+1)%int(g.Params.Space.Forced) == 0 {
			mine()
		}
	}
	for c.tip.Head().Height <= protocol.MaxReorgDepth {
		mine()
	}
	return c, settled
}

// BenchmarkReorg times the worst that a mass exit allows: two million orphans.
func BenchmarkReorg(b *testing.B) {
	before, settled := exodus(b, 1_000_000)
	for orphans, name := range []string{Remine: "remine", Shuffle: "shuffle", Drop: "drop"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := before.Clone(&bridge.Bits{})
				b.StartTimer()
				if _, err := c.Reorg(&Reorg{Depth: protocol.MaxReorgDepth, Orphans: Orphans(orphans)}, 0, settled); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
