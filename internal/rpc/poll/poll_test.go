package poll

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

// echo is a handler that sends back what it reads.
type echo struct {
	socket  *Socket
	largest int // the most that it read in one poll
	ended   chan error
}

var errStalled = errors.New("stalled")

func (e *echo) Stalled() { e.ended <- errStalled }
func (e *echo) Closed()  {}

func (e *echo) Readable() {
	n, err := io.Copy(e.socket, e.socket)
	e.largest = max(e.largest, int(n))
	if !errors.Is(err, ErrNoInput) {
		e.ended <- errors.Join(err, e.socket.Close())
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect returns a muted echo, and the other end of its connection.
func connect(t *testing.T, stallTime time.Duration) (*echo, *net.TCPConn) {
	p, err := New(stallTime)
	must(t, err)
	swept := make(chan struct{})
	go func() {
		defer close(swept)
		for t.Context().Err() == nil && p.Poll() == nil {
		}
	}()
	t.Cleanup(func() { p.Wake(); <-swept; must(t, p.Close()) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { far.Close() })
	must(t, far.SetDeadline(time.Now().Add(time.Minute)))
	near, err := Listener{listener}.Accept()
	must(t, err)
	e := &echo{ended: make(chan error, 2)}
	e.socket, err = p.Watch(near, e)
	must(t, err)
	return e, far.(*net.TCPConn)
}

// clog writes until the echo has stopped reading, and returns what was written.
func clog(t *testing.T, far *net.TCPConn) (sent []byte) {
	for chunk := make([]byte, 64<<10); len(sent) < 256<<20; {
		rand.Read(chunk)
		must(t, far.SetWriteDeadline(time.Now().Add(time.Second)))
		n, err := far.Write(chunk)
		if sent = append(sent, chunk[:n]...); err != nil {
			return sent
		}
	}
	t.Fatal("one who reads nothing is still being read")
	return nil
}

func TestASlowReaderIsHeldBackAndLosesNothing(t *testing.T) {
	e, far := connect(t, time.Hour)
	e.socket.Mute(false)
	sent := clog(t, far)
	echoed := make([]byte, len(sent))
	_, err := io.ReadFull(far, echoed)
	must(t, errors.Join(err, far.CloseWrite(), <-e.ended))
	if !bytes.Equal(sent, echoed) {
		t.Error("other bytes came back")
	}
	if e.largest > bytesPerPoll {
		t.Errorf("it had %d bytes in one poll", e.largest)
	}
}

func TestOneWhoNeverReadsIsReported(t *testing.T) {
	e, far := connect(t, 100*time.Millisecond)
	e.socket.Mute(false)
	clog(t, far)
	if err := <-e.ended; err != errStalled {
		t.Fatal(err)
	}
}

// Answers that were asked for earlier go on coming, however little their reader takes.
func TestWhatAllSocketsKeepIsBounded(t *testing.T) {
	const limit = 1 << 20
	e, _ := connect(t, time.Hour)
	poller := e.socket.poller
	poller.maxUnsent = limit
	answers := make([]byte, 64<<10)
	for written := 0; ; written += len(answers) {
		if _, err := e.socket.Write(answers); err != nil {
			break
		}
		if written > 64*limit {
			t.Fatalf("it took %d bytes for one who reads nothing", written)
		}
	}
	if err := <-e.ended; err != errStalled || poller.unsent.Load() != 0 {
		t.Fatalf("it ended with %v, and %d bytes are still counted", err, poller.unsent.Load())
	}
}

func TestAMutedSocketKeepsItsInput(t *testing.T) {
	e, far := connect(t, time.Hour)
	_, err := far.Write([]byte("early"))
	must(t, errors.Join(err, far.CloseWrite()))
	select {
	case <-e.ended:
		t.Fatal("it was read while muted")
	case <-time.After(100 * time.Millisecond):
	}
	e.socket.Mute(false)
	if echoed, err := io.ReadAll(far); string(echoed) != "early" {
		t.Fatalf("got %q, %v", echoed, err)
	}
}

func TestManySocketsInOnePollAreAllServed(t *testing.T) {
	p, err := New(time.Hour)
	must(t, err)
	defer p.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	clients := make([]net.Conn, 2*socketsPerJob+1)
	echoes := []*echo{}
	for i := range clients {
		clients[i], err = net.Dial("tcp", listener.Addr().String())
		must(t, err)
		defer clients[i].Close()
		near, err := Listener{listener}.Accept()
		must(t, err)
		e := &echo{ended: make(chan error, 2)}
		e.socket, err = p.Watch(near, e)
		must(t, err)
		e.socket.Mute(false)
		_, err = clients[i].Write([]byte{byte(i)})
		must(t, errors.Join(err, clients[i].SetDeadline(time.Now().Add(time.Minute))))
		echoes = append(echoes, e)
	}
	for slices.ContainsFunc(echoes, func(e *echo) bool { return e.largest == 0 }) {
		must(t, p.Poll())
	}
	for i, far := range clients {
		var back [1]byte
		if _, err := far.Read(back[:]); err != nil || back[0] != byte(i) {
			t.Errorf("socket %d got back %v, %v", i, back, err)
		}
	}
}
