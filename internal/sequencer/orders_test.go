package sequencer

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

var coldKey = protocol.NewSigner([32]byte{98})

// newWorldWithOrders is a new chain, 100 blocks in.
func newWorldWithOrders(t *testing.T) *world { return newWorldAt(t, level.Newest) }

func newWorldAt(t *testing.T, at level.Level) *world {
	w := newWorldOwnedBy(t, coldKey.Key(), protocol.MinDeadline)
	w.apply(ordering.RaiseLevel(at))
	w.run(100)
	w.round()
	return w
}

// order returns the first try of a new order.
func (w *world) order(kind protocol.Kind, from, to int, amount protocol.Amount) *protocol.Request {
	r := w.request(kind, from, to, amount)
	r.Nonce = protocol.NewOrder(w.tip().Height, uint32(r.Nonce)).Try(0)
	return w.signed(r)
}

func (w *world) nextTry(last *protocol.Request) *protocol.Request {
	next := *last
	next.Nonce++
	next.Expiry = w.tip().Height + protocol.DefaultLifetime
	return w.signed(&next)
}

func (w *world) signed(r *protocol.Request) *protocol.Request {
	r.Sign(w.genesis.Chain, w.riders[slices.Index(w.genesis.Keys, r.From)])
	return r
}

func (w *world) wantCollect(r *protocol.Request, want protocol.Code) {
	w.t.Helper()
	if got := w.tap(r); got.Failure != want {
		w.t.Fatalf("in block %d a collect got %+v, and not %q", w.tip().Height, got, want)
	}
}

// wantDead presents tries afresh, at a gate and through the queue, and requires that none is charged.
func (w *world) wantDead(tries ...*protocol.Request) {
	w.t.Helper()
	w.run(1)
	for _, try := range tries {
		if verdict := w.tap(try); verdict.Failure == "" || verdict.Failure.Class() != protocol.Refused {
			w.t.Fatalf("P12: presented afresh, it got %+v", verdict)
		}
		w.submit(try)
	}
	w.run(2 * untilFinal)
	for _, try := range tries {
		w.wantUncharged(try)
	}
}

// N365.
func TestATicketThatWasDeclinedIsNotChargedBesideTheNextPurchase(t *testing.T) {
	w := newWorldWithOrders(t)
	refused := w.order(pay, alice, bob, startingBalance+1)
	w.wantAdmit(refused, firstGate, protocol.InsufficientFunds)
	backlog := w.batcher.backlog.Load()
	w.wantAdmit(refused, secondGate, protocol.InsufficientFunds)
	if w.batcher.backlog.Load() != backlog {
		t.Fatal("a copy was posted too")
	}
	w.wantUnrecorded(refused.ID(w.genesis.Chain), protocol.NotFound)

	w.confirm(w.order(pay, carol, alice, 300))
	w.wantAdmit(w.order(pay, alice, bob, 275), firstGate, "")
	w.restart(w.snapshot())
	w.wantAdmit(refused, firstGate, protocol.Declined)
	w.wantAdmit(refused, secondGate, protocol.Declined)
	w.wantCollect(refused, protocol.Declined)
	w.wantUnrecorded(refused.ID(w.genesis.Chain), protocol.NotFound)
	w.wantDead(refused)

	second := w.nextTry(refused)
	w.wantAdmit(second, firstGate, "")
	w.wantAdmit(w.nextTry(second), secondGate, protocol.Spent)
}

func TestATryGetsNoVerdictThatTimeCouldUndo(t *testing.T) {
	w := newWorldWithOrders(t)
	w.submit(w.request(deposit, alice, newcomer, 500))
	w.mine(70) // of which the sequencer has yet to hear
	ahead := w.order(pay, alice, bob, 1)
	unopened := w.order(pay, newcomer, bob, 1)
	w.wantAdmit(ahead, firstGate, protocol.TooEarly)
	w.wantAdmit(unopened, firstGate, protocol.TooEarly)
	w.round()
	w.wantAdmit(ahead, firstGate, "")
	w.wantAdmit(unopened, firstGate, "")
}

func TestATryStaysExpiredUnderALeaderThatIsABlockBehind(t *testing.T) {
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, bob, 1)
	fare.Expiry = w.tip().Height - 1
	w.wantCollect(w.signed(fare), protocol.OutcomeUnknown)
	w.restart(w.snapshot())
	late := w.apply(ordering.Order([]ordering.Tap{{Request: *fare}}, fare.Expiry)).(ordering.Verdicts)
	if late.Each[0].Failure != protocol.OutcomeUnknown {
		t.Fatalf("its copy got %+v", late.Each[0])
	}
	w.run(untilFinal)
	w.wantCollect(fare, protocol.Expired)
	w.restart(w.snapshot())
	late = w.apply(ordering.Order([]ordering.Tap{{Request: *fare}}, fare.Expiry)).(ordering.Verdicts)
	if late.Each[0].Failure != protocol.Expired {
		t.Fatalf("once it was called expired, its copy got %+v", late.Each[0])
	}
}

// No batch can name such a payee, so this refusal uses no try.
func TestACopyOfATryToAnUnknownPayeeIsNotChargedOnceHeOpens(t *testing.T) {
	w := newWorldWithOrders(t)
	fare := w.order(pay, alice, newcomer, 1)
	w.wantAdmit(fare, firstGate, protocol.UnknownPayee)
	w.submit(w.request(deposit, bob, newcomer, 500))
	w.run(untilFinal)
	w.wantAdmit(fare, firstGate, protocol.UnknownPayee)
	w.floodAlone(w.order(pay, alice, newcomer-1, 1))
	w.wantAdmit(fare, firstGate, protocol.TooOld)
}

func TestADeclineOutlivesARebaseThatPutsATopUpFirst(t *testing.T) {
	for commands, crashed := 1, true; crashed; commands++ {
		w := newWorldWithOrders(t)
		w.submit(w.request(deposit, alice, alice, 500))
		first := w.order(pay, alice, bob, startingBalance+1)
		second := w.nextTry(first)
		hopeless := w.order(pay, carol, bob, startingBalance+1)
		w.wantCollect(second, protocol.InsufficientFunds)
		w.wantCollect(first, protocol.InsufficientFunds)
		w.wantCollect(hopeless, protocol.InsufficientFunds)
		w.mine(int(protocol.MinDeadline) + 1)
		crashed = w.crashAfter(commands)
		w.run(untilFinal)
		w.confirm(w.order(pay, dave, carol, 1))
		w.restart(w.snapshot())
		for _, try := range []*protocol.Request{first, second} {
			w.wantStillDeclined(try)
		}
		w.wantUnrecorded(second.ID(w.genesis.Chain), protocol.NotFound)
		w.wantDead(hopeless)
		w.wantUncharged(second)
		w.wantAdmit(w.nextTry(second), firstGate, "")
		w.wantDead(first, second)
	}
}

// wantStillDeclined requires that the machine declines a try. Since the queue could pay it, a sender must
// not be told so: a gate stays shut, and a wallet is told to sign the next try.
func (w *world) wantStillDeclined(try *protocol.Request) {
	w.t.Helper()
	for purpose, told := range map[ordering.Purpose]protocol.Code{ordering.Collect: protocol.OutcomeUnknown, ordering.Admit: protocol.Busy} {
		w.attempts++
		entry := ordering.Order([]ordering.Tap{{Request: *try, Attempt: w.attempts, Purpose: purpose}}, w.tip().Height)
		decided := w.standby.Apply(entry).(ordering.Verdicts).Each[0]
		said := w.batcher.Apply(entry).(ordering.Verdicts).Each[0]
		if decided.Failure != protocol.Declined || said != (ordering.Verdict{Failure: told, UnlessFinal: protocol.Declined}) {
			w.t.Fatalf("for purpose %d the machine decides %+v, and says %+v", purpose, decided, said)
		}
	}
}

// dropATry has Alice's forced burn come ahead of her fare. The backup is from just before the rebase.
func dropATry(t *testing.T) (w *world, doomed *protocol.Request, backup []byte) {
	w = newWorldWithOrders(t)
	w.submit(w.request(burn, alice, alice, protocol.Everything))
	doomed = w.order(pay, alice, bob, 10)
	w.wantAdmit(doomed, firstGate, "")
	w.mine(int(protocol.MinDeadline) + 1)
	backup = w.snapshot()
	w.run(2)
	w.wantDropped(doomed.ID(w.genesis.Chain), protocol.InsufficientFunds, true)
	return w, doomed, backup
}

// N472, whose remedy for plain nonces is N476.
func TestABackupChargesNoTryThatWasDroppedForCertain(t *testing.T) {
	w, doomed, backup := dropATry(t)
	w.confirm(w.order(pay, dave, alice, 100))
	w.runUntilCertain(doomed)
	w.restart(backup)
	w.run(2 * untilFinal)
	w.wantDropped(doomed.ID(w.genesis.Chain), protocol.Declined, false)
	w.wantDead(doomed)
}

func TestASecondRebaseRunsADroppedTryAgain(t *testing.T) {
	for _, toppedUp := range []bool{false, true} {
		w, doomed, _ := dropATry(t)
		w.wantAdmit(doomed, firstGate, protocol.OutcomeUnknown)
		w.wantAdmit(doomed, secondGate, protocol.AlreadyUsed)
		w.wantCollect(doomed, protocol.OutcomeUnknown)
		w.reorg(chain.Reorg{Depth: 2, Orphans: chain.Drop})
		if toppedUp {
			w.submit(w.request(deposit, alice, alice, 100))
		}
		w.mine(int(protocol.MinDeadline) + 1)
		w.restart(w.snapshot())
		w.run(1)
		if toppedUp {
			w.wantOnlyFirstGate(doomed)
			w.run(untilFinal)
			w.wantFinal(doomed.ID(w.genesis.Chain))
			continue
		}
		w.runUntilCertain(doomed)
		w.confirm(w.order(pay, dave, alice, 100))
		w.wantDead(doomed)
	}
}

func TestAFloodOfDeclinesLeavesRoomForFares(t *testing.T) {
	w := newWorldWithOrders(t)
	w.batcher.MaxBacklog = 32 << 10
	w.batcher.base = lossyBase{w}
	before := w.batcher.backlog.Load()
	var last *protocol.Request
	declined := 0
	for range 1000 { // three times the limit, if all were posted
		last = w.order(pay, dave, bob, protocol.MaxAmount)
		err := w.offer(last)
		if errors.Is(err, protocol.InsufficientFunds) {
			declined++
		} else if !errors.Is(err, protocol.BacklogFull) {
			t.Fatalf("an overdraft got %v", err)
		}
	}
	flooded := w.batcher.backlog.Load()
	w.wantAdmit(w.order(pay, dave, dave, 1), firstGate, "")
	fare := w.batcher.backlog.Load() - flooded
	if size := flooded - before; size == 0 || size > int64(declined)*fare || size > w.batcher.backlogLimit()/8 {
		t.Fatalf("%d declines take %d bytes, and a fare to oneself %d", declined, size, fare)
	}
	w.must(w.offer(w.order(pay, alice, bob, 1)))

	w.batcher.base = w
	w.run(3)
	if err := w.offer(last); !errors.Is(err, protocol.InsufficientFunds) {
		t.Fatalf("once they are posted, an overdraft gets %v", err)
	}
}
