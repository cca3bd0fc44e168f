package office

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Books cannot tell that they are a backup's, so every run asks the gates (journal/decisions/340). Each shows which
// edition of the standing it has, and hands in what the books lack. Until they have, or have been waited for, the
// office answers no wallet, and sends the standing only to a gate whose own came from these books.
//
// An edition that these books never published shows that they went back. Then that gate, new gates and all wallets
// wait until the run has caught up: it has heard the gates, looked up all that was then due, and read the chain.

const (
	// A gate that is up calls within three rounds of a start: one and a half to find the new file, and as many to show it.
	silentRounds = 4
	leastSilence = 2 * time.Second
	// pieceSilence is how long a gate that has begun to hand in its journal may take for each piece.
	pieceSilence = 90 * time.Second
)

type catchUp struct {
	openAt   time.Time   // when every gate that was enrolled at the start has had time to show its edition
	reviewed atomic.Bool // all that was due, after the gates had been heard
	wentBack atomic.Bool // an enrolled gate has shown an edition that the books lack

	mu      sync.Mutex
	awaited map[protocol.Key]time.Time // the gates, and when each will count as silent; nil until any is enrolled
	called  map[protocol.Key]bool
	backlog arrival // the last of their uploads that had records
}

func (o *Office) silence() time.Duration { return max(leastSilence, silentRounds*o.Agency().Round()) }

func (o *Office) beginCatchUp() error {
	o.catchUp.called = map[protocol.Key]bool{}
	o.catchUp.backlog = o.intake.last
	o.awaitGates()
	if o.catchUp.awaited != nil {
		o.catchUp.openAt = o.config.Now().Add(o.silence())
	}
	return nil
}

// awaitGates begins the wait once there is a list, which a new machine may get late. The caller holds the lock.
func (o *Office) awaitGates() {
	c := &o.catchUp
	if c.awaited != nil {
		return
	}
	awaited := map[protocol.Key]time.Time{}
	for key := range o.config.Gates() {
		awaited[key] = o.config.Now().Add(o.silence())
		c.awaited = awaited
	}
}

// noteUpload is told of each upload that is answered. If it has brought records, at is its place in the log.
func (o *Office) noteUpload(from protocol.Key, at arrival, completes bool) {
	c := &o.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	o.awaitGates()
	if _, isAwaited := c.awaited[from]; isAwaited && (at != 0 || !c.called[from]) { // one that makes no headway holds nobody up
		c.called[from] = true
		c.awaited[from] = o.config.Now().Add(pieceSilence)
		c.backlog = max(c.backlog, at)
	}
	if completes {
		delete(c.awaited, from)
	}
}

// hasHeardGates reports whether the log, up to an upload, has the whole journal of each gate that is not silent.
func (o *Office) hasHeardGates(entered arrival) bool {
	now := o.config.Now()
	enrolled := o.config.Gates()
	c := &o.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	o.awaitGates()
	maps.DeleteFunc(c.awaited, func(key protocol.Key, silentAt time.Time) bool { return now.After(silentAt) || enrolled[key] == "" })
	return c.awaited != nil && len(c.awaited) == 0 && entered >= c.backlog
}

func (o *Office) hasCaughtUp(view *view) bool {
	// The balances are final ones, and a follower that trails may give older ones than the lost books had.
	return o.catchUp.reviewed.Load() && view.hasExits && o.riders.hasSweptSince(view.started.Minus(2*protocol.FinalityDepth))
}

var (
	errWentBack    = protocol.Unavailable.With("the office's books are older than what gates have had: to catch up it needs its gates, a follower and a base node")
	errJustStarted = protocol.Unavailable.With("the office has just started, and is taking in the gates' journals")
)

// checkCurrent refuses to go by a publication that may lack what gates or wallets have been told before.
func (o *Office) checkCurrent(p *publication) error {
	switch {
	case p.isCaughtUp:
		return nil
	case o.catchUp.wentBack.Load():
		return errWentBack
	case o.config.Now().Before(o.catchUp.openAt) && !o.hasHeardGates(p.entered):
		return errJustStarted
	}
	return nil
}
