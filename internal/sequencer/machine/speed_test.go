package machine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

const tapsPerCommand = 150 // half a millisecond at 300,000 a second

// The parts of a guaranteed admit's work, among four million accounts. Only the last is bound to one goroutine, and so bounds the whole system.
func BenchmarkStages(b *testing.B) {
	const riders, payees = 4_000_000, 9000
	genesis := scenario.Genesis(scenario.Crowd(riders), scenario.WithVersion5(1<<40))
	m := machine.New(machine.Config{
		Genesis: genesis,
		Keyring: func() []protocol.Signer { return []protocol.Signer{scenario.Operator} },
		Cores:   parallel.EveryCore(),
		Keep:    blob.InMemory,
		Audit:   machine.AuditAtOnce(parallel.EveryCore(), nil),
	})
	m.Apply(machine.Encode(0, &machine.Terms{Payees: genesis.Keys[:payees], PerPayment: 1000, PerPayer: 1000}))
	orders := make([]uint32, riders)
	taps := make([]machine.Tap, tapsPerCommand)
	var prepared machine.Prepared
	spent := map[string]time.Duration{}
	timed := func(stage string, work func()) {
		began := time.Now()
		work()
		spent[stage] += time.Since(began)
	}
	var entry []byte
	for b.Loop() {
		for i := range taps {
			from := rand.IntN(len(orders))
			orders[from]++
			taps[i] = machine.Tap{Attempt: rand.Uint64(), Purpose: tapwire.Admit, Request: protocol.Request{
				Kind: protocol.KindPay, From: genesis.Keys[from], To: genesis.Keys[rand.IntN(1+rand.IntN(payees))],
				Amount: 1, Nonce: protocol.NewOrder(0, uint32(from)+orders[from]).Try(0), Expiry: protocol.DefaultLifetime,
			}}
		}
		timed("pack", func() { entry = machine.Pack(genesis, new(m.Keys()), taps, machine.Stance{}) })
		timed("prepare", func() { prepared.Fill(genesis, new(m.Keys()), &scenario.Operator, entry) })
		timed("apply", func() {
			if verdict := m.ApplyPrepared(&prepared).(machine.Verdicts).Each[0]; !verdict.Guaranteed {
				b.Fatalf("%+v", verdict)
			}
		})
	}
	for stage, total := range spent {
		b.ReportMetric(float64(total)/float64(b.N*tapsPerCommand), "ns-to-"+stage+"/tap")
	}
	b.ReportMetric(float64(len(entry))/tapsPerCommand, "B/tap")
}
