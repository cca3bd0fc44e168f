package office

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// allPaid is a follower whose statement has some payments.
type allPaid struct {
	*world
	lines []*kestrelv1.StatementLine
}

func (f *allPaid) Statement(_ context.Context, request *kestrelv1.GetStatementRequest) (*kestrelv1.GetStatementResponse, error) {
	page := &kestrelv1.GetStatementResponse{Period: &kestrelv1.StatementPeriod{ClosingHeight: request.GetToHeight()}, Lines: f.lines[:min(len(f.lines), 4096)]}
	f.lines = f.lines[len(page.Lines):]
	if len(f.lines) > 0 {
		page.Cursor = "more"
	}
	return page, nil
}

// BenchmarkACommuter has one more ride of each of 200 riders, who have made two a day for a year.
func BenchmarkACommuter(b *testing.B) {
	w := newWorld(b)
	follower := &allPaid{world: w}
	w.office.clerk.Follower = follower
	ride := func() {
		w.height += protocol.DefaultLifetime / 2
		var records []gate.Record
		for _, key := range w.keys {
			order := protocol.NewOrder(w.height, 0)
			payment := protocol.Request{Kind: protocol.KindPay, From: key, To: w.terms.Payee, Amount: testFare, Nonce: order.Try(0), Expiry: w.height + 43_200}
			records = append(records, w.record(gate.Sent, payment, ""), w.record(gate.Opened, payment, ""), w.record(gate.Passed, payment, ""))
			follower.lines = append(follower.lines, &kestrelv1.StatementLine{
				Id: records[len(records)-1].ID.String(), Kind: "payment", Counterparty: key.String(), Amount: testFare, Change: testFare, Order: order.String(),
			})
		}
		must(w.Upload(b.Context(), w.sign(0, records...)))
		w.check(w.office.clerk.ReadChain(b.Context()))
	}
	for range 730 {
		ride()
	}
	w.check(w.office.keepBooks(b.Context()))
	for b.Loop() {
		ride()
		w.check(w.office.keepBooks(b.Context()))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(w.keys)), "µs/tap")
}

// BenchmarkAnOutage takes so many taps at risk through the books, 30 to an upload: -benchtime 3000000x.
func BenchmarkAnOutage(b *testing.B) {
	const gates, perUpload = 1000, 30
	w := newWorld(b)
	for range 1_000_000 {
		key := protocol.Key{1}
		rand.Read(key[1:])
		w.keys = append(w.keys, key)
	}
	for n := range gates {
		w.gates[gateKey(10+n).Key()] = "gate"
	}
	w.pass(0)
	follower := &allPaid{world: w}
	w.office.clerk.Follower = follower
	rounds := 1 + b.N/(gates*perUpload)
	report := func(name string, took time.Duration) {
		b.ReportMetric(float64(rounds*gates*perUpload)/took.Seconds(), name)
	}
	for _, event := range []gate.Event{gate.OpenedAtRisk, gate.Settled} {
		random := mathrand.New(mathrand.NewPCG(1, 2))
		var took time.Duration
		for round := range rounds { // each is a second of the rush
			uploads := make([][]byte, gates)
			for n := range uploads {
				var records []gate.Record
				for range perUpload {
					payer := w.keys[random.IntN(1+random.IntN(len(w.keys)))]
					payment := protocol.Request{Kind: protocol.KindPay, From: payer, To: w.terms.Payee, Amount: testFare, Nonce: protocol.Nonce(random.Uint64()), Expiry: protocol.Height(44_000 + round/2)}
					records = append(records, w.record(event, payment, ""))
					if event == gate.OpenedAtRisk {
						records = append(records, w.record(gate.Passed, payment, ""))
						follower.lines = append(follower.lines, &kestrelv1.StatementLine{
							Id: payment.ID(w.terms.Chain).String(), Kind: "payment", Counterparty: payer.String(), Amount: testFare, Change: testFare,
						})
					}
				}
				uploads[n] = w.sign(10+n, records...)
			}
			began := time.Now()
			var calls sync.WaitGroup
			for _, upload := range uploads {
				calls.Go(func() { must(w.Upload(b.Context(), upload)) })
			}
			calls.Wait()
			w.check(w.office.keepBooks(b.Context()))
			took += time.Since(began)
		}
		report(map[gate.Event]string{gate.OpenedAtRisk: "opened/s", gate.Settled: "settled/s"}[event], took)
	}
	began := time.Now()
	w.pass(100)
	report("judged/s", time.Since(began))
	if paid := w.office.Report().Paid; paid != fares(int64(rounds*gates*perUpload)) {
		b.Fatalf("the books have %+v as paid", paid)
	}
	w.restart() // which flushes
	var size int64
	w.check(filepath.Walk(filepath.Join(w.dir, logDir), func(_ string, info os.FileInfo, err error) error {
		if err == nil && filepath.Ext(info.Name()) == ".sst" {
			size += info.Size()
		}
		return nil // a compaction may have taken it
	}))
	b.ReportMetric(float64(size)/float64(rounds*gates*perUpload), "disk-bytes/tap")
}
