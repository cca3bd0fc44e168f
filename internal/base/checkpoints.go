package base

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
)

const (
	// maxCheckpoints is the fewest with which an old copy can drain while a newer is on offer.
	maxCheckpoints = 2
	// A reader whose copy is in the way of a newer one must take this many bytes
	// a second on average, after a first stallTimeout.
	minDownloadRate = 128 << 10
)

// checkpoints lends out copies of the rollup's state. Each comes to take as much memory
// as the state itself, so there are at most maxCheckpoints, and further callers share the
// newest. Nobody joins the older one, so it is free once its readers are through. A reader
// that keeps minDownloadRate is never cut off, however long its download.
type checkpoints struct {
	mutex sync.Mutex
	loans []*loan // oldest first
}

type loan struct {
	settlement.Checkpoint
	readers  int
	inTheWay atomic.Bool // a caller had to share a copy for lack of this one's room
}

// borrow returns a loan, which must be given back. It calls take for a new copy.
func (c *checkpoints) borrow(take func() (settlement.Checkpoint, error)) (*loan, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.loans) == maxCheckpoints {
		c.loans[0].inTheWay.Store(true)
	} else {
		checkpoint, err := take()
		if err != nil {
			return nil, err
		}
		if len(c.loans) == 0 || c.loans[len(c.loans)-1].Height != checkpoint.Height {
			c.loans = append(c.loans, &loan{Checkpoint: checkpoint})
		}
	}
	newest := c.loans[len(c.loans)-1]
	newest.readers++
	return newest, nil
}

func (c *checkpoints) giveBack(l *loan) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l.readers--
	c.loans = slices.DeleteFunc(c.loans, func(l *loan) bool { return l.readers == 0 })
}

// recalls reports whether a reader must give up, having taken so many bytes in so long.
func (l *loan) recalls(bytes int, elapsed time.Duration) bool {
	return l.inTheWay.Load() && elapsed > stallTimeout+time.Duration(bytes/minDownloadRate)*time.Second
}
