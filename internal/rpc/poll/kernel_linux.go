package poll

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketsPerPoll bounds a poll. The kernel offers the rest first in the next.
const socketsPerPoll = 1024

// kernel is an epoll instance.
type kernel struct {
	descriptor int
	events     [socketsPerPoll]unix.EpollEvent
}

func newKernel(func()) (*kernel, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &kernel{descriptor: descriptor}, os.NewSyscallError("epoll_create1", err)
}

func (k *kernel) change(descriptor int, from, to interest) error {
	operation := unix.EPOLL_CTL_MOD
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	if from == nothing {
		operation = unix.EPOLL_CTL_ADD
	}
	switch to {
	case nothing:
		operation = unix.EPOLL_CTL_DEL // with no events it would still report a hang-up, for ever
	case room:
		event.Events = unix.EPOLLOUT
	case inputOrRoom:
		event.Events |= unix.EPOLLOUT
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(k.descriptor, operation, descriptor, &event))
}

func (k *kernel) wait(ready []int, limit time.Duration) ([]int, error) {
	if limit > 0 { // epoll_wait counts in whole milliseconds
		self := []unix.PollFd{{Fd: int32(k.descriptor), Events: unix.POLLIN}}
		if n, err := unix.Ppoll(self, new(unix.NsecToTimespec(limit.Nanoseconds())), nil); n <= 0 {
			return ready, os.NewSyscallError("ppoll", err)
		}
		limit = 0
	}
	n, err := unix.EpollWait(k.descriptor, k.events[:], int(limit.Milliseconds()))
	for i := range n {
		ready = append(ready, int(k.events[i].Fd))
	}
	return ready, os.NewSyscallError("epoll_wait", err)
}

func (k *kernel) close() error { return unix.Close(k.descriptor) }

func receive(descriptor int, p []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, descriptor, p)
}

func transmit(descriptor int, p []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, descriptor, p)
}

// transfer never waits, so Go's scheduler is not told of it, and does not wake another thread to take
// this one's place. Unlike read and write, these calls skip the kernel's checks on files (journal/decisions/240).
func transfer(call uintptr, descriptor int, p []byte) (int, error) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	n, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
