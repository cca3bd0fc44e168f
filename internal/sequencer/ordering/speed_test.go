package ordering_test

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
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
	audit := ordering.Audit{Later: ordering.AtOnce, Run: parallel.Serial}
	return &crowd{ordering.New(genesis, ordering.Holding(scenario.Operator), parallel.Workers(4), audit), genesis, rand.New(rand.NewPCG(1, 2)), make([]protocol.Nonce, len(genesis.Keys))}
}

func (c *crowd) payment() protocol.Request {
	keys := c.genesis.Keys
	from := c.random.IntN(len(keys))
	nonce := c.nonces[from]
	c.nonces[from]++
	return protocol.Request{Kind: protocol.KindPay, From: keys[from], To: keys[c.random.IntN(9000)], Amount: 1, Nonce: nonce, Expiry: protocol.DefaultLifetime}
}

func (c *crowd) command() []byte {
	taps := make([]ordering.Tap, tapsPerCommand)
	for i := range taps {
		taps[i] = ordering.Tap{Request: c.payment(), Attempt: c.random.Uint64(), Purpose: ordering.Admit}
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

// The parts of a tap's work at the newest level, with orders. Only the last is bound to one goroutine.
func BenchmarkStages(b *testing.B) {
	genesis := scenario.Genesis(scenario.Crowd(4_000_000), scenario.WithOwner)
	m := ordering.New(genesis, ordering.Holding(scenario.Operator), parallel.Serial, ordering.Audit{Later: ordering.AtOnce, Run: parallel.EveryCore()})
	m.Apply(ordering.RaiseLevel(level.Newest))
	orders := make([]uint32, len(genesis.Keys))
	taps := make([]ordering.Tap, tapsPerCommand)
	var prepared ordering.Prepared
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
			taps[i] = ordering.Tap{Attempt: rand.Uint64(), Purpose: ordering.Admit, Request: protocol.Request{
				Kind: protocol.KindPay, From: genesis.Keys[from], To: genesis.Keys[rand.IntN(1+rand.IntN(9000))],
				Amount: 1, Nonce: protocol.NewOrder(0, uint32(from)+orders[from]).Try(0), Expiry: protocol.DefaultLifetime,
			}}
		}
		timed("pack", func() { entry = ordering.Pack(genesis, taps, 0, false) })
		timed("prepare", func() { prepared.Fill(genesis, &scenario.Operator, entry) })
		timed("apply", func() {
			if verdict := m.ApplyPrepared(&prepared).(ordering.Verdicts).Each[0]; verdict.Failure != "" {
				b.Fatal(verdict.Failure)
			}
		})
	}
	for stage, total := range spent {
		b.ReportMetric(float64(total)/float64(b.N*tapsPerCommand), "ns-to-"+stage+"/tap")
	}
	b.ReportMetric(float64(len(entry))/tapsPerCommand, "B/tap")
}

// No tap is confirmed while six million are run again, which is a full backlog at the least.
func BenchmarkRebase(b *testing.B) {
	c := newCrowd()
	for range 6_000_000 / tapsPerCommand {
		c.Apply(c.command())
	}
	for b.Loop() {
		var next ordering.Command = new(ordering.Rewind)
		for rebasing := true; rebasing; rebasing = c.View().Rebasing {
			if err := c.Apply(ordering.Encode(c.View().Revision, ordering.Tip{}, next)); err != nil {
				b.Fatal(err)
			}
			next = &ordering.Rerun{Limit: 16 << 10}
		}
	}
}

// The return to ten million forced payments, all of which succeed and none of which is final. That is
// the most that a replica keeps of them. Run it with -benchtime 1x.
func BenchmarkBacklog(b *testing.B) {
	const entries, perStep = 10_000_000, 16 << 10
	liveMiB := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / (1 << 20)
	}
	for b.Loop() {
		c := newCrowd()
		before := liveMiB()
		var largest int
		var longest, total time.Duration
		apply := func(command ordering.Command) {
			encoded := ordering.Encode(c.View().Revision, ordering.Tip{}, command)
			start := time.Now()
			if err := c.Apply(encoded); err != nil {
				b.Fatal(err)
			}
			largest = max(largest, len(encoded))
			longest = max(longest, time.Since(start))
			total += time.Since(start)
		}
		apply(new(ordering.Rewind))
		for height := protocol.Height(1); height <= entries/perStep+1; height++ {
			step := &ordering.Step{Through: height, Clock: height}
			for range perStep {
				step.Entries = append(step.Entries, protocol.Entry{Height: height, Request: c.payment()})
			}
			apply(step)
		}
		apply(new(ordering.Rerun))
		b.ReportMetric(before, "MiB-before")
		b.ReportMetric(liveMiB(), "MiB-after")
		b.ReportMetric(float64(largest)/(1<<20), "MiB-largest-command")
		b.ReportMetric(longest.Seconds(), "s-longest-command")
		b.ReportMetric(total.Seconds(), "s-applying")
		runtime.KeepAlive(c)
	}
}
