package txindex

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

var (
	laneBlocks = flag.Int("lane-blocks", 100, "how many blocks BenchmarkFullLanes adds")
	// A pace leaves the index time to compact, as real blocks do. It is off so that the benchmark is short. Set it to
	// a block's time to measure a node that keeps up. Its gain was not measured by itself (journal/decisions/059).
	lanePace = flag.Duration("lane-pace", 0, "the least time between them")
)

func numberedKey(n int) (k protocol.Key) {
	binary.BigEndian.PutUint64(k[:], uint64(n))
	return k
}

func numberedHash(n int) (h [32]byte) {
	binary.BigEndian.PutUint64(h[:], uint64(n))
	return h
}

const (
	laneRequests = 146_000
	laneClaims   = 65_000
	laneBurns    = 90_000
	recipients   = 4_660_000
	claimedAfter = 25 // blocks
)

func numberedBurn(i int) Burn {
	return Burn{Index: protocol.BurnIndex(i), Recipient: numberedKey(i % recipients), Exit: i%2 == 0}
}

func fullBlock(height int) (*Block, []Burn) {
	block := &Block{Height: protocol.Height(height)}
	for i := (height - 1) * laneRequests; i < height*laneRequests; i++ {
		at := chain.Inclusion{Height: block.Height, QueueIndex: protocol.QueueIndex(i)}
		block.Requests = append(block.Requests, Request{ID: numberedHash(i), Inclusion: at})
	}
	for i := 0; i < laneClaims && height > claimedAfter; i++ {
		payout := Payout{Payout: chain.Payout{Height: block.Height}, Fingerprint: uint64(rand.Uint32())}
		block.Claims = append(block.Claims, Claim{Burn: numberedBurn((height-claimedAfter-1)*laneClaims + i), Payout: payout})
	}
	burns := make([]Burn, laneBurns)
	for i := range burns {
		burns[i] = numberedBurn((height-1)*laneBurns + i)
	}
	return block, burns
}

// usage is what the process has used so far.
type usage struct {
	at      time.Time
	cpu     float64 // seconds
	written uint64
	rss     uint64
}

func readUsage(b *testing.B) usage {
	self, err := procfs.Self()
	check(b, err)
	stat, statErr := self.Stat()
	io, ioErr := self.IO()
	check(b, errors.Join(statErr, ioErr))
	return usage{at: time.Now(), cpu: stat.CPUTime(), written: io.WChar, rss: uint64(stat.ResidentMemory())}
}

func timeLookups(look func(random int)) time.Duration {
	const count = 5000
	start := time.Now()
	for range count {
		look(rand.Int())
	}
	return (time.Since(start) / count).Round(time.Microsecond)
}

// BenchmarkFullLanes gives the figures of journal/decisions/059, for each hundred blocks.
func BenchmarkFullLanes(b *testing.B) {
	const every = 100
	x, err := Open(vfs.Default, b.TempDir(), DefaultCacheBytes, slog.Default())
	check(b, err)
	defer x.Close()
	before := readUsage(b)
	var slowest time.Duration
	for height := 1; height <= *laneBlocks; height++ {
		due := time.Now().Add(*lanePace)
		block, burns := fullBlock(height)
		start := time.Now()
		check(b, errors.Join(x.AddBlock(block), x.AddBurns(burns)))
		slowest = max(slowest, time.Since(start))
		time.Sleep(time.Until(due))
		if height%every != 0 {
			continue
		}
		now := readUsage(b)
		fmt.Printf("block %d: each took %v (at most %v), %.2f s of CPU and %d MB of writes; %d MiB resident, %d MB on disk;", height,
			(now.at.Sub(before.at) / every).Round(time.Millisecond), slowest.Round(time.Millisecond), (now.cpu-before.cpu)/every,
			(now.written-before.written)/every/1e6, now.rss>>20, x.db.Metrics().DiskSpaceUsage()/1e6)
		fmt.Printf(" a new ID %v, an old ID %v, a key's exits %v, all its burns %v\n",
			timeLookups(func(n int) { _, _, _, _ = x.FindRequest(numberedHash(n)) }),
			timeLookups(func(n int) { _, _, _, _ = x.FindRequest(numberedHash(n % (height * laneRequests))) }),
			timeLookups(func(n int) { _, _ = x.Exits(numberedKey(n%recipients), 64) }),
			timeLookups(func(n int) { _, _ = x.Burns(numberedKey(n%recipients), 0, 64) }))
		before = readUsage(b)
		slowest = 0
	}
}
