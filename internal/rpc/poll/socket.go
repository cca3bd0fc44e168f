package poll

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rpc/layers"
)

const (
	// bytesPerPoll is one socket's share of a poll, so that none can keep the rest
	// waiting. It is small because TLS can make every 27 bytes cost a change of keys.
	bytesPerPoll = 1 << 10
	// bytesWhileMuted is the share of a muted socket, which keeps nobody waiting.
	bytesWhileMuted = 16 << 10

	// maxUnsent is what all sockets together may keep. Beyond it, one that needs more
	// than smallUnsent is given up on, so those who do not read cannot harm those who do.
	maxUnsent   = 256 << 20
	smallUnsent = 4 << 10
)

// ErrNoInput is what a watched socket says in place of waiting. It is a timeout,
// because that is the one error after which a TLS connection can be read again.
var ErrNoInput = os.ErrDeadlineExceeded

var errTooMuchUnsent = errors.New("too much is waiting for callers who do not read")

// Listener accepts connections that a Poller can watch. It wraps a TCP listener.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err // as it is: net/http type-asserts a net.Listener's errors
	}
	return &Socket{Conn: conn}, nil
}

// Socket is an ordinary connection until it is watched. From then on Read fails
// with ErrNoInput when it has had its share, and Write keeps what the kernel has no
// room for. A socket that keeps anything is not read, so one who does not take his
// answers cannot ask for more.
type Socket struct {
	net.Conn
	// Dialled marks the end that asks. It is read whatever it keeps, or both ends could wait for each other.
	Dialled bool
	// Footprint is what its handler touches in Readable. The poller fetches it ahead.
	Footprint atomic.Pointer[warm.Footprint]
	watched   atomic.Bool

	mu         sync.Mutex
	poller     *Poller
	handler    Handler
	descriptor int
	closed     bool
	muted      bool
	interest   interest
	share      int  // bytes that may still be read in this poll
	spent      bool // the last read took the whole of the share
	read       int  // bytes, since TakeCount
	unsent     []byte
	stall      *time.Timer // runs while anything is unsent
}

// NetConn returns the connection as it was accepted, which is closed once it is watched.
func (s *Socket) NetConn() net.Conn { return s.Conn }

// join swaps the descriptor for a copy, which is the only way to keep Go's own
// poller from being woken for it.
func (s *Socket) join(p *Poller, handler Handler) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	tcp, found := layers.Find[*net.TCPConn](s.Conn)
	if !found {
		return errors.New("the connection is not one of TCP")
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return fmt.Errorf("reaching the socket's descriptor: %w", err)
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) {
		s.descriptor, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err != nil || dupErr != nil {
		return fmt.Errorf("duplicating the socket's descriptor: %w", errors.Join(err, dupErr))
	}
	s.poller = p
	s.handler = handler
	s.muted = true
	if err := p.add(s); err != nil {
		return errors.Join(err, unix.Close(s.descriptor))
	}
	s.watched.Store(true)
	return s.Conn.Close()
}

// Mute stops the calls to Readable and grants a share to read on a slow path, or lets them begin again.
func (s *Socket) Mute(muted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.muted = muted
	if muted {
		s.share = bytesWhileMuted
	}
	s.register()
}

// Spent reports whether reading stopped for want of a share, and not of input. It is for the reader.
func (s *Socket) Spent() bool { return s.spent }

// Renew grants a muted socket that has spent its share another, unless it keeps anything unsent. It reports whether it did.
func (s *Socket) Renew() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.spent || len(s.unsent) > 0 {
		return false
	}
	s.share = bytesWhileMuted
	return true
}

// TakeCount returns how many bytes were read since it was last called. It is for the reader.
func (s *Socket) TakeCount() (read int) {
	read = s.read
	s.read = 0
	return read
}

// register tells the kernel what the socket now waits for.
func (s *Socket) register() {
	wanted := input
	switch {
	case s.closed:
		wanted = nothing
	case len(s.unsent) > 0 && s.Dialled && !s.muted:
		wanted = inputOrRoom
	case len(s.unsent) > 0:
		wanted = room
	case s.muted:
		wanted = nothing
	}
	if wanted == s.interest {
		return
	}
	if s.poller.kernel.change(s.descriptor, s.interest, wanted) == nil {
		s.interest = wanted
	} else if !s.closed { // the kernel is out of memory, and nobody would ever hear from this socket
		go s.handler.Stalled()
	}
}

// handleReady is the kernel's word that the socket is ready. It reports whether that is to be read.
func (s *Socket) handleReady() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.interest {
	case room:
		_ = s.send(s.unsent) // the next Read fails too
	case inputOrRoom:
		_ = s.send(s.unsent)
		fallthrough
	case input:
		s.share = bytesPerPoll
		return true
	}
	return false
}

// Read implements net.Conn.
func (s *Socket) Read(p []byte) (int, error) {
	if !s.watched.Load() {
		return s.Conn.Read(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	}
	p = p[:min(len(p), s.share)]
	if len(p) == 0 {
		return 0, ErrNoInput
	}
	n, err := receive(s.descriptor, p)
	s.spent = n == s.share
	s.share -= n
	if n < len(p) {
		s.share = 0 // that was all, and it would take another system call to be told so
	}
	switch {
	case err == unix.EAGAIN || err == unix.EINTR:
		return 0, ErrNoInput
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0:
		return 0, io.EOF
	}
	s.read += n
	return n, nil
}

// Write implements net.Conn.
func (s *Socket) Write(p []byte) (int, error) {
	if !s.watched.Load() {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	} else if len(s.unsent) > 0 {
		s.unsent = append(s.unsent, p...)
		s.poller.unsent.Add(int64(len(p)))
	} else if err := s.send(p); err != nil {
		return 0, err
	}
	if len(s.unsent) > smallUnsent && s.poller.unsent.Load() > s.poller.maxUnsent {
		s.keep(nil)
		go s.handler.Stalled()
		return 0, errTooMuchUnsent
	}
	return len(p), nil
}

// send leaves in unsent what the kernel will not take of p.
func (s *Socket) send(p []byte) error {
	n, err := transmit(s.descriptor, p)
	if err == unix.EAGAIN || err == unix.EINTR {
		n = 0
		err = nil
	}
	if err != nil || n == len(p) {
		s.keep(nil)
	} else if len(s.unsent) == 0 {
		s.keep(append([]byte(nil), p[n:]...))
	} else if n > 0 {
		s.keep(p[n:])
	}
	return os.NewSyscallError("write", err)
}

func (s *Socket) keep(unsent []byte) {
	if s.stall != nil {
		s.stall.Stop()
	}
	if len(unsent) != len(s.unsent) {
		s.poller.unsent.Add(int64(len(unsent) - len(s.unsent)))
	}
	s.unsent = unsent
	s.stall = nil
	if len(unsent) > 0 {
		s.stall = time.AfterFunc(s.poller.stallTime, s.handler.Stalled)
	}
	s.register()
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.watched.Load() || s.closed {
		return s.Conn.Close()
	}
	s.closed = true
	s.keep(nil)
	s.poller.remove(s)
	s.handler.Closed()
	return unix.Close(s.descriptor)
}
