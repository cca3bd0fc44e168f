package ordering

import "testing"

func TestAStockHandsOutEachPieceOnceHoweverLateItsJobsRun(t *testing.T) {
	var jobs []func()
	made := 0
	touched := map[int]bool{}
	s := newPool(func(job func()) { jobs = append(jobs, job) }, func(piece int) { touched[piece] = true })
	take := func(largest bool) int { return s.take(largest, func() int { made++; return made }) }

	take(false)
	if len(jobs) > 0 {
		t.Fatal("a small piece had the next one made")
	}
	if first, second := take(true), take(true); first == second || len(touched) > 0 {
		t.Fatalf("an empty stock gave pieces %d and %d, and its caller waited for %d to be touched", first, second, len(touched))
	}
	for _, job := range jobs { // more than there is room for
		job()
	}
	if small := take(false); touched[small] {
		t.Error("a piece from the stock was given for a small one")
	}
	if ready, next := take(true), take(true); !touched[ready] || touched[next] {
		t.Errorf("it gave pieces %d and %d, when these were made ready: %v", ready, next, touched)
	}
}
