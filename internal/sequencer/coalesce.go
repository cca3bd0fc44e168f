package sequencer

import (
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
)

const (
	// coalesceTime is the least time between commands while one is under way. A command
	// costs each replica a few messages and wake-ups whatever its size, and without this
	// there would be more commands with every gateway that is added.
	coalesceTime = 500 * time.Microsecond
	// A large command is followed by a longer time. Up to 80,000 taps a second each is
	// then smaller than the last, and it comes to nothing. Beyond that cores are scarcer
	// than milliseconds, and the time grows to its longest.
	coalesceTimePerTap  = time.Second / 80_000
	longestCoalesceTime = 2 * time.Millisecond
)

// coalescer joins the groups of all gateways into commands. A group that finds the
// sequencer idle goes at once, unless a large command has only just gone, and the
// others keep their order.
type coalescer struct {
	next Order

	mu       sync.Mutex
	taps     []ordering.Tap
	spare    []ordering.Tap // those of the last command, for their room
	groups   []heldGroup
	rested   time.Time // when the last command will have had its time
	underWay int
	passing  bool        // some goroutine is in the loop of pass
	timer    *time.Timer // in case no group or verdict comes to move the held ones on
}

type heldGroup struct {
	taps int
	done func(ordering.Verdicts, error)
}

// gather returns an Order that calls next less often.
func coalesce(next Order) Order {
	g := &coalescer{next: next}
	g.timer = time.AfterFunc(time.Hour, func() { g.pass(func() {}) })
	g.timer.Stop()
	return func(taps []ordering.Tap, done func(ordering.Verdicts, error)) {
		g.pass(func() {
			g.taps, g.groups = append(g.taps, taps...), append(g.groups, heldGroup{len(taps), done})
		})
	}
}

// pass makes a change, and then hands on what is held if it is time to.
func (g *coalescer) pass(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	if g.passing {
		return
	}
	for len(g.groups) > 0 {
		if left := time.Until(g.rested); left > 0 && (g.underWay > 0 || left > coalesceTime) {
			g.timer.Reset(left)
			return
		}
		taps := g.taps
		groups := g.groups
		g.taps, g.spare, g.groups = g.spare[:0], taps, nil
		g.rested = time.Now().Add(min(max(time.Duration(len(taps))*coalesceTimePerTap, coalesceTime), longestCoalesceTime))
		g.underWay = g.underWay + 1
		g.passing = true
		g.mu.Unlock()
		g.next(taps, func(verdicts ordering.Verdicts, err error) {
			shareOut(groups, verdicts, err)
			g.pass(func() { g.underWay-- })
		})
		g.mu.Lock()
		g.passing = false
	}
}

func shareOut(groups []heldGroup, all ordering.Verdicts, err error) {
	for _, group := range groups {
		own := ordering.Verdicts{ForgottenBelow: all.ForgottenBelow}
		if err == nil {
			// With no spare capacity, or adding to one share would overwrite the next.
			own.Each, all.Each = slices.Clip(all.Each[:group.taps]), all.Each[group.taps:]
		}
		group.done(own, err)
	}
}
