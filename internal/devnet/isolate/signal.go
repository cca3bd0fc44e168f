package isolate

import (
	"os"
	"os/signal"
	"syscall"
)

// The signals that work a process's switch.
const (
	CutSignal  = syscall.SIGUSR1
	HealSignal = syscall.SIGUSR2
)

// ObeySignals hands the switch to CutSignal and HealSignal for the rest of the
// process's life, and calls report once each has taken effect.
func (s *Switch) ObeySignals(report func(cut bool)) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, CutSignal, HealSignal)
	go func() {
		for received := range signals {
			s.Set(received == CutSignal)
			report(received == CutSignal)
		}
	}()
}
