package ordering_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
)

func snapshotAt(index int) wire.Snapshot {
	return wire.Snapshot{Position: wire.Position{Term: 1, Index: uint64(index)}, Membership: wire.Membership{Members: []wire.Member{{ID: 1}}}}
}

// startTwin starts the twin from the newest snapshot on a disk.
func (h *history) startTwin(files *disktest.Disk) *wal.Store {
	store, found, err := wal.Open(files, "group", 1, 4<<10)
	h.check(err)
	h.twin = h.newMachine()
	h.twin.UseStorage(ordering.Storage{Keep: store.Keep, Start: startLate})
	if found.Snapshot.Index > 0 {
		h.check(store.ReadSnapshot(found.Snapshot.Index, h.twin.Restore))
	}
	for _, entry := range h.log[found.Snapshot.Index:] {
		h.twin.Apply(entry)
	}
	h.compare(nil, nil)
	if !bytes.Equal(h.live.FinalState(), h.twin.FinalState()) {
		h.t.Fatalf("after %d entries the twin's final state differs", len(h.log))
	}
	return store
}

// P6 and P8. The twin's snapshots hold changes to an older state. Its disk fills up and loses power, and is replaced by a transfer.
func TestAFinalStateComesBackWholeFromItsChanges(t *testing.T) {
	fromChanges := 0
	for seed := range uint64(3) {
		h := newHistory(t, 2*seed+1, scenario.Crowd(200)) // only the first few of them pay
		h.onDisk = true
		files := &disktest.Disk{}
		store := h.startTwin(files)
		for round := range 50 {
			for range 1 + h.IntN(8) {
				h.apply(h.nextEntry())
			}
			at := snapshotAt(len(h.log))
			write := h.twin.Snapshot()
			h.apply(h.nextEntry())
			left := h.IntN(80)
			files.Fault = func() error {
				left--
				if left < 0 {
					return syscall.ENOSPC
				}
				return nil
			}
			failed := store.SaveSnapshot(at, write) != nil || store.Prune(0, at.Index) != nil
			files.Fault = nil
			if !failed && round%4 != 0 {
				continue
			}
			if !failed {
				fromChanges += min(1, h.twin.StoredChanges())
				files = transfer(h, store, at)
			}
			files = files.AfterPowerCut(h.Rand)
			store = h.startTwin(files)
		}
	}
	if fromChanges < 5 {
		t.Fatalf("only %d transfers had changes", fromChanges)
	}
}

func transfer(h *history, from *wal.Store, at wire.Snapshot) *disktest.Disk {
	files := &disktest.Disk{}
	to, _, err := wal.Open(files, "group", 1, 4<<10)
	h.check(err)
	var sent bytes.Buffer
	h.check(errors.Join(from.CopySnapshot(at.Index, &sent), to.ReceiveSnapshot(at, &sent)))
	_, err = to.Write(&wire.Batch{Install: &at})
	h.check(err)
	return files
}

// With the real limits.
func TestALargeStateIsWrittenAgainOnlyOnceItsChangesAreAsLarge(t *testing.T) {
	const accounts, perRound, rounds = 1 << 16, 200, 40
	h := &history{t: t}
	genesis := scenario.Genesis(scenario.Crowd(accounts), scenario.WithOwner)
	files := &disktest.Disk{}
	store, _, err := wal.Open(files, "group", 1, 4<<10)
	h.check(err)
	m := steer(t, genesis)
	m.UseStorage(ordering.Storage{Keep: store.Keep, Start: startLate})
	wholeStates := map[string]bool{}
	var present []string
	for round := range rounds {
		m.judge(0, admitsFrom(genesis, round*perRound, perRound)...)
		m.makeFinal()
		h.check(errors.Join(store.SaveSnapshot(snapshotAt(1+round), m.Snapshot()), store.Prune(0, uint64(1+round))))
		present = blobFilesOver(h, files, 2*accounts)
		wholeStates[present[0]] = true
	}
	if len(wholeStates) < 2 || len(wholeStates) > rounds/10 || len(present) > 2 {
		t.Fatalf("%d snapshots wrote the state %d times, and %d of those are left", rounds, len(wholeStates), len(present))
	}
	h.check(store.ReadSnapshot(rounds, m.Restore))
	file, err := files.Open(present[len(present)-1])
	h.check(err)
	var one [1]byte
	file.ReadAt(one[:], accounts)
	file.WriteAt([]byte{one[0] ^ 1}, accounts)
	for _, err := range []error{store.ReadSnapshot(rounds, m.Restore), store.CopySnapshot(rounds, io.Discard)} {
		if !errors.Is(err, wal.ErrCorrupt) {
			t.Fatalf("a flipped bit in the state gives %v", err)
		}
	}
}

func blobFilesOver(h *history, files *disktest.Disk, least int64) (large []string) {
	names, err := files.List()
	h.check(err)
	for _, name := range names {
		file, err := files.Open(name)
		h.check(err)
		if size, _ := file.Size(); size > least && strings.HasPrefix(name, "raft-blobs-") {
			large = append(large, name)
		}
	}
	return large
}
