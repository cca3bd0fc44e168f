package flow

// queue holds the taps that are ready to be sent.
type queue struct{ admits, collects list }

func (q *queue) len() int { return q.admits.len + q.collects.len }

func (q *queue) push(t *Tap) {
	if t.Admit {
		q.admits.pushBack(t)
	} else {
		q.collects.pushBack(t)
	}
}

// pop takes the tap whose turn it is. Once admits have backed up the newest goes first, since its rider is
// still there. Collects keep their order: nobody stands waiting, and a payer's may depend on each other.
func (q *queue) pop(now Time) *Tap {
	t := q.admits.first
	if t == nil {
		t = q.collects.first
	} else if now-t.added > stallTime {
		t = t.previous
	}
	t.unqueue()
	return t
}

// list is a ring that runs through its taps, so the last is before the first.
type list struct {
	first *Tap
	len   int
}

// links is a tap's place in a list. It is zero if the tap is in none.
type links struct {
	list           *list
	previous, next *Tap
}

func (l *list) pushBack(t *Tap) {
	if l.first == nil {
		l.first = t
		t.previous = t
	}
	t.links = links{list: l, previous: l.first.previous, next: l.first}
	t.previous.next = t
	t.next.previous = t
	l.len++
}

// unqueue takes t out of its queue, if it is still there.
func (t *Tap) unqueue() {
	l := t.list
	if l == nil {
		return
	}
	l.len--
	if l.len == 0 {
		l.first = nil
	} else if l.first == t {
		l.first = t.next
	}
	t.previous.next = t.next
	t.next.previous = t.previous
	t.links = links{}
}

// Before orders the heap of pending taps by when each must be looked at.
func (t *Tap) Before(other *Tap) bool { return t.wake < other.wake }
func (t *Tap) Index() *int            { return &t.index }
