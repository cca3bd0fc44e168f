package base

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// pieceSize is the most of a block, or of any other download, in one message. When too much is
// left unread, the address that has most waiting is cut off. With whole blocks for messages,
// that would be whoever reads the largest, however fast.
const pieceSize = 256 << 10

// leastPiece is too small to be counted as unread, even with a block's header.
const leastPiece = 3 << 10

// pieceSizeFor returns the size of a call's next piece. It is smaller when thousands leave answers unread,
// so that one who reads is never over her share. A piece is counted twice, as a message and
// encoded, and half of the room is left for her other downloads.
func pieceSizeFor(ctx context.Context) int {
	call, metered := ctx.Value(meteredKey{}).(*meteredCall)
	if !metered {
		return pieceSize
	}
	return min(max(call.caller.UnreadBudget()/4, leastPiece), pieceSize)
}

// pageLimitFor is pieceSizeFor for a list that comes in pages. It returns a number of items.
func pageLimitFor(ctx context.Context, wanted, itemSize int) int {
	call, metered := ctx.Value(meteredKey{}).(*meteredCall)
	if !metered {
		return wanted
	}
	return call.caller.PageLimit(wanted, itemSize)
}

// GetBlock implements kestrelv1.BaseServiceHandler.
func (s *service) GetBlock(ctx context.Context, request *kestrelv1.GetBlockRequest) (*kestrelv1.GetBlockResponse, error) {
	height := protocol.Height(request.Height)
	if err := s.checkHeight(ctx, height); err != nil {
		return nil, err
	}
	d := &download{headerOnly: request.HeaderOnly}
	if !d.headerOnly {
		if err := takeTurn(ctx); err != nil {
			return nil, err
		}
		d.pieceSize = pieceSizeFor(ctx)
	}
	piece, _, err := s.nextPiece(d, s.view.Load(), height)
	return piece, err
}

// StreamBlock implements kestrelv1.BaseServiceHandler.
func (s *service) StreamBlock(ctx context.Context, request *kestrelv1.StreamBlockRequest, stream *connect.ServerStream[kestrelv1.StreamBlockResponse]) error {
	d, err := resumeDownload(request.Resume)
	if err != nil {
		return err
	}
	height := protocol.Height(request.Height)
	if err := s.checkHeight(ctx, height); err != nil {
		return err
	}
	for {
		if err := takeTurn(ctx); err != nil {
			return err
		}
		d.pieceSize = pieceSizeFor(ctx)
		piece, last, err := s.nextPiece(&d, s.view.Load(), height)
		if err != nil {
			return err
		}
		err = stream.Send(&kestrelv1.StreamBlockResponse{Piece: piece})
		if err != nil {
			return fmt.Errorf("sending block %d: %w", height, err)
		}
		if last {
			return nil
		}
	}
}

// checkHeight makes sure that every view from now on has a block at a height, and is up to date about it.
func (s *service) checkHeight(ctx context.Context, height protocol.Height) error {
	v, err := s.viewOf(ctx, height)
	if err != nil {
		return err
	}
	if height > v.tip.Height {
		return protocol.NotFound.With("the tip is block %d", v.tip.Height)
	}
	return nil
}

// download is how much of a block a caller has. It names the block and does not point
// to it, so a slow caller keeps no block in memory.
type download struct {
	pieceSize  int // of the next piece
	headerOnly bool

	block  protocol.Hash
	offset int
}

// resumeDownload starts from nothing if partial is nil.
func resumeDownload(partial *kestrelv1.PartialBlock) (download, error) {
	if partial == nil {
		return download{}, nil
	}
	block, err := protocol.ParseHash(partial.Hash)
	return download{block: block, offset: int(min(partial.Offset, math.MaxInt32))}, err
}

// nextPiece moves a download on, and says whether it is complete. If v has another
// block at that height than the caller has begun, it starts again with that one.
func (s *service) nextPiece(d *download, v *view, height protocol.Height) (piece *kestrelv1.GetBlockResponse, last bool, err error) {
	header, err := s.history.header(v, height)
	if err != nil {
		return nil, false, err
	}
	if hash := header.Hash(); hash != d.block {
		d.block = hash
		d.offset = 0
	}
	piece = &kestrelv1.GetBlockResponse{Header: rpc.Header(&header)}
	if d.headerOnly {
		return piece, true, nil
	}
	encoded, size, err := s.readPiece(v, height, d.offset, d.pieceSize)
	if err == nil && d.offset >= size { // what the caller has cannot be the start of this block
		d.offset = 0
		encoded, size, err = s.readPiece(v, height, 0, d.pieceSize)
	}
	if err != nil {
		return nil, false, err
	}
	piece.Block = encoded
	piece.Offset = uint64(d.offset)
	piece.Size = uint64(size)
	d.offset += len(encoded)
	if d.offset < size {
		return piece, false, nil
	}
	d.offset = 0 // a reorg may yet have it sent again
	return piece, true, nil
}

// readPiece returns up to limit bytes of the encoding of a block up to v's tip, and the size of the whole.
func (s *service) readPiece(v *view, height protocol.Height, offset, limit int) (piece []byte, size int, err error) {
	if err := s.history.checkLinked(height); err != nil {
		return nil, 0, err
	}
	block := s.history.inMemory(v, height)
	if block == nil {
		piece, size, err = s.history.archive.Piece(height, offset, limit)
		return piece, size, s.history.asUnavailable(height, err)
	}
	var l layout
	if len(block.Txs) <= txsPerMark { // which keeps block 0 from taking a recent block's place
		l = layoutOf(block)
	} else {
		l = s.layouts.get(block, blocksInMemory, layoutOf)
	}
	return l.encodeRange(block, offset, limit), l.size, nil
}

const (
	txsPerMark   = 64
	txPrefixSize = 4 // the length before each transaction
)

// layout says where a block's transactions lie in protocol.Block.Encode.
type layout struct {
	marks []int // the offset of every txsPerMark-th
	size  int
}

func layoutOf(block *protocol.Block) layout {
	l := layout{size: protocol.HeaderSize}
	for i, tx := range block.Txs {
		if i%txsPerMark == 0 {
			l.marks = append(l.marks, l.size)
		}
		l.size += txPrefixSize + len(tx.Encoded)
	}
	return l
}

// encodeRange returns a copy of up to limit bytes of the block's encoding, and encodes nothing else.
func (l layout) encodeRange(block *protocol.Block, offset, limit int) []byte {
	piece := make([]byte, 0, max(0, min(limit, l.size-offset)))
	var skip int
	add := func(field []byte) {
		skipped := min(skip, len(field))
		skip -= skipped
		field = field[skipped:]
		piece = append(piece, field[:min(len(field), cap(piece)-len(piece))]...)
	}
	txs := block.Txs
	if mark := sort.SearchInts(l.marks, offset+1) - 1; mark >= 0 {
		skip = offset - l.marks[mark]
		txs = txs[mark*txsPerMark:]
	} else {
		skip = offset
		add(block.Header.Append(nil))
	}
	var prefix [txPrefixSize]byte
	for _, tx := range txs {
		if len(piece) == cap(piece) {
			break
		}
		binary.BigEndian.PutUint32(prefix[:], uint32(len(tx.Encoded)))
		add(prefix[:])
		add(tx.Encoded)
	}
	return piece
}
