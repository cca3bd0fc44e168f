package listener

// smallAnswer is less than a call in progress takes anyway, and is not counted.
const smallAnswer = 4 << 10

// TrackUnread counts so many bytes of an answer as waiting for the caller, until taken is called.
// Beyond Limits.Unread, the address that has left most unread loses the connection of its
// oldest answer. Turning the newest away instead would let those who never read shut out
// those who do.
func (c Caller) TrackUnread(size int) (taken func()) {
	if size <= smallAnswer || c.isNode() {
		return func() {}
	}
	l := c.socket.listener
	owed := l.unread.Add(c.Source(), size, func() { l.refuse(c.socket, SlowReader) })
	owed.EvictDownTo(l.config.Limits.Unread)
	return owed.Release
}

// PageLimit returns how many items of a size a page for the caller should have, and at most wanted. That is
// fewer when hundreds leave answers unread, so that one who reads is never over her share. It leaves
// room for an encoding in JSON, for her other calls, and for more addresses that connect meanwhile.
func (c Caller) PageLimit(wanted, itemSize int) int {
	if c.isNode() {
		return wanted
	}
	room := max(c.UnreadBudget()/4, smallAnswer/2)
	return min(wanted, max(room/itemSize, 1))
}

// freeRoomDivisor says what part of the room that nobody is using one address may count on.
const freeRoomDivisor = 64

// UnreadBudget returns how many more bytes of answers may wait for the caller. That is what is left of
// its address's share, were every address that is connected to use its own, and within that it is never
// cut off. Most connections use none, so while there is room to spare it is a small part of that instead.
func (c Caller) UnreadBudget() int {
	l := c.socket.listener
	l.mu.Lock()
	addresses := len(l.sources) + 1 // the node's own machine is not listed
	l.mu.Unlock()
	room := l.config.Limits.Unread
	share := room / addresses
	spare := (room - l.unread.Used()) / freeRoomDivisor
	return max(share, spare) - l.unread.UsedBy(c.Source())
}
