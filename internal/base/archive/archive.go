// Package archive keeps on disk the blocks that no reorg can reach.
//
// Each run of 1,024 heights is a segment of two files. NNN.bodies holds the
// blocks' transactions, each block's followed by a copy of its queue entries, and
// is only ever appended to. NNN.index has a slot at a fixed place for each height,
// with the block's header and where its body and entries are. Those have a checksum for
// each page. So a header, or any range of a body or of the entries, costs about its own
// size to read, blocks can be added in any order, and opening an archive reads nothing,
// however long the chain.
//
// A block that a reorg can still reach may be staged: its body is written, and it gets its slot only if it is fixed.
//
// A segment that is pruned has lost its bodies, and has an empty NNN.pruned instead.
//
// Every block can be had again, from the replicated log or from a peer, so there
// is no recovery. A block that was never written, was torn by a power cut or has
// rotted is simply missing: Holes lists it, and Put repairs it.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// SegmentBlocks is how many heights share a segment, and are pruned together.
const SegmentBlocks = 1024

var (
	// ErrMissing means that the archive has no sound copy of a block.
	ErrMissing = errors.New("the block is not in the archive")
	// ErrPruned means that only the block's header is left.
	ErrPruned = errors.New("the block has been pruned")
	// ErrConflict means that the archive holds another block at that height.
	ErrConflict = errors.New("two different blocks are both fixed")
	// ErrVersion means that the archive was written in a format that this one is not.
	ErrVersion = errors.New("the archive has an unknown format")
)

// segment numbers a run of heights.
type segment uint64

func segmentOf(height protocol.Height) segment { return segment(height / SegmentBlocks) }

func (s segment) first() protocol.Height { return protocol.Height(s) * SegmentBlocks }

// Archive is a directory of blocks. It is safe for concurrent use, and holds no
// file open between calls. Reading a sound block never waits for a writer.
type Archive struct {
	dir disk.FS

	writing  sync.Mutex
	unsynced map[segment]bool // indexes only: a body is synced before its slot is written
	staged   map[protocol.Header]Place
	fuse     disk.Fuse
}

// Open returns the archive at path, which it creates if need be.
func Open(path string) (*Archive, error) {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return nil, fmt.Errorf("opening the directory: %w", err)
	}
	// The process that made the directory may have died before syncing its parent.
	return New(dir), disk.SyncDir(filepath.Dir(path))
}

// New returns the archive in a directory.
func New(dir disk.FS) *Archive {
	return &Archive{dir: dir, unsynced: map[segment]bool{}, staged: map[protocol.Header]Place{}}
}

func (s segment) indexName() string  { return fmt.Sprintf("%012d%s", s.first(), indexSuffix) }
func (s segment) bodiesName() string { return fmt.Sprintf("%012d.bodies", s.first()) }

// Header returns a block's header without touching its body.
func (a *Archive) Header(height protocol.Height) (protocol.Header, error) {
	s, err := a.slot(height)
	return s.header, err
}

// Block returns a block as protocol.Block.Encode does. If it finds the body
// damaged, the block is a hole from then on.
func (a *Archive) Block(height protocol.Height) ([]byte, error) {
	encoded, _, err := a.Piece(height, 0, math.MaxInt)
	return encoded, err
}

// Piece returns up to limit bytes of a block's encoding from an offset on, and the size of
// the whole. If it finds them damaged, the block is a hole from then on.
func (a *Archive) Piece(height protocol.Height, offset, limit int) (piece []byte, size int, err error) {
	s, err := a.slot(height)
	if err != nil {
		return nil, 0, err
	}
	piece = headerPiece(&s.header, offset, limit)
	piece, err = a.read(piece, &s, s.body(), max(0, offset-protocol.HeaderSize), limit-len(piece))
	return piece, protocol.HeaderSize + int(s.size), err
}

// headerPiece returns as much of a piece as lies in the block's header.
func headerPiece(header *protocol.Header, offset, limit int) []byte {
	if offset >= protocol.HeaderSize {
		return nil
	}
	piece := header.Append(nil)[offset:]
	return piece[:min(len(piece), limit)]
}

// Entries returns up to limit bytes, from an offset on, of what EncodeEntries gives for a
// block. If it finds them damaged, the block is a hole from then on.
func (a *Archive) Entries(height protocol.Height, offset, limit int) ([]byte, error) {
	s, err := a.slot(height)
	if err != nil {
		return nil, err
	}
	return a.read(nil, &s, s.entries(), offset, limit)
}

// EncodeEntries returns the encodings of a block's entries, one after another.
func EncodeEntries(block *protocol.Block) (encoded []byte) {
	count := 0
	for _, tx := range block.Txs {
		if tx.Kind.Queued() {
			count++
		}
	}
	encoded = slices.Grow(encoded, count*protocol.EntrySize)
	for _, tx := range block.Txs {
		if tx.Kind.Queued() {
			entry := protocol.Entry{Height: block.Height, Request: *tx.Request}
			encoded = entry.Append(encoded)
		}
	}
	return encoded
}

// read appends a range of one of a slot's extents, and erases the slot if that is damaged.
func (a *Archive) read(b []byte, s *slot, e extent, offset, limit int) ([]byte, error) {
	b, err := e.appendRange(b, a.dir, segmentOf(s.header.Height).bodiesName(), offset, limit)
	if !errors.Is(err, ErrMissing) {
		return b, err
	}
	if pruned, err := a.isPruned(segmentOf(s.header.Height)); pruned || err != nil {
		return nil, cmp.Or(err, ErrPruned)
	}
	return nil, errors.Join(err, a.erase(s))
}

func (a *Archive) slot(height protocol.Height) (slot, error) {
	encoded := make([]byte, slotSize)
	if err := readAt(a.dir, segmentOf(height).indexName(), encoded, slotOffset(height)); err != nil {
		return slot{}, err
	}
	return decodeSlot(encoded, height)
}

// readers bounds the files that are open for reading, however many callers want blocks.
var readers = make(chan struct{}, 32)

// readAt fills b, or says ErrMissing if the file does not reach that far.
func readAt(dir disk.FS, name string, b []byte, offset int64) error {
	readers <- struct{}{}
	defer func() { <-readers }()
	file, err := dir.Open(name)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(b, offset)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return ErrMissing
	}
	return err // as it is: it is nil, or names the operation and the path
}

// erase empties a slot, unless it has been repaired since it was read.
func (a *Archive) erase(damaged *slot) error {
	a.writing.Lock()
	defer a.writing.Unlock()
	height := damaged.header.Height
	if current, err := a.slot(height); err != nil || current != *damaged {
		return err
	}
	return a.update(segmentOf(height).indexName(), func(index disk.File) error {
		_, err := index.WriteAt(make([]byte, slotSize), slotOffset(height))
		return err // as it is: it names the operation and the path
	})
}

// Holes yields, from top down to 0, each height whose slot cannot be read. Blocks
// that are put meanwhile may or may not be yielded.
func (a *Archive) Holes(top protocol.Height) iter.Seq[protocol.Height] {
	return func(yield func(protocol.Height) bool) {
		var index []byte
		for height := top; ; height-- {
			if height == top || segmentOf(height) != segmentOf(height+1) {
				index, _ = disk.ReadFile(a.dir, segmentOf(height).indexName()) // what cannot be read is a hole
			}
			if !holds(index, height) && !yield(height) || height == 0 {
				return
			}
		}
	}
}

// Newest returns the greatest height up to top that has a sound slot, or 0. It reads nothing below that one's segment.
func (a *Archive) Newest(top protocol.Height) (protocol.Height, error) {
	segments, err := a.segments(indexSuffix)
	if err != nil {
		return 0, err
	}
	for _, s := range slices.Backward(segments) {
		if s.first() > top {
			continue
		}
		index, err := disk.ReadFile(a.dir, s.indexName())
		if err != nil {
			return 0, fmt.Errorf("looking for the archive's newest block: %w", err)
		}
		for above := min(top+1, (s + 1).first()); above > s.first(); above-- {
			if holds(index, above-1) {
				return above - 1, nil
			}
		}
	}
	return 0, nil
}

// segments returns those that have a kind of file, in order.
func (a *Archive) segments(suffix string) (found []segment, err error) {
	names, err := a.dir.List()
	if err != nil {
		return nil, fmt.Errorf("listing the archive: %w", err)
	}
	for _, name := range names {
		number, matches := strings.CutSuffix(name, suffix)
		if first, err := strconv.ParseUint(number, 10, 64); matches && err == nil {
			found = append(found, segmentOf(protocol.Height(first)))
		}
	}
	return found, nil
}

// holds reports whether the index of a height's segment has a sound slot for it.
func holds(index []byte, height protocol.Height) bool {
	start := int(slotOffset(height))
	if start+slotSize > len(index) {
		return false
	}
	_, err := decodeSlot(index[start:start+slotSize], height)
	return err == nil
}

// Put adds blocks, and leaves alone those of which it has a sound copy. They can
// be read at once, but survive a power cut only after Sync.
func (a *Archive) Put(blocks ...*protocol.Block) error {
	a.writing.Lock()
	defer a.writing.Unlock()
	lacking := map[segment][]*protocol.Block{}
	for _, block := range blocks {
		s := segmentOf(block.Height)
		a.unsynced[s] = true // even if it is there: its writer may have died before syncing
		if err := a.check(block); errors.Is(err, ErrMissing) {
			lacking[s] = append(lacking[s], block)
		} else if err != nil {
			return err
		}
	}
	for s, blocks := range lacking {
		if err := a.write(s, blocks); err != nil {
			return err
		}
	}
	for _, block := range blocks {
		a.unstageThrough(block.Height)
	}
	return nil
}

func (a *Archive) check(block *protocol.Block) error {
	s, err := a.slot(block.Height)
	if err != nil {
		return err
	}
	if s.header != block.Header {
		return fmt.Errorf("%w at height %d: %v and %v", ErrConflict, block.Height, s.header.Hash(), block.Hash())
	}
	_, err = a.readWhole(s)
	return err
}

func (a *Archive) write(s segment, blocks []*protocol.Block) error {
	slots, err := a.writeBodies(s, blocks)
	if err != nil {
		return err
	}
	return a.update(s.indexName(), func(index disk.File) error {
		for i := range slots {
			if _, err := index.WriteAt(slots[i].encode(), slotOffset(slots[i].header.Height)); err != nil {
				return fmt.Errorf("writing the slot of block %d: %w", slots[i].header.Height, err)
			}
		}
		return nil
	})
}

// writeBodies writes those that are not staged, and returns the slots of all.
func (a *Archive) writeBodies(s segment, blocks []*protocol.Block) (slots []slot, err error) {
	pruned, err := a.isPruned(s)
	if err != nil {
		return nil, err
	}
	if pruned { // only a slot is being repaired
		for _, block := range blocks {
			size := len(block.Encode()) - protocol.HeaderSize
			slots = append(slots, slot{header: block.Header, size: uint32(size), entriesSize: uint32(len(EncodeEntries(block)))})
		}
		return slots, nil
	}
	var unwritten []*protocol.Block
	for _, block := range blocks {
		if place, staged := a.staged[block.Header]; staged {
			slots = append(slots, place.slot(block.Header))
		} else {
			unwritten = append(unwritten, block)
		}
	}
	err = a.update(s.bodiesName(), func(bodies disk.File) error {
		added, err := appendBodies(bodies, unwritten)
		slots = append(slots, added...)
		return err
	})
	return slots, err
}

// appendBodies writes after whatever the file holds, a torn tail included, and syncs.
func appendBodies(file disk.File, blocks []*protocol.Block) ([]slot, error) {
	end, err := file.Size()
	if err != nil {
		return nil, fmt.Errorf("finding the end of the bodies: %w", err)
	}
	slots := make([]slot, len(blocks))
	err = disk.Stream(file, end, disk.Throttle{}, func(out io.Writer) error {
		for i, block := range blocks {
			body := block.Encode()[protocol.HeaderSize:]
			entries := EncodeEntries(block)
			s := slot{header: block.Header, offset: end, size: uint32(len(body)), entriesSize: uint32(len(entries))}
			if err := cmp.Or(s.body().write(out, body), s.entries().write(out, entries)); err != nil {
				return err
			}
			slots[i] = s
			end = s.entries().end()
		}
		return nil
	})
	if err != nil || len(blocks) == 0 {
		return nil, err // as it is: it says which part of a block, or which byte
	}
	return slots, file.Sync()
}

// Sync makes every block that has been put survive a power cut.
func (a *Archive) Sync() error {
	a.writing.Lock()
	defer a.writing.Unlock()
	for s := range a.unsynced {
		if err := a.fuse.Sync(func() error { return a.update(s.indexName(), disk.File.Sync) }); err != nil {
			return fmt.Errorf("syncing the archive: %w", err)
		}
	}
	clear(a.unsynced)
	return a.dir.Sync()
}

func (a *Archive) update(name string, change func(disk.File) error) error {
	file, err := a.dir.OpenOrCreate(name)
	if err != nil {
		return fmt.Errorf("updating the archive: %w", err)
	}
	return errors.Join(change(file), file.Close())
}
