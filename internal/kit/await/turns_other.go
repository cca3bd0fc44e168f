//go:build !linux

package await

// Take does nothing, for only Linux lets a process choose like this.
func (Turns) Take() {}
