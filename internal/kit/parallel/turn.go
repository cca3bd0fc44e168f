package parallel

import "time"

const (
	turns = 3
	// lookInterval is how often a wait for a turn asks whether it must end.
	lookInterval = 10 * time.Millisecond
)

// Turn has the members of a group do one after another the work that each block brings them, and that is not due for
// many blocks. Those who share a machine would otherwise all take a core from its taps at the same instant (journal/decisions/245).
// It is for one goroutine. The zero value never waits.
type Turn struct {
	number int
	span   time.Duration // within which the work should be over
	took   time.Duration // last time
}

// TurnOf returns a member's turn. The very first is nobody's: it is when the block is sent, and followers check it.
func TurnOf(member uint64, blockTime time.Duration) Turn {
	return Turn{number: 1 + int(member%turns), span: blockTime - blockTime/10}
}

// Take waits for as long as the earlier turns will last, going by this one's last, and then calls work. So
// light work hardly waits, and nor does work that needs a whole block's time, or has more waiting behind it.
func (t *Turn) Take(moreWaits func() bool, work func()) {
	due := time.Now().Add(min(time.Duration(t.number)*t.took, t.span-t.took))
	for time.Now().Before(due) && !moreWaits() {
		time.Sleep(min(time.Until(due), lookInterval))
	}
	start := time.Now()
	work()
	t.took = time.Since(start)
}
