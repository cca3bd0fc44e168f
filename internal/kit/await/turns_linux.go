package await

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortTurn is the shortest time slice that Linux grants.
const shortTurn = 100 * time.Microsecond

// ShortTurns asks the kernel to run this process in short turns, or in ordinary ones.
//
// A thread that wakes is often queued behind a busy one although other cores are idle,
// and then waits for the next clock tick, which may be 4 ms away. A tap passes through
// some twenty such wakes. A thread with shorter turns goes first, and gets no larger a
// share of the machine for it. It takes no privilege. Linux before 6.12 ignores it.
func ShortTurns(short bool) {
	// New threads inherit it. The second pass finds those that were born during the first.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task") // without it, taps only wait a little longer
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			attributes, err := unix.SchedGetAttr(id, 0)
			if err != nil {
				continue
			}
			if attributes.Runtime = 0; short {
				attributes.Runtime = uint64(shortTurn)
			}
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
