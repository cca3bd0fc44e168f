package follower

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// liar gives one answer to every question about an order.
type liar struct {
	kestrelv1.UnimplementedFollowerServiceHandler
	status *kestrelv1.OrderStatus
}

func (l liar) GetOrder(context.Context, *kestrelv1.GetOrderRequest) (*kestrelv1.GetOrderResponse, error) {
	return &kestrelv1.GetOrderResponse{Orders: []*kestrelv1.OrderStatus{l.status}, Height: 1 << 40, FinalBatchClock: 1 << 40}, nil
}

func (n *network) liar(status *kestrelv1.OrderStatus) *client.Follower {
	mux := http.NewServeMux()
	mux.Handle(kestrelv1.NewFollowerServiceHandler(liar{status: status}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	n.t.Cleanup(server.Close)
	return client.NewFollower([]string{server.URL})
}

// J5: what a rider is told of an order rests on the base chain, whatever a follower says.
func TestNoFollowerCanMakeALookUpLie(t *testing.T) {
	n := newNetwork(t, 10*time.Millisecond, scenario.WithVersion5(5000), func(g *protocol.Genesis) { g.Params.Space.Accounts = 4 })
	genesis := n.cfg.Genesis
	w := scenario.NewWorld(genesis)
	alice := scenario.Alice.Key()
	paid := protocol.NewOrder(1, 1)
	declined := protocol.NewOrder(1, 100)
	covered := protocol.NewOrder(1, 200)
	withdrawn := protocol.NewOrder(1, 300)
	forgotten := protocol.NewOrder(0, 1)
	pay := func(amount protocol.Amount, order protocol.Order) protocol.Op {
		return w.Op(request(genesis.Chain, protocol.KindPay, scenario.Alice, scenario.Bob, amount, order.Try(0)).Request)
	}
	var ops []protocol.Op
	for number := range uint32(1100) { // more gaps than any window keeps
		order := protocol.NewOrder(0, 2*number+2)
		op := pay(5000, order)
		ops = append(ops, op)
	}
	burn := request(genesis.Chain, protocol.KindBurn, scenario.Alice, scenario.Dave, 10, withdrawn.Try(0))
	ops = append(ops, pay(10, paid), pay(5000, declined), w.Op(burn.Request), pay(2000, covered))
	ops[len(ops)-1].Mode = protocol.Covered
	check(n.base.Submit(n.ctx, w.Batch(protocol.BatchRef{}, protocol.QueueMark{}, ops...).Encoded)[0].Err)
	n.await(burn.ID, final)
	check(n.base.Submit(n.ctx, must(n.follower.Claims(n.ctx, burn.ID))[0].Encode(genesis.Chain))[0].Err)

	look := func(followers *client.Follower, order protocol.Order) client.OrderAnswer {
		return client.Orders{Base: n.base, Followers: followers}.Look(n.ctx, client.OrderQuestion{Payer: alice, Order: order})[0]
	}
	truth := map[protocol.Order]client.OrderState{
		paid: client.OrderPaid, declined: client.OrderOpen, covered: client.OrderCovered, withdrawn: client.OrderPaid, forgotten: client.OrderForgotten,
	}
	// lies has the true receipt of another order, dressed up as this one's.
	receipt := look(n.follower, paid).Paid.Receipt
	lies := func(order protocol.Order) []*client.Follower {
		stolen := proto.CloneOf(receipt)
		stolen.Order = order.String()
		asCovered := proto.CloneOf(stolen)
		asCovered.Failure = string(protocol.InsufficientFunds)
		nowhere := proto.CloneOf(stolen)
		nowhere.Position = new(uint64(1 << 30))
		return []*client.Follower{
			nil,
			n.liar(&kestrelv1.OrderStatus{State: orderOpen, NextTry: 7, Tier: kestrelv1.Tier_TIER_FINAL}),
			n.liar(&kestrelv1.OrderStatus{State: orderForgotten, Tier: kestrelv1.Tier_TIER_FINAL}),
			n.liar(&kestrelv1.OrderStatus{State: orderPaid, Paid: stolen}),
			n.liar(&kestrelv1.OrderStatus{State: orderPaid, Paid: nowhere}),
			n.liar(&kestrelv1.OrderStatus{State: orderCovered, Covered: asCovered}),
		}
	}
	for order, want := range truth {
		for i, followers := range append(lies(order), n.follower) {
			n.until("the base node's follower", func() bool { return look(followers, order).State != client.OrderUnknown })
			answer := look(followers, order)
			if answer.State != want || !answer.Proved || want == client.OrderOpen && (answer.Next != 1 || answer.BatchClock > 0) {
				t.Errorf("with follower %d, an order that is %v is said to be %+v", i, want, answer)
			}
		}
	}
	many := slices.Repeat([]client.OrderQuestion{{Payer: alice, Order: forgotten, Renewals: true}}, maxOrderQuestions+1)
	n.until("a base node to vouch for more orders than one call takes", func() bool {
		answers := client.Orders{Base: n.base}.Look(n.ctx, many...)
		return !slices.ContainsFunc(answers, func(a client.OrderAnswer) bool { return a.State != client.OrderForgotten || !a.AllRenewals })
	})
	if payment := look(n.follower, withdrawn).Paid; !payment.Returned || payment.Claimed == 0 {
		t.Errorf("N1649: a withdrawal that found the chain full is %+v", payment)
	}

	// With no follower of its own, a base node still proves what is open. Of the rest it cannot tell.
	n.followerNode.stop()
	for order, want := range map[protocol.Order]client.OrderState{declined: client.OrderOpen, covered: client.OrderUnknown} {
		answer := look(lies(order)[2], order)
		if answer.State != want || want == client.OrderUnknown && (!answer.Closed || !errors.Is(answer.Err, protocol.OutcomeUnknown)) {
			t.Errorf("with only a liar, an order that should be %v is %+v", want, answer)
		}
	}
}
