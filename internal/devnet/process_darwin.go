package devnet

import "syscall"

// processAttributes gives a node a process group of its own, so that Ctrl-C
// reaches only its owner. The owner's death orphans that group, and the kernel
// hangs up on an orphaned group that has a paused member.
func processAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// confineChildren does nothing: macOS takes no orders about which cores to use.
func confineChildren(int) error { return nil }

// currentUsage reports nothing: macOS tells of another process only through cgo.
func currentUsage(int) Usage { return Usage{} }

func finalUsage(used *syscall.Rusage) Usage {
	return Usage{CPU: cpuTime(used), PeakRSS: uint64(used.Maxrss)}
}
