package ordering

import "github.com/kestrel-transit/kestrel/protocol"

// touchEvery elements are at most a page, for everything that is kept in stock.
const touchEvery = 64

// Preallocate has the machine's large pieces of memory made before it needs them, by
// jobs that aside may run on any goroutine. No result depends on when, or whether, it does.
//
// The heap grows with the tail, and the first write to each new page waits for the
// kernel, and on a virtual machine for its host too. At ten times the peak that
// would take much of the time that the one goroutine which executes has to spare.
func (m *Machine) Preallocate(aside func(job func())) {
	m.fullBatches, m.executed.pool = newPool(aside, touchBatch), newPool(aside, touchGeneration)
}

// stock keeps one piece of the largest size ready. A nil stock keeps none.
type pool[T any] struct {
	aside func(job func())
	touch func(T)
	ready chan T
}

func newPool[T any](aside func(job func()), touch func(T)) *pool[T] {
	return &pool[T]{aside: aside, touch: touch, ready: make(chan T, 1)}
}

// take returns what fresh does, and after a piece of the largest size has the next one made ready.
func (s *pool[T]) take(largest bool, fresh func() T) T {
	if s == nil || !largest {
		return fresh()
	}
	defer s.aside(func() {
		next := fresh()
		s.touch(next)
		select {
		case s.ready <- next:
		default:
		}
	})
	select {
	case piece := <-s.ready:
		return piece
	default:
		return fresh()
	}
}

// touchBatch takes an empty batch, all of whose room lies in the capacity of its operations.
func touchBatch(b *protocol.BatchBuilder) { touch(b.Ops()) }

func touchGeneration(g generation) {
	touch(g.entries)
	touch(g.slots)
}

// touch writes to every page of a slice that is all zeros, up to its capacity. It does not
// use clear, during which the collector could not stop this goroutine, and so would hold up all others.
func touch[T any](zeros []T) {
	var zero T
	for i := 0; i < cap(zeros); i += touchEvery {
		zeros[:cap(zeros)][i] = zero
	}
}
