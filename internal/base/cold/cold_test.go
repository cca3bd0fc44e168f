package cold

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func blockAt(height protocol.Height) (*protocol.Block, error) {
	txs := []*protocol.Tx{protocol.NewFallback(protocol.Hash{}, height)}
	return &protocol.Block{Header: protocol.Header{Height: height, TxHash: protocol.TxHash(txs)}, Txs: txs}, nil
}

func headerAt(height protocol.Height) (protocol.Header, error) {
	block, err := blockAt(height)
	return block.Header, err
}

func secondSegment(in Archive) *Segment {
	last, _ := headerAt(2*archive.SegmentBlocks - 1)
	return &Segment{Archive: in, Last: last}
}

// The disk fails at each change in turn: once, as a sync may, or for good, as when it is full or the power goes.
func TestACopyThatHasPassedItsCheckSurvivesAFailureAtEachWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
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
			s := secondSegment(NewDirectory(t.Context(), dir, "1"))
			_ = s.Write(blockAt) // only the check counts
			passed := s.Check(headerAt) == nil
			_ = secondSegment(NewDirectory(t.Context(), dir, "2")).Write(blockAt) // another node must not spoil it

			s = secondSegment(NewDirectory(t.Context(), dir.AfterPowerCut(random), "1"))
			if err := s.Check(headerAt); passed && err != nil {
				t.Fatalf("a failure at change %d lost the copy: %v", failAt, err)
			}
			if err := errors.Join(s.Write(blockAt), s.Check(headerAt)); err != nil {
				t.Fatalf("after a failure at change %d, it cannot be written again: %v", failAt, err)
			}
		}
	}
}

func TestDamageIsFoundAndNeverServed(t *testing.T) {
	expectDamageFound(t, NewDirectory(t.Context(), new(disktest.Disk), ""))
}

func expectDamageFound(t *testing.T, in Archive) {
	s := secondSegment(in)
	err := s.Write(blockAt)
	sound, readErr := in.tail(s.name(), maxBlockSize)
	if err := errors.Join(err, readErr, s.Check(headerAt)); err != nil {
		t.Fatal(err)
	}
	for _, at := range []int{0, protocol.HeaderSize + 40, len(sound) / 2, len(sound) - tableSize, len(sound) - 5, len(sound) - 1} {
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:at]} {
			err := in.put(s.name(), disk.Bytes(damaged))
			if err := errors.Join(err, s.Check(headerAt)); !errors.Is(err, ErrMissing) {
				t.Errorf("damage at byte %d gives %v", at, err)
			}
		}
	}
}
