package sim

import (
	"container/heap"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

var (
	errTimeout = errors.New("no answer in time")
	errKilled  = errors.New("the coroutine's machine has stopped")
)

// clock is simulated time, and all that is due to happen.
type clock struct {
	now     time.Duration
	agenda  agenda
	planned uint64
	hosts   []*host
	running *coroutine
}

type event struct {
	at          time.Duration
	number      uint64 // breaks ties
	host        *host
	incarnation int
	do          func()
}

type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(*event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].number < a[j].number
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) step() {
	e := heap.Pop(&w.agenda).(*event)
	w.now = e.at
	w.note(uint64(e.at))
	switch h := e.host; {
	case !h.up || e.incarnation != anyIncarnation && e.incarnation != h.incarnation:
	case h.paused:
		h.backlog = append(h.backlog, e)
	default:
		e.do()
	}
}

// host is a machine with one process on it.
type host struct {
	*world
	name    string
	index   int
	onStart func()
	onHalt  func(powerCut bool)

	incarnation int // how often it has been started
	up, paused  bool
	backlog     []*event // what fell due while it was paused
	coroutines  []*coroutine
}

// anyIncarnation marks an event for whichever process is running by then: a message.
const anyIncarnation = -1

func (w *world) newHost(name string, onStart func(), onHalt func(powerCut bool)) *host {
	h := &host{world: w, name: name, index: len(w.hosts), onStart: onStart, onHalt: onHalt}
	w.hosts = append(w.hosts, h)
	return h
}

func (h *host) plan(delay time.Duration, incarnation int, do func()) {
	h.planned++
	heap.Push(&h.agenda, &event{at: h.now + delay, number: h.planned, host: h, incarnation: incarnation, do: do})
}

// after does something later, unless the process has ended by then.
func (h *host) after(delay time.Duration, do func()) { h.plan(delay, h.incarnation, do) }

func (h *host) start() {
	if !h.up {
		h.tell("%s starts", h.name)
		h.up = true
		h.incarnation = h.incarnation + 1
		h.onStart()
	}
}

// halt ends the process. A power cut also reaches a machine whose process has ended already.
func (h *host) halt(powerCut bool) {
	h.up = false
	h.paused = false
	h.backlog = nil
	for _, c := range slices.Clone(h.coroutines) {
		c.stop()
	}
	h.coroutines = nil
	h.onHalt(powerCut)
}

// resume lets what piled up happen in any order, as a scheduler would.
func (h *host) resume() {
	for _, e := range h.backlog {
		h.plan(h.upTo(time.Millisecond), e.incarnation, e.do)
	}
	h.paused = false
	h.backlog = nil
}

// coroutine is code that may wait. It runs only while the event that woke it waits for it in turn.
type coroutine struct {
	host  *host
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

func (h *host) spawn(body func()) {
	c := &coroutine{host: h}
	c.next, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			h.coroutines = slices.DeleteFunc(h.coroutines, func(other *coroutine) bool { return other == c })
			cause := recover()
			if _, known := cause.(broken); known {
				panic(cause)
			} else if cause != nil && cause != errKilled { // its stack would be lost on the way out
				panic(broken{fmt.Errorf("panic on %s: %v\n%s", h.name, cause, debug.Stack())})
			}
		}()
		c.yield = yield
		body()
	})
	h.coroutines = append(h.coroutines, c)
	h.after(0, c.wake)
}

func (c *coroutine) wake() {
	c.host.running = c
	c.next()
}

func (c *coroutine) suspend() {
	if !c.yield(struct{}{}) {
		panic(errKilled)
	}
}

// sleep makes the running coroutine wait.
func (w *world) sleep(duration time.Duration) {
	c := w.running
	c.host.after(duration, c.wake)
	c.suspend()
}

// await makes the running coroutine wait for the first call of done, or until the timeout.
func await[T any](w *world, timeout time.Duration, begin func(done func(T, error))) (result T, err error) {
	c := w.running
	incarnation := w.running.host.incarnation
	answered := false
	done := func(value T, failure error) {
		if !answered {
			answered = true
			result = value
			err = failure
			c.host.plan(0, incarnation, c.wake)
		}
	}
	c.host.after(timeout, func() { done(*new(T), errTimeout) })
	begin(done)
	c.suspend()
	return result, err
}
