package office

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The rows come from her whole sheet, and the totals and her standing from the cache.
func TestClosingOldTicketsChangesNoAnswer(t *testing.T) {
	var closings, openings int
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t)
			w.reopenOn(vfs.NewCrashableMem())
			w.pass(0)
			key := rider(0).Key()
			w.balances[key] = 10_000_00
			random := rand.New(rand.NewPCG(seed, 640))
			var rides []protocol.Request
			ride := func() {
				ticket := w.ticket(0)
				w.execute(ticket)
				w.journal(0, ticket, gate.Sent, gate.Opened, gate.Passed)
				rides = append(rides, ticket)
			}
			ride()
			deeds := []func(){
				ride, ride, ride, ride,
				func() { w.journal(1, rides[random.IntN(len(rides))], gate.OpenedAtRisk, gate.Passed) }, // of a gate that has been away
				func() { w.journal(1, w.ticket(0), gate.OpenedAtRisk, gate.Passed) },
				func() {
					keptOut := w.ticket(0)
					w.execute(keptOut)
					w.journal(0, keptOut, gate.Sent, gate.Shut)
				},
				func() {
					order := protocol.NewOrder(w.height, amends.Number(rides[random.IntN(len(rides))].ID(w.terms.Chain)))
					w.execute(protocol.Request{Kind: protocol.KindPay, From: w.terms.Payee, To: key, Amount: testFare, Nonce: order.Try(0)})
				},
				func() {
					for _, debt := range must(w.office.Rider(t.Context(), key)).Debts {
						w.execute(w.pay(0, debt.RepayOrder))
					}
				},
				w.losePower,
			}
			var below protocol.Order
			for range 90 {
				deeds[random.IntN(len(deeds))]()
				w.pass(protocol.Height(random.IntN(int(protocol.DefaultLifetime))))
				w.pass(seldom)
				w.expectRowsToAddUp()
				cached := must(w.office.summaries([]protocol.Key{key}))[0]
				whole := summarize(must(w.office.clerk.Sheets(t.Context(), key))[0], testFare, w.height)
				if cached.owes != whole.owes || cached.exposure != whole.exposure || whole.hasReturn && !cached.hasReturn {
					t.Fatalf("the cache has %+v, and her whole sheet %+v", cached, whole)
				}
				if cached.closed.below > below {
					closings++
				} else if cached.closed.below < below {
					openings++
				}
				below = cached.closed.below
			}
		})
	}
	t.Logf("%d closings, and %d were undone", closings, openings)
	if closings == 0 || openings == 0 {
		t.Error("the lives have tried too little")
	}
}
