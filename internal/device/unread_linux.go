package device

import (
	"fmt"
	"io/fs"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// maxPipeSize is the most that a pipe holds, unless its system says otherwise.
const maxPipeSize = 1 << 20

// unreadOf returns a function that gives at least the bytes which were written to a file and have not left it (pipe(7), unix(7), ioctl_tty(2)).
func unreadOf(file *os.File) func() (bytes int, isGone bool) {
	fd := int(file.Fd())
	var kind fs.FileMode
	if info, err := file.Stat(); err == nil {
		kind = info.Mode().Type()
	}
	question := uint(unix.TIOCOUTQ)
	if kind == fs.ModeNamedPipe {
		question = unix.TIOCINQ
	}
	return func() (int, bool) {
		unread, err := unix.IoctlGetInt(fd, question)
		if err != nil { // it has no queue, like a regular file
			return 0, false
		}
		state := []unix.PollFd{{Fd: int32(fd)}}
		_, _ = unix.Poll(state, 0)                                       // if it is interrupted, the next look will tell
		if kind == fs.ModeSocket && state[0].Revents&unix.POLLERR != 0 { // its peer has closed, and thrown away what it had not read
			return math.MaxInt, true
		}
		isGone := state[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
		if isGone && kind == fs.ModeNamedPipe { // it may have read them just before
			unread, _ = unix.IoctlGetInt(fd, question) // as above
		}
		return unread, isGone
	}
}

// takeBack empties a pipe from its writer's end.
func takeBack(file *os.File) (unread []byte, canTell bool) {
	if info, err := file.Stat(); err != nil || info.Mode().Type() != fs.ModeNamedPipe {
		return nil, false
	}
	fd, err := unix.Open(fmt.Sprint("/proc/self/fd/", file.Fd()), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, false
	}
	defer unix.Close(fd)
	unread = make([]byte, maxPipeSize)
	size, err := unix.Read(fd, unread)
	return unread[:max(size, 0)], err == nil || err == unix.EAGAIN
}
