//go:build !linux

package await

// Apply does nothing, for only Linux lets a process choose like this.
func (Scheduling) Apply() {}
