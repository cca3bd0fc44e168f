package flow

import (
	"container/heap"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/protocol"
)

var seeds = flag.Uint64("seeds", 300, "how many random histories to simulate")

const (
	ms       = time.Millisecond
	siteTrip = 15 * ms
)

type ailment int

const (
	sound    ailment = iota
	paused           // it reads what it was sent once it is resumed
	isolated         // from the sequencer: it fails pings at once, and taps after 2 s
	unheard          // as isolated, but the sequencer executes the taps
	full             // it passes pings, and every tap is busy
	astray           // it is on another chain
	killed           // it resets connections
	dark             // no packet leaves it, and it forgets its connections
	ailments
)

// world is gates, gateways, the links between them and a sequencer, on one simulated clock.
type world struct {
	*testing.T
	random *rand.Rand
	now    Time
	events events
	serial int

	gateways []Gateway
	ailments map[string]ailment
	starved  map[string]*host
	gates    []*simGate

	oneWay, jitter time.Duration
	toLeader       map[string]time.Duration // what a gateway's way to the sequencer adds to a verdict
	loss           float64
	stalledUntil   Time        // the sequencer is failing over
	gapUntil       Time        // no packet arrives before this
	shared         *sharedLink // that all gates' packets cross, or nil

	// Gateways tell their clocks, drop what is too old, and name pauses, unless they are of an earlier release, as amid an upgrade.
	isEarlierRelease bool
	standAtSites     bool
	room             int // for lines at each gateway, or 0 for any number
	spares           map[string][]*simConn
}

type event struct {
	at     Time
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// newWorld has a gateway at each of the sites that are named.
func newWorld(t *testing.T, seed uint64, sites ...string) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 1)), now: 1, ailments: map[string]ailment{}, oneWay: ms / 2}
	w.spares = map[string][]*simConn{}
	w.toLeader = map[string]time.Duration{}
	for i, site := range sites {
		w.gateways = append(w.gateways, Gateway{URL: fmt.Sprint("https://", i), Site: site})
	}
	return w
}

func (w *world) at(at Time, do func()) {
	w.serial++
	heap.Push(&w.events, event{at: at, serial: w.serial, do: do})
}

func (w *world) run(span time.Duration) {
	end := w.now + span
	for len(w.events) > 0 && w.events[0].at <= end {
		next := heap.Pop(&w.events).(event)
		w.now = next.at
		next.do()
	}
	w.now = end
}

func (w *world) afflict(with ailment, gateways ...int) {
	for _, number := range gateways {
		url := w.gateways[number].URL
		w.ailments[url] = with
		for _, g := range w.gates {
			if c := g.conns[url]; c != nil && with == killed {
				c.toGate(func() { g.machine.Closed(c.line, w.now); delete(g.conns, url) })
			} else if c != nil && with == dark {
				c.forgotten = true
			}
		}
	}
}

// fare is a tap, with what the sequencer knows of it.
type fare struct {
	Tap
	putOff   error // what the sequencer tells each of its copies, in place of a verdict
	fundedAt Time
	declined bool
	charged  bool
	added    Time
	ended    Time
	copies   int
	firstTo  string
}

type simGate struct {
	*world
	machine  *Machine
	out      Output
	home     string
	site     string // it is siteTrip from the gateways of any other; empty if it is at none
	conns    map[string]*simConn
	measured map[string]time.Duration // the round trip to each gateway, when a line to it last opened
	fares    map[*Tap]*fare

	traffic
}

// addGates gives each gate so many of the gateways, beginning with another one.
func (w *world) addGates(count, given, keep int) {
	for i := range count {
		var gateways []string
		for j := range given {
			gateways = append(gateways, w.gateways[(i+j)%len(w.gateways)].URL)
		}
		g := &simGate{world: w, machine: New(gateways, keep, w.random.Float64), home: gateways[0], conns: map[string]*simConn{}, fares: map[*Tap]*fare{}}
		g.measured = map[string]time.Duration{}
		if w.standAtSites {
			g.site = w.gateways[w.random.IntN(len(w.gateways))].Site
		}
		w.gates = append(w.gates, g)
		g.act()
	}
	w.run(10 * time.Second)
}

func (g *simGate) act() {
	armed := g.out.Wake
	g.out = g.machine.Output(g.now)
	for _, l := range g.out.HangUps {
		delete(g.conns, l.URL)
	}
	for _, l := range g.out.Dials {
		g.dial(l)
	}
	if g.countOpen() > g.machine.keep+spareLines {
		g.Fatalf("a gate has %d connections", g.countOpen())
	}
	for _, message := range g.out.Messages {
		g.conns[message.Line.URL].send(message)
	}
	for _, t := range g.out.Ended {
		if g.fares[t].ended != 0 || g.now > t.Deadline {
			g.Fatalf("a tap ended twice, or after its deadline")
		}
		g.fares[t].ended = g.now
	}
	wake := g.out.Wake
	if wake <= g.now {
		g.Fatalf("at %v the machine asks to be woken at %v", g.now, wake)
	}
	if wake != armed && wake != Never {
		g.at(wake, func() {
			if g.out.Wake == wake {
				g.tell(func() {})
			}
		})
	}
}

func (g *simGate) countOpen() (count int) {
	for _, l := range g.machine.lines {
		if l.isOpen() {
			count++
		}
	}
	return count
}

func (g *simGate) tell(event func()) {
	event()
	if g.out.Wake <= g.now {
		g.machine.Tick(g.now)
	}
	g.act()
}

// simConn is a TCP connection: a lost packet is sent again after 200 ms, then 400, and holds up those behind it.
type simConn struct {
	*simGate
	line      *Line
	up, down  Time // when the last message each way arrives
	unread    []func()
	forgotten bool
	hasSpoken bool
}

func (c *simConn) way() time.Duration {
	if at := slices.IndexFunc(c.gateways, func(g Gateway) bool { return g.URL == c.line.URL }); c.site != "" && c.gateways[at].Site != c.site {
		return c.oneWay + siteTrip/2
	}
	return c.oneWay
}

// clock is each gateway's, which is far from the gates' and runs a little fast.
func (w *world) clock() time.Duration {
	if w.isEarlierRelease {
		return 0
	}
	return time.Hour + w.now + w.now/10_000
}

// keepsItsRoom is a gateway that is short of room, as in gateway.spares.
func (c *simConn) keepsItsRoom(isSpare bool) bool {
	url := c.line.URL
	if c.room == 0 || c.conns[url] != c {
		return true
	}
	isNew := !c.hasSpoken || isSpare && !slices.Contains(c.spares[url], c)
	c.hasSpoken = true
	if !isSpare || isNew {
		c.spares[url] = slices.DeleteFunc(c.spares[url], func(other *simConn) bool { return other == c || other.conns[url] != other })
	}
	if isSpare && isNew {
		c.spares[url] = append(c.spares[url], c)
	}
	lines := 0
	for _, g := range c.gates {
		if other := g.conns[url]; other != nil && other.hasSpoken {
			lines++
		}
	}
	last := len(c.spares[url]) - 1
	if !isNew || lines <= c.room || last < 0 {
		return true
	}
	newest := c.spares[url][last]
	c.spares[url] = c.spares[url][:last]
	newest.hasSpoken = false
	newest.toGate(func() { newest.machine.Closed(newest.line, c.now); delete(newest.conns, url) })
	return newest != c
}

func (c *simConn) carry(last *Time, arrive func()) {
	if c.shared != nil {
		c.shared.carry(c.world, last, c.way(), arrive)
		return
	}
	at := max(c.now, c.gapUntil) + c.way() + time.Duration(c.random.Int64N(int64(c.jitter)+1))
	for again := 200 * ms; c.random.Float64() < c.loss; again = min(2*again, time.Second) {
		at += again
	}
	*last = max(*last, at)
	if !c.forgotten {
		c.at(*last, arrive)
	}
}

func (c *simConn) toGate(event func()) {
	c.compute(c.line.URL, func() {
		c.carry(&c.down, func() {
			if c.conns[c.line.URL] == c {
				c.tell(event)
			}
		})
	})
}

// toGateway delivers even after the gate has hung up.
func (c *simConn) toGateway(handle func()) {
	c.carry(&c.up, func() {
		c.unread = append(c.unread, handle)
		if len(c.unread) == 1 {
			c.read()
		}
	})
}

func (c *simConn) read() {
	if c.ailments[c.line.URL] == paused {
		c.at(c.now+100*ms, c.read)
		return
	}
	for _, handle := range c.unread {
		c.compute(c.line.URL, handle)
	}
	c.unread = nil
}

func (g *simGate) dial(l *Line) {
	if g.conns[l.URL] != nil {
		g.Fatal("a second connection to one gateway")
	}
	c := &simConn{simGate: g, line: l, forgotten: g.ailments[l.URL] == dark}
	g.conns[l.URL] = c
	g.dials++
	fail := func() {
		if g.conns[l.URL] == c && l.state == dialling {
			delete(g.conns, l.URL)
			g.machine.Closed(l, g.now)
		}
	}
	if found := g.ailments[l.URL]; found != dark && found != killed {
		g.at(g.now+2*g.oneWay, func() {
			if g.conns[l.URL] == c {
				g.tell(func() { g.machine.Reached(l) })
			}
		})
	}
	distance := 2 * c.way()
	c.up = g.now + 5*g.oneWay // TCP and TLS
	c.toGateway(func() {
		if g.ailments[l.URL] == killed {
			c.toGate(fail)
			return
		}
		g.handshakes++
		c.toGate(func() {
			g.measured[l.URL] = distance
			g.machine.Opened(l, distance, g.now)
		})
	})
}

func (c *simConn) send(message Message) {
	if c.forgotten && message.Tap == nil {
		c.lostPings++
	} else if c.forgotten {
		c.lostCopies++
	}
	if message.Tap == nil {
		c.pings++
		c.toGateway(func() {
			if c.keepsItsRoom(message.Spare) {
				c.echo(message.List)
			}
		})
		return
	}
	f := c.fares[message.Tap]
	if f.ended != 0 && f.Err != nil {
		c.Fatalf("a tap was sent after it had ended with %v", f.Err)
	}
	if f.copies == 0 {
		f.firstTo = c.line.URL
	}
	c.copies++
	f.copies++
	c.toGateway(func() {
		if !c.keepsItsRoom(message.Spare) {
			return
		}
		reply := func(a Answer) {
			a.Tag = message.Tag
			a.Clock = c.clock()
			if h := c.starved[c.line.URL]; h != nil {
				a.Lag = h.lag
			}
			c.toGate(func() { c.machine.Answered(c.line, a, c.now) })
		}
		found := c.ailments[c.line.URL]
		if h := c.starved[c.line.URL]; h != nil && c.now-Time(message.Tag) > h.shedsAfter {
			found = full
		}
		if message.AnswerBy > 0 && c.clock() > message.AnswerBy-(f.Deadline-Time(message.Tag))/4 {
			reply(Answer{Err: protocol.Busy})
			return
		}
		switch found {
		case sound:
			c.at(max(c.now, c.stalledUntil)+2*ms+c.toLeader[c.line.URL], func() { reply(c.execute(f)) })
		case isolated:
			c.at(c.now+2*time.Second, func() { reply(Answer{Err: protocol.Unavailable}) })
		case unheard:
			c.execute(f)
			c.at(c.now+2*time.Second, func() { reply(Answer{Err: protocol.OutcomeUnknown}) })
		case full:
			refusal := Answer{Err: protocol.Busy}
			if !c.isEarlierRelease {
				refusal.Pause = time.Second/2 + time.Duration(c.random.Int64N(int64(time.Second/2)))
				refusal.RidersToo = !f.canWait
			}
			reply(refusal)
		case astray:
			reply(Answer{Err: protocol.WrongChain})
		}
	})
}

func (c *simConn) echo(list bool) {
	var err error
	if found := c.ailments[c.line.URL]; found == isolated || found == unheard {
		err = protocol.Unavailable
	}
	pong := Answer{Err: err, Clock: c.clock()}
	c.toGate(func() {
		c.machine.Echoed(c.line, pong, c.now)
		if list {
			c.machine.Listed(c.gateways)
		}
	})
}

// execute is the sequencer of protocol 14.1.
func (w *world) execute(f *fare) Answer {
	switch {
	case f.putOff != nil:
		return Answer{Err: f.putOff}
	case f.charged:
	case f.declined, w.now < f.fundedAt:
		f.declined = true
		return Answer{Err: protocol.InsufficientFunds}
	}
	f.charged = true
	return Answer{Position: protocol.Position(f.Attempt)}
}

// ride brings riders to each gate at random, for a while. Their taps may not have ended when it returns.
func (w *world) ride(span, every, patience time.Duration, vary func(*fare)) (fares []*fare) {
	gap := func() time.Duration { return time.Duration(w.random.ExpFloat64() * float64(every)) }
	for _, g := range w.gates {
		for at := w.now + gap(); at < w.now+span; at += gap() {
			f := &fare{Tap: Tap{Admit: true, Attempt: w.random.Uint64(), Deadline: at + patience}, added: at}
			if vary != nil {
				vary(f)
			}
			fares = append(fares, f)
			g.fares[&f.Tap] = f
			w.at(at, func() { g.tell(func() { g.machine.Add(&f.Tap, w.now) }) })
		}
	}
	w.run(span)
	return fares
}

// waits returns how long each rider waited to be let through, shortest first.
func waits(fares []*fare) (waits []time.Duration) {
	for _, f := range fares {
		if f.ended == 0 || f.Err != nil {
			waits = append(waits, Never)
		} else {
			waits = append(waits, f.ended-f.added)
		}
	}
	slices.Sort(waits)
	return waits
}

type traffic struct {
	copies, pings, dials, handshakes int
	lostCopies, lostPings            int // of those, to a gateway that is dark
}

// takeTraffic returns what all the gates have sent since it was last called.
func (w *world) takeTraffic() (sum traffic) {
	for _, g := range w.gates {
		sum.copies += g.copies
		sum.pings += g.pings
		sum.lostCopies += g.lostCopies
		sum.lostPings += g.lostPings
		sum.dials += g.dials
		sum.handshakes += g.handshakes
		g.traffic = traffic{}
	}
	return sum
}
