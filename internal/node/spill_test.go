package node

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// scratchDisk counts its open files and its reads, and can be full.
type scratchDisk struct {
	dir         string
	open, reads atomic.Int64
	full        bool
	last        disk.File
}

type scratchFile struct {
	disk.File
	on *scratchDisk
}

func (d *scratchDisk) create() (disk.File, error) {
	file, err := disk.TempFile(d.dir)
	d.open.Add(1)
	d.last = file
	return scratchFile{file, d}, err
}

func (f scratchFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.on.full {
		n, _ := f.File.WriteAt(b[:len(b)/2], offset)
		return n, errors.New("the disk is full")
	}
	return f.File.WriteAt(b, offset)
}

func (f scratchFile) ReadAt(b []byte, offset int64) (int, error) {
	f.on.reads.Add(1)
	return f.File.ReadAt(b, offset)
}

func (f scratchFile) Close() error {
	f.on.open.Add(-1)
	return f.File.Close()
}

func spillingGenesis(t testing.TB, held int, fileBytes int64) (*account.Genesis, *scratchDisk) {
	scratch := &scratchDisk{dir: t.TempDir()}
	genesis := scenario.Genesis(scenario.WithVersion5(0))
	genesis.Spill = newSpiller(scratch.create, held, fileBytes, slog.New(slog.DiscardHandler)).spill
	return genesis, scratch
}

func randomEntry(random *rand.Rand, height protocol.Height) protocol.Entry {
	rider := func() protocol.Key { return scenario.Riders[random.IntN(len(scenario.Riders))].Key() }
	r := protocol.Request{Kind: protocol.KindDeposit, From: rider(), To: rider(), Amount: protocol.Amount(1 + random.IntN(99)), Nonce: protocol.Nonce(random.IntN(500)), Expiry: scenario.Never}
	switch random.IntN(4) {
	case 0:
		r = protocol.Request{Kind: protocol.KindExit, From: r.From, To: r.From, Expiry: height + protocol.ExitLifetime}
	case 1:
		r.Kind = protocol.KindPay
		r.Forced = true
	}
	r.Signature[0] = byte(random.Uint32())
	return protocol.Entry{Height: height, Request: r}
}

func TestAStateThatSpillsItsQueueIsLikeOneThatHoldsIt(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		spilling, scratch := spillingGenesis(t, 10, 2000)
		geneses := [2]*account.Genesis{scenario.Genesis(scenario.WithVersion5(0)), spilling}
		twins := [2]*rollup.State{rollup.New(geneses[0]), rollup.New(spilling)}
		late := twins // clones, which are compared long after
		var height protocol.Height
		for step := range 200 {
			var entries []protocol.Entry
			for range 1 + random.IntN(3) {
				height++
				for range random.IntN(6) {
					entries = append(entries, randomEntry(random, height))
				}
			}
			scratch.full = random.IntN(10) == 0
			choice := random.IntN(10)
			clock := twins[0].Clock() + protocol.Height(random.IntN(int(min(height-twins[0].Clock(), 9))+1))
			var receipts [2][]rollup.Receipt
			var newest [2]protocol.Height
			for i, state := range twins {
				state.Enqueue(slices.Clone(entries))
				newest[i], _ = state.NewestWaiting(clock)
				switch {
				case choice < 3:
					state.Advance(clock, func(r rollup.Receipt) { receipts[i] = append(receipts[i], r) })
				case choice == 3:
					late[i] = state.Clone()
				case choice == 4:
					if err := codec.Decode(codec.Encode(state.Write), func(r *codec.Reader) { twins[i] = rollup.Read(r, geneses[i]) }); err != nil {
						t.Fatal(err)
					}
				}
			}
			if step%20 == 0 {
				runtime.GC() // which must close no file that is still wanted
			}
			isAlike := func(pair [2]*rollup.State) bool {
				return bytes.Equal(codec.Encode(pair[0].Write), codec.Encode(pair[1].Write))
			}
			if newest[0] != newest[1] || !slices.Equal(receipts[0], receipts[1]) || !isAlike(twins) || !isAlike(late) {
				t.Fatalf("seed %d: they differ after step %d", seed, step)
			}
		}
		if scratch.reads.Load() == 0 {
			t.Fatalf("seed %d: nothing was spilled", seed)
		}
	}
}

func TestTheFilesOfAQueueGoOnceItIsProcessed(t *testing.T) {
	genesis, scratch := spillingGenesis(t, 0, 1)
	state := rollup.New(genesis)
	random := rand.New(rand.NewPCG(0, 0))
	for height := range protocol.Height(5) {
		state.Enqueue([]protocol.Entry{randomEntry(random, height+1)})
	}
	for _, step := range []struct {
		clock protocol.Height
		open  int64
	}{{0, 5}, {3, 2}, {5, 0}} {
		state.Advance(step.clock, nil)
		for runtime.GC(); scratch.open.Load() > step.open; runtime.GC() {
			time.Sleep(time.Millisecond)
		}
		if open := scratch.open.Load(); open != step.open {
			t.Errorf("at clock %d, %d files are open and not %d", step.clock, open, step.open)
		}
	}
	runtime.KeepAlive(state)
}

func TestADamagedEntryIsNeverExecuted(t *testing.T) {
	genesis, scratch := spillingGenesis(t, 0, 1)
	state := rollup.New(genesis)
	state.Enqueue([]protocol.Entry{randomEntry(rand.New(rand.NewPCG(0, 0)), 1)})
	if _, err := scratch.last.WriteAt([]byte("damage"), int64(protocol.EntrySize)-8); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if recover() == nil || state.Position() != 0 {
			t.Error("the state went on")
		}
	}()
	state.Advance(1, nil)
}

// BenchmarkALongQueue hands a state 100 blocks of a country's exits, and then processes them.
func BenchmarkALongQueue(b *testing.B) {
	const blocks, perBlock = 100, 57_344
	for name, held := range map[string]int{"held": blocks * perBlock, "spilled": heldEntries} {
		b.Run(name, func(b *testing.B) {
			genesis, _ := spillingGenesis(b, held, spillFileBytes)
			exit := protocol.Entry{Request: protocol.NewExit(genesis.Chain, scenario.Bob, 0)}
			for b.Loop() {
				state := rollup.New(genesis)
				began := time.Now()
				for range blocks {
					exit.Height++
					state.Enqueue(slices.Repeat([]protocol.Entry{exit}, perBlock))
				}
				b.ReportMetric(time.Since(began).Seconds()*1000/blocks, "ms-to-enqueue-a-block")
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				b.ReportMetric(float64(stats.HeapAlloc>>20), "MiB")
				began = time.Now()
				state.Advance(exit.Height, nil)
				b.ReportMetric(time.Since(began).Seconds()*1000/blocks, "ms-to-process-one")
			}
		})
	}
}
