// Package index is a set of pairs of numbers on disk, for a history that gains
// hundreds of thousands of them a second and reads few of them again.
//
// A general store would put each pair into an ordered table as it comes, and
// that alone costs more than executing the payment. This one knows more: pairs
// come a block at a time, none is ever changed or deleted, and their names are
// hashes. So a block's pairs are sorted once, written out with those of the next
// few blocks as a run, and four runs are merged into one. A name says which page
// of a run it is on, so a search reads one page of each, and the memory in use
// does not grow with the set.
//
// It is a log-structured merge tree with size-tiered compaction. journal/decisions/087 sets it beside Pebble.
package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// ErrDamaged means that a run does not hold what was written.
var ErrDamaged = errors.New("the index is damaged")

const (
	// flushAfter is how many pairs gather in memory before they are written.
	flushAfter = 256 << 10
	// maxFresh is how many may gather while the disk is busy, before Add waits.
	maxFresh = 8 * flushAfter
	// fanout runs are merged at a time. A pair is written once for each power of
	// it, and a search reads up to one page fewer than it for each.
	fanout = 4
	// maxRuns is how many runs there may be before Add waits for a merge. Each is an
	// open file and a read in every search. Merged, a million flushes leave at most 30.
	maxRuns = 96
)

// Pair is a value under a name. Names should be spread evenly: those that are
// not make searches a few pages longer. Low bits that are zero in every name take no room.
type Pair struct{ Name, Value uint64 }

func (p Pair) less(q Pair) bool { return p.Name < q.Name || p.Name == q.Name && p.Value < q.Value }

// Range is the pairs from one on, whose names are at most LastName.
type Range struct {
	From     Pair
	LastName uint64
}

// Named returns the range of the values under one name, from the given one on.
func Named(name, from uint64) Range { return Range{Pair{name, from}, name} }

// Index is the set. One goroutine calls Add and Close, and any may call the rest.
type Index struct {
	dir disk.FS

	closing  chan struct{}
	workers  sync.WaitGroup
	flushing sync.Mutex

	mu        sync.RWMutex
	merged    *sync.Cond // on mu; signalled when a merge has ended
	runs      []*run     // oldest first
	immutable memory     // being flushed
	fresh     memory
	reach     uint64
	failure   error // of a flush or a merge
}

// Open opens the index in a subdirectory of parent. It keeps the runs that follow from
// the first without a gap, and deletes every other file.
func Open(parent disk.FS, name string) (*Index, error) {
	dir, err := parent.Sub(name)
	if err != nil {
		return nil, fmt.Errorf("opening the index: %w", err)
	}
	names, err := dir.List()
	if err != nil {
		return nil, fmt.Errorf("opening the index: %w", err)
	}
	// A crash can leave a merged run beside its parts, so the widest goes first.
	slices.SortFunc(names, func(a, b string) int {
		x := parseLabel(a)
		y := parseLabel(b)
		return cmp.Or(cmp.Compare(x.first, y.first), cmp.Compare(y.flushes, x.flushes))
	})
	x := &Index{dir: dir, closing: make(chan struct{})}
	x.merged = sync.NewCond(&x.mu)
	for _, name := range names {
		var r *run
		if l := parseLabel(name); l.flushes == 0 || l.first != x.nextFlush() {
			err = dir.RemoveAll(name)
		} else if r, err = x.openRun(l); err == nil {
			x.runs = append(x.runs, r)
			x.reach = l.reach
		}
		if err != nil {
			return nil, errors.Join(err, x.Close())
		}
	}
	if err := dir.Sync(); err != nil {
		return nil, errors.Join(err, x.Close())
	}
	return x, nil
}

func (x *Index) nextFlush() uint64 {
	if len(x.runs) == 0 {
		return 0
	}
	last := x.runs[len(x.runs)-1]
	return last.first + last.flushes
}

// Reach returns the number that came with the last pairs that the index has, or 0.
func (x *Index) Reach() uint64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.reach
}

// Add adds a copy of some pairs, and the caller's note of how far they reach. A
// crash loses the latest calls, whole.
func (x *Index) Add(pairs []Pair, reach uint64) error {
	pairs = sorted(pairs)
	x.mu.Lock()
	for len(x.runs) >= maxRuns && x.failure == nil && slices.ContainsFunc(x.runs, (*run).isMerging) {
		x.merged.Wait()
	}
	x.fresh.add(pairs)
	x.reach = reach
	size := x.fresh.size()
	failure := x.failure
	x.mu.Unlock()
	switch {
	case failure != nil:
		return failure
	case size >= maxFresh:
		return x.Flush()
	case size >= flushAfter && x.flushing.TryLock():
		x.workers.Go(func() { _ = x.flush() }) // the next call reports a failure
	}
	return nil
}

// Flush makes all that has been added survive a power cut.
func (x *Index) Flush() error {
	x.flushing.Lock()
	return x.flush()
}

// flush writes the fresh pairs as a run, and unlocks x.flushing.
func (x *Index) flush() error {
	defer x.flushing.Unlock()
	x.mu.Lock()
	if failure := x.failure; failure != nil || len(x.fresh) == 0 {
		x.mu.Unlock()
		return failure
	}
	x.immutable = x.fresh
	x.fresh = nil
	l := label{first: x.nextFlush(), flushes: 1, reach: x.reach}
	x.mu.Unlock()

	l.extent = x.immutable.extent()
	r, err := x.writeRun(l, x.immutable.all(), disk.FullSpeed) // it is small, and blocks may be waiting
	x.mu.Lock()
	defer x.mu.Unlock()
	if err != nil {
		x.failure = err
		return err
	}
	x.runs = append(x.runs, r)
	x.immutable = nil
	x.startMerges()
	return nil
}

// startMerges gives each merge a goroutine of its own, since a large one takes
// so long that many small ones fall due meanwhile.
func (x *Index) startMerges() {
	for i := 0; i+fanout <= len(x.runs); i++ {
		parts := x.runs[i : i+fanout]
		width := x.runs[i].flushes
		unfit := func(r *run) bool { return r.merging || r.flushes != width }
		if parts[0].first%(fanout*width) != 0 || slices.ContainsFunc(parts, unfit) {
			continue
		}
		parts = slices.Clone(parts)
		for _, part := range parts {
			part.merging = true
		}
		x.workers.Go(func() { _ = x.merge(parts) }) // the next Add reports a failure
	}
}

func (x *Index) merge(parts []*run) error {
	l := label{first: parts[0].first, extent: noPairs}
	var sources []source
	for _, part := range parts {
		l.flushes = l.flushes + part.flushes
		l.extent = l.with(part.extent)
		l.reach = part.reach
		sources = append(sources, part.all())
	}
	return x.replace(parts, l, sources)
}

// replace writes a run in place of some that follow each other.
func (x *Index) replace(parts []*run, l label, sources []source) (err error) {
	defer func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.failure = cmp.Or(x.failure, err)
		x.merged.Broadcast()
	}()
	whole, err := x.writeRun(l, sources, disk.QuarterSpeed)
	if err != nil {
		return err
	}
	x.mu.Lock()
	at := slices.Index(x.runs, parts[0])
	x.runs = slices.Replace(x.runs, at, at+len(parts), whole)
	x.startMerges()
	x.mu.Unlock()
	for _, part := range parts {
		err = errors.Join(err, part.file.Close(), x.dir.Remove(part.label.String()))
	}
	return err
}

// Forget empties the runs whose values are all below the given one.
func (x *Index) Forget(below uint64) error {
	for {
		x.mu.Lock()
		at := slices.IndexFunc(x.runs, func(r *run) bool { return r.pairs > 0 && r.great < below && !r.merging })
		if at < 0 {
			x.mu.Unlock()
			return nil
		}
		old := x.runs[at]
		old.merging = true
		x.mu.Unlock()
		if err := x.replace([]*run{old}, label{first: old.first, flushes: old.flushes, reach: old.reach, extent: noPairs}, nil); err != nil {
			return err
		}
	}
}

// Each visits the pairs in a range, in order, for as long as visit returns true. It must not call the index.
func (x *Index) Each(within Range, visit func(Pair) bool) error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	sources := x.immutable.find(x.fresh.find(nil, within), within)
	for _, r := range x.runs {
		if r.great < within.From.Value && within.From.Name == within.LastName {
			continue
		}
		found, err := r.find(within)
		if err != nil {
			return err
		}
		if len(found.pairs) > 0 || found.more != nil {
			sources = append(sources, found)
		}
	}
	return merged(sources).each(visit)
}

// Sample visits the first pair in a range from each part of the index that has one, for as long as visit returns true.
// It begins with a run whose values span the likely one, if there is such a run, and then takes the newest part first.
// Unlike Each, it reads no run before it has to. It must not call the index.
func (x *Index) Sample(within Range, likely uint64, visit func(Pair) bool) error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	first := slices.IndexFunc(x.runs, func(r *run) bool { return r.least <= likely && likely <= r.great })
	if first >= 0 {
		if more, err := x.runs[first].sample(within, visit); !more {
			return err
		}
	}
	for _, found := range x.immutable.find(x.fresh.find(nil, within), within) {
		if !visit(found.pairs[0]) {
			return nil
		}
	}
	for i, r := range slices.Backward(x.runs) {
		if i == first {
			continue
		}
		if more, err := r.sample(within, visit); !more {
			return err
		}
	}
	return nil
}

func (r *run) sample(within Range, visit func(Pair) bool) (more bool, err error) {
	found, err := r.find(within)
	if err == nil {
		err = found.fill()
	}
	return err == nil && (len(found.pairs) == 0 || visit(found.pairs[0])), err
}

// Close abandons any merges, and closes the files. It flushes nothing.
func (x *Index) Close() (err error) {
	close(x.closing)
	x.workers.Wait()
	for _, r := range x.runs {
		err = errors.Join(err, r.file.Close())
	}
	return err
}
