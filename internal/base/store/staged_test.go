package store

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/protocol"
)

type rivalPeers struct{}

func (rivalPeers) Block(_ context.Context, height protocol.Height) (*protocol.Block, error) {
	return &protocol.Block{Header: protocol.Header{Height: height, Fork: 1}}, nil
}

func TestALostBlockIsNotReplacedByItsRival(t *testing.T) {
	blocks := archive.New(new(disktest.Disk))
	s := New(Files{Blocks: blocks, local: blocks}, basefixture.Genesis(t, time.Hour), slog.New(slog.DiscardHandler), nil)
	s.peers = rivalPeers{}
	if _, err := s.Recall(t.Context(), protocol.Header{Height: 1}, archive.Place{Size: 100}); !errors.Is(err, raft.ErrCorrupt) {
		t.Errorf("recalling it gives %v", err)
	}
}

// absentPeers answer only after some calls.
type absentPeers struct{ calls int }

func (p *absentPeers) Block(_ context.Context, height protocol.Height) (*protocol.Block, error) {
	p.calls++
	if p.calls < 3 {
		return nil, protocol.Unavailable
	}
	return &protocol.Block{Header: protocol.Header{Height: height}}, nil
}

func TestALostBlockWaitsForPeersThatAreAway(t *testing.T) {
	blocks := archive.New(new(disktest.Disk))
	s := New(Files{Blocks: blocks, local: blocks}, basefixture.Genesis(t, time.Hour), slog.New(slog.DiscardHandler), nil)
	s.peers = new(absentPeers)
	s.direct = NewDirectPeers(protocol.Hash{}, nil, func() []string { return []string{"a peer"} })
	if _, err := s.Recall(t.Context(), protocol.Header{Height: 1}, archive.Place{Size: 100}); err != nil {
		t.Errorf("recalling it gives %v", err)
	}
}

func TestAPinLastsForAsLongAsASnapshotMayNeedIt(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	dir := t.TempDir()
	files := must(OpenFiles(dir, 1<<20, log))(t)
	defer files.Close(log)
	s := New(files, basefixture.Genesis(t, time.Hour), log, nil)
	const last = archive.SegmentBlocks - 1
	blocks := []*protocol.Block{{Header: protocol.Header{Height: last}}, {Header: protocol.Header{Height: last + 1}}}
	for _, step := range []struct {
		fixed protocol.Height
		pins  int
	}{{last - 1, 2}, {last, 1}} {
		pinned := s.Pin(blocks)
		s.Covered(step.fixed)
		if _, names, _ := s.listPins(); !pinned || len(names) != step.pins {
			t.Errorf("with block %d fixed, the pins are %v", step.fixed, names)
		}
	}
	must(0, errors.Join(os.RemoveAll(filepath.Join(dir, PinsDir)), os.WriteFile(filepath.Join(dir, PinsDir), nil, 0o600)))(t)
	if s.Pin(blocks) {
		t.Error("a snapshot may name blocks to which no link can be made")
	}
}
