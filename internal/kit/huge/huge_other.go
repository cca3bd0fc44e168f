//go:build !linux

package huge

func onRequest() bool       { return false }
func advise([]byte)         {}
func back(_, _ uintptr)     {}
func collapse(_, _ uintptr) {}
