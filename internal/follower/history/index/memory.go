package index

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
)

// memory is the pairs that are not on disk yet: sorted lists, each more than
// twice as long as the next, so that there are few however small the blocks.
type memory [][]Pair

func (m *memory) add(pairs []Pair) {
	lists := append(*m, pairs)
	for n := len(lists); n > 1 && len(lists[n-2]) <= 2*len(lists[n-1]); n-- {
		merged := make([]Pair, 0, len(lists[n-2])+len(lists[n-1]))
		_ = interleave(lists[n-2:].all(), func(p Pair) bool { // only a disk can fail
			merged = append(merged, p)
			return true
		})
		lists = slices.Replace(lists, n-2, n, merged)
	}
	*m = lists
}

func (m memory) size() (size int) {
	for _, list := range m {
		size += len(list)
	}
	return size
}

func (m memory) all() (sources []source) {
	for _, list := range m {
		sources = append(sources, source{pairs: list})
	}
	return sources
}

// find appends a source for each list that has start's name, from start on.
func (m memory) find(sources []source, start Pair) []source {
	for _, list := range m {
		list = list[sort.Search(len(list), func(i int) bool { return !list[i].less(start) }):]
		if len(list) > 0 && list[0].Name == start.Name {
			sources = append(sources, source{pairs: list[:sort.Search(len(list), func(i int) bool { return list[i].Name != start.Name })]})
		}
	}
	return sources
}

// sorted returns a sorted copy. Dealing the pairs out by the top of their names
// leaves only one or two in each pile, which is several times faster than comparing.
func sorted(pairs []Pair) []Pair {
	width := bits.Len(uint(len(pairs) / 2))
	shift := 64 - width
	ends := make([]uint32, 1<<width+1)
	for _, p := range pairs {
		ends[p.Name>>shift+1]++
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	dealt := make([]Pair, len(pairs))
	for _, p := range pairs {
		dealt[ends[p.Name>>shift]] = p
		ends[p.Name>>shift]++
	}
	var start uint32
	for _, end := range ends {
		if end > start+1 {
			slices.SortFunc(dealt[start:end], func(a, b Pair) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Value, b.Value)) })
		}
		start = end
	}
	return dealt
}

// source is pairs in order: some in hand, and perhaps a way to get more.
type source struct {
	pairs []Pair
	more  func() ([]Pair, error) // returns none at the end
}

// interleave visits the pairs of all sources in order, each once however many
// hold it, for as long as visit returns true. It uses the sources up.
func interleave(sources []source, visit func(Pair) bool) error {
	var last Pair
	for first := true; ; first = false {
		var least *source
		for i := range sources {
			s := &sources[i]
			if len(s.pairs) == 0 && s.more != nil {
				var err error
				s.pairs, err = s.more()
				if err != nil {
					return err
				} else if len(s.pairs) == 0 {
					s.more = nil
				}
			}
			if len(s.pairs) > 0 && (least == nil || s.pairs[0].less(least.pairs[0])) {
				least = s
			}
		}
		if least == nil {
			return nil
		}
		next := least.pairs[0]
		least.pairs = least.pairs[1:]
		if (first || next != last) && !visit(next) {
			return nil
		}
		last = next
	}
}
