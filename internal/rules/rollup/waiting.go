package rollup

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

// entriesPerRun is how many entries that are read share an allocation.
const entriesPerRun = 8 << 10

// waiting is the queue's unprocessed entries, in the runs in which they were handed
// over. There may be millions, so they are never copied: clones share the runs, and
// each run is freed once the last state has got past it.
type waiting struct {
	runs  [][]protocol.Entry // none is empty
	count int
}

func (q *waiting) push(run []protocol.Entry) {
	if len(run) > 0 {
		q.runs = append(q.runs, run)
		q.count += len(run)
	}
}

// popUpTo takes the oldest entry, or returns nil if there is none up to that height.
func (q *waiting) popUpTo(height protocol.Height) *protocol.Entry {
	if q.count == 0 || q.runs[0][0].Height > height {
		return nil
	}
	entry := &q.runs[0][0]
	q.runs[0] = q.runs[0][1:]
	if len(q.runs[0]) == 0 {
		q.runs[0] = nil
		q.runs = q.runs[1:]
	}
	q.count--
	return entry
}

// newestUpTo returns the height of the last entry that popUpTo would take.
func (q *waiting) newestUpTo(height protocol.Height) (newest protocol.Height, found bool) {
	above := func(entry protocol.Entry, height protocol.Height) int {
		if entry.Height > height {
			return 1
		}
		return -1
	}
	runs, _ := slices.BinarySearchFunc(q.runs, height, func(run []protocol.Entry, height protocol.Height) int {
		return above(run[0], height)
	})
	if runs == 0 {
		return 0, false
	}
	run := q.runs[runs-1]
	entries, _ := slices.BinarySearchFunc(run, height, above)
	return run[entries-1].Height, true
}

func (q *waiting) all(yield func(*protocol.Entry) bool) {
	for _, run := range q.runs {
		for i := range run {
			if !yield(&run[i]) {
				return
			}
		}
	}
}

func (q *waiting) clone() waiting { return waiting{runs: slices.Clone(q.runs), count: q.count} }

func (q *waiting) write(w *codec.Writer) {
	w.Len(q.count)
	scratch := make([]byte, 0, protocol.EntrySize)
	for entry := range q.all {
		w.Fixed(entry.Append(scratch))
	}
}

func readWaiting(r *codec.Reader) waiting {
	var q waiting
	for left := r.Uint(); left > 0 && r.OK(); left -= min(left, entriesPerRun) {
		encoded := make([]byte, int(min(left, entriesPerRun))*protocol.EntrySize)
		r.Fixed(encoded)
		run, err := protocol.DecodeEntries(encoded)
		r.Fail(err)
		q.push(run)
	}
	return q
}
