package rpc

import (
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxBlockSize is above the largest block that any genesis allows.
const maxBlockSize = 1 << 30

// BlockJoiner puts a block's encoding together from its pieces, which may come from
// several nodes. Only decoding it shows that they were sound. The zero value is ready for use.
type BlockJoiner struct {
	hash    string
	encoded []byte // nil between blocks; its capacity is the block's size
}

// Add takes the next piece. One that starts a block replaces whatever was unfinished,
// and after one that does not fit, nothing is kept.
func (j *BlockJoiner) Add(piece *kestrelv1.GetBlockResponse) (encoded []byte, complete bool, err error) {
	hash := piece.GetHeader().GetHash()
	data := piece.GetBlock()
	before := *j
	*j = BlockJoiner{}
	switch {
	case piece.GetSize() > maxBlockSize:
		return nil, false, protocol.Malformed.With("no block has %d bytes", piece.GetSize())
	case piece.GetOffset() == 0 && uint64(len(data)) >= piece.GetSize():
		return data, true, nil
	case piece.GetOffset() == 0:
		encoded = make([]byte, 0, piece.GetSize())
	case hash == before.hash && piece.GetOffset() == uint64(len(before.encoded)):
		encoded = before.encoded
	default:
		return nil, false, protocol.Malformed.With("a piece at byte %d of a block does not follow on from the last", piece.GetOffset())
	}
	if len(data) == 0 || len(data) > cap(encoded)-len(encoded) {
		return nil, false, protocol.Malformed.With("a piece of %d bytes does not fit its block", len(data))
	}
	encoded = append(encoded, data...)
	if len(encoded) == cap(encoded) {
		return encoded, true, nil
	}
	*j = BlockJoiner{hash: hash, encoded: encoded}
	return nil, false, nil
}

// Partial says where to resume, or is nil if no block is unfinished.
func (j *BlockJoiner) Partial() *kestrelv1.PartialBlock {
	if j.encoded == nil {
		return nil
	}
	return &kestrelv1.PartialBlock{Hash: j.hash, Offset: uint64(len(j.encoded))}
}
