package overview

import (
	"sort"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Tally adds up the queue entries of one block.
type Tally struct {
	Height    protocol.Height
	Deposits  uint64
	Forced    uint64 // payments, burns and exits
	Exits     uint64
	Deposited protocol.Amount
}

// Queue stands for millions of queue entries with one Tally for each block that
// has any, oldest first. A copy is not disturbed by entries of later blocks.
type Queue []Tally

// Add counts the next entry.
func (q *Queue) Add(entry *protocol.Entry) {
	if len(*q) == 0 || (*q)[len(*q)-1].Height != entry.Height {
		*q = append(*q, Tally{Height: entry.Height})
	}
	tally := &(*q)[len(*q)-1]
	switch entry.Request.Kind {
	case protocol.KindDeposit:
		tally.Deposits++
		tally.Deposited += entry.Request.Amount
	case protocol.KindExit:
		tally.Exits++
		tally.Forced++
	default:
		tally.Forced++
	}
}

// UpTo returns the part that an advance to clock processes. Adding to it leaves q alone.
func (q Queue) UpTo(clock protocol.Height) Queue {
	end := sort.Search(len(q), func(i int) bool { return q[i].Height > clock })
	return q[:end:end]
}

// After returns the part that an advance to clock leaves waiting.
func (q Queue) After(clock protocol.Height) Queue { return q[len(q.UpTo(clock)):] }

func (q Queue) entries() (count uint64) {
	for i := range q {
		count += q[i].Deposits + q[i].Forced
	}
	return count
}

func (q Queue) deposited() (sum protocol.Amount) {
	for i := range q {
		sum += q[i].Deposited
	}
	return sum
}
