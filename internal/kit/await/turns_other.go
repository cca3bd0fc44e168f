//go:build !linux

package await

// ShortTurns does nothing, for only Linux lets a process choose its time slice.
func ShortTurns(bool) {}
