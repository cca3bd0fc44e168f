package machine

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

var benchAccounts = flag.Int("accounts", 20_000_000, "how many accounts the benchmarks have")

// What a restart does once it has read its files. As many fares of each page's are not final as at a country's peak.
func BenchmarkRecompute(b *testing.B) {
	genesis := scenario.Genesis(scenario.WithVersion5(1))
	cores := parallel.EveryCore()
	m := New(Config{Genesis: genesis, Cores: cores, Keep: blob.InMemory, Audit: AuditAtOnce(cores, nil)})
	final := settlement.Genesis(genesis)
	keys, table := final.State.Parts()
	first := table.Len()
	draw := func(height protocol.Height) protocol.Nonce { return protocol.NewOrder(height, rand.Uint32()>>6).Try(0) }
	for i := range *benchAccounts {
		keys.Add((*protocol.Key)(binary.BigEndian.AppendUint64(make([]byte, protocol.KeySize-8), uint64(i))))
		opened := table.Open()
		table.Credit(opened, 100_00)
		table.Spend(opened, draw(0), 1, 0, genesis.Params.Fees.Widths(true))
		if i%(1<<20) == 0 {
			table.Pack(cores)
		}
	}
	final.State.Advance(1, nil)
	m.finalized.replace(final, nil)
	m.finalized.hash()
	m.signer = &scenario.Operator
	m.state = final.State
	fares := *benchAccounts / 16
	for range fares {
		from := protocol.AccountIndex(first + rand.IntN(*benchAccounts))
		m.add(&protocol.Op{Kind: protocol.KindPay, From: from, Amount: 1, Nonce: draw(1), Expiry: protocol.DefaultLifetime, Attempt: 1})
	}
	for b.Loop() {
		if err := m.recompute(); err != nil || int(m.state.Balance(0)) < fares*99/100 {
			b.Fatal(m.state.Balance(0), err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*fares), "ns/fare")
}
