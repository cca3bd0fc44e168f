package history

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/burnlog"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/follower/history/index"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The files and directories of a History, beside those of indexNames.
const (
	logDir     = "blocks"
	branchFile = "spans"
	burnsDir   = "burns"
)

// Open opens the history in dir, with the branch of a snapshot, which it takes over. It reads only
// what was written after that, and fails with ErrDamaged if the files do not bear the snapshot out.
//
// Without a snapshot the branch and the burn log are empty, and the indexes are built
// anew from as much of the log as is sound, so that the orphans in that part are still known.
func Open(dir disk.FS, from *Snapshot) (*History, error) {
	if from == nil {
		if err := dir.RemoveAll(burnsDir); err != nil {
			return nil, fmt.Errorf("clearing the burn log: %w", err)
		}
	}
	return open(dir, from, segmentSize)
}

// open is Open, but keeps the burn log in any case.
func open(dir disk.FS, from *Snapshot, segmentSize int64) (*History, error) {
	if from == nil {
		from = &Snapshot{}
		for _, name := range indexNames {
			if err := dir.RemoveAll(name); err != nil {
				return nil, fmt.Errorf("clearing an index: %w", err)
			}
		}
	}
	h := &History{log: segments{size: segmentSize, open: map[int64]*segment{}}, floor: from.floor, heads: from.heads}
	h.branch.stored = from.stored
	h.branch.recent = from.recent
	if err := h.load(dir, from.tail); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *History) load(dir disk.FS, synced tail) (err error) {
	h.log.dir, err = dir.Sub(logDir)
	if err != nil {
		return fmt.Errorf("opening the log: %w", err)
	}
	spans, err := dir.OpenOrCreate(branchFile)
	if err != nil {
		return fmt.Errorf("opening the branch: %w", err)
	}
	h.branch.file = spans
	if stored := h.branch.stored; stored > 0 {
		// A file that is missing, or is an older copy, lacks the last of them.
		if _, err := h.branch.at(stored - 1); err != nil {
			return h.checked(err)
		}
	}
	h.burns, err = burnlog.Open(dir, burnsDir)
	for i := 0; i < len(indexNames) && err == nil; i++ {
		h.indexes[i], err = index.Open(dir, indexNames[i])
	}
	if err != nil {
		return h.checked(err)
	}
	return errors.Join(h.reader().recover(synced), dir.Sync())
}

// LastLogged returns the height of the block that ends the log, on whichever fork, or 0.
func (h *History) LastLogged() (protocol.Height, error) {
	if h.tail.trailer == 0 {
		return 0, nil
	}
	block, err := h.reader().trailer(h.tail.trailer)
	return block.Height, err
}

// recover finds the end of the log, and indexes what the indexes may have lost.
func (r *reader) recover(synced tail) error {
	if found, err := r.tailAt(synced.trailer); err != nil {
		return err
	} else if found != synced {
		return r.damaged(errors.New("the log is not the one that the snapshot was taken of"))
	}
	// An index reaches less far than the snapshot if it is an older copy, or if an earlier release lacked it.
	for i, index := range r.indexes {
		r.indexed[i] = min(synced.trailer, address(index.Reach()))
	}
	if r.indexed[byBurn] < synced.trailer && r.floor.Height > 0 { // no other index outlives the log
		return r.damaged(errors.New("an index is older than the snapshot, and the log has been pruned"))
	}
	var err error
	r.tail, err = r.tailAt(max(slices.Min(r.indexed[:]), r.floor.trailer))
	if err == nil {
		err = r.recoverBlocks()
	}
	clear(r.indexed[:])
	if err != nil {
		return err
	}
	if r.tail.end < synced.end {
		return r.damaged(fmt.Errorf("the log is sound up to byte %d, and was synced up to %d", r.tail.end, synced.end))
	}
	if r.tail.end == 0 { // a log that was pruned cannot be rebuilt from
		if err := r.log.dropBefore(math.MaxInt64); err != nil {
			return err
		}
	}
	// Going by way of the snapshot's segment syncs any that the last process did not.
	if err := r.log.moveTo(synced.end); err != nil {
		return err
	}
	return r.log.moveTo(r.tail.end)
}

// tailAt returns what the tail was when the log ended with a trailer.
func (r *reader) tailAt(trailer address) (tail, error) {
	if trailer == 0 {
		return tail{}, nil
	}
	if _, err := r.loadUpTo(trailer.page(), pageSize); err != nil {
		return tail{}, err
	}
	var block Block
	i := trailer - firstOn(trailer.page())
	if i >= address(r.page.count) || !block.decode(new(r.page.item(int(i)))) {
		return tail{}, r.damaged(fmt.Errorf("the log has no trailer at %d", trailer))
	}
	return r.page.after(&r.page.frames[r.page.items[i].frame], block.sum), nil
}

// recoverBlocks indexes each whole block that follows the tail, and moves the tail past it.
func (r *reader) recoverBlocks() error {
	read := r.tail // but for its trailer, which may be any item
	for number := read.end / pageSize; read.end >= number*pageSize; number++ {
		if _, err := r.loadUpTo(number, pageSize); err != nil {
			return err
		}
		for i := range r.page.frames {
			f := &r.page.frames[i]
			after := r.page.after(f, read.sum)
			if after.end <= read.end {
				continue
			}
			if follows, err := r.recoverFrame(f, read.sum, after); !follows || err != nil {
				return err
			}
			read = after
		}
	}
	return nil
}

// recoverFrame reports false if a frame turns out to be left over from before a crash.
func (r *reader) recoverFrame(f *frame, before uint32, after tail) (follows bool, err error) {
	var record Record
	var block Block
	for i := f.first; i < f.first+f.count && err == nil; i++ {
		switch found := r.page.item(i); {
		case record.decode(&found):
			err = r.hintRecord(&record, found.at)
		case block.decode(&found) && block.sum == before && block.first == r.tail.next() && found.at == after.trailer:
			r.tail = after
			err = r.indexBlock(&block)
		default:
			return false, nil
		}
	}
	return true, err
}
