//go:build !linux

package poll

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// kernel uses poll, which every Unix has. It looks at every socket in every poll,
// which suits a developer's laptop and not 9,000 gates.
type kernel struct {
	wake func()

	mu      sync.Mutex
	watched map[int]int16
}

func newKernel(wake func()) (*kernel, error) {
	return &kernel{wake: wake, watched: map[int]int16{}}, nil
}

func (k *kernel) change(descriptor int, _, to interest) error {
	defer k.wake()
	k.mu.Lock()
	defer k.mu.Unlock()
	switch to {
	case nothing:
		delete(k.watched, descriptor)
	case input:
		k.watched[descriptor] = unix.POLLIN
	case room:
		k.watched[descriptor] = unix.POLLOUT
	case inputOrRoom:
		k.watched[descriptor] = unix.POLLIN | unix.POLLOUT
	}
	return nil
}

func (k *kernel) wait(ready []int, limit time.Duration) ([]int, error) {
	var all []unix.PollFd
	k.mu.Lock()
	for descriptor, events := range k.watched {
		all = append(all, unix.PollFd{Fd: int32(descriptor), Events: events})
	}
	k.mu.Unlock()
	if limit > 0 {
		limit = max(limit, time.Millisecond)
	}
	_, err := unix.Poll(all, int(limit.Milliseconds()))
	for _, one := range all {
		if one.Revents != 0 {
			ready = append(ready, int(one.Fd))
		}
	}
	return ready, os.NewSyscallError("poll", err)
}

func (k *kernel) close() error { return nil }

func receive(descriptor int, p []byte) (int, error)  { return unix.Read(descriptor, p) }
func transmit(descriptor int, p []byte) (int, error) { return unix.Write(descriptor, p) }
