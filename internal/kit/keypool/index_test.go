package keypool

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
)

func TestKeysAreFoundEvenIfCopiesOfOneFillTheirPart(t *testing.T) {
	pages := []*Page{new(Page), new(Page)}
	for n := range 2 * PageSize {
		pages[n/PageSize][n%PageSize][0] = byte(n)
		pages[n/PageSize][n%PageSize][1] = byte(n >> 8)
	}
	var pool Pool
	list := pool.Add(nil, pages[:1], parallel.Serial)
	copied := pool.index.probe(pool.index.shape(), hashOf(&pages[0][0]))
	for range partSize - 2*PageSize + 3 {
		pool.index.put(&copied, 0)
	}
	list = pool.Add(list, pages[1:], parallel.Serial)
	for n := 2*PageSize - 8; n < 2*PageSize; n++ {
		if place := pool.Find(&pages[1][n%PageSize], list); int(place.Position) != n+1 {
			t.Errorf("key %d is at %+v", n, place)
		}
	}
	if spills := len(pool.index.spills()); spills != 3 {
		t.Errorf("%d keys have spilled, and the test is of 3", spills)
	}
}
