package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func stagedBlock(height protocol.Height, fork uint64) *protocol.Block {
	body := bytes.Repeat([]byte{byte(height), byte(fork)}, pageSize)
	return &protocol.Block{Header: protocol.Header{Height: height, Fork: fork}, Txs: []*protocol.Tx{{Kind: protocol.KindBatch, Encoded: body}}}
}

func TestAStagedBlockIsWrittenOnceAndServedOnlyWhenFixed(t *testing.T) {
	dir := new(disktest.Disk)
	a := New(dir)
	orphan := stagedBlock(1, 0)
	kept := stagedBlock(1, 1)
	orphanAt, orphanErr := a.Stage(orphan)
	keptAt, keptErr := a.Stage(kept)
	written, err := disk.ReadFile(dir, segment(0).bodiesName())
	if err := errors.Join(orphanErr, keptErr, err); err != nil {
		t.Fatal(err)
	}
	if _, err := a.Header(1); !errors.Is(err, ErrMissing) {
		t.Errorf("a block that is not fixed gives %v", err)
	}

	a = New(dir)
	_, err = a.Staged(kept.Header, keptAt)
	_, again := a.Stage(kept)
	fixing := a.Put(kept)
	_, fixed := a.Stage(kept)
	if now, _ := disk.ReadFile(dir, segment(0).bodiesName()); len(now) != len(written) {
		t.Errorf("the bodies went from %d bytes to %d: %v", len(written), len(now), errors.Join(err, again, fixing, fixed))
	}
	if encoded, err := a.Block(1); !bytes.Equal(encoded, kept.Encode()) {
		t.Errorf("the fixed block is another: %v", err)
	}
	if encoded, err := a.Staged(orphan.Header, orphanAt); !bytes.Equal(encoded, orphan.Encode()) {
		t.Errorf("a snapshot from before the reorg has lost its block: %v", err)
	}
	if _, err := a.Staged(orphan.Header, keptAt); !errors.Is(err, ErrMissing) {
		t.Errorf("its rival's place gives %v", err)
	}
}

// The disk fails at each change in turn: once, as a sync may, or for good, as when it is full or the power goes.
func TestAStagedBlockSurvivesAFailureAtEachWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	blocks := []*protocol.Block{stagedBlock(SegmentBlocks-1, 0), stagedBlock(SegmentBlocks, 0), stagedBlock(SegmentBlocks+1, 0)}
	for _, forGood := range []bool{false, true} {
		for failAt, changes := 1, 1; changes >= failAt-1; failAt++ {
			changes = 0
			dir := &disktest.Disk{Fault: func() error {
				changes++
				if changes == failAt || forGood && changes > failAt {
					return syscall.ENOSPC
				}
				return nil
			}}
			a := New(dir)
			named := map[*protocol.Block]Place{}
			for _, block := range blocks {
				place, err := a.Stage(block)
				if err == nil && a.Sync() == nil {
					named[block] = place
				}
			}
			_ = a.Put(blocks[:2]...) // what the snapshot names must outlast a failure here too

			a = New(dir.AfterPowerCut(random))
			for block, place := range named {
				if encoded, err := a.Staged(block.Header, place); !bytes.Equal(encoded, block.Encode()) {
					t.Fatalf("a failure at change %d lost block %d: %v", failAt, block.Height, err)
				}
			}
			for _, block := range blocks {
				err := a.Put(block)
				if encoded, _ := a.Block(block.Height); !bytes.Equal(encoded, block.Encode()) {
					t.Fatalf("after a failure at change %d, block %d cannot be fixed: %v", failAt, block.Height, err)
				}
			}
		}
	}
}

func TestADamagedStagedBlockIsMissingAndIsWrittenAgain(t *testing.T) {
	for name, spoil := range map[string]func(disk.File) error{
		"a torn tail": func(file disk.File) error { return file.Truncate(pageSize) },
		"a flipped bit": func(file disk.File) error {
			_, err := file.WriteAt([]byte{3}, pageSize)
			return err
		},
	} {
		a := New(new(disktest.Disk))
		block := stagedBlock(1, 0)
		place, err := a.Stage(block)
		if err := errors.Join(err, a.update(segment(0).bodiesName(), spoil)); err != nil {
			t.Fatal(err)
		}
		if _, err := a.Staged(block.Header, place); !errors.Is(err, ErrMissing) {
			t.Errorf("%s gives %v", name, err)
		}
		err = a.Put(block)
		if encoded, _ := a.Staged(block.Header, place); !bytes.Equal(encoded, block.Encode()) {
			t.Errorf("after %s, the fixed block does not stand in: %v", name, err)
		}
	}
}

func TestAPruneThatIsCutShortLeavesNoHole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	block := stagedBlock(1, 0)
	for failAt, done := 0, false; !done; failAt++ {
		dir := new(disktest.Disk)
		a := New(dir)
		if err := errors.Join(a.Put(block), a.Sync()); err != nil {
			t.Fatal(err)
		}
		left := failAt
		dir.Fault = func() error {
			left--
			if left < 0 {
				return syscall.EIO
			}
			return nil
		}
		done = a.Prune(1) == nil
		a = New(dir.AfterUnorderedPowerCut(50, random))
		pruned, listErr := a.Pruned()
		putErr := a.Put(block)
		_, headerErr := a.Header(1)
		_, err := a.Block(1)
		if errors.Join(listErr, putErr, headerErr) != nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrPruned) != (len(pruned) == 1) || done && err == nil {
			t.Fatalf("after a failure at change %d, %v are pruned, and the block gives %v", failAt, pruned, errors.Join(listErr, putErr, headerErr, err))
		}
	}
}

func TestAShelvedBlockIsWrittenAgainOnlyIfItsCopyIsNotSound(t *testing.T) {
	block := stagedBlock(1, 0)
	for failing, finished := 1, false; !finished; failing++ {
		changes := 0
		dir := &disktest.Disk{Fault: func() error {
			changes++
			if changes >= failing {
				return syscall.ENOSPC
			}
			return nil
		}}
		first, err := New(dir).Shelve(block)
		finished = err == nil
		dir.Fault = nil
		for name, after := range map[string]*disktest.Disk{"a power cut": dir.Synced(), "a restart": dir} {
			a := New(after)
			place, err := a.Shelve(block)
			if encoded, _, readErr := a.ShelvedPiece(block.Header, place, 0, maxBodySize); !bytes.Equal(encoded, block.Encode()) {
				t.Fatalf("after change %d failed, and %s: %v", failing, name, errors.Join(err, readErr))
			}
			if finished && after == dir && place != first {
				t.Errorf("a restart moved the block from %+v to %+v", first, place)
			}
			err = a.update(BodiesName(1), func(bodies disk.File) error {
				_, err := bodies.WriteAt([]byte{0xff}, place.Offset+pageSize)
				return err
			})
			if _, _, readErr := a.ShelvedPiece(block.Header, place, 0, maxBodySize); err != nil || !errors.Is(readErr, ErrMissing) {
				t.Fatalf("a copy that has rotted gives %v, %v", readErr, err)
			}
			if again, err := New(after).Shelve(block); err != nil || again == place {
				t.Errorf("a copy that has rotted was used again: %v", err)
			}
		}
	}
}
