package warm

import "unsafe"

//go:noescape
func fetchEnds(value unsafe.Pointer, size uintptr)
