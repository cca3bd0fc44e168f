package sequencer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// busySender returns a world in which Alice has signed so many fares, counting, and has the money for them.
func busySender(t *testing.T, sign func(*world, protocol.Kind, int, int, protocol.Amount) *protocol.Request, count int) (*world, []*protocol.Request) {
	return busySenderAt(t, level.Newest, sign, count)
}

func busySenderAt(t *testing.T, at level.Level, sign func(*world, protocol.Kind, int, int, protocol.Amount) *protocol.Request, count int) (*world, []*protocol.Request) {
	w := newWorldAt(t, at)
	w.submit(w.request(protocol.KindDeposit, alice, alice, protocol.Amount(count)))
	w.run(untilFinal)
	fares := make([]*protocol.Request, count)
	for i := range fares {
		fares[i] = sign(w, pay, alice, bob, 1)
	}
	return w, fares
}

var signers = map[string]func(*world, protocol.Kind, int, int, protocol.Amount) *protocol.Request{
	"plain nonces": (*world).request,
	"orders":       (*world).order,
}

// Two taps in three are shed, and all that have no verdict come again in each block, in any order.
func TestAnOverloadVoidsNoneOfABusySendersPayments(t *testing.T) {
	for name, sign := range signers {
		t.Run(name, func(t *testing.T) {
			w, pending := busySender(t, sign, 12_000)
			random := rand.New(rand.NewPCG(1, 2))
			refused := 0
			settled := func(fare *protocol.Request) bool {
				failure := w.tap(fare).Failure
				if failure != "" && failure != protocol.Busy {
					refused++
				}
				return failure != protocol.Busy
			}
			first := pending[0] // it lies in the gap that the draw leaves
			pending = slices.DeleteFunc(pending, func(fare *protocol.Request) bool { return fare != first && random.IntN(3) == 0 && settled(fare) })
			w.restart(w.snapshot())
			for range 15 {
				w.run(1)
				random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
				pending = slices.DeleteFunc(pending, settled)
				t.Logf("%d are left", len(pending))
			}
			if refused > 0 || len(pending) > 0 {
				t.Fatalf("%d funded payments were refused, and %d have no verdict", refused, len(pending))
			}
		})
	}
}

func TestGapsThatNobodyFillsHoldASenderOnlyForAWhile(t *testing.T) {
	wantHeldFor(t, level.Orders, map[ordering.Purpose]int{ordering.Admit: 6, ordering.Collect: 31})
	wantHeldFor(t, level.Newest, map[ordering.Purpose]int{ordering.Admit: 31, ordering.Collect: 31})
}

// S6. A gate sends a fare for a minute, which is 30 blocks. In whichever of those it gets through, only the hold has saved it.
func TestEachBlockThatAnAdmitIsHeldSavesAFareThatIsStillBeingSent(t *testing.T) {
	for _, c := range []struct {
		level   level.Level
		arrives int
		want    protocol.Code
	}{{level.Orders, 6, protocol.Spent}, {level.Newest, 6, ""}, {level.Newest, 30, ""}, {level.Newest, 31, protocol.Spent}} {
		w, fares := busySenderAt(t, c.level, (*world).order, 2*protocol.MaxGaps+8)
		for i := range protocol.MaxGaps {
			w.admitOnce(fares[2*i])
		}
		for range c.arrives {
			w.run(1)
			for i := 2 * protocol.MaxGaps; i < len(fares); i += 2 {
				w.admitOnce(fares[i])
			}
		}
		if said := w.admitOnce(fares[1]); said != c.want {
			t.Errorf("at level %d, a fare that comes after %d blocks is told %q, not %q", c.level, c.arrives, said, c.want)
		}
	}
}

func wantHeldFor(t *testing.T, at level.Level, holds map[ordering.Purpose]int) {
	for name, sign := range signers {
		for purpose, blocks := range holds {
			w, fares := busySenderAt(t, at, sign, 2*protocol.MaxGaps+2)
			for i := range protocol.MaxGaps {
				w.confirm(fares[2*i])
			}
			w.confirm(fares[2*protocol.MaxGaps-1]) // it makes no gap
			held := 0
			for ; held < 100 && w.deliver(ordering.Tap{Request: *fares[len(fares)-1], Attempt: 1, Purpose: purpose}).Each[0].Failure != ""; held++ {
				w.run(1)
			}
			if held != blocks {
				t.Errorf("at level %d, with %s, purpose %d was held for %d blocks, and not %d", at, name, purpose, held, blocks)
			}
		}
	}
}

func TestASenderThatDrawsEachOrderIsNeverHeld(t *testing.T) {
	w, fares := busySender(t, (*world).order, protocol.MaxGaps+10)
	for i, fare := range fares {
		fare.Nonce = protocol.NewOrder(w.tip().Height, uint32(i)<<16).Try(0)
		w.confirm(w.signed(fare))
	}
}

// admitOnce shows a fare at a gate, always with the same attempt.
func (w *world) admitOnce(fare *protocol.Request) protocol.Code {
	return w.deliver(ordering.Tap{Request: *fare, Attempt: 1, Purpose: ordering.Admit}).Each[0].Failure
}

// One gate has the even fares, and has sent some. After the fault it is back first, and the other gate has the odd ones.
func TestAnOutageVoidsNoneOfABusySendersPayments(t *testing.T) {
	faults := map[string]func(w *world, held *protocol.Request){
		"the sequencer is dead": func(w *world, _ *protocol.Request) { w.mine(40) },
		"the gateways are dead": func(w *world, _ *protocol.Request) { w.run(300) },
		"they come and go": func(w *world, held *protocol.Request) {
			for range 3 {
				w.run(40)
				w.admitOnce(held)
			}
		},
		"one gate is cut off": func(w *world, held *protocol.Request) {
			for range 20 {
				w.run(1)
				w.admitOnce(held)
			}
		},
	}
	for name, sign := range signers {
		for story, fault := range faults {
			for _, sentBefore := range []int{protocol.MaxGaps / 2, protocol.MaxGaps} {
				w, fares := busySender(t, sign, 2*protocol.MaxGaps+80)
				for i := range sentBefore {
					w.admitOnce(fares[2*i])
				}
				fault(w, fares[2*sentBefore])
				w.restart(w.snapshot())
				w.round()
				for i := 2 * sentBefore; i < len(fares); i += 2 {
					w.admitOnce(fares[i])
				}
				if i := slices.IndexFunc(fares, func(fare *protocol.Request) bool { return w.admitOnce(fare) != "" }); i >= 0 {
					t.Errorf("%s, %s after %d fares: fare %d is told %s", name, story, sentBefore, i, w.admitOnce(fares[i]))
				}
			}
		}
	}
}

func TestAWithdrawalVoidsNoFareThatIsUnderWay(t *testing.T) {
	w, fares := busySender(t, (*world).order, 2*protocol.MaxGaps)
	for i := range protocol.MaxGaps {
		w.confirm(fares[2*i])
	}
	for range 3 {
		w.nonce++
		w.tap(w.order(burn, alice, alice, 1))
	}
	w.confirm(fares[1])
}
