package gates

import (
	"net"
	"sync"
)

// handshake is a connection while it is being dialled. It holds one of its fleet's slots except while it waits for the network.
// A real gate has a processor of its own. Here thousands of handshakes at once would go ahead of the taps that are due.
type handshake struct {
	net.Conn
	slots chan struct{}

	mu              sync.Mutex
	hasSlot, isOver bool
}

func (h *handshake) acquire() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.hasSlot && !h.isOver {
		h.slots <- struct{}{}
		h.hasSlot = true
	}
}

func (h *handshake) release(isOver bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.hasSlot {
		<-h.slots
	}
	h.hasSlot = false
	h.isOver = h.isOver || isOver
}

func (h *handshake) Read(p []byte) (int, error) {
	h.release(false)
	n, err := h.Conn.Read(p)
	if err == nil {
		h.acquire()
	}
	return n, err // as it is: it is a net.Conn's
}

func (h *handshake) Close() error {
	h.release(true)
	return h.Conn.Close()
}

// NetConn returns the connection underneath.
func (h *handshake) NetConn() net.Conn { return h.Conn }
