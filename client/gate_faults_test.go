package client

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

var seeds = flag.Uint64("seeds", 200, "how many random histories a gate is put through")

// ailment is what is wrong with a gateway.
type ailment int

const (
	well   ailment = iota
	paused         // it reads what was sent, and answers that, when it is resumed
	cutOff         // from the sequencer: it fails pings at once, and taps after 2 s
	full           // it answers pings, and every tap is busy
	down
	ailments
)

// network is a gate's gateways and the way to them, in a synctest bubble.
type network struct {
	mu        sync.Mutex
	roundTrip time.Duration
	ailments  map[string]ailment
	epoch     int             // the connections of an earlier one are swallowed
	charged   map[string]bool // by request
	closed    bool
}

func (n *network) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

// reach waits for a message to arrive and be read, and says what then ails the gateway.
func (n *network) reach(address string) (found ailment, oneWay time.Duration) {
	n.change(func() { oneWay = n.roundTrip / 2 })
	for time.Sleep(oneWay); ; time.Sleep(time.Second) {
		n.change(func() {
			found = n.ailments[address]
			if n.closed {
				found = down
			}
		})
		if found != paused {
			return found, oneWay
		}
	}
}

func (n *network) dial(_ context.Context, address string) (net.Conn, error) {
	near, far := net.Pipe()
	var born int
	n.change(func() { born = n.epoch })
	go func() {
		defer far.Close()
		in := bufio.NewReader(far)
		if _, err := http.ReadRequest(in); err != nil {
			return
		}
		found, oneWay := n.reach(address)
		if found == down {
			return
		}
		time.Sleep(3 * oneWay)
		_, _ = io.WriteString(far, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: kestrel-line/1\r\n\r\n")
		for size, err := binary.ReadUvarint(in); err == nil; size, err = binary.ReadUvarint(in) {
			encoded := make([]byte, size)
			_, _ = io.ReadFull(in, encoded)
			tap := new(kestrelv1.TapRequest)
			_ = proto.Unmarshal(encoded, tap)
			swallowed := false
			n.change(func() { swallowed = n.epoch != born })
			if !swallowed {
				go n.answer(far, address, tap)
			}
		}
	}()
	return near, nil
}

func (n *network) answer(conn net.Conn, address string, tap *kestrelv1.TapRequest) {
	found, oneWay := n.reach(address)
	var failure error
	switch {
	case found == down:
		conn.Close()
		return
	case found == cutOff:
		time.Sleep(2 * time.Second * time.Duration(min(tap.Tag, 1)))
		failure = protocol.Unavailable
	case tap.Tag == 0:
	case found == full:
		failure = protocol.Busy
	default:
		n.change(func() { n.charged[string(tap.Request)] = true })
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(oneWay)
	answer, _ := proto.Marshal(&kestrelv1.TapResponse{Tag: tap.Tag, Failure: rpc.Failure(failure)})
	_, _ = conn.Write(append(protowire.AppendVarint(nil, uint64(len(answer))), answer...))
}

// history is one gate, and what befalls it.
type history struct {
	*testing.T
	network
	random    *rand.Rand
	gate      *Gate
	addresses []string
	every     time.Duration // a rider comes
	patience  time.Duration
	riders    int
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (h *history) drawRoundTrip() time.Duration {
	return oneOf(h.random, 1, 600, time.Duration(1+h.random.IntN(600))) * time.Millisecond
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{T: t, random: rand.New(rand.NewPCG(seed, 0))}
	h.ailments = map[string]ailment{}
	h.charged = map[string]bool{}
	h.roundTrip = h.drawRoundTrip()
	h.every = oneOf[time.Duration](h.random, 100, 500, 2000, 15_000) * time.Millisecond
	h.patience = oneOf[time.Duration](h.random, 700, 1000, 3000) * time.Millisecond
	var urls []string
	for i := range 1 + h.random.IntN(4) {
		h.addresses = append(h.addresses, fmt.Sprintf("gateway%d:1", i))
		urls = append(urls, "http://"+h.addresses[i])
	}
	opts := oneOf(h.random, []Option{WithDial(h.dial)}, []Option{WithDial(h.dial), WithStandby()})
	h.gate = connectGate(t, urls, opts...)
	t.Logf("%d gateways, %d lines, %v away, a rider every %v who waits %v", len(urls), len(opts), h.roundTrip, h.every, h.patience)
	return h
}

func (h *history) end() {
	h.gate.Close()
	h.change(func() { h.closed = true })
	time.Sleep(time.Minute)
}

// ride shows fares for a while, and returns how many riders were kept out, and how many of those were charged.
func (h *history) ride(span time.Duration) (shut, charged int) {
	var answers sync.WaitGroup
	told := map[string]error{}
	for range max(span/h.every, 1) {
		h.riders++
		request := fmt.Sprint(h.riders)
		answers.Add(1)
		h.gate.SendAdmit([]byte(request), NewAttempt(), time.Now().Add(h.patience), func(_ protocol.Position, err error) {
			h.change(func() { told[request] = err })
			answers.Done()
		})
		time.Sleep(h.every)
	}
	answers.Wait()
	h.change(func() {
		for request, err := range told {
			if err == nil {
				continue
			}
			shut++
			if h.charged[request] {
				charged++
			}
			if h.charged[request] && !errors.Is(err, protocol.OutcomeUnknown) {
				h.Errorf("rider %s was charged, and told %v", request, err)
			}
		}
	})
	return shut, charged
}

// suffer lets each gateway fall ill, a few times over, and now and then changes the way to them.
func (h *history) suffer() {
	for range 1 + h.random.IntN(4) {
		h.change(func() {
			for _, address := range h.addresses {
				h.ailments[address] = ailment(h.random.IntN(int(ailments)))
			}
			if h.random.IntN(3) == 0 {
				h.roundTrip = h.drawRoundTrip()
			}
			h.Logf("then %v, %v away", h.ailments, h.roundTrip)
		})
		h.ride(oneOf(h.random, time.Second, 5*time.Second, time.Minute))
	}
}

// wantRecovery first lets riders wait at the gate for so long in all. It keeps no time while nobody does.
func (h *history) wantRecovery(within time.Duration) {
	h.ride(max(within, within/h.patience*h.every))
	if shut, charged := h.ride(100 * h.every); shut > 0 {
		h.Errorf("it still keeps out %d riders of 100, and charges %d of those", shut, charged)
	}
}

func eachSeed(t *testing.T, play func(*history)) {
	onceFailed := []uint64{975, 1235, 1355} // Q2
	for seed := range max(*seeds, slices.Max(onceFailed)+1) {
		if seed >= *seeds && !slices.Contains(onceFailed, seed) {
			continue
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h := newHistory(t, seed)
				defer h.end()
				play(h)
			})
		})
	}
}

// P8.
func TestAGateAtAnyDistanceOpensAgainOnceItsGatewaysAreWell(t *testing.T) {
	eachSeed(t, func(h *history) {
		if shut, _ := h.ride(20 * h.every); shut > 0 {
			h.Errorf("before any fault it keeps out %d riders of 20", shut)
		}
		h.suffer()
		h.change(func() { clear(h.ailments) })
		h.wantRecovery(30 * time.Second)
	})
}

// P8. The others stay as ill as they are, and something on the way may have forgotten the gate's connections.
func TestAGateOpensAgainOnceAnyGatewayIsWell(t *testing.T) {
	eachSeed(t, func(h *history) {
		h.suffer()
		h.change(func() {
			h.ailments[oneOf(h.random, h.addresses...)] = well
			h.epoch += h.random.IntN(2)
			h.Logf("then %v, in epoch %d", h.ailments, h.epoch)
		})
		h.wantRecovery(2 * time.Minute)
	})
}

// Its pings pass, so the gate goes back to it every few seconds.
func TestAGateLosesNoRiderToAFirstGatewayThatStaysFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := &history{T: t, every: 300 * time.Millisecond, patience: 500 * time.Millisecond}
		h.roundTrip = time.Millisecond
		h.ailments = map[string]ailment{"first:1": full}
		h.charged = map[string]bool{}
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, WithDial(h.dial), WithStandby())
		defer h.end()
		h.wantRecovery(10 * time.Second)
	})
}

// The tap that finds the first gateway still full has no time left for the second.
func TestAFarGateLosesNoRiderToAFirstGatewayThatStaysFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := &history{T: t, every: 300 * time.Millisecond, patience: 500 * time.Millisecond}
		h.roundTrip = 300 * time.Millisecond
		h.ailments = map[string]ailment{"first:1": full}
		h.charged = map[string]bool{}
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, WithDial(h.dial), WithStandby())
		defer h.end()
		h.wantRecovery(10 * time.Second)
	})
}

// Each "try again" comes just before its rider gives up.
func TestAFarGateSoonLeavesAGatewayThatIsFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := &history{T: t, every: 2 * time.Second, patience: 700 * time.Millisecond}
		h.roundTrip = 600 * time.Millisecond
		h.ailments = map[string]ailment{"first:1": full}
		h.charged = map[string]bool{}
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, WithDial(h.dial), WithStandby())
		defer h.end()
		h.wantRecovery(5 * time.Second)
	})
}

// N281. Each "try again" comes after one of the gate's ticks, and its rider gives up before the next.
func TestAGateLeavesAFullGatewayThoughNoTickFindsATapParked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := &history{T: t, every: 2 * time.Second, patience: 640 * time.Millisecond}
		h.roundTrip = 610 * time.Millisecond
		h.ailments = map[string]ailment{"first:1": full}
		h.charged = map[string]bool{}
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, WithDial(h.dial), WithStandby())
		defer h.end()
		h.wantRecovery(5 * time.Second)
	})
}

// It cannot open, but it need not take their money. Once the way is shorter it must notice.
func TestAGateChargesNoRiderWhoCannotWaitForARoundTrip(t *testing.T) {
	eachSeed(t, func(h *history) {
		h.patience = 500 * time.Millisecond
		h.change(func() { h.roundTrip = 600 * time.Millisecond })
		h.ride(max(30*time.Second, 20*h.every)) // it must use each of its lines to learn that
		if _, charged := h.ride(50 * h.every); charged > 0 {
			h.Errorf("it charges %d riders of 50, and keeps them out", charged)
		}
		h.change(func() { h.roundTrip = 100 * time.Millisecond })
		h.ride(max(5*time.Second, h.every))
		if shut, _ := h.ride(20 * h.every); shut > 0 {
			h.Errorf("with a short way again it keeps out %d riders of 20", shut)
		}
	})
}

// D7. A handshake that is slow once makes the standby look far away, and an idle line has no answers to show otherwise.
func TestASlowHandshakeDoesNotSpoilALaterFailover(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			h := &history{T: t, every: 500 * time.Millisecond, patience: 500 * time.Millisecond}
			h.roundTrip = roundTrip
			h.ailments = map[string]ailment{"second:1": paused}
			h.charged = map[string]bool{}
			time.AfterFunc(900*time.Millisecond, func() { h.change(func() { clear(h.ailments) }) })
			h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, WithDial(h.dial), WithStandby())
			defer h.end()
			h.ride(15 * time.Second)
			h.change(func() { h.ailments["first:1"] = paused })
			if shut, _ := h.ride(5 * time.Second); shut > 0 {
				t.Errorf("%v away, it keeps out %d riders of 10", roundTrip, shut)
			}
		})
	}
}

// D7. The standby is slow for its first ping too, or the way to it has become shorter since.
func TestAStandbyThatWasOnceFarDoesNotSpoilAFailover(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := &history{T: t, every: 500 * time.Millisecond, patience: 500 * time.Millisecond}
		h.roundTrip = 450 * time.Millisecond
		h.ailments = map[string]ailment{}
		h.charged = map[string]bool{}
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, WithDial(h.dial), WithStandby())
		defer h.end()
		h.ride(5 * time.Second)
		h.change(func() { h.roundTrip = time.Millisecond })
		h.ride(15 * time.Second)
		h.change(func() { h.ailments["first:1"] = paused })
		if shut, _ := h.ride(5 * time.Second); shut > 0 {
			t.Errorf("it keeps out %d riders of 10", shut)
		}
	})
}

// D11. With its first gateway down a gate has no standby, but it still has somewhere to go.
func TestAGateWhoseFirstGatewayIsDownSoonLeavesTheSecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := &history{T: t, every: 500 * time.Millisecond, patience: 500 * time.Millisecond}
		h.roundTrip = time.Millisecond
		h.ailments = map[string]ailment{"first:1": down}
		h.charged = map[string]bool{}
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1", "http://third:1"}, WithDial(h.dial), WithStandby())
		defer h.end()
		h.ride(15 * time.Second)
		h.change(func() { h.ailments["second:1"] = paused })
		if shut, _ := h.ride(10 * time.Second); shut > 0 {
			t.Errorf("it keeps out %d riders of 20", shut)
		}
	})
}

// D7. A gate that took the first gateway to be too far would send it no tap, and so hear no silence.
func TestASlowHandshakeDoesNotKeepAGateOnAGatewayThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := &history{T: t, every: time.Second, patience: 500 * time.Millisecond}
		h.roundTrip = time.Millisecond
		h.ailments = map[string]ailment{"first:1": paused}
		h.charged = map[string]bool{}
		time.AfterFunc(900*time.Millisecond, func() { h.change(func() { clear(h.ailments) }) })
		h.gate = connectGate(t, []string{"http://first:1", "http://second:1"}, WithDial(h.dial), WithStandby())
		defer h.end()
		time.Sleep(3 * time.Second)
		h.change(func() { h.ailments["first:1"] = paused })
		if shut, _ := h.ride(10 * time.Second); shut > 0 {
			t.Errorf("it keeps out %d riders of 10", shut)
		}
	})
}
