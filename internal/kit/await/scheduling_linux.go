package await

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortestSlice is the shortest time slice that Linux grants.
const shortestSlice = 100 * time.Microsecond

// Apply asks for such turns for the whole process. It needs no privilege.
func (s Scheduling) Apply() {
	// New threads inherit it. The second pass finds those that were born during the first.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task") // without it, taps only wait a little longer
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			attributes, err := unix.SchedGetAttr(id, 0)
			if err != nil {
				continue
			}
			attributes.Runtime = 0
			switch s {
			case LowLatencyScheduling:
				attributes.Runtime = uint64(shortestSlice)
			case IdleScheduling:
				attributes.Policy = unix.SCHED_IDLE
			}
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
