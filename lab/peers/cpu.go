package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// tick is the unit of the times in /proc.
const tick = 10 * time.Millisecond

// cpuTime adds up the CPU time of every process of that name on this machine,
// and of their children that have ended.
func cpuTime(name string) (total time.Duration) {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		stat, _ := os.ReadFile(path) // the process may have gone
		_, rest, found := strings.Cut(string(stat), " ("+name+") ")
		if !found {
			continue
		}
		for _, field := range strings.Fields(rest)[11:15] { // utime, stime, cutime, cstime
			ticks, _ := strconv.Atoi(field)
			total += time.Duration(ticks) * tick
		}
	}
	return total
}
