package machine

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A snapshot's recent blocks follow its head, in one of two forms (journal/decisions/192).
const (
	// blocksEnclosed is a list of encodings. A peer is sent this form, and a simulation has no other.
	blocksEnclosed = iota
	// blocksNamed is a list of headers, each with its place in this node's archive.
	blocksNamed
)

// writeBlocks lets go of each block as it is done with it, so that a slow disk does not hold 40 more of them in memory.
func (m *Machine) writeBlocks(w *codec.Writer, blocks []*protocol.Block, shelf store.Shelf) (err error) {
	if !m.store.Pin(blocks) {
		w.Uint(blocksEnclosed)
		w.Len(len(blocks))
		for i, block := range blocks {
			blocks[i] = nil
			if shelved, isStub := shelf[block]; isStub {
				if block, err = m.unshelve(block, shelved); err != nil {
					return err
				}
			}
			w.Bytes(block.Encode())
		}
		return nil
	}
	stager := m.store.Stager()
	w.Uint(blocksNamed)
	w.Len(len(blocks))
	var named int64
	for i, block := range blocks {
		blocks[i] = nil
		shelved, isStub := shelf[block]
		place := shelved.Place
		if !isStub {
			place, err = stager.Stage(block)
		}
		if err := cmp.Or(err, m.running.Err()); err != nil {
			return fmt.Errorf("keeping block %d: %w", block.Height, err)
		}
		w.Header(&block.Header)
		w.Uint(uint64(place.Offset))
		w.Uint(uint64(place.Size))
		w.Uint(uint64(place.EntriesSize))
		named += int64(place.Size)
	}
	m.namedBytes.Store(named)
	return stager.Sync()
}

// blockLoader reads one of a snapshot's blocks from wherever it is, and decodes it. Any goroutine may call it.
type blockLoader func() (*protocol.Block, error)

// listBlocks reads the start of the list, and returns its length and its elements, which end at the first error.
func (m *Machine) listBlocks(r *codec.Reader) (count uint64, loaders iter.Seq[blockLoader]) {
	form := r.Uint()
	if form > blocksNamed {
		r.Fail(fmt.Errorf("%d is not a form of blocks", form))
	}
	count = r.Uint()
	return count, func(yield func(blockLoader) bool) {
		for range count {
			load := m.nextBlock(r, form)
			if !r.OK() || !yield(load) {
				return
			}
		}
	}
}

func (m *Machine) nextBlock(r *codec.Reader, form uint64) blockLoader {
	if form == blocksEnclosed {
		encoded := r.Bytes()
		return func() (*protocol.Block, error) { return protocol.DecodeBlock(m.genesis.Chain, encoded) }
	}
	header := r.Header()
	place := archive.Place{Offset: int64(r.Uint()), Size: uint32(r.Uint()), EntriesSize: uint32(r.Uint())}
	return func() (*protocol.Block, error) { return m.store.Recall(m.running, header, place) }
}

// readBlocks loads the whole list on every worker, since after a power cut taps wait for it. It begins no block once one has failed.
func (m *Machine) readBlocks(r *codec.Reader) []*protocol.Block {
	_, listed := m.listBlocks(r)
	loaders := slices.Collect(listed)
	blocks := make([]*protocol.Block, len(loaders))
	var failure atomic.Pointer[error]
	m.workers(len(loaders), func(i int) {
		if !r.OK() || failure.Load() != nil {
			return
		}
		block, err := loaders[i]()
		if err != nil {
			failure.CompareAndSwap(nil, &err)
		}
		blocks[i] = block
	})
	if err := failure.Load(); err != nil {
		r.Fail(*err)
	}
	return blocks
}

// Export implements raft.Namer.
func (m *Machine) Export(stored io.Reader, to io.Writer) error {
	blobs, stored, err := blob.Detach(stored)
	if err == nil {
		err = blob.Attach(to, blobs)
	}
	if err != nil {
		return fmt.Errorf("copying a snapshot's blobs: %w", err)
	}
	var reading error
	writing := codec.Write(to, func(w *codec.Writer) {
		reading = codec.Read(stored, func(r *codec.Reader) {
			var s snapshot
			head := r.Bytes()
			r.Fail(s.decodeHead(head))
			w.Bytes(head)
			if s.level > 0 {
				m.encloseBlocks(r, w)
			}
			r.CopyRest(w)
		})
	})
	return cmp.Or(reading, writing)
}

// encloseBlocks copies the list in the form that a peer is sent, a block at a time.
func (m *Machine) encloseBlocks(r *codec.Reader, w *codec.Writer) {
	count, loaders := m.listBlocks(r)
	w.Uint(blocksEnclosed)
	w.Uint(count)
	for load := range loaders {
		block, err := load()
		r.Fail(err)
		if r.OK() {
			w.Bytes(block.Encode())
		}
	}
}

// NamedBytes implements raft.Namer.
func (m *Machine) NamedBytes() int64 { return m.namedBytes.Load() }
