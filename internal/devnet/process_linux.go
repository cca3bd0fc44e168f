package devnet

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// processAttributes gives a node a process group of its own, so that Ctrl-C
// reaches only its owner, and has the kernel kill it when the owner dies.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// currentUsage reports as much as it can: the process may be ending.
func currentUsage(pid int) (usage Usage) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return usage
	}
	if stat, err := proc.Stat(); err == nil {
		usage.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := proc.NewStatus(); err == nil {
		usage.PeakRSS = status.VmHWM
	}
	return usage
}

// finalUsage leaves out Maxrss, which on Linux starts from the parent's peak.
func finalUsage(used *syscall.Rusage) Usage { return Usage{CPU: cpuTime(used)} }
