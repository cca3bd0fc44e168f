//go:build unix

package await

import (
	"time"

	"golang.org/x/sys/unix"
)

// Nap sleeps in the kernel, which keeps time to some 50 µs where an idle Go process
// keeps it to a millisecond. A signal may cut it short.
func Nap(d time.Duration) {
	if d > 0 {
		timeout := unix.NsecToTimeval(d.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout)
	}
}
