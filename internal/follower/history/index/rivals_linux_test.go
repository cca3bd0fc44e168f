package index

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

var (
	rivalBlocks   = flag.Int("rival-blocks", 50, "how many blocks each rival indexes")
	rivalPerBlock = flag.Int("rival-per-block", 600_000, "payments in a block, which is two seconds' worth")
)

// set is what a history needs of its index.
type set interface {
	Add(pairs []Pair, reach uint64) error
	Flush() error
	Each(name, from uint64, visit func(uint64) bool) error
	Close() error
}

// inPebble has the base node's settings. It takes each block already sorted: as
// a batch, or as a table that it ingests, which bypasses the memtable.
type inPebble struct {
	*pebble.DB
	options *pebble.Options
	dir     string
	ingest  bool
}

func openPebble(dir string, ingest bool) set {
	options := &pebble.Options{
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		DisableWAL:                 true,
		CacheSize:                  128 << 20,
		MemTableSize:               64 << 20,
		BytesPerSync:               disk.BytesPerSync,
		L0CompactionThreshold:      16,
		L0StopWritesThreshold:      40,
		LBaseMaxBytes:              512 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	for level := range options.Levels {
		options.TargetFileSizes[level] = min(int64(8<<20)<<level, 64<<20)
	}
	options.EnsureDefaults()
	return inPebble{DB: must(pebble.Open(filepath.Join(dir, "db"), options)), options: options, dir: dir, ingest: ingest}
}

func (p Pair) appendKey(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, p.Name), p.Value)
}

func (p inPebble) Add(pairs []Pair, reach uint64) error {
	pairs = sorted(pairs)
	if !p.ingest {
		batch := p.NewBatch()
		for _, pair := range pairs {
			op := batch.SetDeferred(pairSize, 0)
			pair.appendKey(op.Key[:0])
			check(op.Finish())
		}
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	}
	path := filepath.Join(p.dir, fmt.Sprint(reach, ".sst"))
	file := must(vfs.Default.Create(path, vfs.WriteCategoryUnspecified))
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), p.options.MakeWriterOptions(0, p.TableFormat()))
	var key []byte
	for _, pair := range pairs {
		key = pair.appendKey(key[:0])
		check(table.Set(key, nil))
	}
	check(table.Close())
	return p.Ingest(context.Background(), []string{path})
}

func (p inPebble) Each(name, from uint64, visit func(uint64) bool) error {
	keys := must(p.NewIter(nil))
	for keys.SeekGE(Pair{name, from}.appendKey(nil)); keys.Valid(); keys.Next() {
		if binary.BigEndian.Uint64(keys.Key()) != name || !visit(binary.BigEndian.Uint64(keys.Key()[8:])) {
			break
		}
	}
	return keys.Close()
}

// settle waits for the merges or compactions that are due, so that they are counted.
func settle(s set) {
	busy := func() bool {
		if p, ok := s.(inPebble); ok {
			return p.Metrics().Compact.NumInProgress > 0
		}
		x := s.(*Index)
		x.mu.RLock()
		defer x.mu.RUnlock()
		return slices.ContainsFunc(x.runs, (*run).isMerging)
	}
	for busy() {
		time.Sleep(100 * time.Millisecond)
	}
}

func scatter(n uint64) uint64 { return rand.NewPCG(n, n).Uint64() }

// BenchmarkRivals indexes the same payments flat out. Run one rival in a process.
func BenchmarkRivals(b *testing.B) {
	for name, open := range map[string]func(dir string) set{
		"runs":   func(dir string) set { return must(Open(disk.Dir(dir), "index")) },
		"batch":  func(dir string) set { return openPebble(dir, false) },
		"ingest": func(dir string) set { return openPebble(dir, true) },
	} {
		b.Run(name, func(b *testing.B) {
			s := open(b.TempDir())
			defer s.Close()
			pairs := make([]Pair, *rivalPerBlock)
			var count uint64
			var adds []time.Duration
			for block := range *rivalBlocks {
				for i := range pairs {
					count++
					pairs[i] = Pair{scatter(count), count}
				}
				began := time.Now()
				check(s.Add(pairs, count))
				adds = append(adds, time.Since(began))
				if block%15 == 14 { // a checkpoint
					check(s.Flush())
				}
			}
			check(s.Flush())
			settle(s)
			took := b.Elapsed()
			var usage syscall.Rusage
			check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))

			lookups := make([]time.Duration, 10_000)
			for i := range lookups {
				wanted := 1 + scatter(uint64(i))%count
				var found uint64
				began := time.Now()
				check(s.Each(scatter(wanted), 0, func(value uint64) bool {
					found = value
					return true
				}))
				lookups[i] = time.Since(began)
				if found != wanted {
					b.Fatalf("payment %d is missing", wanted)
				}
			}
			slices.Sort(adds)
			slices.Sort(lookups)
			b.ReportMetric(float64(usage.Utime.Nano()+usage.Stime.Nano())/float64(count), "cpu-ns/payment")
			b.ReportMetric(float64(count)/took.Seconds(), "payments/s")
			b.ReportMetric(float64(usage.Oublock)*512/float64(count), "written-B/payment")
			b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
			b.ReportMetric(float64(adds[len(adds)/2].Milliseconds()), "median-add-ms")
			b.ReportMetric(float64(adds[len(adds)-1].Milliseconds()), "longest-add-ms")
			b.ReportMetric(float64(lookups[len(lookups)/2].Microseconds()), "lookup-µs")
		})
	}
}
