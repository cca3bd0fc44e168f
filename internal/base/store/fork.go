package store

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Fork is the chain's blocks at one moment: the recent ones or their stubs in memory, and the others wherever they are. It never changes.
//
// Invariant: Recent[i] is block Fixed.Height+1+i, and the last of them is the tip.
type Fork struct {
	Fixed, Tip protocol.Header
	Recent     []*protocol.Block // trust only their headers and batches
	Shelf      Shelf             // those of them that are stubs
	history    *History
}

// Begin takes block 0, which follows from the genesis.
func (h *History) Begin(origin protocol.Header) { h.origin = &protocol.Block{Header: origin} }

// Follow takes note of the chain's newest blocks. Every fixed one has been added, or skipped.
func (h *History) Follow(fixed, tip protocol.Header, recent []*protocol.Block) Fork {
	h.newest.Store(&Fork{Fixed: fixed, Tip: tip, history: h})
	return Fork{Fixed: fixed, Tip: tip, Recent: recent, history: h}
}

// fixedBlocks is for long work, which must not keep the recent blocks in memory. It has none of them.
func (h *History) fixedBlocks() *Fork { return h.newest.Load() }

// WithoutRecent returns the fixed blocks alone.
func (v *Fork) WithoutRecent() *Fork { return &Fork{Fixed: v.Fixed, Tip: v.Tip, history: v.history} }

// Hash returns that of a block from the fixed one to the tip.
func (v *Fork) Hash(height protocol.Height) protocol.Hash {
	if height == v.Tip.Height {
		return v.Tip.Hash()
	}
	return v.Recent[height-v.Fixed.Height].Parent
}

// InMemory returns a block up to the tip, or nil if it has to come from the archive.
func (v *Fork) InMemory(height protocol.Height) *protocol.Block {
	if height > v.Fixed.Height {
		if stub, _ := v.shelved(height); stub != nil {
			return nil
		}
		return v.Recent[height-v.Fixed.Height-1]
	}
	return v.history.unarchived(height)
}

// shelved returns a nil stub unless a block up to the tip is on the shelf.
func (v *Fork) shelved(height protocol.Height) (stub *protocol.Block, place archive.Place) {
	if height > v.Fixed.Height {
		block := v.Recent[height-v.Fixed.Height-1]
		if shelved, isStub := v.Shelf[block]; isStub {
			return block, shelved.Place
		}
	}
	return nil, place
}

// CheckLinked sends the caller to another node for a block that is not above every seam.
func (v *Fork) CheckLinked(height protocol.Height) error {
	if seam := v.history.seams.top(); height > 0 && height <= seam {
		return protocol.Unavailable.With("this node has yet to check its blocks up to %d against the group's", seam)
	}
	return nil
}

// checkHas also fails for a block above those of this view. After a start the disk is ahead of every view.
func (v *Fork) checkHas(height protocol.Height) error {
	if height > v.Fixed.Height+protocol.Height(len(v.Recent)) {
		return protocol.Unavailable.With("this node has yet to reach block %d", height)
	}
	return v.CheckLinked(height)
}

// Header returns the header of a block up to the tip.
func (v *Fork) Header(height protocol.Height) (protocol.Header, error) {
	if height == v.Fixed.Height { // known even while the archive lacks the block
		return v.Fixed, nil
	}
	if err := v.checkHas(height); err != nil {
		return protocol.Header{}, err
	}
	if height > v.Fixed.Height {
		return v.Recent[height-v.Fixed.Height-1].Header, nil
	}
	if block := v.InMemory(height); block != nil {
		return block.Header, nil
	}
	header, err := v.history.Archive.Header(height)
	return header, v.history.asUnavailable(height, err)
}

// Block returns a block up to the tip.
func (v *Fork) Block(height protocol.Height) (*protocol.Block, error) {
	if err := v.checkHas(height); err != nil {
		return nil, err
	}
	if block := v.InMemory(height); block != nil {
		return block, nil
	}
	encoded, err := v.readBlock(height)
	if errors.Is(err, archive.ErrPruned) {
		return v.history.coldBlock(height)
	}
	if err != nil {
		return nil, v.history.asUnavailable(height, err)
	}
	block, err := protocol.DecodeBlock(v.history.chain, encoded)
	return block, v.history.asUnavailable(height, err)
}

func (v *Fork) readBlock(height protocol.Height) ([]byte, error) {
	if stub, place := v.shelved(height); stub != nil {
		encoded, _, err := v.history.local.ShelvedPiece(stub.Header, place, 0, math.MaxInt)
		return encoded, err // as it is: the caller says which block
	}
	return v.history.Archive.Block(height)
}

// ReadPiece returns up to limit bytes of the encoding of a block up to the tip, and the size of the whole.
func (v *Fork) ReadPiece(height protocol.Height, offset, limit int) (piece []byte, size int, err error) {
	if err := v.checkHas(height); err != nil {
		return nil, 0, err
	}
	if stub, place := v.shelved(height); stub != nil {
		piece, size, err = v.history.local.ShelvedPiece(stub.Header, place, offset, limit)
		return piece, size, v.history.asUnavailable(height, err)
	}
	block := v.InMemory(height)
	if block == nil {
		if whole := v.history.thawed.find(height).encoded; whole != nil {
			rest := whole[min(offset, len(whole)):]
			return bytes.Clone(rest[:min(limit, len(rest))]), len(whole), nil
		}
		piece, size, err = v.history.Archive.Piece(height, offset, limit)
		return piece, size, v.history.asUnavailable(height, err)
	}
	var l layout
	if len(block.Txs) <= txsPerMark { // which keeps block 0 from taking a recent block's place
		l = layoutOf(block)
	} else {
		l = v.history.layouts.get(block, blocksInMemory, layoutOf)
	}
	return l.encodeRange(block, offset, limit), l.size, nil
}

// AppendEntries appends count of the entries of a block up to the tip, after skipping some.
func (v *Fork) AppendEntries(encoded []byte, height protocol.Height, skip, count int) ([]byte, error) {
	if err := v.checkHas(height); err != nil {
		return nil, err
	}
	if stub, place := v.shelved(height); stub != nil {
		entries, err := v.history.local.ShelvedEntries(stub.Header, place, skip*protocol.EntrySize, count*protocol.EntrySize)
		return append(encoded, entries...), v.history.asUnavailable(height, err)
	}
	block := v.InMemory(height)
	if block == nil {
		if whole := v.history.thawed.find(height); whole.encoded != nil {
			return append(encoded, whole.entries[skip*protocol.EntrySize:][:count*protocol.EntrySize]...), nil
		}
		entries, err := v.history.Archive.Entries(height, skip*protocol.EntrySize, count*protocol.EntrySize)
		return append(encoded, entries...), v.history.asUnavailable(height, err)
	}
	encoded = slices.Grow(encoded, count*protocol.EntrySize)
	for _, place := range v.history.queued.get(block, blocksInMemory, queuedPlaces)[skip:][:count] {
		entry := protocol.Entry{Height: height, Request: *block.Txs[place].Request}
		encoded = entry.Append(encoded)
	}
	return encoded, nil
}
