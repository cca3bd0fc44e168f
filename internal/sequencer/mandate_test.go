package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

var successor = protocol.NewSigner([32]byte{97})

// appointment returns the next one at the tip.
func (w *world) appointment(sequencer protocol.Signer) *protocol.Tx {
	epoch := w.chain.Rules.Tip().Mandate().Epoch
	owner := coldKey
	if epoch == 0 {
		owner = w.signer
	}
	return protocol.NewAppointment(w.genesis.Chain, owner, epoch+1, sequencer.Key(), coldKey.Key())
}

// appoint gives the replicas a key, and mines its appointment.
func (w *world) appoint(sequencer protocol.Signer) *protocol.Tx {
	w.keys = append(w.keys, sequencer)
	tx := w.appointment(sequencer)
	w.must(w.Post(w.t.Context(), tx.Encoded)[0].Err)
	w.mine(1)
	return tx
}

func TestTheFirstAppointmentTurnsOrdersOnAndShutsNoGate(t *testing.T) {
	w := newWorld(t)
	w.run(100)
	w.apply(ordering.RaiseLevel(level.Newest))
	premature := w.order(pay, alice, bob, 1)
	w.wantAdmit(premature, firstGate, protocol.TooEarly)
	tx := w.appoint(w.signer)
	ride := func(blocks protocol.Height) {
		for range blocks {
			w.round()
			w.must(w.offer(w.request(pay, carol, bob, 1)))
			if progress, _ := w.batcher.progress.get(); progress.Orders || w.offer(w.order(pay, alice, bob, 1)) == nil {
				t.Fatalf("orders run in block %d", w.tip().Height)
			}
			w.mine(1)
		}
	}
	ride(39)
	w.reorg(chain.Reorg{Depth: 40, Orphans: chain.Drop})
	w.must(w.Post(t.Context(), tx.Encoded)[0].Err)
	ride(2 + protocol.FinalityDepth)
	w.round()
	w.wantAdmit(premature, firstGate, "")
	w.run(untilFinal)
	w.wantFinal(premature.ID(w.genesis.Chain))
}

// P7. Each of Alice's fares is confirmed just ahead of her forced burn, so no entry may be moved ahead of them.
func TestANewKeyLosesNoConfirmationThroughAReorgAndACrash(t *testing.T) {
	reorgs := map[string]func(w *world, appointment *protocol.Tx){
		"none": func(*world, *protocol.Tx) {},
		"undone": func(w *world, _ *protocol.Tx) {
			w.reorg(chain.Reorg{Depth: 40, Growth: 8, Orphans: chain.Drop})
		},
		"moved back": func(w *world, appointment *protocol.Tx) {
			w.reorg(chain.Reorg{Depth: 40, Growth: 8, Orphans: chain.Remine, Inject: []*protocol.Tx{appointment}})
		},
		"undone, with every old batch mined": func(w *world, _ *protocol.Tx) {
			w.reorg(chain.Reorg{Depth: 6, Growth: 8, Orphans: chain.Drop, Inject: w.everPosted[len(w.everPosted)-12:]})
		},
	}
	for name, reorg := range reorgs {
		for commands := 1; commands <= 4; commands++ {
			t.Run(fmt.Sprintf("%s, crash after %d", name, commands), func(t *testing.T) {
				w := newWorldWithOrders(t)
				w.submit(w.request(burn, alice, alice, protocol.Everything))
				w.run(30)
				told := map[*protocol.Request]protocol.Position{}
				var declined []*protocol.Request
				ride := func(blocks int) {
					for range blocks {
						w.round()
						for _, from := range []int{alice, carol} {
							fare := w.order(pay, from, bob, 1)
							if verdict := w.present(ordering.Tap{Request: *fare, Attempt: firstGate, Purpose: ordering.Admit}); verdict.Failure == "" {
								told[fare] = verdict.Position
							} else if verdict.Failure == protocol.InsufficientFunds {
								declined = append(declined, fare)
							} else if name == "none" || strings.Contains(name, "mined") { // the others leave batches nearly stale
								t.Fatalf("in block %d a fare got %s", w.tip().Height, verdict.Failure)
							}
						}
						w.mine(1)
					}
				}
				ride(45)
				w.batcher.base = leakingBase{w}
				ride(3)
				w.batcher.base = w
				appointment := w.appoint(successor)
				w.crashAfter(commands)
				ride(2)
				reorg(w, appointment)
				w.crashAfter(commands)
				ride(3)
				w.Post(t.Context(), appointment.Encoded)
				ride(45)
				w.must(w.offer(w.order(pay, dave, alice, 100)))
				w.wantDead(declined...)
				for fare, position := range told {
					if got, final := w.outcomes[fare.ID(w.genesis.Chain)]; !final || got != position {
						t.Fatalf("a fare that was confirmed at position %d: final %v, at %d", position, final, got)
					}
					w.wantAdmit(fare, secondGate, protocol.Spent)
					w.wantAdmit(fare, firstGate, "")
				}
				if mined := w.syncStatuses["diverged"] > 0; mined != strings.Contains(name, "mined") || w.batcher.view().Key != successor.Key() {
					t.Fatalf("the scene was not set: %v", w.syncStatuses)
				}
			})
		}
	}
}

// leakingBase lets batches out into the world, and gets none into a block.
type leakingBase struct{ *world }

func (b leakingBase) Post(_ context.Context, txs ...[]byte) []client.Result {
	for _, encoded := range txs {
		tx, err := protocol.DecodeTx(b.genesis.Chain, encoded)
		b.must(err)
		b.everPosted = append(b.everPosted, tx)
	}
	return make([]client.Result, len(txs))
}

// C16.
func TestAnAppointmentShutsOutAThiefAndLosesNoFare(t *testing.T) {
	w := newWorldWithOrders(t)
	keptOut := []protocol.Hash{w.confirm(w.order(pay, alice, bob, 1)), w.confirm(w.request(pay, alice, bob, 2))}
	declined := w.order(pay, carol, bob, startingBalance+1)
	w.wantCollect(declined, protocol.InsufficientFunds)
	w.mine(1)
	w.steal(2 * untilFinal)
	w.appoint(successor)
	w.run(int(protocol.MaxReorgDepth))
	w.round()
	if w.offer(w.order(pay, dave, carol, 1)) == nil {
		t.Fatal("it confirms while a reorg could still let the thief in")
	}
	w.run(2)
	w.must(w.offer(w.order(pay, dave, carol, 1)))
	w.wantDead(declined)
	for _, fare := range keptOut {
		w.wantFinal(fare)
	}
}

func TestALeaderThatLacksTheAppointedKeySaysSoAndConfirmsNothing(t *testing.T) {
	for blocks, wait := range map[int]int{5: 1, 200: 41} { // in 200 blocks its batches go stale
		w := newWorldWithOrders(t)
		fare := w.confirm(w.order(pay, alice, bob, 1))
		w.must(w.Post(t.Context(), w.appointment(successor).Encoded)[0].Err)
		w.mine(1)
		for range blocks {
			w.round()
			err := w.offer(w.order(pay, alice, bob, 1))
			said := w.batcher.whyNotConfirming()
			if !errors.Is(err, protocol.Unavailable) || !strings.Contains(said, successor.Key().String()) || w.batcher.condition().Obstacle != said {
				t.Fatalf("in block %d a tap got %v, and the leader says %q", w.tip().Height, err, said)
			}
			w.mine(1)
		}
		w.keys = append(w.keys, successor)
		w.run(wait)
		w.round()
		w.must(w.offer(w.order(pay, alice, bob, 1)))
		w.run(untilFinal)
		w.wantFinal(fare)
	}
}

// A chain that began without orders, whose sequencer has had two keys and then loses every disk.
func TestEmptyReplicasFindTheLevelTheKeyAndTheOldAttempts(t *testing.T) {
	for _, blocksSince := range []int{5, 50, 200} { // the appointment is unsafe, fixed, and inside a checkpoint
		for _, oldKeyLost := range []bool{false, true} {
			w := newWorld(t)
			w.run(100)
			fare := w.request(pay, alice, bob, 1)
			w.wantAdmit(fare, firstGate, "")
			w.run(2)
			w.appoint(successor)
			w.run(blocksSince)
			if oldKeyLost {
				w.keys = []protocol.Signer{successor}
			}
			w.loseDisks(nil)
			w.run(untilFinal)
			if w.batcher.Level() != level.Orders {
				t.Fatal("the group is at the released level")
			}
			for gate, want := range map[uint64]bool{firstGate: !oldKeyLost, secondGate: false} {
				got := w.deliver(ordering.Tap{Request: *fare, Attempt: gate, Purpose: ordering.Admit})
				if opens := got.Each[0].Failure == "" || slices.Contains(w.toGateway(got).GetOrPostedWith()[0].GetAttempts(), uint64(w.postedAttempt(fare))); opens != want {
					t.Fatalf("after %d blocks, old key lost %v: attempt %#x got %+v", blocksSince, oldKeyLost, gate, got)
				}
			}
			later := w.order(pay, alice, bob, 1)
			w.must(w.offer(later))
			w.run(untilFinal)
			w.wantFinal(later.ID(w.genesis.Chain))
		}
	}
}
