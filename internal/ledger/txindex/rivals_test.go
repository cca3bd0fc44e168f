package txindex

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"github.com/kestrel-transit/kestrel/internal/chain"
	runs "github.com/kestrel-transit/kestrel/internal/follower/history/index"
	"github.com/kestrel-transit/kestrel/protocol"
)

// rival is the follower's sorted runs, made to hold the same records. A pair has room
// for only 64 bits of a name, so a request's whole record goes in a flat file as well.
// Runs cannot delete, so a paid burn stays on its list, and payouts are a flat file too.
type rival struct {
	runs              *runs.Index
	requests, payouts *os.File
	count             uint64
}

func nameOf(k key) uint64 { return binary.BigEndian.Uint64(k.bytes[1:]) ^ uint64(k.bytes[0]) }

func (r *rival) AddBlock(block *Block) error {
	var pairs []runs.Pair
	var records, payouts []byte
	for _, request := range block.Requests {
		k := requestKey(request.ID)
		pairs = append(pairs, runs.Pair{Name: nameOf(k), Value: r.count})
		records = append(records, k.bytes[9:17]...)
		records = binary.BigEndian.AppendUint64(records, uint64(request.Height))
		records = binary.BigEndian.AppendUint64(records, uint64(request.QueueIndex))
		r.count++
	}
	for range block.Claims { // which this load makes in order, so that they are one write
		payouts = append(payouts, make([]byte, 24)...)
	}
	r.requests.Write(records)
	r.payouts.Write(payouts)
	return r.runs.Add(pairs, uint64(block.Height))
}

func (r *rival) AddBurns(burns []Burn) error {
	var pairs []runs.Pair
	for _, burn := range burns {
		pairs = append(pairs, runs.Pair{Name: nameOf(burn.key()), Value: uint64(burn.Index)})
	}
	return r.runs.Add(pairs, 0)
}

func (r *rival) FindRequest(id protocol.Hash) (at chain.Inclusion, found bool, _ protocol.Height, err error) {
	err = r.runs.Each(nameOf(requestKey(id)), 0, func(value uint64) bool {
		var record [24]byte
		_, err := r.requests.ReadAt(record[:], int64(value)*24)
		found = err == nil
		return false
	})
	return at, found, 0, err
}

func (r *rival) Exits(recipient protocol.Key, limit int) (page Page, err error) {
	err = r.runs.Each(nameOf(listKey(recipient, true)), 0, func(value uint64) bool {
		page.Burns = append(page.Burns, protocol.BurnIndex(value))
		return len(page.Burns) < limit
	})
	return page, err
}

type contender interface {
	AddBlock(*Block) error
	AddBurns([]Burn) error
	FindRequest(protocol.Hash) (chain.Inclusion, bool, protocol.Height, error)
	Exits(protocol.Key, int) (Page, error)
}

func BenchmarkRuns(b *testing.B) {
	dir := b.TempDir()
	r := &rival{}
	r.runs, _ = runs.Open(vfs.Default, dir+"/runs")
	r.requests, _ = os.Create(dir + "/requests")
	r.payouts, _ = os.Create(dir + "/payouts")
	defer r.runs.Close()
	fillLanes(b, r, dir)
}

func BenchmarkPebble(b *testing.B) {
	dir := b.TempDir()
	x, _ := Open(vfs.Default, dir, slog.Default())
	defer x.Close()
	fillLanes(b, x, dir)
}

func numberedKey(n int) (k protocol.Key) {
	binary.BigEndian.PutUint64(k[:], uint64(n))
	return k
}

func numberedHash(n int) (h [32]byte) {
	binary.BigEndian.PutUint64(h[:], uint64(n))
	return h
}

// fillLanes plays BLOCKS full blocks as fast as the index takes them, and reports every hundred.
func fillLanes(b *testing.B, x contender, dir string) {
	const requests, claims, burns, recipients, claimedAfter = 146_000, 65_000, 90_000, 4_660_000, 25
	blocks, _ := strconv.Atoi(os.Getenv("BLOCKS"))
	burn := func(i int) Burn {
		return Burn{Index: protocol.BurnIndex(i), Recipient: numberedKey(i % recipients), Exit: i%2 == 0}
	}
	self, _ := procfs.Self()
	cpu := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	lookups := func(look func(int)) time.Duration {
		start := time.Now()
		for range 5000 {
			look(rand.Int())
		}
		return time.Since(start) / 5000
	}
	began, used, written, slowest := time.Now(), cpu(), uint64(0), time.Duration(0)
	for height := 1; height <= blocks; height++ {
		block := &Block{Height: protocol.Height(height)}
		for i := (height - 1) * requests; i < height*requests; i++ {
			at := chain.Inclusion{Height: block.Height, QueueIndex: protocol.QueueIndex(i)}
			block.Requests = append(block.Requests, Request{ID: numberedHash(i), Inclusion: at})
		}
		for i := 0; i < claims && height > claimedAfter; i++ {
			payout := Payout{Payout: chain.Payout{Height: block.Height}, Fingerprint: uint64(rand.Uint32())}
			block.Claims = append(block.Claims, Claim{Burn: burn((height-claimedAfter-1)*claims + i), Payout: payout})
		}
		var fresh []Burn
		for i := range burns {
			fresh = append(fresh, burn((height-1)*burns+i))
		}
		start := time.Now()
		if err := x.AddBlock(block); err != nil {
			b.Fatal(err)
		}
		if err := x.AddBurns(fresh); err != nil {
			b.Fatal(err)
		}
		slowest = max(slowest, time.Since(start))
		if height%100 != 0 {
			continue
		}
		io, _ := self.IO()
		status, _ := self.NewStatus()
		fmt.Printf("block %d: a block takes %v (at most %v), %v of CPU, %d MB written; %d MiB resident;", height,
			time.Since(began)/100, slowest, (cpu()-used)/100, (io.WChar-written)/100e6, status.VmRSS>>20)
		fmt.Printf(" new ID %v, old ID %v, exits %v\n",
			lookups(func(n int) { x.FindRequest(numberedHash(n)) }),
			lookups(func(n int) { x.FindRequest(numberedHash(n % (height * requests))) }),
			lookups(func(n int) { x.Exits(numberedKey(n%recipients), 64) }))
		began, used, written, slowest = time.Now(), cpu(), io.WChar, 0
	}
	b.ReportMetric(float64(diskUsage(dir))/1e6, "MB-kept")
}

func diskUsage(dir string) (size int64) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && entry.IsDir() {
			size += diskUsage(dir + "/" + entry.Name())
		} else if err == nil {
			size += info.Size()
		}
	}
	return size
}
