package ledger

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/settlement"
)

// loanTime is how long a checkpoint's readers may keep a newer one from being taken.
const loanTime = 5 * time.Minute

// checkpoints lends out copies of the rollup's state. Each comes to take as much memory
// as the state itself, so there are at most maxCheckpoints, and further callers share the
// newest. Refusing them would let a few who never read keep every exit from starting (P5).
type checkpoints struct {
	mutex sync.Mutex
	loans []*loan // oldest first
}

type loan struct {
	settlement.Checkpoint
	since    time.Time
	readers  int
	recalled atomic.Bool
}

// borrow returns a loan, which must be given back. It calls take for a new copy.
func (c *checkpoints) borrow(now time.Time, take func() (settlement.Checkpoint, error)) (*loan, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.loans) == maxCheckpoints && now.Sub(c.loans[0].since) > loanTime {
		c.loans[0].recalled.Store(true)
		c.loans = slices.Delete(c.loans, 0, 1)
	}
	if len(c.loans) < maxCheckpoints {
		checkpoint, err := take()
		if err != nil {
			return nil, err
		}
		c.loans = append(c.loans, &loan{Checkpoint: checkpoint, since: now})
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
