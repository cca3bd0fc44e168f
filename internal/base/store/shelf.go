package store

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Shelf lists the recent blocks that are whole only in the archive, by their stubs. A stub
// has a block's header, and the batches with which it begins. A Shelf never changes.
type Shelf map[*protocol.Block]Shelved

// Shelved is what a stub stands for.
type Shelved struct {
	Place archive.Place
	Txs   int
}

// CountTxs returns how many transactions some blocks have, when they are whole.
func (s Shelf) CountTxs(blocks []*protocol.Block) (count uint64) {
	for _, block := range blocks {
		count += uint64(max(len(block.Txs), s[block].Txs))
	}
	return count
}

// Shelve writes a recent block's body to the archive, which will not write it again once it is fixed.
func (s *Store) Shelve(block *protocol.Block) (archive.Place, error) {
	_ = s.pinAll([]*protocol.Block{block}) // it only guards against the loss of the archive, and a snapshot says why it fails
	return s.local.Shelve(block)
}

// ReadShelved returns the transactions that a stub lacks. Each has memory of its own,
// or one that a reorg sends back to the mempool would keep its whole block alive.
func (s *Store) ReadShelved(stub *protocol.Block, shelved Shelved) ([][]byte, error) {
	rest := &pieceReader{blocks: s.local, header: stub.Header, place: shelved.Place, offset: layoutOf(stub).size}
	txs := make([][]byte, shelved.Txs-len(stub.Txs))
	prefix := make([]byte, txPrefixSize)
	for i := range txs {
		_, err := io.ReadFull(rest, prefix)
		if err == nil {
			txs[i] = make([]byte, min(binary.BigEndian.Uint32(prefix), protocol.MaxTxSize))
			_, err = io.ReadFull(rest, txs[i])
		}
		if err != nil {
			return nil, fmt.Errorf("reading block %d back: %w", stub.Height, err)
		}
	}
	return txs, nil
}

// pieceReader reads the encoding of a shelved block from an offset on.
type pieceReader struct {
	blocks *archive.Archive
	header protocol.Header
	place  archive.Place
	offset int // of the end of unread
	unread []byte
}

func (r *pieceReader) Read(into []byte) (n int, err error) {
	if len(r.unread) == 0 {
		r.unread, _, err = r.blocks.ShelvedPiece(r.header, r.place, r.offset, PieceSize)
		r.offset += len(r.unread)
	}
	if err == nil && len(r.unread) == 0 {
		err = io.EOF
	}
	n = copy(into, r.unread)
	r.unread = r.unread[n:]
	return n, err
}
