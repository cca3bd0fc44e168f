package index

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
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
	pageSize     = 2048
	pairSize     = 16
	pageCapacity = pageSize/pairSize - 1 // the last place holds a count and a checksum
	// pageLoad is how many pairs call a page home, on average. At this load about
	// one in a hundred is on a later one.
	pageLoad = 112
	// pagesPerAccess is how many pages a merge reads or writes together.
	pagesPerAccess = 128
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errClosing = errors.New("the index is being closed")
)

// label is all that there is to know of a run, and is its file's name. So runs
// need no list, and one takes the place of others by being renamed.
type label struct {
	first, flushes uint64 // which flushes it holds
	pairs          uint64 // at most
	reach          uint64
}

const labelFormat = "%d-%d-%d-%d.run"

func (l label) String() string { return fmt.Sprintf(labelFormat, l.first, l.flushes, l.pairs, l.reach) }

// parseLabel returns the zero label for a file that is not a run.
func parseLabel(name string) (l label) {
	if _, err := fmt.Sscanf(name, labelFormat, &l.first, &l.flushes, &l.pairs, &l.reach); err != nil || l.String() != name {
		return label{}
	}
	return l
}

func (l label) homes() uint64 { return l.pairs/pageLoad + 1 }

func (l label) home(name uint64) uint64 {
	home, _ := bits.Mul64(name, l.homes())
	return home
}

type page [pageSize]byte

var sparePages = sync.Pool{New: func() any { return new(page) }}

const countAt, sumAt = pageSize - 8, pageSize - 4

func (p *page) count() int { return int(binary.LittleEndian.Uint32(p[countAt:])) }
func (p *page) full() bool { return p.count() == pageCapacity }

func (p *page) pair(i int) Pair {
	return Pair{binary.LittleEndian.Uint64(p[i*pairSize:]), binary.LittleEndian.Uint64(p[i*pairSize+8:])}
}

func (p *page) add(pair Pair) {
	i := p.count()
	binary.LittleEndian.PutUint64(p[i*pairSize:], pair.Name)
	binary.LittleEndian.PutUint64(p[i*pairSize+8:], pair.Value)
	binary.LittleEndian.PutUint32(p[countAt:], uint32(i+1))
}

// sum depends on the page's number too, so that one in the wrong place is caught.
func (p *page) sum(number uint64) uint32 { return crc32.Update(uint32(number), castagnoli, p[:sumAt]) }

// before reports whether start's place is on a later page.
func (p *page) before(start Pair) bool { return p.full() && p.pair(pageCapacity-1).less(start) }

// appendNamed appends the pairs with start's name from start on, and reports
// whether there may be more of them on the next page.
func (p *page) appendNamed(pairs []Pair, start Pair) ([]Pair, bool) {
	i := sort.Search(p.count(), func(i int) bool { return !p.pair(i).less(start) })
	for ; i < p.count() && p.pair(i).Name == start.Name; i++ {
		pairs = append(pairs, p.pair(i))
	}
	return pairs, i == pageCapacity
}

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
	if n, err := r.file.ReadAt(pages, int64(number)*pageSize); n < len(pages) {
		return fmt.Errorf("%w: reading page %d of %v: %v", ErrDamaged, number, r.label, err)
	}
	for encoded := range slices.Chunk(pages, pageSize) {
		p := (*page)(encoded)
		cutShort := number == r.pages-1 && (p.full() || r.pages < r.homes())
		if binary.LittleEndian.Uint32(p[sumAt:]) != p.sum(number) || p.count() > pageCapacity || cutShort {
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

// find returns the pairs with start's name, from start on.
func (r *run) find(start Pair) (source, error) {
	p := sparePages.Get().(*page)
	defer sparePages.Put(p)
	number, err := r.seek(p, start)
	if err != nil {
		return source{}, err
	}
	pairs, goesOn := p.appendNamed(nil, start)
	if !goesOn {
		return source{pairs: pairs}, nil
	}
	return source{pairs, r.namedAfter(number, start)}, nil
}

func (r *run) namedAfter(number uint64, start Pair) func() ([]Pair, error) {
	p := new(page)
	goesOn := true
	return func() (pairs []Pair, err error) {
		if goesOn {
			number++
			if err = r.read(p[:], number); err == nil {
				pairs, goesOn = p.appendNamed(nil, start)
			}
		}
		return pairs, err
	}
}

// all returns every pair.
func (r *run) all() source {
	var next uint64
	var pairs []Pair
	buffer := make([]byte, pagesPerAccess*pageSize)
	return source{more: func() ([]Pair, error) {
		for pairs = pairs[:0]; len(pairs) == 0 && next < max(r.pages, 1); next += pagesPerAccess {
			pages := buffer[:min(pagesPerAccess, max(r.pages, 1)-next)*pageSize]
			if err := r.read(pages, next); err != nil {
				return nil, err
			}
			for ; len(pages) > 0; pages = pages[pageSize:] {
				p := (*page)(pages)
				for i := range p.count() {
					pairs = append(pairs, p.pair(i))
				}
			}
		}
		return pairs, nil
	}}
}

// writeRun writes the sources' pairs, at a pace that leaves the disk to others.
func (x *Index) writeRun(l label, sources []source) (*run, error) {
	throttle := disk.Throttle{Speed: disk.QuarterSpeed, Unthrottle: x.closing, WritebackOnly: true}
	err := disk.Replace(x.dir, l.String(), throttle, func(file io.Writer) error {
		out := bufio.NewWriterSize(untilClosed{out: file, closing: x.closing}, pagesPerAccess*pageSize)
		return errors.Join(writePages(out, l, sources), out.Flush())
	})
	if err != nil {
		return nil, fmt.Errorf("writing run %v: %w", l, err)
	}
	return x.openRun(l)
}

func writePages(out io.Writer, l label, sources []source) (err error) {
	p := new(page)
	number := uint64(0)
	turn := func() {
		binary.LittleEndian.PutUint32(p[sumAt:], p.sum(number))
		_, err = out.Write(p[:])
		*p = page{}
		number++
	}
	failure := interleave(sources, func(pair Pair) bool {
		for home := l.home(pair.Name); number < home && err == nil; {
			turn()
		}
		p.add(pair)
		if p.full() && err == nil {
			turn()
		}
		return err == nil
	})
	for end := max(number+1, l.homes()); number < end && err == nil && failure == nil; {
		turn()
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
