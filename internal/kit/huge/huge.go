// Package huge gives a part of Go's heap huge pages, where the kernel has them only for those who ask.
// Among millions of accounts most of a miss in the cache is the walk of the page tables, which they
// shorten, and they are touched for the first time with one fault for 512 (journal/decisions/244).
package huge

import (
	"runtime/debug"
	"slices"
	"unsafe"
)

// pieceSize is small enough that no kernel refuses it as more than it could ever back.
const pieceSize = 64 << 20

// Reserve has the next so many bytes of the heap lie in huge pages, now and whenever they are used again.
// It takes no memory itself. But the kernel may fill in what the runtime gives back of them, so ask for
// no more than the process will hold for good. It never asks for more than half of the runtime's memory limit.
//
// The runtime has no such option, and forgets any advice on addresses that it has yet to map. So this
// has it map them, advises the kernel, and frees them untouched. The allocator prefers the lowest addresses.
func Reserve(bytes int64) (reserved Reserved) {
	pieces := make([][]byte, min(bytes, debug.SetMemoryLimit(-1)/2)/pieceSize)
	if len(pieces) == 0 || !onRequest() {
		return reserved
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for i := range pieces {
		pieces[i] = make([]byte, pieceSize)
		advise(pieces[i])
		reserved.pieces = append(reserved.pieces, uintptr(unsafe.Pointer(&pieces[i][0])))
	}
	clear(pieces)
	return reserved
}

// Advise has memory that is yet to be touched lie in huge pages.
func Advise(memory []byte) { advise(memory) }

// Back is [Reserved.Back] for memory that stays mapped.
func Back(memory []byte) {
	back(uintptr(unsafe.Pointer(unsafe.SliceData(memory))), uintptr(len(memory)))
}

// Reserved is a part of the heap. The runtime never unmaps it.
type Reserved struct{ pieces []uintptr }

// Back has the kernel find memory for all of it now, so that no tap waits for that later: in a virtual machine a
// fresh megabyte can take 2 ms. It changes no byte, and may run beside anything. It begins where the allocator comes last.
func (r Reserved) Back() {
	for _, piece := range slices.Backward(r.pieces) {
		back(piece, pieceSize)
	}
}
