package sequencer

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// cutOff returns a world whose sequencer has just heard its last header. Its time passes as blocks are mined.
func cutOff(t *testing.T) *world {
	w := newWorld(t)
	w.batcher.Now = func() time.Time {
		return time.Time{}.Add(time.Duration(w.tip().Height) * w.genesis.Params.BlockTime)
	}
	w.run(100)
	w.reconnect()
	w.round()
	return w
}

// reconnect lets the sequencer hear of the tip, and ask for it.
func (w *world) reconnect() {
	w.batcher.hear(new(w.tip()))
	w.batcher.askIfDue(w.t.Context())
}

// wantFromLeader taps as a gateway does.
func (w *world) wantFromLeader(r *protocol.Request, purpose ordering.Purpose, attempt uint64, want protocol.Code) {
	w.t.Helper()
	var got protocol.Code
	w.batcher.order([]ordering.Tap{{Request: *r, Purpose: purpose, Attempt: attempt}}, func(verdicts ordering.Verdicts, err error) {
		w.must(err)
		got = verdicts.Each[0].Failure
	})
	if got != want {
		w.t.Fatalf("in block %d attempt %d got %q, not %q", w.tip().Height, attempt, got, want)
	}
}

func TestASequencerThatIsCutOffRefusesNoCollectThatTheQueueHasPaid(t *testing.T) {
	for name, sign := range map[string]func(*world) *protocol.Request{
		"it needs the deposit":        func(w *world) *protocol.Request { return w.request(pay, alice, bob, startingBalance+1) },
		"the deposit opens its payer": func(w *world) *protocol.Request { return w.request(pay, newcomer, bob, 1) },
		"the deposit opens its payee": func(w *world) *protocol.Request { return w.request(pay, alice, newcomer, 1) },
		"it is a burn":                func(w *world) *protocol.Request { return w.request(protocol.KindBurn, alice, alice, startingBalance+1) },
		"a gate has taken its nonce": func(w *world) *protocol.Request {
			w.confirm(w.request(pay, alice, carol, 1))
			w.nonce--
			return w.request(pay, alice, bob, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := cutOff(t)
			bill := sign(w)
			w.submit(w.request(protocol.KindDeposit, alice, alice, 500))
			w.submit(w.request(protocol.KindDeposit, newcomer, newcomer, 500))
			w.mine(1)
			w.submit(bill)
			w.mine(int(w.genesis.Params.Deadline + protocol.FinalityDepth + 1))
			w.wantFinal(bill.ID(w.genesis.Chain))

			w.wantFromLeader(bill, ordering.Collect, firstGate, protocol.Unavailable)
			w.snapshot() // which compares the replicas
			w.reconnect()
			w.run(2)
			w.wantFromLeader(bill, ordering.Collect, firstGate, "")
		})
	}
}

func TestASequencerThatIsOutOfDateKeepsItsAnswersAndGivesNoOthers(t *testing.T) {
	w := cutOff(t)
	final := w.request(pay, dave, bob, 1)
	w.wantFromLeader(final, ordering.Admit, firstGate, "")
	w.run(untilFinal)
	w.reconnect()
	overdrawn := w.request(pay, alice, bob, startingBalance+1)
	w.wantFromLeader(overdrawn, ordering.Collect, 1, protocol.InsufficientFunds)
	w.wantFromLeader(overdrawn, ordering.Admit, 2, protocol.InsufficientFunds)
	topUp := w.request(pay, carol, alice, 1)
	w.wantFromLeader(topUp, ordering.Admit, firstGate, "")
	empty := w.request(pay, alice, bob, 0)
	fresh := w.request(pay, carol, alice, 1)
	w.mine(int(w.genesis.Params.Deadline))

	before := w.snapshot()
	w.wantFromLeader(fresh, ordering.Admit, 3, protocol.Unavailable)
	w.wantFromLeader(fresh, ordering.Collect, 4, protocol.Unavailable)
	w.wantFromLeader(overdrawn, ordering.Admit, 5, protocol.Unavailable)
	w.wantFromLeader(empty, ordering.Collect, 6, protocol.ZeroAmount)
	// She has the money now, and neither refusal may turn into a charge.
	w.wantFromLeader(overdrawn, ordering.Collect, 1, protocol.InsufficientFunds)
	w.wantFromLeader(overdrawn, ordering.Admit, 2, protocol.InsufficientFunds)
	w.wantFromLeader(topUp, ordering.Admit, firstGate, "")
	w.wantFromLeader(topUp, ordering.Admit, secondGate, protocol.AlreadyUsed)
	w.wantFromLeader(topUp, ordering.Collect, 7, "")
	w.wantFromLeader(final, ordering.Admit, firstGate, "")
	w.wantFromLeader(final, ordering.Admit, secondGate, protocol.Spent)
	if !bytes.Equal(before, w.snapshot()) {
		t.Error("taps have changed a machine that is out of date")
	}
	said := w.batcher.machine.Recall([]ordering.Tap{{Request: *fresh}, {Request: *final}}).Each
	if said[0].UnlessFinal != protocol.Unavailable || said[1].UnlessFinal != protocol.OutcomeUnknown {
		t.Errorf("with no follower, a new collect and a resend would get %+v", said)
	}
}

func TestTapsAreJudgedUntilShortlyBeforeAFallbackCouldRun(t *testing.T) {
	w := cutOff(t)
	heard := w.tip()
	firstFallback := w.genesis.Params.OverdueAt(w.batcher.view().Clock + 1)
	overdrawn := w.request(pay, alice, bob, startingBalance+1)
	w.mine(int(firstFallback - heard.Height - 2*protocol.MaxReorgGrowth - 2))
	w.wantFromLeader(overdrawn, ordering.Collect, 1, protocol.InsufficientFunds)
	w.mine(1)
	w.wantFromLeader(overdrawn, ordering.Collect, 2, protocol.Unavailable)
	w.batcher.hear(&w.block(heard.Height + 1).Header) // it has waited in a socket
	w.wantFromLeader(overdrawn, ordering.Collect, 2, protocol.Unavailable)
	w.reconnect()
	w.run(2)
	w.wantFromLeader(overdrawn, ordering.Collect, 2, protocol.InsufficientFunds)
}

func TestOnlyTheTimeThatMostBaseNodesVouchForIsTakenOffTheSilence(t *testing.T) {
	minute := func(n time.Duration) time.Time { return time.Time{}.Add(n * time.Minute) }
	var s silence
	s.answered(minute(1), 30)
	s.stoodStill(minute(0), minute(10))
	s.stoodStill(minute(13), minute(20)) // one of them was down for three minutes
	s.stoodStill(minute(0), minute(15))  // a late answer
	if _, unseen, _ := s.at(minute(22)); unseen != 5*time.Minute {
		t.Errorf("the chain may have gone on for %v", unseen)
	}
}

func TestOnlyAMajorityOfMembersShowsAStandstill(t *testing.T) {
	node := func(id uint64, members ...uint64) *kestrelv1.GetNodeResponse {
		replica := &kestrelv1.Replica{Id: id}
		for _, member := range members {
			replica.Members = append(replica.Members, &kestrelv1.Member{Id: member})
		}
		return &kestrelv1.GetNodeResponse{Replica: replica}
	}
	for name, test := range map[string]struct {
		second *kestrelv1.GetNodeResponse
		want   bool
	}{
		"another member":             {node(2, 1, 2, 3), true},
		"the same one again":         {node(1, 1, 2, 3), false},
		"a spare":                    {node(4, 1, 2, 3), false},
		"one that knows of a fourth": {node(2, 1, 2, 3, 4), false},
	} {
		if areMostMembers([]*kestrelv1.GetNodeResponse{node(1, 1, 2, 3), test.second}) != test.want {
			t.Errorf("the first of three and %s: a majority is not %v", name, test.want)
		}
	}
}

// P7. On a slow link the missed headers take seconds, and the first of them already says how far the chain has got.
func TestALeaderConfirmsNothingWhileItReadsManyMissedHeaders(t *testing.T) {
	for _, missed := range []int{20, 200} {
		w := cutOff(t)
		w.mine(1)
		first := w.tip()
		w.mine(missed)
		w.batcher.takeEvent(client.Event{Block: &protocol.Block{Header: first}, Tip: w.tip().Height})
		if reason := w.batcher.pauseReason(); (reason != nil) != (missed > 128) {
			t.Errorf("with %d headers to read, taps are told: %v", missed, reason)
		}
		w.batcher.takeEvent(client.Event{Block: &protocol.Block{Header: w.tip()}, Tip: w.tip().Height})
		w.batcher.askIfDue(t.Context())
		w.run(2)
		w.wantFromLeader(w.request(pay, alice, bob, 1), ordering.Admit, firstGate, "")
	}
}

// N1583. The machine has run her withdrawal, but a reorg takes that batch back, and so a fallback can run it first.
func TestTapsStopBeforeAFallbackThatAnUnseenReorgHasBroughtForward(t *testing.T) {
	for _, hasHeaders := range []bool{true, false} {
		w := cutOff(t)
		w.submit(w.request(protocol.KindBurn, alice, alice, startingBalance))
		w.mine(1)
		firstFallback := w.genesis.Params.OverdueAt(w.tip().Height)
		w.run(int(protocol.FinalityDepth) + 30)
		for height := protocol.Height(1); hasHeaders && height <= w.tip().Height; height++ {
			w.batcher.headers.add(&w.block(height).Header)
		}
		w.reconnect()
		overdrawn := w.request(pay, bob, carol, startingBalance+1)
		w.mine(int(firstFallback - w.tip().Height - 2*protocol.MaxReorgGrowth - 2))
		if hasHeaders {
			w.wantFromLeader(overdrawn, ordering.Collect, 1, protocol.InsufficientFunds)
		}
		w.mine(1)
		w.wantFromLeader(overdrawn, ordering.Collect, 2, protocol.Unavailable)
		w.batcher.askIfDue(t.Context()) // the cut heals, and the subscription has yet to bring the tip
		w.wantFromLeader(overdrawn, ordering.Collect, 2, protocol.Unavailable)
	}
}

// N1680. The batcher does no round, as when its post hangs, while the subscription still brings every header.
func TestNoBalanceIsGivenOnceAHeaderShowsThatAFallbackHasOvertaken(t *testing.T) {
	w := cutOff(t)
	balances := func() (*kestrelv1.QueryResponse, error) {
		key := w.riders[bob].Key()
		return (&service{sequencer: w.batcher.sequencer}).balances(key[:])
	}
	mineAndHear := func() {
		w.mineFallbacks()
		w.batcher.takeEvent(client.Event{Block: w.block(w.tip().Height), Tip: w.tip().Height})
		w.batcher.askIfDue(t.Context())
	}
	w.submit(w.request(protocol.KindBurn, alice, alice, startingBalance))
	w.run(50)
	w.confirm(w.request(pay, alice, bob, startingBalance))
	w.run(38)
	w.reorg(chain.Reorg{Depth: protocol.MaxReorgDepth, Orphans: chain.Drop})
	for w.tip().Inbox.Clock == w.tip().Inbox.BatchClock {
		mineAndHear()
	}
	for range untilFinal {
		if answer, err := balances(); !errors.Is(err, errOutOfDate) {
			t.Fatalf("in block %d it says %v, %v", w.tip().Height, answer, err)
		}
		mineAndHear()
	}
	w.round()
	if answer, err := balances(); err != nil || answer.GetBalances().GetBalances()[0] != startingBalance {
		t.Fatalf("after its rebase it says %v, %v", answer, err)
	}
}
