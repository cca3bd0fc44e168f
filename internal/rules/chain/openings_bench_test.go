package chain_test

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

var openings = flag.Int("openings", 1<<20, "accounts that BenchmarkOpenings opens")

// till feeds a chain with deposits. It signs none, and nothing is settled, so all that is measured is the chain's own.
type till struct {
	*testing.B
	chain   *chain.Chain
	origin  protocol.Commitment
	run     parallel.Runner
	nonce   protocol.Nonce
	key     protocol.Key
	slowest time.Duration // of its blocks
}

func (t *till) settled(height protocol.Height) (protocol.Commitment, error) {
	commitment := t.origin
	commitment.Height = height
	return commitment, nil
}

func (t *till) deposit(rider int) {
	request := &protocol.Request{Kind: protocol.KindDeposit, From: t.key, Amount: 1, Nonce: t.nonce, Expiry: scenario.Never}
	point := sha256.Sum256(binary.AppendUvarint(nil, uint64(rider)))
	request.To = protocol.Key(append([]byte{1}, point[:]...))
	tx := &protocol.Tx{Kind: protocol.KindDeposit, Request: request}
	binary.BigEndian.PutUint64(tx.ID[:], uint64(t.nonce))
	t.nonce++
	if result, waiting, _ := t.chain.Submit(tx); !waiting {
		t.Fatal(result.Err)
	}
	if t.chain.Waiting() == int(protocol.DefaultSpace.Deposits) {
		t.mine(1)
	}
}

func (t *till) mine(blocks int) {
	for range blocks {
		t.slowest = max(t.slowest, timed(func() {
			if _, err := t.chain.MineAndAnnounce(0, chain.Policy{}, t.settled, t.run, func() {}); err != nil {
				t.Fatal(err)
			}
		}))
	}
}

func timed(work func()) time.Duration {
	start := time.Now()
	work()
	return time.Since(start)
}

// liveBytes is the live heap, and whatever else the process holds outside Go's runtime.
func liveBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	statm, _ := os.ReadFile("/proc/self/statm") // without it only the heap counts
	var resident int
	if pages := strings.Fields(string(statm)); len(pages) > 1 {
		resident, _ = strconv.Atoi(pages[1])
	}
	return float64(stats.HeapAlloc) + max(0, float64(resident*os.Getpagesize())-float64(stats.Sys-stats.HeapReleased))
}

type countingWriter int

func (c *countingWriter) Write(b []byte) (int, error) {
	*c += countingWriter(len(b))
	return len(b), nil
}

// BenchmarkOpenings opens accounts by deposit in full blocks, tops each up once, and then times what once grew with them.
func BenchmarkOpenings(b *testing.B) {
	genesis := scenario.Genesis(func(g *protocol.Genesis) {
		g.Params.Space = protocol.DefaultSpace
		g.Params.Space.Backlog = math.MaxUint32
		g.BaseBalances = []protocol.Amount{0, 0, 1 << 40}
		scenario.WithVersion5(0)(g)
	})
	accounts := float64(*openings)
	for b.Loop() {
		t := &till{B: b, origin: scenario.NewWorld(genesis).Tip().Commitment, run: parallel.EveryCore(), key: scenario.Carol.Key()}
		t.chain = chain.New(genesis, t.origin, &bridge.Bits{})
		before := liveBytes()
		fill := func(name string, rider func(int) int) {
			t.slowest = 0
			took := timed(func() {
				for i := range *openings {
					t.deposit(rider(i))
				}
				t.mine(2 * int(protocol.FinalityDepth))
			})
			b.ReportMetric(accounts/took.Seconds(), name+"/s")
			b.ReportMetric(t.slowest.Seconds()*1000, "ms-slowest-block-of-"+name)
			b.ReportMetric((liveBytes()-before)/accounts, "B/account-after-"+name)
		}
		fill("openings", func(i int) int { return i })
		fill("top-ups", func(int) int { return rand.N(*openings) })

		var write func(*codec.Writer)
		b.ReportMetric(timed(func() { write = t.chain.SnapshotRows() }).Seconds()*1000, "ms-snapshot")
		var size countingWriter
		b.ReportMetric(timed(func() { _ = codec.Write(&size, write) }).Seconds()*1000, "ms-writing-it")
		b.ReportMetric(float64(size)/accounts, "B/account-written")
		b.ReportMetric(timed(func() {
			if _, err := t.chain.Reorg(&chain.Reorg{Depth: 1}, 0, t.settled); err != nil {
				b.Fatal(err)
			}
			t.deposit(*openings)
			t.mine(1)
		}).Seconds()*1000, "ms-reorg-and-opening")
		runtime.KeepAlive(t)
	}
}
