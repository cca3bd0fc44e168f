package store

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// seamPrefix and a height are the name of an empty file, one for each seam.
const seamPrefix = "seam-"

// seams are the heights at which this node's own blocks ended when a snapshot skipped some. The disk may be
// of a history that the group has lost, and only the hashes of the skipped blocks can tell.
//
// Invariant: every block that the archive holds above the highest seam is an ancestor of the fixed block.
// Nothing is served from the others, or from what was made of them. journal/bugs/N313 has the argument.
type seams struct {
	dir     disk.FS       // nil to remember nothing across a restart
	highest atomic.Uint64 // 0 if there is none

	mutex   sync.Mutex
	heights []protocol.Height // ascending, and none is 0
}

func loadSeams(dir disk.FS) (*seams, error) {
	names, err := dir.List()
	if err != nil {
		return nil, fmt.Errorf("looking for the archive's seams: %w", err)
	}
	s := &seams{dir: dir}
	for _, name := range names {
		number, isSeam := strings.CutPrefix(name, seamPrefix)
		if height, err := strconv.ParseUint(number, 10, 64); isSeam && err == nil {
			s.heights = append(s.heights, protocol.Height(height))
			s.highest.Store(max(s.highest.Load(), height))
		}
	}
	slices.Sort(s.heights)
	return s, nil
}

func seamName(height protocol.Height) string { return fmt.Sprint(seamPrefix, uint64(height)) }

// top returns the highest seam, or 0.
func (s *seams) top() protocol.Height { return protocol.Height(s.highest.Load()) }

// add takes effect, and is on the disk, when it returns.
func (s *seams) add(height protocol.Height) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.insert(height)
}

func (s *seams) insert(height protocol.Height) error {
	i, found := slices.BinarySearch(s.heights, height)
	if found || height == 0 { // block 0 follows from the genesis
		return nil
	}
	if s.dir != nil {
		file, err := s.dir.Create(seamName(height))
		if err == nil {
			err = file.Close()
		}
		if err == nil {
			err = s.dir.Sync()
		}
		if err != nil {
			return fmt.Errorf("noting a seam at block %d: %w", height, err)
		}
	}
	s.heights = slices.Insert(s.heights, i, height)
	s.highest.Store(uint64(s.heights[len(s.heights)-1]))
	return nil
}

// replace removes the seams from one height to another. If there were any, it leaves one at a third, which may be 0 for none.
func (s *seams) replace(from, to, with protocol.Height) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, height := range slices.Clone(s.heights) {
		if height < from || height > to || height == with {
			continue
		}
		if err := s.insert(with); err != nil {
			return err
		}
		if err := s.remove(height); err != nil {
			return err
		}
	}
	return nil
}

func (s *seams) remove(height protocol.Height) error {
	if s.dir != nil {
		err := s.dir.RemoveAll(seamName(height))
		if err == nil {
			err = s.dir.Sync()
		}
		if err != nil {
			return fmt.Errorf("removing the seam at block %d: %w", height, err)
		}
	}
	s.heights = slices.DeleteFunc(s.heights, func(other protocol.Height) bool { return other == height })
	var highest protocol.Height
	if len(s.heights) > 0 {
		highest = s.heights[len(s.heights)-1]
	}
	s.highest.Store(uint64(highest))
	return nil
}

// SkipTo comes before a snapshot replaces the fixed block. It fails if that shows this node's blocks to be of another chain.
func (h *History) SkipTo(own, group *protocol.Header) error {
	if group.Height <= own.Height && *group != *own { // a snapshot is of a later entry of the log than any applied
		return fmt.Errorf("%w: the group has fixed the blocks up to %d, which is %v, and this node those up to %d, which is %v",
			ErrDiverged, group.Height, group.Hash(), own.Height, own.Hash())
	}
	if _, err := h.compare(group.Height, group.Hash()); err != nil {
		return err
	}
	h.restoredAt.Store(uint64(group.Height))
	archived, err := h.Archive.Newest(group.Height)
	if err != nil {
		return err
	}
	newest := max(own.Height, archived) // after a start the archive is ahead of the machine
	if newest == group.Height {
		return nil
	}
	h.missing.Add(int64(group.Height - newest)) // at once, since the repairer may have other work first
	return h.seams.add(newest)
}

// link is told the hash of the group's block at a height, which has followed from those above it, from top down.
// It fails if this node has another. If it has none, a seam moves down to there, since it may have older ones.
func (h *History) link(top, height protocol.Height, group protocol.Hash) error {
	held, err := h.compare(height, group)
	if err == nil {
		err = h.compareResults()
	}
	if err != nil {
		return err
	}
	if held {
		return h.seams.replace(height, top, 0)
	}
	return h.seams.replace(height, top, height)
}

// linkSeams closes the seams that have no hole above them.
func (h *History) linkSeams(v *Fork) error {
	for seam := h.seams.top(); seam > 0 && seam < v.Fixed.Height; seam = h.seams.top() {
		child, err := v.Header(seam + 1)
		if err != nil {
			return nil
		}
		if err := h.link(seam, seam, child.Parent); err != nil || h.seams.top() == seam {
			return err
		}
	}
	return nil
}

// IsLinked reports whether the index and the receipts, which were made from this node's blocks, can be believed.
func (h *History) isLinked() bool { return h.seams.top() == 0 }
