package await

// Scheduling is how the kernel shares the cores between this process and others.
type Scheduling int

const (
	// DefaultScheduling is what every program gets.
	DefaultScheduling Scheduling = iota
	// LowLatencyScheduling is for what a tap waits for. A thread that wakes is often queued behind a
	// busy one although other cores are idle, and then waits for the next clock tick, which
	// may be 4 ms away. A tap passes through some twenty such wakes. A thread with shorter
	// time slices goes first, and gets no larger a share for it. Linux before 6.12 ignores it.
	LowLatencyScheduling
	// IdleScheduling is only the time that nothing else wants, which may be next to none.
	IdleScheduling
)
