package ordering_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// admitsFrom returns admits that two riders pay each other in turn, beginning with an even number.
func admitsFrom(genesis *account.Genesis, first, count int) []ordering.Tap {
	taps := make([]ordering.Tap, count)
	for i := range taps {
		request := protocol.Request{
			Kind: protocol.KindPay, From: genesis.Keys[i%2], To: genesis.Keys[1-i%2],
			Amount: 1, Nonce: protocol.Nonce((first + i) / 2), Expiry: protocol.MaxTapLifetime,
		}
		taps[i] = ordering.Tap{Request: request, Attempt: uint64(1 + first + i), Purpose: ordering.Admit}
	}
	return taps
}

func (m steered) judge(now protocol.Height, taps ...ordering.Tap) []ordering.Verdict {
	return m.Apply(ordering.Order(taps, now)).(ordering.Verdicts).Each
}

// makeFinal gives a clock that the batches have not reached, so that no roots are compared.
func (m steered) makeFinal() {
	m.must(&ordering.Step{Seal: true})
	m.must(&ordering.Step{Header: protocol.Header{Settled: protocol.Commitment{Batch: m.Head(), Clock: 99}}})
}

// restarted returns the size of the snapshot that the machine has been through.
func restarted(t *testing.T, m steered) int {
	var saved bytes.Buffer
	if err := m.Snapshot()(&saved); err != nil {
		t.Fatal(err)
	}
	size := saved.Len()
	if err := m.Restore(&saved); err != nil {
		t.Fatal(err)
	}
	return size
}

// P10 and P11, with the real limits.
func TestFinalFaresLeaveNothingThatGrowsAndTheirAttemptsAreStillFound(t *testing.T) {
	const perRound = 80 << 10
	genesis := scenario.Genesis(scenario.Crowd(2), scenario.WithOwner)
	m := steer(t, genesis)
	var sizes [2]int
	for round := range sizes {
		taps := admitsFrom(genesis, round*perRound, perRound)
		confirmed := m.judge(0, taps...)
		if again := m.judge(0, taps[0])[0]; again.Failure != "" || again != confirmed[0] {
			t.Fatalf("before it is final, the first gets %+v", again)
		}
		m.makeFinal()
		sizes[round] = restarted(t, m)
		got := m.judge(0, taps[0], taps[perRound-1])
		posted := scenario.Operator.EncryptAttempt(taps[0].Request.ID(genesis.Chain), taps[0].Attempt)
		if got[0].ConfirmIfPostedWith != posted || got[1] != confirmed[perRound-1] {
			t.Fatalf("once they are final, the first and the last get %+v", got)
		}
	}
	if sizes[1] > sizes[0]+perRound/10 {
		t.Fatalf("%d more fares took a snapshot from %d bytes to %d", perRound, sizes[0], sizes[1])
	}
}

// P11, N970. A follower would find no attempt beside this payment, and its gate would hear spent.
func TestAnAttemptThatNoBatchHoldsOutlastsAnyNumberOfOthersUntilItExpires(t *testing.T) {
	genesis := scenario.Genesis(scenario.Crowd(2), scenario.WithOwner)
	m := steer(t, genesis)
	m.Shrink()
	taps := admitsFrom(genesis, 0, 100)
	forced := taps[0]
	other := forced
	other.Attempt++
	m.judge(0, forced)
	m.must(&ordering.Rewind{Keep: m.Head()})
	m.must(&ordering.Step{Entries: []protocol.Entry{{Height: 1, Request: forced.Request}}, Through: 1, Clock: 1})
	m.must(&ordering.Rerun{Limit: 100})
	m.judge(0, taps[1:]...)
	m.makeFinal()
	restarted(t, m)
	if got := m.judge(protocol.MaxTapLifetime, forced, other); got[0] != (ordering.Verdict{}) || got[1].Failure != protocol.Spent {
		t.Fatalf("in the ticket's last block, its attempt and another get %+v", got)
	}
	if got := m.judge(2*protocol.MaxTapLifetime, forced)[0]; got.Failure != protocol.Spent {
		t.Fatalf("long after that, its attempt gets %+v", got)
	}
}

// P11, N970. A gateway would find another number in the batch than any that it was given.
func TestAReplicaThatLacksAFormerKeyCallsNoAttemptSpent(t *testing.T) {
	genesis := scenario.Genesis(scenario.Crowd(2), scenario.WithOwner)
	m := steer(t, genesis)
	m.Shrink()
	taps := admitsFrom(genesis, 0, 20)
	m.judge(0, taps...)
	m.makeFinal()
	m.must(&ordering.Rewind{Keep: m.Head(), Key: scenario.Successor.Key()})
	m.must(&ordering.Rerun{Limit: 100})
	restarted(t, m)
	got := m.judge(0, taps[0])[0]
	both := ordering.Holding(scenario.Operator, scenario.Successor)
	posted := scenario.Operator.EncryptAttempt(taps[0].Request.ID(genesis.Chain), taps[0].Attempt)
	if got.FailureWith(both) != protocol.Spent || !slices.Contains(got.OrPostedWith(both), posted) {
		t.Fatalf("with both keys, the attempt that paid gets %+v", got)
	}
	if failure := got.FailureWith(ordering.Holding(scenario.Successor)); failure != protocol.OutcomeUnknown {
		t.Fatalf("without the former key, the attempt that paid gets %q", failure)
	}
}
