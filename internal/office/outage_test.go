package office

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// asked is an operator that counts its questions. A real one that is dead would keep each waiting for 5 s.
type asked struct {
	*world
	questions int
}

func (a *asked) Balances(ctx context.Context, keys ...protocol.Key) ([]protocol.Amount, error) {
	a.questions++
	return a.world.Balances(ctx, keys...)
}

func TestTheOfficeDoesNotWaitForADeadOperatorAndCollectsOnItsReturn(t *testing.T) {
	w := newWorld(t)
	operator := &asked{world: w}
	w.office.config.Operator = operator
	w.journal(0, w.ticket(0), gate.Sent, gate.Opened, gate.Passed) // confirmed, and never posted
	w.down = w.height
	w.pass(untilFinal)
	w.pass(untilFinal)
	if operator.questions != 0 {
		t.Errorf("it put %d questions to a dead operator", operator.questions)
	}
	w.expect(Figures{Unsettled: fares(1)})
	during := w.office.Fault()
	w.down = 0
	w.pass(untilFinal)
	w.pass(untilFinal)
	if after := w.office.Fault(); !strings.Contains(during, collecting) || after != "" {
		t.Errorf("its status was %q, and is %q", during, after)
	}
	w.expect(Figures{Paid: fares(1)})
}

// G9.
func TestRidesCountWithNoBaseChain(t *testing.T) {
	w := newWorld(t)
	w.queue = append(w.queue, protocol.Entry{Height: w.height + 1, Request: protocol.NewExit(w.terms.Chain, rider(7), w.height)})
	w.pass(1)
	for n := range 2 { // and then after a restart
		for range gate.DefaultLimits.Key {
			w.journal(0, w.ticket(n), gate.OpenedAtRisk, gate.Passed)
		}
		w.check(errors.Join(w.office.keepBooks(t.Context()), w.office.publish(), w.bulletin.Refresh(t.Context())))
		if w.bulletin.InGoodStanding(protocol.AccountIndex(n)) || w.bulletin.InGoodStanding(7) || !w.bulletin.InGoodStanding(8) {
			t.Fatalf("in run %d, gates have a wrong standing", n)
		}
		w.restart()
	}
}

func TestWithNoOperatorAKeyHasItsLimitEachDayWhileItsBalanceLasts(t *testing.T) {
	w := newWorld(t)
	w.balances[rider(0).Key()] = 20 * testFare
	w.pass(1)
	w.down = w.height
	w.alone = true
	for day, rides := range []int{8, 8, 4} {
		for range rides {
			w.expectStanding(0, Good)
			w.journal(0, w.ticket(0), gate.OpenedAtRisk, gate.Passed)
			w.pass(1)
		}
		w.pass(21 * anHour)
		w.restart()
		w.pass(1)
		w.expectStanding(0, []Standing{AtLimit, AtLimit, LowBalance}[day])
		w.pass(2 * anHour)
	}
	w.expectStanding(0, LowBalance)
}

// N890. An office that had lost the gates' edition would tell them nothing until a follower answered.
func TestAnExitReachesTheGatesAfterAPowerCutWithNoFollower(t *testing.T) {
	w := newWorld(t)
	w.reopenOn(vfs.NewCrashableMem())
	w.pass(1)
	w.check(w.office.store.db.LogData(nil, pebble.Sync))
	w.down = w.height
	w.alone = true
	for n := range 3 {
		w.queue = append(w.queue, protocol.Entry{Height: w.height + 1, Request: protocol.NewExit(w.terms.Chain, rider(n), w.height)})
		w.pass(1)
		w.expectStanding(n, Exiting)
		w.expectStanding(n+1, Good)
		w.losePower()
	}
}

type noWindows struct{ *world }

func (noWindows) NoncesAndHeight(context.Context, protocol.Key) (protocol.Nonces, protocol.Height, error) {
	return protocol.Nonces{}, 0, protocol.Unavailable
}

func TestARepaymentIsFoundThoughBaseNodesShowNoOrders(t *testing.T) {
	w := newWorld(t)
	w.execute(w.pay(0, w.owe().RepayOrder))
	w.office.config.Base = noWindows{w}
	w.expectOneRepayment()
}

// G7.
func TestSlowReadersShareALargeStanding(t *testing.T) {
	w := newWorld(t)
	w.office.riders.covers = append(w.office.riders.covers, make([]uint8, 8*gate.StandingPiece)...)
	w.office.riders.funded = nil
	w.terms.BlockTimeMs = 2000
	w.check(w.office.signTerms(w.Context()))
	copies := map[*byte]bool{}
	for n := range 20 {
		w.balances[rider(n).Key()] = 0
		w.check(w.office.riders.noteBalances([]balance{{index: protocol.AccountIndex(n)}}))
		w.height++
		w.check(w.office.followChain(t.Context()))
		signed, _, err := w.office.signedUpdate(0)
		w.check(err)
		copies[&signed[0]] = true
	}
	w.bulletin = must(gate.OpenBulletin(gate.BulletinConfig{Dir: new(disktest.Disk), File: must(w.File(t.Context())), Now: w.now, Office: w}))
	w.check(errors.Join(w.bulletin.Refresh(t.Context()), w.bulletin.Refresh(t.Context())))
	w.expectStanding(19, LowBalance)
	if len(copies) != 1 {
		t.Errorf("readers hold %d copies", len(copies))
	}
}

// N1161.
func TestAHigherFareCountsWithNoFollower(t *testing.T) {
	w := newWorld(t)
	w.balances[rider(0).Key()] = testFare
	w.pass(1)
	w.alone = true
	w.terms.Fare = 10 * testFare
	for range 2 {
		w.restart()
		w.pass(1)
		w.expectStanding(0, LowBalance)
		w.expectStanding(1, Good)
	}
}
