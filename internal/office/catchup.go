package office

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Books cannot tell that they are a backup's, so every run asks the gates (journal/decisions/340). Each shows which
// edition of the standing it has, and hands in what the books lack. Until they have, or have been waited for, the
// office answers no wallet, and sends the standing only to a gate whose own came from these books.
//
// An edition that these books never published shows that they went back. Then that gate, new gates and all wallets
// wait until the run has caught up: it has heard the gates, looked up all that was then due, and read the chain.
// A gate may show one at any time, and its first begins another lap of that.
//
// A silent gate may hold a debt that lost books knew of. So until the books are whole, which takes every
// gate, no wallet is told that she owes nothing, and books that went back replace no gate's standing (journal/decisions/390).

const (
	// A gate that is up calls within three rounds of a start: one and a half to find the new file, and as many to show it.
	silentRounds = 4
	leastSilence = 2 * time.Second
	// pieceSilence is how long a gate that has begun to hand in its journal may take for each piece.
	pieceSilence = 90 * time.Second
)

type catchUp struct {
	openAt       time.Time    // when every gate that was enrolled at the start has had time to show its edition
	lap          atomic.Int64 // from 1
	reviewed     atomic.Int64 // the last lap in which the gates were heard, and all that was then due was looked up
	wentBack     atomic.Int64 // the lap that wallets wait for, if any
	isWhole      atomic.Bool  // as reviewed, but no gate was passed over unless it has been given up
	hasEveryGate atomic.Bool  // and none has been
	hasHastened  bool         // reviewFares has brought the rides at risk forward
	isBlank      bool         // at the start the books had heard of no gate
	hadRoster    bool         // at the start. One that is begun later is not the one that lost editions have tallied

	mu      sync.Mutex
	awaited map[protocol.Key]time.Time // the gates, and when each will count as silent; nil until any is enrolled
	unheard map[protocol.Key]bool      // of each that has been listed, whether its whole journal has yet to come
	called  map[protocol.Key]bool
	strays  map[gate.Edition]stray
	lapOf   map[protocol.Key]int64 // the lap that each gate began
	loss    loss
	kept    loss // as it is in the store
	// horizon is a time before which the books are known to lack editions: those that format 1 dropped, or those of a loss that is mended.
	horizon time.Time
	backlog arrival // the last of their uploads that had records
}

// stray is an edition that the books lack.
type stray struct {
	lap   int64     // that began when an enrolled gate showed it, or else 0
	asked time.Time // when somebody first named it
}

// maxStrays bounds what strangers can make the office remember. A gate whose edition is forgotten shows it again.
const maxStrays = 200_000

func (c *catchUp) noteStray(edition gate.Edition, s stray) {
	if len(c.strays) >= maxStrays {
		clear(c.strays)
	}
	c.strays[edition] = s
}

// noteEdition is told which edition an enrolled gate has, and when that was last issued to it.
func (o *Office) noteEdition(from protocol.Key, edition gate.Edition, issued time.Time) {
	isOurs, remembered := o.publisher.hasPublished(edition)
	ever := o.publisher.gatesEver()
	c := &o.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	if edition == 0 || isOurs || c.awaited == nil {
		return
	}
	isBefore := func(t time.Time) bool { return !issued.IsZero() && issued.Before(t) && !t.After(o.config.Now()) }
	showsLoss := !isBefore(c.horizon) && !isBefore(remembered)
	if showsLoss {
		c.loss.Enrolled = max(c.loss.Enrolled, edition.Gates())
	}
	if showsLoss && c.hadRoster {
		c.loss.Ever = max(c.loss.Ever, edition.GatesEver(ever))
	}
	if lap := c.lapOf[from]; lap != 0 { // bars change a gate's edition, and the laps must end
		c.noteStray(edition, stray{lap: max(lap, c.strays[edition].lap)})
		return
	}
	c.called[from] = true
	c.awaited[from] = o.config.Now().Add(pieceSilence)
	lap := c.lap.Add(1)
	c.lapOf[from] = lap
	c.noteStray(edition, stray{lap: lap})
	if showsLoss && c.wentBack.Swap(lap) == 0 {
		c.loss.Since = 0 // watched dates it
	}
}

// mayReplace reports whether a publication has all that a stray edition can have. Its gate first gets time to show it, unless all have reported.
func (o *Office) mayReplace(edition gate.Edition, p *publication) bool {
	c := &o.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	s, isKnown := c.strays[edition]
	if !isKnown {
		s.asked = o.config.Now()
		c.noteStray(edition, s)
	}
	if s.lap != 0 {
		return p.laps >= s.lap
	}
	wait := pieceSilence
	if edition.Gates() > len(c.unheard) {
		wait += time.Duration(silenceBlocks) * o.Agency().BlockTime()
	} else if edition.Gates() > 0 && p.hasEveryGate {
		wait = 0
	}
	return p.laps >= c.lap.Load() && p.isWhole && o.config.Now().Sub(s.asked) >= wait
}

// mayLackDebts reports whether a publication is of books that went back, and have yet to hear some gate.
func (o *Office) mayLackDebts(p *publication) bool {
	return o.catchUp.wentBack.Load() != 0 && !p.isWhole
}

func (o *Office) silence() time.Duration { return max(leastSilence, silentRounds*o.Agency().Round()) }

func (o *Office) beginCatchUp() error {
	o.catchUp.called = map[protocol.Key]bool{}
	o.catchUp.strays = map[gate.Edition]stray{}
	o.catchUp.lapOf = map[protocol.Key]int64{}
	o.catchUp.unheard = map[protocol.Key]bool{}
	o.catchUp.isBlank = o.intake.last == 0
	o.catchUp.hadRoster = o.publisher.gatesEver() > 0
	o.catchUp.lap.Store(1)
	o.catchUp.backlog = o.intake.last
	o.awaitGates()
	if o.catchUp.awaited != nil {
		o.catchUp.openAt = o.config.Now().Add(o.silence())
	}
	return o.recallLoss()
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
		c.unheard[key] = true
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
	}
	if _, isAwaited := c.awaited[from]; isAwaited || c.unheard[from] {
		c.backlog = max(c.backlog, at)
	}
	if completes {
		c.unheard[from] = false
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

// unheardGates returns the gates that were enrolled at the start, or since a restore, and whose whole journal this run lacks.
func (o *Office) unheardGates() (unheard []protocol.Key, hasList bool) {
	enrolled := o.config.Gates()
	c := &o.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	o.awaitGates()
	for key := range enrolled {
		if _, isKnown := c.unheard[key]; !isKnown && c.wentBack.Load() != 0 { // a lost list may come back in parts
			c.unheard[key] = true
		}
		if c.unheard[key] {
			unheard = append(unheard, key)
		}
	}
	return unheard, c.awaited != nil
}

// unlistedGates returns how many gates of the lost books the list has yet to name, at least.
func (o *Office) unlistedGates() int {
	ever := o.publisher.gatesEver()
	c := &o.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wentBack.Load() == 0 {
		return 0
	}
	return max(0, c.loss.Enrolled-len(c.unheard), c.loss.Ever-ever)
}

// hasHeardAll reports whether every gate has been heard or given up.
func (o *Office) hasHeardAll() bool {
	view := o.view.Load()
	now := moment{height: view.Height, watched: o.watched(view)}
	if o.unlistedGates() > 0 && !now.hasWaitedOut(0) {
		return false
	}
	unheard, hasList := o.unheardGates() // second, so that a gate which is being listed is one or the other
	return hasList && !slices.ContainsFunc(unheard, func(key protocol.Key) bool { return !now.hasWaitedOut(o.books.lastHeard(key)) })
}

// knowsAllDebts reports whether the books are whole, or else there is no sign that the agency has ever had a gate.
func (o *Office) knowsAllDebts() bool {
	c := &o.catchUp
	if c.isWhole.Load() {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	o.awaitGates()
	return c.isBlank && c.awaited == nil && len(c.strays) == 0
}

// lapsDone returns the last lap that has ended, or 0.
func (o *Office) lapsDone(view *view) int64 {
	// The balances are final ones, and a follower that trails may give older ones than the lost books had.
	if !view.hasExits || !o.riders.hasSweptSince(view.started.Minus(2*protocol.FinalityDepth)) {
		return 0
	}
	return o.catchUp.reviewed.Load()
}

var (
	errWentBack    = protocol.Unavailable.With("the office's books are older than what gates have had: to catch up it needs its gates, a follower and a base node")
	errJustStarted = protocol.Unavailable.With("the office has just started, and is taking in the gates' journals")
)

// checkCurrent refuses to go by a publication that may lack what gates or wallets have been told before.
func (o *Office) checkCurrent(p *publication) error {
	switch {
	case p.laps < o.catchUp.wentBack.Load():
		return errWentBack
	case p.laps == 0 && o.config.Now().Before(o.catchUp.openAt) && !o.hasHeardGates(p.entered):
		return errJustStarted
	}
	return nil
}
