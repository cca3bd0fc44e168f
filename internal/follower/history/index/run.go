package index

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// A run is a file of pages, with its pairs in order. A pair is on the page that
// its name points to, its home, or if that is full, on the next that has room.
// The last page is never full.
const (
	// loadPercent is how full the pairs that call a page home make it, on average.
	loadPercent = 92
	// pagesPerAccess is how many pages a merge reads or writes together.
	pagesPerAccess = 64
)

var errClosing = errors.New("the index is being closed")

// label is all that there is to know of a run, and is its file's name. So runs
// need no list, and one takes the place of others by being renamed.
type label struct {
	first, flushes uint64 // which flushes it holds
	reach          uint64
	homes          uint64 // how many pages are a home
	extent
}

// extent bounds some pairs.
type extent struct {
	pairs        uint64
	nameBits     uint64 // those that are set in any name
	least, great uint64 // of the values
}

var noPairs = extent{least: math.MaxUint64}

func (e extent) with(other extent) extent {
	return extent{
		pairs:    e.pairs + other.pairs,
		nameBits: e.nameBits | other.nameBits,
		least:    min(e.least, other.least),
		great:    max(e.great, other.great),
	}
}

// homesNeeded goes round twice, since the width of a name depends on the number of pages.
func (e extent) homesNeeded() uint64 {
	homes := uint64(1)
	for range 2 {
		nameWidth := bits.Len64(math.MaxUint64 / homes >> bits.TrailingZeros64(e.nameBits))
		width := max(1, nameWidth+bits.Len64(e.great-e.least))
		homes = e.pairs/uint64(min(pageBits/width, maxPagePairs)*loadPercent/100) + 1
	}
	return homes
}

const labelFormat = "%d-%d-%d-%d-%d-%x-%d-%d.run"

func (l label) String() string {
	return fmt.Sprintf(labelFormat, l.first, l.flushes, l.reach, l.homes, l.pairs, l.nameBits, l.least, l.great)
}

// parseLabel returns the zero label for a file that is not a run.
func parseLabel(name string) (l label) {
	_, err := fmt.Sscanf(name, labelFormat, &l.first, &l.flushes, &l.reach, &l.homes, &l.pairs, &l.nameBits, &l.least, &l.great)
	if err != nil || l.String() != name {
		return label{}
	}
	return l
}

func (l *label) home(name uint64) uint64 {
	home, _ := bits.Mul64(name, l.homes)
	return home
}

var sparePages = sync.Pool{New: func() any { return new(page) }}

type run struct {
	label
	file    disk.File
	pages   uint64
	merging bool
}

func (r *run) isMerging() bool { return r.merging }

func (x *Index) openRun(l label) (*run, error) {
	file, err := x.dir.Open(l.String())
	if err != nil {
		return nil, fmt.Errorf("opening a run: %w", err)
	}
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening a run: %w", err), file.Close())
	}
	file.DisableReadahead()
	return &run{label: l, file: file, pages: uint64(size) / pageSize}, nil
}

// read fills pages, starting with the one of the given number.
func (r *run) read(pages []byte, number uint64) error {
	n, err := r.file.ReadAt(pages, int64(number)*pageSize)
	if n < len(pages) && disk.IsDamage(err) {
		return fmt.Errorf("%w: %v ends before page %d", ErrDamaged, r.label, number)
	} else if n < len(pages) {
		return fmt.Errorf("reading page %d of a run: %w", number, err)
	}
	for encoded := range slices.Chunk(pages, pageSize) {
		p := (*page)(encoded)
		cutShort := number == r.pages-1 && (p.full() || r.pages < r.homes)
		if !p.isSound(number) || cutShort {
			return fmt.Errorf("%w: page %d of %v", ErrDamaged, number, r.label)
		}
		number++
	}
	return nil
}

// seek reads the page where start is or would be. That is nearly always its
// home, but anyone can crowd a page, so the steps beyond it double and then halve.
func (r *run) seek(p *page, start Pair) (number uint64, err error) {
	passed := func(n uint64) bool {
		if err == nil {
			number = n
			err = r.read(p[:], n)
		}
		return err == nil && p.before(start)
	}
	low := r.home(start.Name)
	high := low
	for step := uint64(1); passed(high); step *= 2 {
		low = high + 1
		high = min(high+step, r.pages-1)
	}
	// The page is now among low..high.
	steps := sort.Search(int(high-low), func(i int) bool { return !passed(low + uint64(i)) })
	found := low + uint64(steps)
	if found != number {
		passed(found) // which leaves that page in p
	}
	return number, err
}

// find returns the pairs that lie in a range.
func (r *run) find(within Range) (source, error) {
	p := sparePages.Get().(*page)
	defer sparePages.Put(p)
	number, err := r.seek(p, within.From)
	if err != nil {
		return source{}, err
	}
	pairs, goesOn := r.take(p, number, within)
	if !goesOn {
		return source{pairs: pairs}, nil
	}
	return source{pairs, r.findAfter(number, within)}, nil
}

// take returns a page's pairs that lie in a range, and whether the next page may have more.
func (r *run) take(p *page, number uint64, within Range) ([]Pair, bool) {
	pairs, open := p.appendWithin(nil, within)
	return pairs, open && (p.full() || number < r.home(within.LastName))
}

func (r *run) findAfter(number uint64, within Range) func() ([]Pair, error) {
	p := new(page)
	goesOn := true
	return func() (pairs []Pair, err error) {
		for goesOn && len(pairs) == 0 {
			number++
			if err := r.read(p[:], number); err != nil {
				return nil, err
			}
			pairs, goesOn = r.take(p, number, within)
		}
		return pairs, nil
	}
}

// all returns every pair.
func (r *run) all() source {
	var next uint64
	var unread []byte
	var pairs []Pair
	buffer := make([]byte, pagesPerAccess*pageSize)
	end := max(r.pages, 1) // an empty file is damaged
	return source{more: func() ([]Pair, error) {
		for pairs = pairs[:0]; len(pairs) == 0 && next < end; next++ {
			if len(unread) == 0 {
				unread = buffer[:min(pagesPerAccess, end-next)*pageSize]
				if err := r.read(unread, next); err != nil {
					return nil, err
				}
			}
			p := (*page)(unread)
			unread = unread[pageSize:]
			for i := range p.count() {
				pairs = append(pairs, p.pair(i))
			}
		}
		return pairs, nil
	}}
}

// writeRun writes the sources' pairs.
func (x *Index) writeRun(l label, sources []source, speed disk.Speed) (*run, error) {
	l.homes = l.homesNeeded()
	throttle := disk.Throttle{Speed: speed, Unthrottle: x.closing, WritebackOnly: true, Cached: true}
	err := disk.Replace(x.dir, l.String(), throttle, func(file io.Writer) error {
		out := bufio.NewWriterSize(untilClosed{out: file, closing: x.closing}, int(min(l.homes, pagesPerAccess))*pageSize)
		return errors.Join(writePages(out, &l, merged(sources)), out.Flush())
	})
	if err != nil {
		return nil, fmt.Errorf("writing run %v: %w", l, err)
	}
	return x.openRun(l)
}

func writePages(out io.Writer, l *label, pairs source) (err error) {
	p := new(page)
	d := draft{unused: bits.TrailingZeros64(l.nameBits)}
	number := uint64(0)
	turn := func(full bool) {
		d.moveTo(p, number, full)
		_, err = out.Write(p[:])
		number++
	}
	failure := pairs.each(func(pair Pair) bool {
		for home := l.home(pair.Name); number < home && err == nil; {
			turn(false)
		}
		for err == nil && !d.add(pair) {
			turn(true)
		}
		return err == nil
	})
	for end := max(number+1, l.homes); number < end && err == nil && failure == nil; {
		turn(false)
	}
	return errors.Join(failure, err)
}

// untilClosed makes a flush or a merge give up when the index is closed.
type untilClosed struct {
	out     io.Writer
	closing <-chan struct{}
}

func (w untilClosed) Write(pages []byte) (int, error) {
	select {
	case <-w.closing:
		return 0, errClosing
	default:
		return w.out.Write(pages)
	}
}
