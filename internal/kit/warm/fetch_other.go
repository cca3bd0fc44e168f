//go:build !amd64

package warm

func fetch(address, size uintptr) {}
