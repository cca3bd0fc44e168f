package account

import (
	"maps"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// pagesPerRound are read while as many before them are unpacked.
const pagesPerRound = 128

// WritePacked writes every account much as it lies in memory, which is smaller and quicker than Write.
// ReadPackedTable does not look inside the windows, so this is only for a node's own files and its Raft group.
func (t *Table) WritePacked(w *codec.Writer) {
	w.Len(t.length)
	var packed []byte
	for _, p := range t.pages {
		packed = p.appendRows(packed[:0], nil)
		w.Bytes(packed)
		p.plain.write(w)
		p.wideOrders.write(w)
	}
}

func (l *gapLists) write(w *codec.Writer) {
	w.Len(len(l.gaps))
	for _, i := range slices.Sorted(maps.Keys(l.gaps)) {
		w.Uint(uint64(i))
		writeGaps(w, l.gaps[i])
	}
}

// ReadPackedTable reads what WritePacked wrote. No account counts as changed.
func ReadPackedTable(r *codec.Reader, run parallel.Runner) Table {
	var t Table
	var total protocol.Amount
	var due []readPage
	for left := r.Uint(); (left > 0 || len(due) > 0) && r.OK(); {
		var next []readPage
		run(1+len(due), func(job int) {
			if job > 0 {
				p := &due[job-1]
				p.total, p.err = p.readRows(p.data, p.size, !isPackable(len(t.pages)+job-1, p.size))
				return
			}
			for ; left > 0 && len(next) < pagesPerRound && r.OK(); left -= min(left, PageSize) {
				p := readPage{page: new(page), size: int(min(left, PageSize)), data: r.Bytes()}
				p.plain.read(r)
				p.wideOrders.read(r)
				next = append(next, p)
			}
		})
		for _, p := range due {
			sum, fits := total.Plus(p.total)
			if !fits {
				r.Fail(errBadPage)
			}
			r.Fail(p.err)
			total = sum
			if r.OK() {
				t.addPage(p.page, p.size)
			}
		}
		due = next
	}
	return t
}

// readPage is a page whose rows any core can check and take in.
type readPage struct {
	*page
	size  int
	data  []byte
	total protocol.Amount // of its balances
	err   error
}

func (l *gapLists) read(r *codec.Reader) {
	for range r.Each {
		i := protocol.AccountIndex(r.Uint())
		l.set(i, readGaps(r, nil))
	}
}
