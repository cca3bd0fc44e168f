package gate

import (
	"maps"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// pageTime is how long an order is kept for a page that has been sent "open", and has yet to say that it has it.
	pageTime = 2 * time.Second
	// drainTime is how long, beyond its patience, a gate that is stopping waits for a barrier that does not listen.
	drainTime = 5 * time.Second
	drainPoll = 5 * time.Millisecond
)

// awaitedScan is a page's scan that has been answered with "open".
type awaitedScan struct {
	name  string
	until time.Time
}

// claim lets one scan at a time be judged for an order. It returns why this one may not be, if so.
func (g *Gate) claim(order fingerprint, scan string) protocol.Code {
	dead := g.config.Bulletin.lastDeadExpiry()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.giveUpOnPages()
	_, isShowing := g.showing[order]
	awaited, isAwaited := g.awaited[order]
	switch {
	case !g.drainBy.IsZero(), g.barrierStuck:
		return OutOfOrder
	case isShowing, isAwaited && awaited.name != scan:
		return protocol.Busy
	}
	g.showing[order] = dead
	return ""
}

func (g *Gate) unclaim(order fingerprint) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.showing, order)
}

func (g *Gate) awaitPage(order fingerprint, scan string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.awaited[order] = awaitedScan{name: scan, until: time.Now().Add(pageTime)}
}

// giveUpOnPages frees the orders whose pages have said nothing in time. The caller holds the lock.
func (g *Gate) giveUpOnPages() {
	maps.DeleteFunc(g.awaited, func(_ fingerprint, scan awaitedScan) bool { return time.Now().After(scan.until) })
}

// Drain has the gate stay shut from now on, and waits until the scans in progress have noted their passages.
// [Gate.Close] does so too. Call it sooner to have those passages in the report of [Gate.Finish].
func (g *Gate) Drain() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.drainBy.IsZero() {
		g.drainBy = time.Now().Add(g.config.Patience + drainTime)
	}
	for len(g.showing)+len(g.awaited) > 0 && time.Now().Before(g.drainBy) {
		g.mu.Unlock()
		time.Sleep(drainPoll)
		g.mu.Lock()
		g.giveUpOnPages()
	}
}
