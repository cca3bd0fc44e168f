package keypool

import (
	"encoding/binary"
	"flag"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
)

var benchPages = flag.Int("pages", 4096, "how many BenchmarkAddAll adds")

func numberedKey(page *Page, number, i int) {
	binary.BigEndian.PutUint64(page[i][1:], uint64(number*PageSize+i))
}

// numbered yields the pages from one up to another, a few at a time and in the same memory.
func numbered(from, to int) func(func([]*Page) bool) {
	return func(yield func([]*Page) bool) {
		room := make([]Page, 32)
		for first := from; first < to; first += len(room) {
			var pages []*Page
			for n := range min(len(room), to-first) {
				for i := range PageSize {
					numberedKey(&room[n], first+n, i)
				}
				pages = append(pages, &room[n])
			}
			yield(pages)
		}
	}
}

// The second lot leaves the index in the middle of a round of splits, where parts have tags of two sizes.
func TestKeysThatAreIndexedTogetherAreFoundAndShared(t *testing.T) {
	const few, all = 5, 5 + leastSorted + 135
	var pool Pool
	list := pool.AddAll(nil, numbered(0, few), parallel.Serial)
	list = pool.AddAll(list, numbered(few, all), parallel.Workers(3))
	if parts := pool.index.shape().parts(); parts&(parts-1) == 0 {
		t.Fatalf("all %d parts have been split alike", parts)
	}
	var page Page
	for number := range all + 1 {
		for i := range PageSize {
			numberedKey(&page, number, i)
			want := uint32(number*PageSize + i + 1)
			if number == all {
				want = 0
			}
			if place := pool.Find(&page[i], list); place.Position != want {
				t.Fatalf("key %d of page %d is at %+v", i, number, place)
			}
		}
	}
	if again := pool.AddAll(nil, numbered(0, all), parallel.Serial); again[all-1] != list[all-1] || len(pool.pageNumbers()) != all {
		t.Errorf("after the same keys again it has %d pages", len(pool.pageNumbers()))
	}
}

// A pool's memory is never given back, so run this with -benchtime 1x.
func BenchmarkAddAll(b *testing.B) {
	for b.Loop() {
		new(Pool).AddAll(nil, numbered(0, *benchPages), parallel.EveryCore())
	}
}
