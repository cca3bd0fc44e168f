package chain

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// This is TestASnapshotBehavesAsTheOriginal with accounts that deposits open, and reorgs close again.
func TestASnapshotBehavesAsTheOriginalWhenDepositsOpenAccounts(t *testing.T) {
	const funded, later, histories = 4, 6, 60
	diverged := 0
	for seed := range uint64(histories) {
		random := rand.New(rand.NewPCG(seed, 0))
		original := newTestChain(t, funded, func(p *protocol.Params) {
			shares(uint32(1 + seed%3))(p)
			p.Space.ForcedPerAccount = uint32(1 + seed%2)
			p.Space.Backlog = uint32(20 << (seed % 5))
		})
		for i := range later {
			point := sha256.Sum256(fmt.Append(nil, "later", i))
			original.keys = append(original.keys, protocol.Key(append([]byte{1}, point[:]...)))
		}
		restored := *original
		for step := range 400 {
			if step == 0 || random.IntN(4) == 0 {
				paid := original.paid.Clone()
				err := codec.Decode(codec.Encode(original.Snapshot()), func(r *codec.Reader) { restored.Chain = Read(r, original.genesis, paid) })
				if err != nil {
					t.Fatal(err)
				}
			}
			command := randomTwinCommand(t, random, original, funded)
			if fmt.Sprint(command(original)) != fmt.Sprint(command(&restored)) {
				diverged++
				break
			}
		}
	}
	if diverged > 0 {
		t.Errorf("in %d histories of %d, a replica that came from a snapshot answered or mined differently", diverged, histories)
	}
}

func randomTwinCommand(t *testing.T, random *rand.Rand, c *testChain, funded int) func(*testChain) any {
	from := random.IntN(len(c.keys))
	nonce := protocol.Nonce(random.IntN(200))
	expiry := c.height() + protocol.Height(random.IntN(12))
	var tx *protocol.Tx
	switch choice := random.IntN(20); {
	case choice < 3:
		return func(c *testChain) any { return []any{c.mine(t).Results, c.Tip().Head()} }
	case choice < 4:
		order := Reorg{
			Depth:   protocol.Height(1 + random.IntN(len(c.Recent()))),
			Growth:  protocol.Height(random.IntN(2)),
			Orphans: Orphans(random.IntN(3)),
			Seed:    random.Uint64(),
		}
		return func(c *testChain) any {
			update, err := c.Reorg(&order, 0, c.settled)
			return []any{update.Results, err, c.Tip().Head()}
		}
	case choice < 8:
		tx = c.request(protocol.Request{Kind: protocol.KindDeposit, From: c.keys[from%funded], To: c.keys[from], Amount: 1, Nonce: nonce, Expiry: expiry})
	case choice < 11:
		tx = c.exit(from, c.height())
	default:
		tx = c.send([]protocol.Kind{protocol.KindPay, protocol.KindBurn}[random.IntN(2)], from, nonce, expiry)
	}
	return func(c *testChain) any { return fmt.Sprint(c.Submit(tx)) }
}
