package follower

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func (s *stage) payBack(sale *protocol.Tx, order protocol.Height) *protocol.Tx {
	return request(s.genesis.Chain, protocol.KindPay, scenario.Bob, scenario.Alice, sale.Request.Amount, protocol.NewOrder(order, amends.Number(sale.ID)).Try(0))
}

// R5.
func TestSalesAndRefundsReadAlikeWithTheFloorAtEveryHeight(t *testing.T) {
	s := newStage(t)
	random := rand.New(rand.NewPCG(50, 0))
	s.mine(70, s.appointment())
	var refunds []*protocol.Tx
	var orders []protocol.Order
	for range 4 {
		sale := s.pay(protocol.Amount(1+random.IntN(9)), protocol.NewOrder(s.world.Height(), random.Uint32()).Try(0))
		refund := s.payBack(sale, s.world.Height()+1)
		refunds = append(refunds, refund)
		orders = append(orders, sale.Request.Nonce.Order(), refund.Request.Nonce.Order())
		s.mine(s.world.Height()+1+protocol.Height(random.IntN(5)), s.batch(sale))
	}
	s.mine(160)
	s.mine(230, s.batch(refunds[1:]...))

	pruned := newMachine(s.world.Genesis)
	defer pruned.stop()
	pruned.feed(s.world, math.MaxInt)
	answered := 0
	compare := func(ask func(*Core) (proto.Message, error)) {
		got, err := ask(pruned.Core)
		if errors.Is(err, protocol.Pruned) {
			return
		}
		answered++
		if want := must(ask(s.Core)); err != nil || !proto.Equal(got, want) {
			t.Fatalf("with the floor at %d it says %v, %v\nand not %v", pruned.past.Floor().Height, got, err, want)
		}
	}
	for floor := range protocol.Height(165) {
		pruned.past.SetFloor(must(pruned.past.Prune(floor, math.MaxUint64)))
		for from := uint64(1 + floor%7); from < 230; from += 7 {
			for _, key := range []protocol.Key{scenario.Alice.Key(), scenario.Bob.Key()} {
				compare(func(c *Core) (proto.Message, error) {
					return c.Statement(&key, &kestrelv1.GetStatementRequest{FromHeight: from}, maxLines)
				})
				for _, order := range orders {
					compare(func(c *Core) (proto.Message, error) {
						return c.Payments(&key, order, &kestrelv1.FindPaymentsRequest{FromHeight: from, AnyHeight: from%2 == 0}, maxReceipts)
					})
				}
			}
			compare(func(c *Core) (proto.Message, error) {
				page, err := c.EventsAt(s.world.Fork[from].Block.TimeMs)
				if err == nil {
					page, err = c.Events(page.Cursor, Filter{scenario.Bob.Key(): true}, maxEvents)
				}
				return page.WatchResponse, err
			})
		}
	}
	if answered == 0 {
		t.Error("it answered nothing")
	}
}

// N1121.
func TestARefundWithALateOrderIsNotCalledAPaymentOnceItsSaleIsPruned(t *testing.T) {
	s := newStage(t)
	s.mine(70, s.appointment())
	sale := s.pay(5, bill.Try(0))
	s.mine(200, s.batch(sale))
	s.mine(270, s.batch(s.payBack(sale, 190)))
	s.past.SetFloor(must(s.past.Prune(100, math.MaxUint64)))
	page, err := s.Statement(new(scenario.Bob.Key()), &kestrelv1.GetStatementRequest{FromHeight: 101}, maxLines)
	if !errors.Is(err, protocol.Pruned) && page.Lines[0].Kind != "refund" {
		t.Errorf("the statement is %v", page)
	}
}

// N1121.
func TestARefundWhoseFirstOrderWasForgottenIsNotCalledAPaymentOnceItsSaleIsPruned(t *testing.T) {
	s := newStage(t)
	s.mine(70, s.appointment())
	sale := s.pay(5, bill.Try(0))
	s.mine(200, s.batch(sale))
	s.mine(240, s.batch(s.crowd()...))
	s.mine(310, s.batch(s.payBack(sale, 190)))
	whole := must(s.Statement(new(scenario.Bob.Key()), &kestrelv1.GetStatementRequest{FromHeight: 202}, maxLines))
	if whole.Lines[0].RefundOf != sale.ID.String() {
		t.Fatalf("before pruning, the statement is %v", whole)
	}
	s.past.SetFloor(must(s.past.Prune(100, math.MaxUint64)))
	page, err := s.Statement(new(scenario.Bob.Key()), &kestrelv1.GetStatementRequest{FromHeight: 202}, maxLines)
	if !errors.Is(err, protocol.Pruned) && page.Lines[0].Kind != "refund" {
		t.Errorf("the statement is %v", page)
	}
}

// crowd has the vendor's account forget every order below height 190.
func (s *stage) crowd() (crowd []*protocol.Tx) {
	for number := range uint32(protocol.MaxGaps + 1) {
		order := protocol.NewOrder(190, 2*number)
		crowd = append(crowd, request(s.genesis.Chain, protocol.KindPay, scenario.Bob, scenario.Bob, 1, order.Try(0)))
	}
	return crowd
}

// N1121.
func TestALateRefundOfASaleThatIsPrunedAlreadyIsNotCalledAPayment(t *testing.T) {
	s := newStage(t)
	s.mine(70, s.appointment())
	sale := s.pay(5, bill.Try(0))
	s.mine(200, s.batch(sale))
	s.mine(240, s.batch(s.crowd()...))
	s.past.SetFloor(must(s.past.Prune(100, math.MaxUint64)))
	s.mine(310, s.batch(s.payBack(sale, 190)))
	page, err := s.Statement(new(scenario.Bob.Key()), &kestrelv1.GetStatementRequest{FromHeight: 202}, maxLines)
	if !errors.Is(err, protocol.Pruned) && page.Lines[0].Kind != "refund" {
		t.Errorf("the statement is %v", page)
	}
}

// N1121. With so large a bond, the refund itself has the vendor's account forget the orders below it.
func TestARefundFromAFullWindowIsNotCalledAPaymentIfItsSaleIsPruned(t *testing.T) {
	s := newStage(t, scenario.WithFees(0, 0, 1_000_000))
	s.mine(70, s.appointment())
	sale := s.pay(5, bill.Try(0))
	s.mine(200, s.batch(sale))
	s.mine(240, s.batch(s.crowd()...))
	s.past.SetFloor(must(s.past.Prune(100, math.MaxUint64)))
	s.mine(310, s.batch(s.payBack(sale, 190)))
	for _, key := range []protocol.Key{scenario.Alice.Key(), scenario.Bob.Key()} {
		if page, err := s.Statement(&key, &kestrelv1.GetStatementRequest{FromHeight: 202}, maxLines); !errors.Is(err, protocol.Pruned) {
			t.Errorf("the statement is %v", page)
		}
	}
}

// N1121.
func TestALateTicketIsNotTakenForTheRefundOfAPrunedSale(t *testing.T) {
	s := newStage(t)
	s.mine(70, s.appointment())
	s.mine(200, s.batch(s.pay(5, bill.Try(0))))
	s.mine(240, s.batch(s.crowd()...))
	s.past.SetFloor(must(s.past.Prune(100, math.MaxUint64)))
	counted := protocol.NewOrder(190, 2*protocol.MaxGaps+3)
	s.mine(310, s.batch(request(s.genesis.Chain, protocol.KindPay, scenario.Bob, scenario.Alice, 5, counted.Try(0))))
	page, err := s.Statement(new(scenario.Alice.Key()), &kestrelv1.GetStatementRequest{FromHeight: 202}, maxLines)
	if err != nil || page.Lines[0].Kind != "payment" {
		t.Errorf("the answer is %v, with %v", err, page)
	}
}
