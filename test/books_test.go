package test

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// statement returns the rows after the heading, as their kinds, amounts, sales and gifts.
func (s shell) statement(format string, args ...any) (rows []string, closing string) {
	s.Helper()
	output, err := s.command("statement "+format, args...).Output()
	s.must(err)
	cells, err := csv.NewReader(strings.NewReader(string(output))).ReadAll()
	s.must(err)
	for _, row := range cells[1:] {
		rows = append(rows, strings.Join(strings.Fields(strings.Join([]string{row[2], row[5], row[8], row[9]}, " ")), " "))
	}
	return rows, cells[len(cells)-1][6]
}

func TestAVendorsBooksMatchTheChainAfterRefundsAReorgAndACrash(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	s := w.shell()
	opened := time.Now().Format(time.RFC3339)
	bill, err := protocol.ParseOrder(s.run("order").Order)
	w.must(err)
	paid := make(chan *kestrelv1.FindPaymentsResponse, 1)
	go func() {
		found, _ := w.follower.FindPayments(w.ctx, client.PaymentSearch{Payee: w.bob.Key(), Order: bill, Wait: true})
		paid <- found
	}()
	s.run("deposit bob 7 --to carol")
	sale := s.run("pay alice bob 3.20 --order %v", bill)
	found := (<-paid).GetReceipts()
	s.check(len(found) == 1 && found[0].Id == sale.ID && found[0].TimeMs > 0, found)
	twice := s.run("pay carol bob 3.20 --order %v", bill)
	s.run("reorg --depth 2")

	s.fails(1, protocol.BadKey, "refund %s alice", sale.ID)
	refunds := w.onSixDevices("refund " + sale.ID)
	s.check(!slices.ContainsFunc(refunds, func(got answer) bool { return got.ID == "" || got.ID != refunds[0].ID }), refunds)
	// Something else takes the order that the second refund would have, and no base node shows that yet.
	second, err := protocol.ParseHash(twice.ID)
	w.must(err)
	block := protocol.Height(w.final(signed{id: second})[0].GetBatchHeight())
	s.run("pay bob alice 0.01 --order %v", protocol.NewOrder(block, amends.Number(second)))
	last := w.shell().run("refund %s --wait=final", second)
	s.check(last.Order == protocol.NewOrder(block+1, amends.Number(second)).String(), last)
	w.do("kill", "follower:0")
	w.do("start", "follower:0")
	s.check(w.shell().run("refund %s", second).ID == last.ID, "a second refund")

	rows, closing := s.statement("bob --from %s --zone Asia/Tokyo --follower %s --dir %s", opened, w.api("follower:0"), w.net.File().Dir())
	gift := slices.Index(rows, "gift 0.00 7.00")
	s.check(gift > 0 && closing == (startRollup-1).String(), rows)
	s.check(slices.Equal(slices.Delete(rows, gift, gift+1), []string{
		"opening balance", "payment 3.20", "payment 3.20", "refund -3.20 " + sale.ID, "payment -0.01", "refund -3.20 " + twice.ID,
		"left out as not yet final: 0 posted so far", "closing balance",
	}), rows)
	before := s.run("statement bob --to 2020-01-01")
	s.check(before.Kind == "closing balance" && before.Complete, before)
	s.start("watch bob --from %s", opened).event(sale.ID, "posted", "final")
}

// N771.
func TestNoRefundIsPaidTwiceThoughEveryFollowerHidesTheFirst(t *testing.T) {
	w := newWorld(t, devnet.Config{Base: 1, Sequencers: 1, Gateways: 1, Followers: 1})
	dir := w.net.File().Dir()
	hiding := w.liar(w.net.File().Followers[0], lies{
		kestrelv1.FollowerServiceFindPaymentsProcedure: always(&kestrelv1.FindPaymentsResponse{Height: 1 << 30}),
	})
	sale := w.sign(protocol.KindPay, w.alice, w.bob, 3_20)
	w.tap(sale)
	old := w.sign(protocol.KindPay, w.carol, w.bob, 3_20, func(r *protocol.Request) { r.Expiry = w.tip().Height + 200 })
	w.tap(old)

	first := w.shell().run("refund %v --wait=final", sale.id)
	hidden := w.shell().run("refund %v --follower %s --dir %s", sale.id, hiding, dir)
	again := w.shell().run("refund %v --follower %s,%s --dir %s", sale.id, hiding, w.net.File().Followers[0], dir)
	id, err := protocol.ParseHash(first.ID)
	w.must(err)
	receipts, err := w.base.Receipts(w.ctx, protocol.Position(w.final(signed{id: id})[0].GetPosition()))
	w.must(err)
	if hidden.ID != first.ID || hidden.State != "final" || again.ID != first.ID || receipts[0].Request.Expiry != sale.Expiry {
		t.Fatalf("the refund is %+v, and then %+v", receipts[0], again)
	}

	// From its expiry on, an office may have refunded it from a key that nobody here knows.
	w.until("the sale's expiry", func() bool { return w.tip().Height > old.Expiry })
	w.final(w.tapped(w.sign(protocol.KindPay, w.metro, w.carol, 3_20, func(r *protocol.Request) {
		r.Nonce = protocol.NewOrder(w.tip().Height, amends.Number(old.id)).Try(0)
	})))
	w.shell().fails(1, wallet.RefundUnknown, "refund %v --follower %s --dir %s", old.id, hiding, dir)
	w.wantConfirmed(w.bob, startRollup+3_20)
	w.wantConfirmed(w.carol, startRollup)
}

func TestNoExpiredSaleIsRefundedTwiceThoughEveryFollowerHidesTheFirstRefund(t *testing.T) {
	w := newWorld(t, oneNodeOfEach())
	hiding := w.liar(w.net.File().Followers[0], lies{
		kestrelv1.FollowerServiceFindPaymentsProcedure: always(&kestrelv1.FindPaymentsResponse{Height: 1 << 30}),
	})
	sale := w.expiredSale(w.bob)
	first := w.shell().run("refund %v --wait=final", sale.id)
	status, again := w.shell().try("refund %v --follower %s --dir %s", sale.id, hiding, w.net.File().Dir())
	w.shell().check(status == 0 && again.ID == first.ID || again.Error.Code == wallet.RefundUnknown, again)
	w.wantConfirmed(w.alice, startRollup)
}
