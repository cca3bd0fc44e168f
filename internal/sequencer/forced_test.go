package sequencer

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// tell returns what a gateway hears of a tap, from a leader that has read the queue up to the tip.
func (w *world) tell(tap ordering.Tap) protocol.Code {
	tip := w.tip()
	w.batcher.tip.set(&tip)
	w.must(w.batcher.readForced(w.t.Context(), &tip))
	return w.tellAtOnce(tap)
}

func (w *world) tellAtOnce(tap ordering.Tap) protocol.Code {
	verdicts := w.deliver(tap).Each
	w.batcher.withholdForced(verdicts)
	return verdicts[0].Failure
}

func isRefusal(said protocol.Code) bool { return said != "" && said.Class() == protocol.Refused }

func TestARequestThatWaitsInTheQueueIsNotRefused(t *testing.T) {
	type scene struct {
		refusal protocol.Code
		sign    func(*world, protocol.Kind, int, int, protocol.Amount) *protocol.Request
		from    int
		to      int
		amount  protocol.Amount
		needy   int // a deposit for whom lets it pass
	}
	for name, c := range map[string]scene{
		"a try's payee":        {protocol.UnknownPayee, (*world).order, alice, newcomer, 1, newcomer},
		"a plain one's payee":  {protocol.UnknownPayee, (*world).request, alice, newcomer, 1, newcomer},
		"a plain one's sender": {protocol.UnknownAccount, (*world).request, newcomer, bob, 1, newcomer},
		"a plain one's money":  {protocol.InsufficientFunds, (*world).request, alice, bob, startingBalance + 1, alice},
	} {
		for _, story := range []string{"is paid", "is mined by a reorg", "fails"} {
			t.Run(name+", and it "+story, func(t *testing.T) {
				w := newWorldWithOrders(t)
				if story != "fails" {
					w.submit(w.request(deposit, carol, c.needy, 500))
				}
				w.run(20)
				fare := c.sign(w, pay, c.from, c.to, c.amount)
				if story == "is mined by a reorg" {
					w.tell(ordering.Tap{Request: *w.order(pay, bob, bob, 1)}) // so the old fork has been read
					tx, err := protocol.DecodeTx(w.genesis.Chain, fare.Encode(w.genesis.Chain))
					w.must(err)
					w.reorg(chain.Reorg{Depth: 10, Inject: []*protocol.Tx{tx}})
				} else {
					w.submit(fare)
					w.run(1)
				}
				var collect, admit protocol.Code
				for block := range 3 * protocol.FinalityDepth {
					collect = w.tell(ordering.Tap{Request: *fare, Attempt: 1})
					admit = w.tell(ordering.Tap{Request: *fare, Attempt: 2, Purpose: ordering.Admit})
					if admit == "" || admit == protocol.OutcomeUnknown || story != "fails" && (collect == c.refusal || admit == c.refusal) {
						t.Fatalf("after %d blocks a collect hears %q, and an admit %q", block, collect, admit)
					}
					if block%50 == 0 {
						w.restart(w.snapshot())
					}
					w.run(1)
				}
				want := [2]protocol.Code{c.refusal, c.refusal}
				if story != "fails" {
					w.wantFinal(fare.ID(w.genesis.Chain))
					want = [2]protocol.Code{protocol.NonceUsed, protocol.Spent} // which a gateway takes to a follower
				}
				if got := [2]protocol.Code{collect, admit}; got != want {
					t.Fatalf("in the end they hear %q, not %q", got, want)
				}
			})
		}
	}
}

func TestALeaderThatHasNotReadTheQueueGivesOnlyRefusalsThatBindIt(t *testing.T) {
	w := newWorldWithOrders(t)
	plain := ordering.Tap{Request: *w.request(pay, alice, bob, startingBalance+1), Attempt: 1}
	before := w.tell(plain)
	w.submit(w.request(deposit, carol, carol, 1))
	w.run(2)
	try := w.tellAtOnce(ordering.Tap{Request: *w.order(pay, alice, bob, startingBalance+1), Attempt: 1})
	if after := w.tellAtOnce(plain); !isRefusal(before) || isRefusal(after) || !isRefusal(try) {
		t.Errorf("a plain nonce hears %q and then %q, and a try %q", before, after, try)
	}
}

func TestATryThatIsSignedAfterARebaseUndidItsDeclineIsPaid(t *testing.T) {
	w := newWorldWithOrders(t)
	w.submit(w.request(deposit, alice, alice, 500))
	fare := w.order(pay, alice, bob, startingBalance+1)
	w.wantCollect(fare, protocol.InsufficientFunds)
	w.mine(int(protocol.MinDeadline) + 1)
	w.run(untilFinal)
	w.restart(w.snapshot())
	w.wantCollect(fare, protocol.OutcomeUnknown)
	fromAnotherDevice := *fare
	fromAnotherDevice.Expiry = w.tip().Height + protocol.DefaultLifetime
	w.confirm(w.signed(&fromAnotherDevice))
	w.run(untilFinal)
	w.wantUncharged(fare)
}

// N1100 and J2.
func TestALeaderThatIsCutOffGivesNoRefusalThatTheQueueCouldOverturn(t *testing.T) {
	w := newWorldWithOrders(t)
	refusals := map[*protocol.Request]protocol.Code{
		w.order(pay, alice, newcomer, 1):              protocol.UnknownPayee,
		w.order(pay, alice, bob, startingBalance+1):   protocol.InsufficientFunds,
		w.request(pay, alice, bob, startingBalance+1): protocol.InsufficientFunds,
	}
	w.batcher.Now = func() time.Time { return time.Time{}.Add(time.Minute) }
	for request := range refusals {
		collect := w.tell(ordering.Tap{Request: *request, Attempt: 1})
		admit := w.tell(ordering.Tap{Request: *request, Attempt: 2, Purpose: ordering.Admit})
		if collect != protocol.OutcomeUnknown || admit != protocol.Busy {
			t.Errorf("a collect hears %q, and an admit %q", collect, admit)
		}
	}
	w.must(w.offer(w.order(pay, bob, carol, 1)))
	w.batcher.askIfDue(t.Context())
	for request, want := range refusals {
		if said := w.tell(ordering.Tap{Request: *request, Attempt: 1}); said != want {
			t.Errorf("back in touch, it says %q, not %q", said, want)
		}
	}
}

func TestAnOverdraftIsDeclinedInTheFirst16BlocksOfACut(t *testing.T) {
	w := newWorldWithOrders(t)
	w.batcher.Now = func() time.Time { return time.Time{}.Add(16 * protocol.DefaultBlockTime) }
	for _, overdraft := range []*protocol.Request{
		w.order(pay, alice, bob, startingBalance+1),
		w.request(pay, alice, bob, startingBalance+1),
	} {
		if said := w.tell(ordering.Tap{Request: *overdraft, Attempt: 1, Purpose: ordering.Admit}); said != protocol.InsufficientFunds {
			t.Errorf("one with the nonce %v is told %q", overdraft.Nonce, said)
		}
	}
}

// N1411.
func TestNoAdmitIsPutOffForACutUntilTheUpgradeIsFinalized(t *testing.T) {
	w := newWorldAt(t, level.Orders)
	w.batcher.Now = func() time.Time { return time.Time{}.Add(time.Minute) }
	overdraft := w.order(pay, alice, bob, startingBalance+1)
	if said := w.tell(ordering.Tap{Request: *overdraft, Attempt: 1, Purpose: ordering.Admit}); said != protocol.InsufficientFunds {
		t.Errorf("an overdraft is told %q", said)
	}
}
