//go:build !amd64

package warm

import "unsafe"

// fetchEnds reads them, and the processor goes on for a while since nothing needs the result.
//
//go:noinline
//go:norace
func fetchEnds(value unsafe.Pointer, size uintptr) (first, last byte) {
	return *(*byte)(value), *(*byte)(unsafe.Add(value, size-1))
}
