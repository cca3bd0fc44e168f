package index

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The designs of a history, side by side. Each has the same log of receipts. It
// finds one by its ID in Pebble or in runs, and an account's by entries in that
// same index, or by links from each receipt to the one before.
const (
	riders, vendors  = 4_000_000, 10_000
	blocks, perBlock = 300, 60_000
	slotSize         = 159
)

type set interface {
	Add(pairs []Pair, reach uint64) error
	Flush() error
	Each(name, from uint64, visit func(uint64) bool) error
	Close() error
}

// inPebble has the settings that followers used.
type inPebble struct {
	*pebble.DB
	presort bool
}

func openPebble(dir string, presort bool) set {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest, CacheSize: 64 << 20, MemTableSize: 64 << 20,
		DisableWAL: true, L0CompactionThreshold: 2, L0StopWritesThreshold: 64,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return inPebble{must(pebble.Open(dir, options)), presort}
}

func (p Pair) key(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, p.Name), p.Value)
}

func (p inPebble) Add(pairs []Pair, _ uint64) error {
	if p.presort {
		pairs = sorted(pairs)
	}
	batch := p.NewBatch()
	for _, pair := range pairs {
		op := batch.SetDeferred(pairSize, 0)
		pair.key(op.Key[:0])
		check(op.Finish())
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

func (p inPebble) Each(name, from uint64, visit func(uint64) bool) error {
	keys := must(p.NewIter(nil))
	for ok := keys.SeekGE(Pair{name, from}.key(nil)); ok && binary.BigEndian.Uint64(keys.Key()) == name && visit(binary.BigEndian.Uint64(keys.Key()[8:])); {
		ok = keys.Next()
	}
	return keys.Close()
}

type none struct{ set }

func (none) Add([]Pair, uint64) error { return nil }
func (none) Flush() error             { return nil }
func (none) Close() error             { return nil }

// scatter stands in for a hash. Accounts are scattered from the top down.
func scatter(n uint64) uint64 { return rand.NewPCG(n, n).Uint64() }

type rival struct {
	set
	log   *os.File
	heads []uint64 // nil if accounts have entries in the set
}

func (r *rival) write() {
	random := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.1, 1, vendors-1)
	slots := make([]byte, perBlock*slotSize)
	var pairs []Pair
	for block := range uint64(blocks) {
		pairs = pairs[:0]
		for i := range uint64(perBlock) {
			at, slot := 1+block*perBlock+i, slots[i*slotSize:]
			pairs = append(pairs, Pair{scatter(at), at})
			for side, account := range [...]uint64{vendors + random.Uint64N(riders-vendors), zipf.Uint64()} {
				if r.heads == nil {
					pairs = append(pairs, Pair{scatter(^account), ^at}) // newest first
				} else {
					binary.BigEndian.PutUint64(slot[8*side:], r.heads[account])
					r.heads[account] = at
				}
			}
		}
		must(r.log.Write(slots))
		if check(r.Add(pairs, block)); block%15 == 14 { // a checkpoint
			check(errors.Join(r.log.Sync(), r.Flush()))
		}
	}
}

func (r *rival) read(at uint64) []byte {
	slot := make([]byte, slotSize)
	must(r.log.ReadAt(slot, int64(at-1)*slotSize))
	return slot
}

func (r *rival) byID(at uint64) (found int) {
	check(r.Each(scatter(at), 0, func(at uint64) bool { r.read(at); found++; return true }))
	return found
}

func (r *rival) newest100(account uint64, side int) (found int) {
	if r.heads == nil {
		check(r.Each(scatter(^account), 0, func(at uint64) bool { r.read(^at); found++; return found < 100 }))
		return found
	}
	for at := r.heads[account]; at != 0 && found < 100; found++ {
		at = binary.BigEndian.Uint64(r.read(at)[8*side:])
	}
	return found
}

func eachFile(dir string, visit func(*os.File)) {
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		if file, err := os.Open(path); err == nil && !entry.IsDir() {
			visit(file)
			check(file.Close())
		}
		return nil
	}))
}

func used() (cpu time.Duration, peakMiB float64) {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(usage.Maxrss >> 10)
}

// BenchmarkRivals is ten minutes at peak. Run each in a process of its own, with -benchtime 1x.
func BenchmarkRivals(b *testing.B) {
	runs := func(dir string) set { return must(Open(vfs.Default, dir)) }
	for _, design := range []struct {
		name  string
		open  func(dir string) set
		links bool
	}{
		{"log-only", func(string) set { return none{} }, true},
		{"pebble-entries", func(dir string) set { return openPebble(dir, true) }, false},
		{"pebble-unsorted-links", func(dir string) set { return openPebble(dir, false) }, true},
		{"pebble-links", func(dir string) set { return openPebble(dir, true) }, true},
		{"runs-entries", runs, false},
		{"runs-links", runs, true},
	} {
		b.Run(design.name, func(b *testing.B) {
			dir := b.TempDir()
			r := &rival{set: design.open(filepath.Join(dir, "index")), log: must(os.Create(filepath.Join(dir, "log")))}
			defer r.Close()
			if design.links {
				r.heads = make([]uint64, riders)
			}
			r.write()
			for before := time.Duration(0); ; time.Sleep(2 * time.Second) { // until the background is quiet
				cpu, _ := used()
				if cpu-before < 20*time.Millisecond {
					break
				}
				before = cpu
			}
			const payments = blocks * perBlock
			cpu, peak := used()
			var size int64
			eachFile(dir, func(file *os.File) { size += must(file.Stat()).Size() })
			b.ReportMetric(cpu.Seconds()*1e6/payments, "cpu-µs")
			b.ReportMetric(float64(must(must(procfs.Self()).IO()).WChar)/payments-slotSize, "written-B")
			b.ReportMetric(float64(size)/payments-slotSize, "disk-B")
			b.ReportMetric(peak, "peak-MiB")
			if design.name != "log-only" {
				r.query(b, dir)
			}
		})
	}
}

func (r *rival) query(b *testing.B, dir string) {
	random := rand.New(rand.NewPCG(2, 2))
	queries := map[string]func() bool{
		"id":     func() bool { return r.byID(1+random.Uint64N(blocks*perBlock)) == 1 },
		"rider":  func() bool { return r.newest100(vendors+random.Uint64N(riders-vendors), 0) < 100 },
		"vendor": func() bool { return r.newest100(0, 1) == 100 },
	}
	median := func(tries int, prepare func(), query func() bool) float64 {
		took := make([]time.Duration, tries)
		for i := range took {
			prepare()
			began := time.Now()
			if !query() {
				b.Fatal("a wrong answer")
			}
			took[i] = time.Since(began)
		}
		slices.Sort(took)
		return took[tries/2].Seconds() * 1e6
	}
	for name, query := range queries {
		b.ReportMetric(median(20_000, func() {}, query), name+"-µs")
	}
	for name, query := range queries {
		b.ReportMetric(median(101, func() {
			eachFile(dir, func(file *os.File) { check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)) })
		}, query), name+"-cold-µs")
	}
}
