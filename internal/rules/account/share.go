package account

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/mailbox"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/protocol"
)

// flatPages are never packed: a flat page is quicker, and a few million accounts take little room even twice. Only tests change it.
var flatPages = 5 << 10

const (
	// A page may be packed again once it has packAfter rows unpacked. Fewer would cost each fare more, and more would cost memory.
	packAfter = 48
	// It then waits for its turn, which comes once in so many calls. So no call copies much, whatever the load has been.
	packTurns = 32
	// It waits for nothing once it has packAtOnce, for two tables' unpacked rows then take as much room as another copy would.
	packAtOnce = 256
	// pagesPerJob makes a job long enough to be worth handing to another core.
	pagesPerJob = 32
)

// repacking tells the clones of a table that it has packed a page.
type repacking struct {
	page    int
	rows    *packedRows
	parent  *byte      // the id of the rows that it had before, if it had any
	differs accountSet // no other account's row differs from theirs
}

// Pack changes no account. It packs the pages that have filled, or have many rows unpacked, and offers them to clones that Follow.
// A table on which neither is ever called is only larger.
//
// The old rows stay in memory while a clone has them. So it holds back while one is being written, or is slow to follow.
func (t *Table) Pack(run parallel.Runner) {
	if len(t.pages) <= flatPages {
		return
	}
	holdBack := t.repacked != nil && t.repacked.IsBusy(len(t.pages)/packTurns)
	if !holdBack {
		t.turn = (t.turn + 1) % packTurns
	}
	var due []int
	for n, flags := range t.flags {
		if flags&packNow != 0 || flags&packDue != 0 && n%packTurns == t.turn && !holdBack {
			due = append(due, n)
		}
	}
	run.Chunks(len(due), pagesPerJob, func(from, to int) {
		var room []byte
		for _, n := range due[from:to] {
			p := t.own(n)
			news := &repacking{page: n, parent: p.packed.id, differs: p.unpacked}
			news.rows = p.pack(&room)
			t.flags[n] &^= packDue | packNow
			if t.repacked != nil {
				t.repacked.Put(n, news)
			}
		}
	})
}

// Unpack changes no account. It unpacks now, on many cores, the rows of the senders of some operations that one core is about to run.
// They count as written.
func (t *Table) Unpack(lists [][]protocol.Op, run parallel.Runner) {
	const shards = 8
	if len(t.pages) <= flatPages {
		return
	}
	run(shards, func(shard int) {
		var senders []int
		for _, ops := range lists {
			for i := range ops {
				if from := ops[i].From; int(from/PageSize%shards) == shard && t.Has(from) {
					senders = append(senders, int(from))
				}
			}
		}
		for some := range slices.Chunk(senders, WarmAtOnce) {
			t.warmRows(some, true)
			for _, i := range some {
				t.writable(protocol.AccountIndex(i))
			}
		}
	})
}

// Writing is called before a table is written out, and done afterwards. Like those, it only reads.
func (t *Table) Writing() (done func()) {
	if t.repacked == nil {
		return func() {}
	}
	return t.repacked.Pause()
}

// Writer is Writing for a goroutine that has only some frozen pages.
func (t *Table) Writer() (writing func() (done func())) {
	return (&Table{repacked: t.sharedBox()}).Writing
}

func (t *Table) sharedBox() *mailbox.Box[repacking] {
	if t.repacked == nil {
		t.repacked = new(mailbox.Box[repacking])
	}
	return t.repacked
}

// Follow changes no account. It takes over at most so many pages that a clone has packed, and keeps unpacked only the rows
// in which it differs from them. So a table that runs a little ahead of another takes little room of its own.
// It compares every row that it drops, so it is right whatever the clone holds. Each page goes to one follower.
func (t *Table) Follow(most int, run parallel.Runner) {
	if t.repacked == nil {
		return
	}
	all := t.repacked.Take(most)
	if len(all) == 0 {
		return
	}
	run.Chunks(len(all), pagesPerJob, func(from, to int) {
		for _, news := range all[from:to] {
			if n := news.page; n < len(t.pages) && t.pages[n].isFull() && t.pages[n].packed.id != news.rows.id {
				t.own(n).follow(news)
			}
		}
	})
}

func (p *page) follow(news *repacking) {
	old := *p
	suspects := news.differs
	for w := range suspects {
		suspects[w] |= old.unpacked[w]
		if old.isFlat() || old.packed.id != news.parent {
			suspects[w] = ^uint64(0)
		}
	}
	for n := range suspects.all {
		news.rows.prefetch(n)
	}
	p.setPacked(news.rows, len(old.slots))
	p.shelf.records = make([]byte, 0, min(len(old.shelf.records), len(old.slots)*maxRecord))
	for n := range suspects.all {
		var ours, theirs row
		old.load(&ours, n)
		news.rows.load(&theirs, n)
		if !ours.equal(&theirs) {
			p.hide(n, theirs.balance, &ours)
		}
	}
}
