package sequencer

import "testing"

func TestEachPreallocatedBufferIsHandedOutOnceHoweverLateItsJobRuns(t *testing.T) {
	var jobs []func()
	built := 0
	spawn := func(job func()) { jobs = append(jobs, job) }
	take := preallocator(spawn)(func() any {
		built++
		return built
	})

	first := take()
	second := take()
	if first != nil || second != nil || built > 0 {
		t.Fatalf("with none ready it gave %v and %v, and its caller waited for %d to be built", first, second, built)
	}
	for _, job := range jobs { // more than there is room for
		job()
	}
	ready := take()
	next := take()
	if ready == nil || next != nil {
		t.Errorf("with room for one buffer, it gave %v and %v", ready, next)
	}
}
