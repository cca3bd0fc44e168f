package ordering_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/account"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/internal/testkit/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

const tapsPerCommand = 150 // half a millisecond at 300,000 a second

// crowd is a machine with four million accounts and no audit, and riders to keep it busy.
type crowd struct {
	*ordering.Machine
	genesis *account.Genesis
	random  *rand.Rand
	nonces  []protocol.Nonce
}

func newCrowd() *crowd {
	genesis := scenario.Genesis(scenario.Crowd(4_000_000))
	audit := ordering.Audit{Later: func(job func()) { job() }, Run: parallel.Serial}
	return &crowd{ordering.New(genesis, scenario.Operator, parallel.Workers(4), audit), genesis, rand.New(rand.NewPCG(1, 2)), make([]protocol.Nonce, len(genesis.Keys))}
}

func (c *crowd) command() []byte {
	taps, keys := make([]ordering.Tap, tapsPerCommand), c.genesis.Keys
	for i := range taps {
		from := c.random.IntN(len(keys))
		taps[i].Request = protocol.Request{
			Kind: protocol.KindPay, From: keys[from], To: keys[c.random.IntN(9000)], Amount: 1, Nonce: c.nonces[from], Expiry: scenario.Never,
		}
		c.nonces[from]++
	}
	return ordering.Order(taps, 0)
}

// One goroutine executes every tap, so this bounds the rate of the whole system.
func BenchmarkOrder(b *testing.B) {
	c := newCrowd()
	commands := make([][]byte, b.N)
	for i := range commands {
		commands[i] = c.command()
	}
	b.ResetTimer()
	for _, command := range commands {
		if verdict := c.Apply(command).(ordering.Verdicts).Each[0]; verdict.Failure != "" {
			b.Fatal(verdict.Failure)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tapsPerCommand), "ns/tap")
}

// No tap is confirmed while six million are run again, which is a full backlog at the least.
func BenchmarkRebase(b *testing.B) {
	c := newCrowd()
	for range 6_000_000 / tapsPerCommand {
		c.Apply(c.command())
	}
	for b.Loop() {
		var next ordering.Command = new(ordering.Rewind)
		for rebasing := true; rebasing; rebasing = c.Outlook().Rebasing {
			if err := c.Apply(ordering.Encode(c.Outlook().Revision, ordering.Tip{}, next)); err != nil {
				b.Fatal(err)
			}
			next = &ordering.Rerun{Limit: 16 << 10}
		}
	}
}
