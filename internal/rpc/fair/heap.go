package fair

import "container/heap"

// heapElement can be ordered, and remembers where it is in its heap.
type heapElement[T any] interface {
	before(other T) bool
	// position points to the element's index, which the heap maintains. It is notInHeap once removed.
	position() *int
}

const notInHeap = -1

// indexedHeap is a binary heap whose elements can be moved or removed wherever they are.
// Element 0 is before all others, and *h[i].position() == i for every i.
type indexedHeap[T heapElement[T]] []T

func (h *indexedHeap[T]) add(element T)    { heap.Push(h, element) }
func (h *indexedHeap[T]) remove(element T) { heap.Remove(h, *element.position()) }

// fix must follow any change to what orders an element.
func (h *indexedHeap[T]) fix(element T) { heap.Fix(h, *element.position()) }

// The rest implements heap.Interface.

func (h *indexedHeap[T]) Len() int           { return len(*h) }
func (h *indexedHeap[T]) Less(i, j int) bool { return (*h)[i].before((*h)[j]) }

func (h *indexedHeap[T]) Swap(i, j int) {
	elements := *h
	elements[i], elements[j] = elements[j], elements[i]
	*elements[i].position() = i
	*elements[j].position() = j
}

func (h *indexedHeap[T]) Push(element any) {
	added := element.(T)
	*added.position() = len(*h)
	*h = append(*h, added)
}

func (h *indexedHeap[T]) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	clear((*h)[last:])
	*h = (*h)[:last]
	*removed.position() = notInHeap
	return removed
}
