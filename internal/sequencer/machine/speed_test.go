package machine

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/huge"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A burst of 200,000 taps a second.
const (
	tapsPerCommand   = 500
	commandsPerBlock = 800
	unfinalBlocks    = 8 // a chain has 64, which would only take more memory
	benchPayees      = 9000
)

func depositedKey(i int) (key protocol.Key) {
	key[0] = 1
	binary.LittleEndian.PutUint64(key[1:], uint64(i)+1)
	return key
}

// withDeposits returns a machine whose accounts are as deposits leave them, and have each paid once.
func withDeposits(accounts int) *Machine {
	genesis := scenario.Genesis(scenario.WithVersion5(1 << 40))
	cores := parallel.EveryCore()
	m := New(Config{
		Genesis: genesis, Cores: cores, Keep: blob.InMemory,
		Keyring: func() []protocol.Signer { return []protocol.Signer{scenario.Operator} },
		Audit:   AuditAtOnce(cores, func(protocol.Commitment, error) {}), // there is no settlement to compare with
	})
	final := settlement.Genesis(genesis)
	keys, table := final.State.Parts()
	for i := range accounts {
		keys.Add(new(depositedKey(i)))
		opened := table.Open()
		table.Credit(opened, 1000_00)
		table.Spend(opened, protocol.NewOrder(0, rand.Uint32()>>6).Try(0), 1, 0, genesis.Params.Fees.Widths(true))
		if i%(1<<20) == 0 {
			table.Pack(cores)
		}
	}
	final.State.Advance(1, nil)
	m.finalized.replace(final, nil)
	m.finalized.hash()
	return m
}

// threadTime leaves out what the machine's other work takes, and with it any wait.
func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// The parts of an admit's work, in CPU time. Applying is bound to one goroutine, and so bounds the whole system.
// Each turn is a block, so run it with -benchtime 30x. A profile has the label "stage" (journal/decisions/801).
func BenchmarkStages(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	go huge.FollowHeap(b.Context())
	m := withDeposits(*benchAccounts)
	terms := Terms{PerPayment: 1000, PerPayer: 10_000}
	for i := range benchPayees {
		terms.Payees = append(terms.Payees, depositedKey(i))
	}
	m.Apply(Encode(0, &terms))
	payees := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, benchPayees-1)
	orders := make([]uint32, *benchAccounts)
	taps := make([]Tap, tapsPerCommand)
	var prepared Prepared
	var entry []byte
	var settled []protocol.Commitment
	spent := map[string][]time.Duration{}
	timed := func(stage string, work func()) {
		pprof.Do(b.Context(), pprof.Labels("stage", stage), func(context.Context) {
			began := threadTime()
			work()
			spent[stage] = append(spent[stage], threadTime()-began)
		})
	}
	for b.Loop() {
		for range commandsPerBlock {
			for i := range taps {
				from := rand.IntN(len(orders))
				orders[from] += 1 + rand.Uint32N(2)
				taps[i] = Tap{Attempt: rand.Uint64(), Purpose: tapwire.Admit, Request: protocol.Request{
					Kind: protocol.KindPay, From: depositedKey(from), To: depositedKey(int(payees.Uint64())),
					Amount: 275, Nonce: protocol.NewOrder(1, orders[from]).Try(0), Expiry: protocol.DefaultLifetime,
				}}
				if i%10 == 9 {
					taps[i].Request.Amount = 1 << 30
				}
			}
			timed("pack", func() { entry = Pack(m.genesis, new(m.Keys()), taps, Stance{}) })
			timed("prepare", func() { prepared.Fill(m.genesis, new(m.Keys()), &scenario.Operator, entry) })
			timed("apply", func() {
				if verdict := m.ApplyPrepared(&prepared).(Verdicts).Each[0]; !verdict.Guaranteed {
					b.Fatalf("%+v", verdict)
				}
			})
		}
		m.seal(0)
		settled = append(settled, protocol.Commitment{Height: protocol.Height(len(settled) + 1), Batch: m.head(), Position: m.state.Position()})
		if n := len(settled) - unfinalBlocks; n > 0 {
			timed("audit", func() { m.finalize(settled[n-1]) })
		}
		timed("follow", func() { m.state.Follow(followedPerStep, parallel.Serial) })
	}
	for _, stage := range []string{"pack", "prepare", "apply"} {
		latter := spent[stage][len(spent[stage])/2:]
		var total time.Duration
		for _, took := range latter {
			total += took
		}
		b.ReportMetric(float64(total)/float64(len(latter)*tapsPerCommand), "ns-to-"+stage+"/tap")
	}
	slices.Sort(spent["apply"])
	b.ReportMetric(spent["apply"][len(spent["apply"])*99/100].Seconds()*1000, "ms-to-apply-p99")
	b.ReportMetric(slices.Max(spent["follow"]).Seconds()*1000, "ms-to-follow-most")
	b.ReportMetric(float64(len(entry))/tapsPerCommand, "B/tap")
}
