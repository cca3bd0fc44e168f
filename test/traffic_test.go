package test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// tapGap paces each rider, so that its money outlasts the test.
const tapGap = 5 * time.Millisecond

// traffic is three riders who keep paying the metro, each at a gate of its own.
type traffic struct {
	w          *world
	riders     []*rider
	stop       context.CancelFunc
	tapping    sync.WaitGroup
	beganPlain bool // the chain had no orders

	mu        sync.Mutex
	confirmed []signed
	positions []protocol.Position
	longest   time.Duration // of the waits since longestWait was last called
}

func (w *world) startTraffic() *traffic { return w.startRiders(false) }

func (w *world) startRiders(plain bool) *traffic {
	running, stop := context.WithCancel(w.ctx)
	load := &traffic{w: w, riders: []*rider{w.alice, w.bob, w.carol}, stop: stop, beganPlain: plain}
	for i, from := range load.riders {
		gateways := slices.Clone(w.net.File().Gateways)
		if i%2 == 1 {
			slices.Reverse(gateways)
		}
		load.tapping.Go(func() { load.ride(running, client.NewGate(gateways), from) })
	}
	w.Cleanup(load.tapping.Wait)
	load.flows()
	return load
}

// ride never abandons a tap, so at the end every one has a known outcome.
func (load *traffic) ride(running context.Context, gate *client.Gate, from *rider) {
	defer gate.Close()
	w := load.w
	plain := load.beganPlain
	for fare := protocol.Amount(1); running.Err() == nil; fare = fare%9 + 1 {
		request := w.sign(protocol.KindPay, from, w.metro, fare, func(r *protocol.Request) {
			if plain {
				r.Nonce = protocol.Nonce(from.nonces.Load())
			}
		})
		sent := time.Now()
		position, err := gate.Tap(w.ctx, request.bytes)
		if plain && errors.Is(err, protocol.WrongKind) { // the chain has reached protocol 5
			plain = false
			continue
		}
		if err != nil {
			w.Errorf("a funded tap was not confirmed: %v", err)
			return
		}
		load.mu.Lock()
		load.longest = max(load.longest, time.Since(sent))
		load.confirmed = append(load.confirmed, request)
		load.positions = append(load.positions, position)
		load.mu.Unlock()
		time.Sleep(tapGap)
	}
}

// longestWait is for a test's log, and never for its verdict.
func (load *traffic) longestWait() time.Duration {
	load.mu.Lock()
	defer load.mu.Unlock()
	longest := load.longest
	load.longest = 0
	return longest.Round(time.Millisecond)
}

// flows waits until taps that were sent after this moment have been confirmed.
func (load *traffic) flows() {
	load.w.Helper()
	count := func() int {
		load.mu.Lock()
		defer load.mu.Unlock()
		return len(load.confirmed)
	}
	goal := count() + 10*len(load.riders)
	load.w.until("more confirmations", func() bool { return count() >= goal })
}

// finish stops the riders, and checks that every confirmation came true, once,
// at the position it promised (P7), and that every node agrees (P6).
func (load *traffic) finish() {
	w := load.w
	w.Helper()
	load.stop()
	load.tapping.Wait()
	spent := map[protocol.Key]protocol.Amount{}
	var earned protocol.Amount
	for i, receipt := range w.final(load.confirmed...) {
		if protocol.Position(receipt.GetPosition()) != load.positions[i] {
			w.Fatalf("P7: confirmed at position %d, but final as %v", load.positions[i], receipt)
		}
		spent[load.confirmed[i].From] += load.confirmed[i].Amount
		earned += load.confirmed[i].Amount
	}
	for _, from := range load.riders {
		w.wantFinal(from, startRollup-spent[from.Key()])
		w.wantConfirmed(from, startRollup-spent[from.Key()])
	}
	w.wantFinal(w.metro, startRollup+earned)
	for _, node := range w.net.Nodes() {
		if node.Reachable() && (node.Role == deploy.Base || node.Role == deploy.Follower) {
			w.wantRoot(node.API)
		}
	}
}
