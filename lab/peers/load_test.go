package main

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"
)

// ledger is a peer in memory, with a switch for each way to go wrong.
type ledger struct {
	mutex    sync.Mutex
	moved    map[int32]int64
	stall    time.Duration // once, holding up every connection
	declines int32         // the sender whose payments are declined
	loses    int32         // the sender whose payments are confirmed and have no effect
}

const (
	opening = 1_000_000
	rate    = 200
)

func (l *ledger) send(_ context.Context, _ int, batch []*payment, confirm func(*payment)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	time.Sleep(l.stall)
	l.stall = 0
	for _, p := range batch {
		if p.from == l.declines {
			continue
		}
		confirm(p)
		if p.from != l.loses {
			l.moved[p.from] -= p.cents
			l.moved[p.to] += p.cents
		}
	}
	return nil
}

func (l *ledger) drain(context.Context) error { return nil }

func (l *ledger) balances(_ context.Context, accounts []int32) (balances []int64, _ error) {
	for _, account := range accounts {
		balances = append(balances, opening+l.moved[account])
	}
	return balances, nil
}

// measure has accounts 1 to 10 pay account 0 in turn, for a second.
func measure(t *testing.T, peer *ledger, batch int) ([]payment, string, error) {
	peer.moved = make(map[int32]int64)
	w := &workload{Accounts: 11, Balance: opening}
	for i := range rate {
		w.payments = append(w.payments, payment{at: time.Duration(i) * time.Hour, from: int32(1 + i%10), cents: 100})
	}
	var report strings.Builder
	err := load{rates: []int{rate}, step: time.Second, connections: 3, batch: batch}.measure(t.Context(), peer, w, &report)
	return w.payments, report.String(), err
}

func TestAStallCountsAgainstPaymentsThatCouldNotBeSent(t *testing.T) {
	const stall = 300 * time.Millisecond
	for _, batch := range []int{1, 8} {
		payments, _, err := measure(t, &ledger{stall: stall}, batch)
		if err != nil {
			t.Fatal(err)
		}
		// A closed loop would show the stall only in the three payments that were under way.
		if waits, _, _ := tally(payments); percentile(waits, 0.9) < float64(stall.Milliseconds())/2 {
			t.Errorf("in batches of %d, the p90 is only %.1f ms", batch, percentile(waits, 0.9))
		}
	}
}

func TestAPaymentThatIsNotConfirmedWaitsForEver(t *testing.T) {
	_, report, err := measure(t, &ledger{declines: 4}, 8)
	if err != nil || !strings.Contains(report, "+Inf") {
		t.Errorf("got %v, and the report\n%s", err, report)
	}
}

func TestALostPaymentFailsTheRun(t *testing.T) {
	if _, _, err := measure(t, &ledger{loses: 4}, 8); err == nil || !strings.Contains(err.Error(), "should have") {
		t.Errorf("got %v", err)
	}
}
