package sequencer

import "github.com/kestrel-transit/kestrel/internal/sequencer/machine"

// preallocator keeps one buffer of each kind ready. Whenever one is asked for, it gives
// spawn a job that builds the next.
func preallocator(spawn func(job func())) machine.Preallocator {
	return func(build func() any) (take func() any) {
		ready := make(chan any, 1)
		refill := func() {
			select {
			case ready <- build():
			default:
			}
		}
		return func() any {
			defer spawn(refill)
			select {
			case buffer := <-ready:
				return buffer
			default:
				return nil
			}
		}
	}
}
