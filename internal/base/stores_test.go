package base

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/nullifiers"
	"github.com/kestrel-transit/kestrel/internal/burnlog"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/bridge"
	"github.com/kestrel-transit/kestrel/protocol"
)

// machineWith starts settlement and the archive, and leaves the indexer to the test.
func machineWith(t *testing.T, disk stores) *loneMachine {
	disk.blocks = must(archive.Open(t.TempDir()))(t)
	running, halt := context.WithCancelCause(context.Background())
	genesis := testGenesis(t, time.Second)
	m := &loneMachine{machine: newMachine(running, halt, genesis, parallel.Serial, disk, slog.New(slog.DiscardHandler), newMetrics(nil))}
	t.Cleanup(func() {
		halt(nil)
		m.workers.Wait()
	})
	m.start(m.settler.run, m.history.run)
	return m
}

func TestABlockWaitsForAnIndexThatIsKeepingUp(t *testing.T) {
	m := machineWith(t, stores{})
	const furthest = protocol.MaxReorgDepth + maxUnindexed
	m.mineTo(furthest)
	mined := inBackground(func() { m.mineTo(furthest + 1) })
	stillWaiting(t, "the next block", mined)
	m.start(m.indexer.run)
	<-mined
	if furthest+protocol.MaxReorgGrowth > protocol.FinalityDepth {
		t.Error("a reorg could make the chain forget a block that the index has yet to take")
	}
}

func TestDamagedNullifiersHaltTheNode(t *testing.T) {
	for name, meet := range map[string]func(*loneMachine) bool{
		"a read":     func(m *loneMachine) bool { return m.readTip(func(*bridge.Bridge) { m.paid.Has(0) }) == nil },
		"a command":  func(m *loneMachine) bool { return m.paid.Has(0) && m.apply(mineCommand{}) != nil },
		"a snapshot": func(m *loneMachine) bool { return m.Snapshot()(io.Discard) == nil },
	} {
		t.Run(name, func(t *testing.T) {
			file := must(disk.TempFile(t.TempDir()))(t)
			scratch := func() (disk.File, error) { return file, nil }
			m := machineWith(t, stores{nullifiers: nullifiers.Config{Scratch: scratch, CachePages: 1}})
			m.paid.Add(0)
			m.paid.Add(1 << 20) // which sends the first to the file
			must(file.WriteAt([]byte{0}, 0))(t)
			if meet(m) {
				t.Error("it was answered")
			}
			// The replica stops the node when a snapshot fails.
			if name != "a snapshot" && !errors.Is(context.Cause(m.running), nullifiers.ErrDamaged) {
				t.Errorf("the node's state is %v", context.Cause(m.running))
			}
			if m.view.Load().tip.Height != 0 {
				t.Error("a block was published")
			}
		})
	}
}

func TestFetchedBurnsCountOnlyOnceTheyLeadToTheRoot(t *testing.T) {
	burns := make([]protocol.Burn, 50)
	for i := range burns {
		burns[i].Amount = protocol.Amount(i + 1)
	}
	whole := must(burnlog.Open(new(disktest.Disk), "whole"))(t)
	check := func(err error) { must(0, err)(t) }
	check(whole.Append(0, burns))
	settledAt := func(size protocol.BurnIndex) *protocol.Commitment {
		return &protocol.Commitment{Burns: size, BurnRoot: must(whole.Root(size))(t)}
	}
	k := newBurnKeeper(must(burnlog.Open(new(disktest.Disk), "burns"))(t), make(chan struct{}), slog.New(slog.DiscardHandler))
	expect := func(when string, size, from, to protocol.BurnIndex) {
		t.Helper()
		gapFrom, gapTo := k.gap()
		if served := must(k.read(0, len(burns)))(t); !slices.Equal(served, burns[:size]) || gapFrom != from || gapTo != to {
			t.Fatalf("%s, it serves %d burns and lacks %d to %d", when, len(served), gapFrom, gapTo)
		}
	}
	check(k.add(settledAt(10), burns[:10]))
	check(k.add(settledAt(30), nil))
	check(k.add(settledAt(40), burns[30:40]))
	expect("after a snapshot", 10, 10, 30)

	forged := slices.Clone(burns)
	forged[15].Amount++
	check(k.fill(10, forged[10:20]))
	expect("halfway through a fetch", 10, 20, 30)
	check(k.fill(20, forged[20:30]))
	expect("after a forgery", 10, 10, 40)

	check(k.add(settledAt(50), burns[40:]))
	check(k.fill(10, burns[10:40]))
	expect("after an honest fetch", 50, 50, 50)
}
