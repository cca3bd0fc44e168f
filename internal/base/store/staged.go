package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Stager returns the archive that keeps the blocks which a snapshot names, or nil in a simulation.
func (s *Store) Stager() *archive.Archive { return s.local }

// Recall returns a block that a snapshot names, or that is shelved. If the archive has lost it, it asks peers.
func (s *Store) Recall(ctx context.Context, header protocol.Header, place archive.Place) (*protocol.Block, error) {
	if s.local == nil {
		return nil, fmt.Errorf("the snapshot names block %d, and this store keeps none for snapshots", header.Height)
	}
	encoded, err := s.local.Staged(header, place)
	if errors.Is(err, archive.ErrMissing) {
		encoded, err = s.readPinned(header, place)
	}
	if err == nil {
		return protocol.DecodeBlock(s.genesis.Chain, encoded)
	}
	if !errors.Is(err, archive.ErrMissing) {
		return nil, fmt.Errorf("reading recent block %d: %w", header.Height, err)
	}
	s.log.Warn("the archive has lost a recent block", "height", header.Height, "error", err)
	if s.peers != nil {
		fetcher := Backfiller{store: s, Peers: s.peers}
		if block := fetcher.Fetch(ctx, header.Height, 1); block != nil && block.Header == header {
			return block, nil
		}
	}
	lost := fmt.Errorf("%w: the archive has lost recent block %d, and no peer gave it", raft.ErrCorrupt, header.Height)
	return nil, cmp.Or(ctx.Err(), lost)
}
