package test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A gateway refuses a forgery by itself. That is no sign that the sequencer works, so it
// must not turn "unavailable" into "busy" for the taps that the gate has kept back.
func TestAForgeryDoesNotMakeAnOutageLookLikeOverload(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.tap(w.sign(protocol.KindPay, w.alice, w.metro, 1))
	w.do("kill", "sequencer")
	time.Sleep(2 * time.Second) // until the gateways know it

	fare := func() []byte { return w.sign(protocol.KindPay, w.alice, w.metro, 1).ticket() }
	countBusy := func(second []byte) int64 {
		gate := client.NewGate(w.net.File().Gateways[:1])
		defer gate.Close()
		w.must(gate.Connect(w.ctx))
		var busy atomic.Int64
		var taps sync.WaitGroup
		send := func(request []byte, patience time.Duration) {
			taps.Add(1)
			gate.SendAdmit(request, client.NewAttempt(), time.Now().Add(patience), func(_ protocol.Position, err error) {
				if protocol.CodeOf(err) == protocol.Busy {
					busy.Add(1)
				}
				taps.Done()
			})
		}

		// The first tap is late, so the gate keeps the others back.
		send(fare(), 3*time.Second)
		time.Sleep(1200 * time.Millisecond)
		send(second, 8*time.Second)
		for patience := 500 * time.Millisecond; patience < 6*time.Second; patience += 100 * time.Millisecond {
			send(fare(), patience)
		}
		taps.Wait()
		return busy.Load()
	}
	forged := fare()
	forged[protocol.RequestSize-2] ^= 1
	badProof := fare()
	badProof[protocol.TicketSize-2] ^= 1
	without := countBusy(fare())
	with := countBusy(forged) + countBusy(badProof) + countBusy(fare()[:protocol.RequestSize])
	if with+without > 0 {
		t.Errorf("with every replica dead, %d taps were told busy at a gate that was shown one forgery, and %d at one that was not", with, without)
	}
}

// A gateway takes a moment to learn of an outage, and sheds a burst meanwhile as `busy`. Most of those taps are never sent again.
func TestABurstAtTheStartOfAnOutageDoesNotEndAsBusy(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.tap(w.sign(protocol.KindPay, w.alice, w.metro, 1))
	fares := make([][]byte, 5000)
	for i := range fares {
		fares[i] = w.sign(protocol.KindPay, w.alice, w.metro, 1).ticket()
	}
	gate := client.NewGate(w.net.File().Gateways[:1])
	defer gate.Close()
	w.must(gate.Connect(w.ctx))

	w.do("kill", "sequencer:0")
	w.do("kill", "sequencer:1")
	var busy atomic.Int64
	var taps sync.WaitGroup
	for _, fare := range fares {
		taps.Add(1)
		gate.SendAdmit(fare, client.NewAttempt(), time.Now().Add(10*time.Second), func(_ protocol.Position, err error) {
			if protocol.CodeOf(err) == protocol.Busy {
				busy.Add(1)
			}
			taps.Done()
		})
	}
	taps.Wait()
	if busy.Load() > 0 {
		t.Errorf("after 10 s with no majority of the replicas, %d taps of %d were told busy", busy.Load(), len(fares))
	}
}

// N1245. A rider's silence does not age her gaps, so the whole minute passes while the command waits.
func TestACommandOutlastsTheMinuteForWhichOldGapsHoldIt(t *testing.T) {
	config := oneNodeOfEach()
	config.Genesis = testGenesis()
	config.Genesis.Params.Fees.GapBond = 1_00
	s := newWorld(t, config).shell()
	order := protocol.NewOrder(s.tip().Height, 0)
	for range protocol.FreeGaps + 4 {
		order = order.Next().Next()
		s.tap(s.sign(protocol.KindPay, s.alice, s.metro, 1, func(r *protocol.Request) { r.Nonce = order.Try(0) }))
	}
	s.run("withdraw alice %v", startRollup-50)
}
