package gateway

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/listener"
	"github.com/kestrel-transit/kestrel/internal/rpc/poll"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// crowd is gates that keep the pauses that they are told.
type crowd struct {
	gates                                    []caller
	until                                    []time.Time
	next                                     int
	admit                                    *kestrelv1.TapRequest
	served, refused, refusedAtOnce, keptBack int
	longest                                  time.Duration // of those that were served
}

func newCrowd(t *testing.T, r *rig, gates int, ownAddresses, canWait bool) *crowd {
	ticket := ticketOf(1)
	c := &crowd{until: make([]time.Time, gates)}
	c.admit = &kestrelv1.TapRequest{Request: ticket.Encode(r.chain), Attempt: 1, Purpose: kestrelv1.Purpose_PURPOSE_ADMIT, CanWait: canWait}
	for i := range gates {
		from := stranger(0)
		if ownAddresses {
			address := [4]byte{10, 0, byte(i >> 8), byte(i)}
			_ = from.Address.UnmarshalBinary(address[:])
		}
		c.gates = append(c.gates, caller{ctx: t.Context(), from: from, tokens: newTokenBucket()})
	}
	return c
}

func (c *crowd) offer(r *rig, taps int) {
	for range taps {
		c.next = (c.next + 7919) % len(c.gates)
		gate := c.next
		sent := time.Now()
		if sent.Before(c.until[gate]) {
			c.keptBack++
			continue
		}
		r.accept(c.gates[gate], c.admit, func(a answer) {
			if a.err == nil {
				c.served++
				c.longest = max(c.longest, time.Since(sent))
				return
			}
			c.refused++
			if time.Since(sent) == 0 {
				c.refusedAtOnce++
			}
			if a.ridersToo != c.admit.CanWait {
				c.until[gate] = time.Now().Add(a.pause)
			}
		})
	}
}

func (c *crowd) forget() { *c = crowd{gates: c.gates, until: c.until, admit: c.admit} }

func TestInAnOverloadAGatewayRefusesFewTapsAndThoseOnArrival(t *testing.T) {
	const capacity = 6
	for _, times := range []int{2, 10} {
		for _, ownAddresses := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				r := &rig{sharedGateway: newSharedGateway(), checks: capacity, verdicts: 100}
				c := newCrowd(t, r, 2000, ownAddresses, false)
				play := func(milliseconds, taps int) {
					c.forget()
					for range milliseconds {
						c.offer(r, taps)
						r.step()
					}
				}
				play(1000, times*capacity)
				play(2000, times*capacity)
				if c.served < 2000*capacity*9/10 || c.refused > c.served/2 || c.refusedAtOnce < c.refused*95/100 || c.longest > 150*time.Millisecond {
					t.Errorf("at %d times, with addresses of their own %v: %d served within %v, %d refused, and %d of those at once", times, ownAddresses, c.served, c.longest, c.refused, c.refusedAtOnce)
				}
				play(1600, capacity/2)
				play(500, capacity/2)
				if c.refused+c.keptBack > 0 {
					t.Errorf("1.6 s after %d times, %d riders are still kept out", times, c.refused+c.keptBack)
				}
			})
		}
	}
}

func TestRidersGoBeforeABacklogThatHasAllTheRoomThatIsLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const capacity, span = 6, 3000
		r := &rig{sharedGateway: newSharedGateway(), checks: capacity, verdicts: 100}
		live := newCrowd(t, r, 2000, false, false)
		backlog := newCrowd(t, r, 2000, false, true)
		for range span {
			backlog.offer(r, 10*capacity)
			live.offer(r, capacity/2)
			r.step()
		}
		if live.refused > 0 || live.longest > 10*time.Millisecond || backlog.served < span*capacity/2*9/10 {
			t.Errorf("%d riders were refused, one waited %v, and %d of the backlog were served", live.refused, live.longest, backlog.served)
		}
	})
}

func TestOneBulkSenderIsNotPausedForLongerThanItsQueueLasts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const capacity, span = 6, 2000
		r := &rig{sharedGateway: newSharedGateway(), checks: capacity, verdicts: 100}
		c := newCrowd(t, r, 1, false, true)
		for range span {
			c.offer(r, 1000)
			r.step()
		}
		if c.served < span*capacity*9/10 {
			t.Errorf("%d were served", c.served)
		}
	})
}

// J3.
func TestATapThatHasGrownOldOnItsWayGoesNoFurtherAndCausesNoPause(t *testing.T) {
	for age, isPassedOn := range map[time.Duration]bool{0: true, 250 * time.Millisecond: true, 310 * time.Millisecond: false, time.Minute: false} {
		bubble.Test(t, func(t *testing.T) {
			g := newSharedGateway()
			g.honest.TimeLeftMs = 400
			g.honest.AnswerByMs = uint64(g.clock(time.Now()).Milliseconds()) + 400
			time.Sleep(age)
			var told answer
			g.accept(caller{ctx: t.Context(), tokens: newTokenBucket()}, g.honest, func(a answer) { told = a })
			if len(g.nextGroup(nil)) == 1 != isPassedOn || (protocol.CodeOf(told.err).Class() == protocol.TryAgain) == isPassedOn && told.err != nil || told.pause > 0 {
				t.Errorf("after %v it was told %+v", age, told)
			}
		})
	}
}

func TestAGatewayTellsItsClockAndLagOnlyToThoseWhoAsk(t *testing.T) {
	g := newSharedGateway()
	for range 100 {
		g.lag.note(40 * time.Millisecond)
		g.lag.endInterval(true)
	}
	for _, asks := range []bool{false, true} {
		var told kestrelv1.TapResponse
		var s stream
		s = g.newStream(t.Context(), stranger(1), nil, func(a answer) { s.describe(a, &told) })
		s.take(&kestrelv1.TapRequest{WantsTiming: asks})
		if told.ClockMs > 0 != asks || told.LagMs == 39 != asks {
			t.Errorf("asked: %v; told %v", asks, &told)
		}
	}
}

func TestACrowdedGatewayClosesSparesAndNoGatesOnlyLine(t *testing.T) {
	const room, forLines = 32, 30
	socket := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	env := node.NewEnv(socket.Addr().String(), slog.New(slog.DiscardHandler))
	env.Listen = func(string) (net.Listener, error) { return poll.Listener{Listener: socket}, nil }
	env.APIListener.Limits.Connections = room
	env.APIListener.Refused = func(why listener.Reason) {
		if why != listener.Spare {
			t.Errorf("a connection was ended as %s", why)
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- Run(ctx, env, Config{Workers: 1}) }()
	defer func() { stop(); <-ended }()
	isAnswered := func(line *rpc.FramedConn, isSpare bool) bool {
		return line.Send(&kestrelv1.TapRequest{Spare: isSpare}) == nil && line.Flush() == nil && line.Receive(new(kestrelv1.TapResponse)) == nil
	}
	open := func(isSpare bool) (*rpc.FramedConn, bool) {
		line := must(rpc.DialFramed(ctx, rpc.NewFramedTransport(nil), rpc.URL(env.Address)+rpc.FramedTapPath, maxMessageSize))(t)
		return line, isAnswered(line, isSpare)
	}

	var spares []*rpc.FramedConn
	for range forLines {
		line, isKept := open(true)
		if spares = append(spares, line); !isKept {
			t.Fatalf("spare %d was closed", len(spares))
		}
	}
	if _, isKept := open(true); isKept {
		t.Error("a spare was given the room that is kept for newcomers")
	}
	promoted := spares[forLines-1]
	isAnswered(promoted, false)
	for i := forLines - 2; i >= 0; i-- {
		if _, isKept := open(false); !isKept || spares[i].Receive(new(kestrelv1.TapResponse)) == nil {
			t.Fatalf("an only line did not take the place of spare %d", i)
		}
	}
	if !isAnswered(promoted, false) {
		t.Error("a line that was no longer a spare was closed")
	}
}
