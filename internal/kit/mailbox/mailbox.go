// Package mailbox passes the latest news of each of many numbered things from one goroutine to another.
package mailbox

import "sync"

// Box is safe for concurrent use. It holds one item for each number at most, so it is bounded even if nobody takes any.
type Box[T any] struct {
	mu      sync.Mutex
	items   []*T  // by number
	waiting []int // the numbers that have one, oldest first
	taken   bool  // whether anyone has ever called Take
	pauses  int
}

// Pause asks senders to hold back what can wait, until resume is called.
func (b *Box[T]) Pause() (resume func()) {
	b.addPauses(1)
	return func() { b.addPauses(-1) }
}

func (b *Box[T]) addPauses(count int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pauses += count
}

// IsBusy reports whether there is a pause, or a taker who is behind by more than so many items.
func (b *Box[T]) IsBusy(most int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.pauses > 0 || b.taken && len(b.waiting) > most
}

// Put replaces any item that has the same number.
func (b *Box[T]) Put(number int, item *T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.items = append(b.items, make([]*T, max(0, number+1-len(b.items)))...)
	if b.items[number] == nil {
		b.waiting = append(b.waiting, number)
	}
	b.items[number] = item
}

// Take removes at most so many items, no two of which have the same number.
func (b *Box[T]) Take(most int) (items []*T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.taken = true
	for _, number := range b.waiting[:min(most, len(b.waiting))] {
		items = append(items, b.items[number])
		b.items[number] = nil
	}
	b.waiting = b.waiting[len(items):]
	return items
}
