package door

import "container/list"

// smallAnswer is less than a call in progress takes anyway, and is not counted.
const smallAnswer = 4 << 10

// answer is bytes that wait for a caller to read them.
type answer struct {
	to   *socket
	size int
}

// Owed counts so many bytes of an answer as waiting for the caller, until taken is called.
// Beyond Limits.Unread the callers that have waited longest are cut off. Turning the
// newest away instead would let those who never read shut out those who do.
func (c Caller) Owed(size int) (taken func()) {
	if size <= smallAnswer || c.isNode() {
		return func() {}
	}
	l := c.socket.door
	owed, slow := l.owe(&answer{c.socket, size})
	for _, s := range slow {
		l.refuse(s, SlowReader)
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.writeOff(owed)
	}
}

func (l *Listener) owe(newest *answer) (owed *list.Element, slow []*socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	owed, l.unread = l.answers.PushBack(newest), l.unread+newest.size
	for l.unread > l.config.Limits.Unread && l.answers.Front() != owed {
		slow = append(slow, l.writeOff(l.answers.Front()))
	}
	return owed, slow
}

// writeOff may be called more than once. It returns whom the answer was for.
func (l *Listener) writeOff(owed *list.Element) *socket {
	a := l.answers.Remove(owed).(*answer)
	l.unread, a.size = l.unread-a.size, 0
	return a.to
}
