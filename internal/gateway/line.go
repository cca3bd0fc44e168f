package gateway

import (
	"container/list"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/warm"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	"github.com/kestrel-transit/kestrel/internal/rpc/poll"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// wrappingSize is the most that a TLS record adds to a message: 22 bytes, or 29 before TLS 1.3.
	wrappingSize = 29
	// A flush is a system call, so a crowd of them is shared among the cores. Waking one costs as much as
	// several flushes. Whoever has the answers does only a few itself, since the next answers wait for it.
	flushesPerCore = 64
	fewFlushes     = 32
	// A line that is ending is read once in each drainPause, so that it costs little.
	drainPause = 50 * time.Millisecond
)

// line is a gate's stream over an rpc.FramedConn. It has no goroutine of its own: the
// gateway's sweep reads it, and whoever has an answer writes it. Only when a line
// has to be held up is it muted and given a goroutine, to do the waiting on.
type line struct {
	// What an answer touches, as it is queued and as it is flushed. They are nil at first.
	answering, flushing atomic.Pointer[warm.Footprint]
	sweeps              uint // in which it was read

	stream
	wire    *rpc.FramedConn
	socket  *poll.Socket
	hangUp  context.CancelFunc
	message kestrelv1.TapRequest
	// unexplained is the bytes read beyond what the messages so far account for. They may be
	// the start of a burst, or TLS key updates, which are costly and yield nothing. The
	// sweep leaves either to a goroutine.
	unexplained        int
	hasSpoken, isSpare bool
	amongSpares        *list.Element // the lock of the gateway's spares guards it

	sending  sync.Mutex
	response kestrelv1.TapResponse
	corked   bool // more answers may follow, and whoever corked it will flush
}

// tapLine serves GatewayService.Tap as an rpc.FramedConn. The line outlives the request,
// whose buffers are larger than all that it needs.
func (g *gateway) tapLine(life context.Context, from listener.Caller, w http.ResponseWriter, r *http.Request) {
	wire, err := rpc.AcceptFramed(w, r, maxMessageSize)
	if err != nil {
		return
	}
	l := &line{wire: wire}
	ctx, hangUp := context.WithCancel(life)
	l.stream = g.newStream(ctx, from, l, l.send)
	l.hangUp = hangUp
	g.streams.Inc()
	context.AfterFunc(ctx, func() {
		_ = wire.Close()
		g.streams.Dec()
		g.spares.mark(l, false)
	})
	l.socket, err = g.poller.Watch(wire.NetConn(), l)
	if err != nil {
		hangUp()
		return
	}
	l.readAside() // something may have come with the request
}

// Readable implements poll.Handler.
func (l *line) Readable() {
	l.cork()
	defer l.uncork()
	if warm.SurveyDue(l.sweeps) {
		l.survey()
	}
	l.sweeps++
	for plain := l.unexplained == 0; plain && l.unhindered(); {
		if err := l.receive(); errors.Is(err, poll.ErrNoInput) {
			if l.unexplained > 0 || l.socket.Spent() {
				break
			}
			return
		} else if err != nil {
			l.socket.Mute(true)
			go l.end(err)
			return
		}
		l.take(&l.message)
	}
	l.gateway.setAside.Add(1)
	l.socket.Mute(true)
	go l.readAside()
}

// keepsItsRoom takes in whether a message calls its line a spare. A line that is new, or newly a spare, costs a crowded gateway one spare, which may be itself.
func (l *line) keepsItsRoom(isSpare bool) bool {
	if l.hasSpoken && l.isSpare == isSpare {
		return true
	}
	l.gateway.spares.mark(l, isSpare)
	if (isSpare || !l.hasSpoken) && l.from.IsCrowded() && l.gateway.spares.closeNewest() {
		l.gateway.refused(listener.Spare)
	}
	l.hasSpoken = true
	l.isSpare = isSpare
	return l.ctx.Err() == nil
}

// survey finds out where the line's memory lies.
func (l *line) survey() {
	var reading, answering, flushing warm.Footprint
	reading.Add(l, l.tokens, l.open)
	answering.Add(l, l.tokens, l.open)
	l.sending.Lock()
	defer l.sending.Unlock()
	l.wire.AddReceiving(&reading)
	l.wire.AddSending(&answering)
	flushing.Add(&l.sending, &l.corked)
	l.wire.AddFlushing(&flushing)
	l.socket.Footprint.Store(&reading)
	l.answering.Store(&answering)
	l.flushing.Store(&flushing)
}

// readAside reads a muted line, waiting wherever it must, and hands it back to the sweep.
func (l *line) readAside() {
	for l.ctx.Err() == nil {
		l.pace()
		if err := l.receive(); errors.Is(err, poll.ErrNoInput) {
			if l.socket.Renew() { // or its taps would grow old in the socket, where nothing sees their age
				continue
			}
			l.socket.Mute(false)
			return
		} else if err != nil {
			l.end(err)
			return
		}
		l.takeAside(&l.message)
	}
}

func (l *line) receive() error {
	err := l.wire.Receive(&l.message)
	l.unexplained += l.socket.TakeCount()
	if err == nil {
		l.unexplained = max(0, l.unexplained-l.wire.LastSize()-wrappingSize)
	}
	return err // as it is: poll.ErrNoInput ends every turn, on the hot path
}

// end hangs up. The end of the input counts as a hang-up by the gate: a socket cannot
// tell that from one that has only finished sending, and a gate that has gone must
// not have its taps executed behind its back. But one that sent something
// unreadable is still owed its answers, and the reason, as the answer to no tap.
func (l *line) end(err error) {
	defer l.hangUp()
	if protocol.CodeOf(err).Class() == protocol.Refused && l.awaitAnswers() {
		l.write(answer{err: err})
		l.uncork() // whoever corked it might be too late
		l.drain()
	}
}

// drain discards what the gate still sends. To close a socket that has unread input
// resets the connection, and the answers that are on their way would be lost with it.
func (l *line) drain() {
	spare := make([]byte, maxMessageSize)
	for began := time.Now(); l.ctx.Err() == nil && time.Since(began) < holdTime; {
		if _, err := l.wire.NetConn().Read(spare); errors.Is(err, poll.ErrNoInput) {
			time.Sleep(drainPause)
			l.socket.Mute(true) // which gives it a new share to read
		} else if err != nil {
			return
		}
	}
}

// Stalled implements poll.Handler.
func (l *line) Stalled() {
	l.gateway.refused(listener.SlowReader)
	l.hangUp()
}

// Closed implements poll.Handler. The listener closes a connection that it evicts, and no read will ever say so.
func (l *line) Closed() { l.hangUp() }

func (l *line) send(a answer) {
	l.write(a)
	l.sent(a)
}

// write never waits for the gate.
func (l *line) write(a answer) {
	l.sending.Lock()
	defer l.sending.Unlock()
	if l.wire.Send(l.describe(a, &l.response)) != nil || !l.corked && l.wire.Flush() != nil {
		l.hangUp()
	}
}

// cork keeps answers back until uncork, and reports whether the caller is the first to do so.
func (l *line) cork() bool {
	l.sending.Lock()
	defer l.sending.Unlock()
	first := !l.corked
	l.corked = true
	return first
}

func (l *line) uncork() {
	l.sending.Lock()
	defer l.sending.Unlock()
	l.corked = false
	if l.wire.Flush() != nil {
		l.hangUp()
	}
}

// together makes the answers that reply gives to one gate's taps leave in one packet.
// So a backlog costs less for each tap than the rush hour does, and drains.
func together(taps []*tap, reply func(int, *tap)) {
	corked := make([]*line, 0, len(taps))
	warm.Each(taps, (*tap).footprint, func(i int, t *tap) {
		if t.line != nil && t.line.cork() {
			corked = append(corked, t.line)
		}
		reply(i, t)
	})
	if len(corked) <= fewFlushes {
		uncorkAll(corked)
		return
	}
	for lines := range slices.Chunk(corked, flushesPerCore) {
		go uncorkAll(lines)
	}
}

func uncorkAll(lines []*line) {
	warm.Each(lines, func(l *line) *warm.Footprint { return l.flushing.Load() }, func(_ int, l *line) { l.uncork() })
}

func (t *tap) footprint() *warm.Footprint {
	if t.line == nil {
		return nil
	}
	return t.line.answering.Load()
}
