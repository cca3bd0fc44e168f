package nullifiers

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

const testBurns = 40 * burnsPerPage

type model map[protocol.BurnIndex]bool

func (m model) addRandom(random *rand.Rand, s *Set, count int) {
	for range count {
		index := protocol.BurnIndex(random.IntN(testBurns))
		m[index] = true
		s.Add(index)
	}
}

func (m model) expect(t *testing.T, s *Set) {
	t.Helper()
	for index := range protocol.BurnIndex(testBurns + burnsPerPage) {
		if s.Has(index) != m[index] {
			t.Fatalf("burn %d: paid is %v, want %v (%v)", index, s.Has(index), m[index], s.Err())
		}
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func save(c *Capture, out io.Writer) error {
	defer c.Close()
	var failure error
	err := codec.Write(out, func(w *codec.Writer) { failure = c.Write(w) })
	return errors.Join(err, failure)
}

func TestACaptureIsOfOneMomentWhileTheSetGoesOn(t *testing.T) {
	for name, scratch := range map[string]func() (disk.File, error){"disk": TempFiles(t.TempDir()), "memory": nil} {
		t.Run(name, func(t *testing.T) {
			config := Config{Scratch: scratch, CachePages: 3}
			random := rand.New(rand.NewPCG(1, 2))
			set := New(config)
			live := model{}
			live.addRandom(random, set, 2000)
			captured := maps.Clone(live)
			capture := set.Capture()
			live.addRandom(random, set, 10)

			var saved bytes.Buffer
			err := save(capture, writerFunc(func(b []byte) (int, error) {
				live.addRandom(random, set, 3)
				return saved.Write(b)
			}))
			if err != nil {
				t.Fatal(err)
			}
			live.expect(t, set)
			var restored *Set
			if err := codec.Read(&saved, func(r *codec.Reader) { restored = Read(r, config) }); err != nil {
				t.Fatal(err)
			}
			captured.expect(t, restored)
		})
	}
}

func TestACaptureOutlivesItsSetAndLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	set := New(Config{Scratch: TempFiles(dir), CachePages: 1})
	model{}.addRandom(rand.New(rand.NewPCG(1, 2)), set, 100)
	capture := set.Capture()
	set.Close()
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		t.Errorf("a crash would leave %v behind", files)
	}
	if err := save(capture, io.Discard); err != nil {
		t.Error(err)
	}
	if !set.Has(0) || !errors.Is(set.Err(), ErrClosed) {
		t.Errorf("a closed set still answers: %v", set.Err())
	}
}

// faultyFile passes each write through a fault.
type faultyFile struct {
	disk.File
	fault func(b []byte, offset int64) (int, error)
}

func (f *faultyFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.fault == nil {
		return f.File.WriteAt(b, offset)
	}
	return f.fault(b, offset)
}

func TestADamagedPageNeverSaysUnpaid(t *testing.T) {
	file := &faultyFile{}
	for _, c := range []struct {
		name  string
		fault func([]byte, int64) (int, error)
		want  error
	}{
		{name: "a flipped bit", want: ErrDamaged, fault: func(b []byte, offset int64) (int, error) {
			flipped := page(b)
			flipped[0] ^= 2
			return file.File.WriteAt(flipped[:], offset)
		}},
		{name: "zeros", want: ErrDamaged, fault: func(_ []byte, offset int64) (int, error) {
			return file.File.WriteAt(make([]byte, pageSize), offset)
		}},
		{name: "a lost write", want: ErrDamaged, fault: func(b []byte, _ int64) (int, error) { return len(b), nil }},
		{name: "a full disk", want: syscall.ENOSPC, fault: func([]byte, int64) (int, error) { return 0, syscall.ENOSPC }},
	} {
		empty, err := new(disktest.Disk).Create("scratch")
		if err != nil {
			t.Fatal(err)
		}
		*file = faultyFile{File: empty}
		set := New(Config{Scratch: func() (disk.File, error) { return file, nil }, CachePages: 1})
		set.Add(0)
		set.Add(burnsPerPage)
		set.Add(1)
		file.fault = c.fault
		set.Has(burnsPerPage) // which evicts the page of burn 1
		if err := save(set.Capture(), io.Discard); !errors.Is(err, c.want) {
			t.Errorf("after %s, saving gave %v", c.name, err)
		}
		if !set.Has(1) || !errors.Is(set.Err(), c.want) {
			t.Errorf("after %s, paid is %v and the error is %v", c.name, set.Has(1), set.Err())
		}
	}
}

func TestMemoryDoesNotGrowWithTheBurns(t *testing.T) {
	heap := func() int64 {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	set := New(Config{Scratch: TempFiles(t.TempDir()), CachePages: 16})
	defer set.Close()
	const pages = 4096 // 16 MiB
	for number := range protocol.BurnIndex(pages) {
		set.Add(number * burnsPerPage)
	}
	capture := set.Capture()
	defer capture.Close()
	for number := range protocol.BurnIndex(pages) {
		set.Add(number*burnsPerPage + 1)
	}
	if grown := heap() - before; grown > 1<<20 || set.Err() != nil {
		t.Errorf("the heap grew by %d bytes: %v", grown, set.Err())
	}
}

// BenchmarkClaim is what a claim costs, when claims are in order and when each misses the cache.
func BenchmarkClaim(b *testing.B) {
	for name, stride := range map[string]protocol.BurnIndex{"in order": 1, "scattered": 1_000_003} {
		b.Run(name, func(b *testing.B) {
			set := New(Config{Scratch: TempFiles(b.TempDir())})
			defer set.Close()
			for index := protocol.BurnIndex(0); b.Loop(); index = (index + stride) % 2e9 {
				set.Has(index)
				set.Add(index)
			}
		})
	}
}
