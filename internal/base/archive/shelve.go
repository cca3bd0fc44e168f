package archive

import (
	"errors"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// shelvedName is a file like a segment's index, in which each height takes the slot of the one a segment before it.
// It is only a hint, and is never synced. Without it, each restart would write the recent blocks once more.
const shelvedName = "shelved"

// Shelve is Stage, but also finds a sound copy that an earlier process has shelved.
func (a *Archive) Shelve(block *protocol.Block) (Place, error) {
	encoded := make([]byte, slotSize)
	if err := readAt(a.dir, shelvedName, encoded, slotOffset(block.Height)); err != nil && !errors.Is(err, ErrMissing) {
		return Place{}, err
	}
	if hint, err := decodeSlot(encoded, block.Height); err == nil && hint.header == block.Header {
		_, _ = a.Staged(block.Header, hint.place()) // if it fails, Stage writes another copy
	}
	place, err := a.Stage(block)
	if err != nil {
		return Place{}, err
	}
	return place, a.update(shelvedName, func(hints disk.File) error {
		_, err := hints.WriteAt(new(place.slot(block.Header)).encode(), slotOffset(block.Height))
		return err // as it is: it names the operation and the path
	})
}

// ShelvedPiece is Piece for a block that need have no slot.
func (a *Archive) ShelvedPiece(header protocol.Header, place Place, offset, limit int) (piece []byte, size int, err error) {
	s := place.slot(header)
	piece = headerPiece(&header, offset, limit)
	piece, err = s.body().appendRange(piece, a.dir, BodiesName(header.Height), max(0, offset-protocol.HeaderSize), limit-len(piece))
	return piece, protocol.HeaderSize + int(s.size), err
}

// ShelvedEntries is Entries for such a block.
func (a *Archive) ShelvedEntries(header protocol.Header, place Place, offset, limit int) ([]byte, error) {
	s := place.slot(header)
	return s.entries().appendRange(nil, a.dir, BodiesName(header.Height), offset, limit)
}
