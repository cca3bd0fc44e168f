package store

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/cold"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/protocol"
)

// spoiling is a directory that reports no error, and overwrites a few bytes of each file that it is given.
type spoiling struct {
	disk.Dir
	on *bool
}

func (s spoiling) String() string { return string(s.Dir) }

func (s spoiling) Rename(from, to string) error {
	file, err := s.Open(from)
	if err != nil {
		return err
	}
	if *s.on {
		_, err = file.WriteAt([]byte("spoilt"), 10_000)
	}
	return errors.Join(err, file.Close(), s.Dir.Rename(from, to))
}

// storeOfOneSegment is on a development chain, whose archives may share a disk.
func storeOfOneSegment(t *testing.T, archives ...disk.FS) *Store {
	genesis := basefixture.ProductionGenesis(t, protocol.DefaultBlockTime)
	genesis.Params.Development = true
	retention := Retention{Dir: t.TempDir()}
	for _, files := range archives {
		retention.Archives = append(retention.Archives, cold.NewDirectory(t.Context(), files, ""))
	}
	local := must(archive.Open(retention.Dir))(t)
	s := New(Files{Blocks: local, local: local, Retention: retention}, genesis, slog.New(slog.DiscardHandler), nil)
	var blocks []*protocol.Block
	for height := range protocol.Height(archive.SegmentBlocks) {
		blocks = append(blocks, &protocol.Block{Header: protocol.Header{Height: height, TxHash: protocol.TxHash(nil)}})
	}
	must(0, local.Put(blocks[1:]...))(t)
	s.History.Begin(blocks[0].Header)
	last := blocks[len(blocks)-1].Header
	s.History.Follow(last, last, nil)
	return s
}

func TestACopyThatHasJustBeenWrittenCountsOnlyOnceItIsReadBack(t *testing.T) {
	spoils := true
	s := storeOfOneSegment(t, disk.Dir(t.TempDir()), spoiling{Dir: disk.Dir(t.TempDir()), on: &spoils})
	if err := s.pruner.secure(t.Context(), 0); !errors.Is(err, cold.ErrMissing) {
		t.Errorf("with a copy that was spoilt as it was written: %v", err)
	}
	spoils = false
	must(0, s.pruner.secure(t.Context(), 0))(t)
}
