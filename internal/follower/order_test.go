package follower

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	orderOpen      = kestrelv1.OrderState_ORDER_STATE_OPEN
	orderPaid      = kestrelv1.OrderState_ORDER_STATE_PAID
	orderCovered   = kestrelv1.OrderState_ORDER_STATE_COVERED
	orderForgotten = kestrelv1.OrderState_ORDER_STATE_FORGOTTEN
	orderPruned    = kestrelv1.OrderState_ORDER_STATE_PRUNED
)

func (c *Core) order(payer protocol.Key, order protocol.Order) *kestrelv1.OrderStatus {
	return must(c.Orders([]OrderQuestion{{Payer: &payer, Order: order, Renewals: true}}, maxOrderReceipts)).Orders[0]
}

// auditOrders compares every order that a block has held a try of with the chain's own receipts. The Core may have pruned.
func auditOrders(t interface{ Fatalf(string, ...any) }, w *scenario.World, c *Core) {
	type name struct {
		payer protocol.Key
		order protocol.Order
	}
	type runs struct{ paid, covered *scenario.Receipt }
	all := map[name]runs{}
	for _, frame := range w.Fork {
		for i := range frame.Receipts {
			r := &frame.Receipts[i]
			if !r.Request.Nonce.IsTry() || r.Request.Kind != protocol.KindPay && r.Request.Kind != protocol.KindBurn {
				continue
			}
			its := name{r.Request.From, r.Request.Nonce.Order()}
			found := all[its]
			if r.Failure == "" {
				found.paid = r
			} else if r.Covered && found.covered == nil {
				found.covered = r
			}
			all[its] = found
		}
	}
	state := w.Tip().Engine.State
	for its, found := range all {
		next := 0
		for account, open := state.Find(&its.payer); open && next < protocol.Tries && !state.Unused(account, its.order.Try(next)); {
			next++
		}
		got := c.order(its.payer, its.order)
		isAt := func(receipt *kestrelv1.Receipt, run *scenario.Receipt) bool {
			return receipt != nil && receipt.GetPosition() == uint64(run.Position) && receipt.Covered == run.Covered && receipt.Amount == uint64(run.Moved)
		}
		var isRight bool
		switch {
		case next < protocol.Tries:
			isRight = got.State == orderOpen && int(got.NextTry) == next
		case got.State == orderPruned:
			isRight = c.history.Floor().Height > 0
		case found.paid != nil:
			isRight = got.State == orderPaid && isAt(got.Paid, found.paid)
		case found.covered != nil:
			isRight = got.State == orderCovered && isAt(got.Covered, found.covered)
		default:
			isRight = got.State == orderForgotten
		}
		if !isRight {
			t.Fatalf("an order whose next try is %d, paid by %+v and covered by %+v, is %v", next, found.paid, found.covered, got)
		}
		if got.Paid == nil {
			continue
		}
		isFinal := got.Paid.GetBatchHeight() <= uint64(w.Tip().Block.Settled.Height)
		anybodys := must(c.Orders([]OrderQuestion{{Order: its.order}}, maxOrderReceipts)).Orders
		isHers := func(s *kestrelv1.OrderStatus) bool { return s.Payer == got.Payer && isAt(s.Paid, found.paid) }
		if isFinal != (got.Tier == kestrelv1.Tier_TIER_FINAL) || !slices.ContainsFunc(anybodys, isHers) {
			t.Fatalf("at block %d an order is %v, and with no payer %v", w.Height(), got, anybodys)
		}
	}
}

// post puts operations in the next block, after all that is eligible, and mines up to a height.
func (s *stage) post(height protocol.Height, ops ...protocol.Op) {
	clock := s.genesis.Params.Eligible(s.world.Height() + 1)
	s.mine(height, s.world.Batch(s.world.Tip().Block.Inbox.Batch, s.world.Mark(clock), append([]protocol.Op{protocol.Advance(clock)}, ops...)...))
}

func (s *stage) covered(tx *protocol.Tx) protocol.Op {
	op := s.world.Op(tx.Request)
	op.Mode = protocol.Covered
	return op
}

func TestACoveredFareIsThePayeesIncomeAndNeverThePayersPayment(t *testing.T) {
	s := newStage(t, scenario.WithVersion5(5000))
	alice := scenario.Alice.Key()
	bob := scenario.Bob.Key()
	fare := s.pay(2000, bill.Try(0))
	s.post(70, s.covered(fare))

	status := s.order(alice, bill)
	if r := status.Covered; status.State != orderCovered || status.Paid != nil || r.Failure != string(protocol.InsufficientFunds) || r.Amount != 2000 {
		t.Errorf("its order is %v", status)
	}
	for key, want := range map[protocol.Key]int64{alice: 0, bob: 2000, protocol.FloatKey: -2000} {
		lines := wholeStatement(s.Core, key, &kestrelv1.GetStatementRequest{}, maxLines).Lines
		if want == 0 && len(lines) > 0 || want != 0 && (len(lines) != 1 || lines[0].Change != want || lines[0].Kind != "covered" || lines[0].Counterparty == alice.String()) {
			t.Errorf("the statement of %v is %v", key, lines)
		}
	}
	for _, withCovered := range []bool{false, true} {
		found := must(s.Payments(&bob, bill, &kestrelv1.FindPaymentsRequest{WithCovered: withCovered}, 10)).Receipts
		if (len(found) == 1) != withCovered {
			t.Errorf("with covered ones %v, the payments are %v", withCovered, found)
		}
	}
}

// N1121: a payment back that has a refund's order is no refund, and a refund is one whatever its order.
func TestOnlyARefundThatNamesItsSaleIsOne(t *testing.T) {
	s := newStage(t, scenario.WithVersion5(0))
	sale := s.pay(275, bill.Try(0))
	s.mine(70, s.batch(sale))
	lookalike := request(s.genesis.Chain, protocol.KindPay, scenario.Bob, scenario.Alice, 275, protocol.NewOrder(1, amends.Number(sale.ID)).Try(0))
	refund := scenario.Sign(s.genesis.Chain, scenario.Bob, must(protocol.NewRefund(scenario.Alice.Key(), 100, bill, protocol.NewOrder(60, 1).Try(0), 1000)))
	s.mine(140, s.batch(lookalike, refund))
	for _, key := range []protocol.Key{scenario.Alice.Key(), scenario.Bob.Key()} {
		lines := wholeStatement(s.Core, key, &kestrelv1.GetStatementRequest{}, maxLines).Lines
		if len(lines) != 3 || lines[1].Kind != "payment" || lines[2].Kind != "refund" || lines[2].RefundOf != sale.ID.String() || lines[2].Sale != bill.String() {
			t.Errorf("the statement is %v", lines)
		}
	}
	s.past.SetFloor(must(s.past.Prune(10, math.MaxUint64)))
	lines := wholeStatement(s.Core, scenario.Alice.Key(), &kestrelv1.GetStatementRequest{}, maxLines).Lines
	if len(lines) != 2 || lines[0].Kind != "payment" || lines[1].Kind != "refund" || lines[1].Sale != bill.String() {
		t.Errorf("once the sale is pruned, the statement is %v", lines)
	}
}

func TestAnOrderIsForgottenOnlyIfEveryBlockThatCouldHavePaidItIsKept(t *testing.T) {
	s := newStage(t, scenario.WithVersion5(0))
	dave := scenario.Dave.Key()
	s.mine(64, request(s.genesis.Chain, protocol.KindDeposit, scenario.Alice, scenario.Dave, 100, bill.Try(0)))
	if status := s.order(dave, bill); status.State != orderOpen {
		t.Errorf("with no account, her order is %v", status)
	}
	found := must(s.Orders([]OrderQuestion{{Order: bill}}, maxOrderReceipts)).Orders
	if len(found) != 1 || found[0].Payer != scenario.Alice.Key().String() || len(found[0].Queued) != 1 || found[0].Queued[0].Stage != observed {
		t.Errorf("with no payer, the deposit's order is %v", found)
	}
	s.mine(66, s.batch()) // which opens her account, and so closes her older orders
	if status := s.order(dave, bill); status.State != orderForgotten || status.Tier != kestrelv1.Tier_TIER_POSTED {
		t.Errorf("at its opening, her order is %v", status)
	}
	s.mine(200)
	if status := s.order(dave, bill); status.State != orderForgotten || status.Tier != kestrelv1.Tier_TIER_FINAL || status.RenewalsIncomplete {
		t.Errorf("later, her order is %v", status)
	}
	s.past.SetFloor(must(s.past.Prune(1, math.MaxUint64)))
	if status := s.order(dave, bill); status.State != orderPruned || !status.RenewalsIncomplete {
		t.Errorf("with one block pruned, her order is %v", status)
	}
}

// Each file is a follower's directory as that release left it: pruned to block 20, with an orphan, and a block after its checkpoint.
func TestTheHistoriesOfEarlierReleasesGainAnIndexOfPayers(t *testing.T) {
	t.Parallel()
	genesis := scenario.Genesis(scenario.WithOwner)
	for _, release := range []string{"8ffac259", "27ebbd79"} {
		archive := must(zip.OpenReader("testdata/" + release + ".zip"))
		defer archive.Close()
		dir := t.TempDir()
		check(os.CopyFS(dir, archive))
		var blocks [][]byte
		check(json.Unmarshal(must(fs.ReadFile(archive, "chain.json")), &blocks))
		for range 2 {
			kept := must(openStore(dir, genesis, false, parallel.Serial, quiet))
			for _, encoded := range blocks[kept.core.tip.Height+1:] {
				check(kept.core.Extend(must(protocol.DecodeBlock(genesis.Chain, encoded))))
			}
			alice := scenario.Alice.Key()
			for order, want := range map[protocol.Order]kestrelv1.OrderState{
				protocol.NewOrder(1, 1): orderPruned, protocol.NewOrder(200, 2): orderPaid, protocol.NewOrder(200, 3): orderOpen,
				protocol.NewOrder(200, 4): orderOpen, protocol.NewOrder(200, 5): orderPaid,
			} {
				if status := kept.core.order(alice, order); status.State != want {
					t.Errorf("%s: an order that should be %v is %v", release, want, status)
				}
			}
			if past := must(kept.core.History(&alice, "", 10)).Receipts; len(past) != 4 || kept.history.Floor().Height != 20 {
				t.Errorf("%s: above block %d, her history is %v", release, kept.history.Floor().Height, past)
			}
			check(kept.saveNow())
			check(kept.close())
		}
	}
}
