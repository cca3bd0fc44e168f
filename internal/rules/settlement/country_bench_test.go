package settlement_test

import (
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/offheap"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	countryAccounts = flag.Int("accounts", 1_000_000, "how many accounts BenchmarkACountry opens")
	countryRestarts = flag.Bool("restart", false, "BenchmarkACountry also reads its snapshot back, which takes over twice the memory")
)

const (
	countryPayees    = 100_000
	countryBlock     = 200_000 // fares
	countryEntry     = 200     // fares that are executed with no pause
	countryUnfinal   = 64      // blocks
	depositsPerEntry = 1024
)

// country is the two states of a sequencer replica or a follower.
type country struct {
	*testing.B
	final   *settlement.Engine
	newest  *rollup.State
	orders  []uint32 // the latest of each account that rides today, which is one in seven
	took    map[string][]time.Duration
	longest map[string]time.Duration
}

func countryKey(i int) (key protocol.Key) {
	key[0] = 1
	binary.LittleEndian.PutUint64(key[1:], uint64(i)+1)
	return key
}

// threadTime leaves out what the machine's other work takes, and with it any wait.
func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

func (c *country) timed(what string, work func()) {
	start := time.Now()
	used := threadTime()
	work()
	c.took[what] = append(c.took[what], threadTime()-used)
	c.longest[what] = max(c.longest[what], time.Since(start))
}

func (c *country) commit() {
	c.final.State.Pack(c.final.Run)
	c.final.Commit()
}

func (c *country) open(from, to int) {
	entries := make([]protocol.Entry, 0, to-from)
	for i := from; i < to; i++ {
		entries = append(entries, protocol.Entry{Height: 1, Request: protocol.Request{Kind: protocol.KindDeposit, To: countryKey(i), Amount: 1000_00}})
	}
	c.timed("opening", func() {
		c.final.State.Enqueue(entries)
		c.final.State.Advance(1, nil)
	})
}

// givePast has some accounts pay with two orders that were drawn at random.
func (c *country) givePast(random *rand.Rand, first, end protocol.AccountIndex) {
	for from := first; from < end; from++ {
		for _, height := range []protocol.Height{100, 200} {
			c.pay(c.final.State, []protocol.Op{countryFare(from, from, protocol.NewOrder(height, random.Uint32()>>6))})
		}
	}
}

func countryFare(from, to protocol.AccountIndex, order protocol.Order) protocol.Op {
	return protocol.Op{Kind: protocol.KindPay, From: from, To: to, Amount: 275, Nonce: order.Try(0), Expiry: protocol.DefaultLifetime, Attempt: 1}
}

func (c *country) pay(state *rollup.State, ops []protocol.Op) {
	for i := range ops {
		state.Prefetch(ops, i, nil)
		if receipt := state.Run(&ops[i]); receipt.Failure != "" {
			c.Fatal(receipt.Failure)
		}
	}
}

// draw makes a block. One fare in five begins a new run of orders, and so leaves a gap.
func (c *country) draw(random *rand.Rand, first protocol.AccountIndex) []protocol.Op {
	ops := make([]protocol.Op, countryBlock)
	payees := rand.NewZipf(random, 1.1, 1, countryPayees-1)
	for i := range ops {
		rider := random.IntN(len(c.orders))
		c.orders[rider]++
		if random.IntN(5) == 0 {
			c.orders[rider] += random.Uint32N(1 << 18)
		}
		ops[i] = countryFare(first+protocol.AccountIndex(7*rider), protocol.AccountIndex(payees.Uint64()), protocol.NewOrder(300, c.orders[rider]))
	}
	return ops
}

func (c *country) find(ops []protocol.Op, first protocol.AccountIndex) {
	var keys [account.WarmAtOnce]protocol.Key
	some := make([]*protocol.Key, 0, len(keys))
	for chunk := range slices.Chunk(ops, len(keys)) {
		some = some[:0]
		for i := range chunk {
			keys[i] = countryKey(int(chunk[i].From - first))
			some = append(some, &keys[i])
		}
		c.newest.Warm(some)
		for i, key := range some {
			if index, open := c.newest.Find(key); !open || index != chunk[i].From {
				c.Fatalf("account %d is at %d (%v)", chunk[i].From, index, open)
			}
		}
	}
}

// restart reports wall time, on every core.
func (c *country) restart(snapshot []byte) {
	var read settlement.Checkpoint
	start := time.Now()
	err := codec.Decode(snapshot, func(r *codec.Reader) {
		read = settlement.ReadPackedCheckpoint(r, scenario.Genesis(scenario.WithVersion5(1)), parallel.EveryCore())
	})
	if err != nil {
		c.Fatal(err)
	}
	c.ReportMetric(time.Since(start).Seconds(), "read-s")
	start = time.Now()
	if root := settlement.NewEngine(read, parallel.EveryCore()).Commit().StateRoot; root != c.final.Commit().StateRoot {
		c.Fatalf("the root is %v after a restart", root)
	}
	c.ReportMetric(time.Since(start).Seconds(), "rehash-s")
	c.ReportMetric(float64(len(snapshot))/float64(*countryAccounts), "B/saved")
}

func (c *country) reportMemory(name string) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	c.ReportMetric(float64(int64(stats.HeapAlloc)+offheap.Held())/float64(c.newest.Accounts()), name)
}

// BenchmarkACountry opens accounts by deposit, gives each a past, and runs blocks of fares on two states, 64 blocks apart. Run it
// with -accounts N -benchtime 200x, alone. Each figure in ns is the mean CPU time of the second half, for one account or fare (journal/decisions/651).
func BenchmarkACountry(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(18))
	random := rand.New(rand.NewPCG(1, 2))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	c := country{B: b, orders: make([]uint32, *countryAccounts/7), took: map[string][]time.Duration{}, longest: map[string]time.Duration{}}
	c.final = settlement.NewEngine(settlement.Genesis(scenario.Genesis(scenario.WithVersion5(1))), parallel.EveryCore())
	first := protocol.AccountIndex(c.final.State.Accounts())
	for from := 0; from < *countryAccounts; from += depositsPerEntry {
		c.open(from, min(from+depositsPerEntry, *countryAccounts))
		if from%(1<<20) == 0 {
			c.commit()
		}
	}
	c.final.State.Advance(300, nil)
	for from, end := first, first+protocol.AccountIndex(*countryAccounts); from < end; from += 1 << 20 {
		c.givePast(random, from, min(from+1<<20, end))
		c.commit()
	}
	c.newest = c.final.State.Clone()
	c.newest.Unshare(c.final.Run)
	var unfinal []uint64 // the seed of each block
	finalOrders := slices.Clone(c.orders)
	for b.Loop() {
		unfinal = append(unfinal, random.Uint64())
		ops := c.draw(rand.New(rand.NewPCG(unfinal[len(unfinal)-1], 0)), first)
		for entry := range slices.Chunk(ops, countryEntry) {
			c.timed("newest", func() {
				c.pay(c.newest, entry)
				c.newest.Follow(8, parallel.Serial)
			})
		}
		c.timed("find", func() { c.find(ops, first) })
		if len(unfinal) > countryUnfinal {
			c.orders, finalOrders = finalOrders, c.orders
			ops = c.draw(rand.New(rand.NewPCG(unfinal[0], 0)), first)
			c.orders, finalOrders = finalOrders, c.orders
			unfinal = unfinal[1:]
			c.timed("final", func() { c.pay(c.final.State, ops) })
			c.final.Run = parallel.Serial
			c.timed("commit", c.commit)
		}
	}
	c.reportMemory("B/account")
	b.Log("the root is", c.final.Commit().StateRoot)
	var snapshot settlement.Checkpoint
	c.timed("clone", func() { snapshot = c.final.Clone() })
	c.timed("write", func() { codec.Write(io.Discard, snapshot.WritePacked) })
	if *countryRestarts {
		c.restart(codec.Encode(snapshot.WritePacked))
	}
	for what, unit := range map[string]int{"opening": depositsPerEntry, "newest": countryEntry, "find": countryBlock, "final": countryBlock, "commit": countryBlock, "write": *countryAccounts} {
		var total time.Duration
		latter := c.took[what][len(c.took[what])/2:]
		for _, took := range latter {
			total += took
		}
		b.ReportMetric(float64(total)/float64(max(1, len(latter)*unit)), what+"-ns")
	}
	for _, what := range []string{"opening", "newest", "clone"} {
		b.ReportMetric(slices.Max(c.took[what]).Seconds()*1000, what+"-most-cpu-ms")
		b.ReportMetric(c.longest[what].Seconds()*1000, what+"-most-ms")
	}
}
