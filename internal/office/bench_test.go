package office

import (
	"context"
	"testing"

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
		w.check(w.office.reprice(b.Context()))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(w.keys)), "µs/tap")
}
