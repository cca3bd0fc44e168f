// Package offheap holds what a process keeps for good, outside Go's heap. The collector leaves no room for it to double, and
// it lies in huge pages. Nothing is ever given back, so no pointer into it can dangle.
package offheap

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/kit/huge"
)

// perMapping elements are mapped together. They take memory only once they are written.
const perMapping = 512

// aheadBytes past the end are touched by another goroutine. In a virtual machine the first write to a huge page can take 10 ms.
const aheadBytes = 4 << 20

var held atomic.Int64

// Held returns the size of all arrays, in bytes.
func Held() int64 { return held.Load() }

// Array grows, and never moves an element. Elements are to be many kilobytes each, and must hold no pointers.
// One goroutine at a time may grow it, while any others use the elements that it had before. The zero value is empty.
type Array[T any] struct {
	mappings atomic.Pointer[[]*[perMapping]T]
	length   int
	backed   int // the elements that the kernel has been asked to find memory for
}

// At returns an element.
func (a *Array[T]) At(i int) *T { return &(*a.mappings.Load())[uint(i)/perMapping][uint(i)%perMapping] }

// Grow adds zero elements until there are so many. Like the heap, it ends the process if there is no memory.
func (a *Array[T]) Grow(length int) {
	var mappings []*[perMapping]T
	if current := a.mappings.Load(); current != nil {
		mappings = *current
	}
	size := int(unsafe.Sizeof(*new(T)))
	ahead := min(length/4, aheadBytes/size)
	for len(mappings)*perMapping < length+2*ahead {
		memory, err := unix.Mmap(-1, 0, perMapping*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			panic(fmt.Sprintf("out of memory: mapping %d bytes: %v", perMapping*size, err))
		}
		huge.Advise(memory)
		mappings = append(mappings, (*[perMapping]T)(unsafe.Pointer(&memory[0])))
		a.mappings.Store(new(mappings))
	}
	if length > a.length {
		held.Add(int64(length-a.length) * int64(size))
		a.length = length
	}
	a.backed = max(a.backed, length)
	for a.backed < length+ahead {
		count := min(ahead, perMapping-a.backed%perMapping)
		go huge.Back(unsafe.Slice((*byte)(unsafe.Pointer(a.At(a.backed))), count*size))
		a.backed += count
	}
}
