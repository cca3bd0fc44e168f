package follower

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxPaymentWait is shorter than the time after which proxies commonly give up on a call.
const maxPaymentWait = 30 * time.Second

// FindPayments implements kestrelv1.FollowerServiceHandler.
func (f *follower) FindPayments(call context.Context, request *kestrelv1.FindPaymentsRequest) (*kestrelv1.FindPaymentsResponse, error) {
	payee, err := rpc.ParseKey(request.Payee)
	if err != nil {
		return nil, err // as it is: its code and text reach the client
	}
	order, err := protocol.ParseOrder(request.Order)
	if err != nil {
		return nil, err
	}
	if order.IsPlain() {
		return nil, errPlainOrder
	}
	deadline := time.Now().Add(min(time.Duration(request.WaitMs)*time.Millisecond, maxPaymentWait))
	search := func(core *Core) (*kestrelv1.FindPaymentsResponse, error) {
		limit := node.Caller(call).PageLimit(maxReceipts, receiptSize)
		return core.Payments(&payee, order, request, limit)
	}
	outdated := f.progress().Outdated
	found, err := askLatest(call, f, 0, search)
	for isNone(found) && time.Now().Before(deadline) {
		ctx, leave, full := acquireQuota(call, &f.waiting, callWeight)
		if full != nil {
			return nil, full
		}
		pause(ctx, outdated, min(time.Until(deadline), staleAfter))
		ended := ctx.Err() != nil
		leave()
		if ended {
			return nil, whyEnded(ctx)
		}
		outdated = f.progress().Outdated
		found, err = askCurrent(call, f, 0, search)
	}
	return found, err
}

func isNone(found *kestrelv1.FindPaymentsResponse) bool {
	return found != nil && len(found.Receipts) == 0 && found.NextPosition == nil
}

// Payments looks at up to limit of the payments to a key that have an order's number.
// It returns those of that very order, or all of them.
func (c *Core) Payments(payee *protocol.Key, order protocol.Order, request *kestrelv1.FindPaymentsRequest, limit int) (*kestrelv1.FindPaymentsResponse, error) {
	return readTip(c, func() (*kestrelv1.FindPaymentsResponse, error) {
		response := &kestrelv1.FindPaymentsResponse{Height: uint64(c.tip.Height)}
		account, open := c.posted.Find(payee)
		if !open {
			return response, nil
		}
		first := protocol.Height(request.FromHeight)
		if !request.AnyHeight {
			first = max(first, order.Height().Minus(protocol.OrderLead))
		}
		before := min(first.Minus(1), c.tip.Height)
		if err := c.needAfter(before); err != nil {
			return nil, err
		}
		from, err := c.history.PositionAfter(before)
		if err != nil {
			return nil, fmt.Errorf("finding block %d: %w", before, err)
		}
		records, err := c.history.Payments(account, order, max(from, protocol.Position(request.FromPosition)), limit)
		if err != nil {
			return nil, fmt.Errorf("finding the payments of an order: %w", err)
		}
		for i := range records {
			if r := &records[i]; (request.AnyHeight || r.Nonce.Order() == order) && (request.WithCovered || !r.Covered) {
				response.Receipts = append(response.Receipts, describe(&c.genesis.Params, r, c.tip.Height))
			}
		}
		if len(records) == limit {
			response.NextPosition = new(uint64(records[limit-1].Position + 1))
		}
		return response, nil
	})
}
