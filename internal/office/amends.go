package office

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/amends"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Amends are a rider's repayment of a fare, or the agency's refund of one. Either is
// known on the chain by its order's number, so books from a backup learn of it too.

// refundLife is short, since a refund that has gone astray is signed again only once it has expired.
const refundLife protocol.Height = 900

// findAmends returns the payments that may be the amends for a fare, oldest first. It finds all since a block, or fails.
func (o *Office) findAmends(ctx context.Context, t *task, from []protocol.Key, to protocol.Key, since protocol.Height, now moment) ([]*kestrelv1.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	found, height, err := amends.Find(ctx, o.config.Follower, t.id, to, t.payment.Amount, since)
	if err != nil {
		return nil, err // as it is: it says what was asked
	}
	isAStrangers := func(r *kestrelv1.Receipt) bool {
		return !slices.ContainsFunc(from, func(payer protocol.Key) bool { return r.GetFrom() == payer.String() })
	}
	return slices.DeleteFunc(found, isAStrangers), now.checkFollower(uint64(height))
}

// isOfOneFare picks the failures that would come again at each turn, and must not hold up the fares that share it.
func isOfOneFare(err error) bool {
	return errors.Is(err, protocol.Pruned) || errors.Is(err, protocol.TooLarge)
}

func (o *Office) findRepayments(ctx context.Context, debts []task, now moment) (failure error) {
	for i := range debts {
		debt := &debts[i]
		debtor := []protocol.Key{debt.payment.From}
		open, now, err := o.openRepayOrder(ctx, debt, now)
		if err != nil {
			return err
		}
		found, err := o.findAmends(ctx, debt, debtor, debt.payment.To, debt.payment.FirstTap(), now)
		if errors.Is(err, protocol.Pruned) { // it looks often after each bill, so an older repayment has been seen
			found, err = o.findAmends(ctx, debt, debtor, debt.payment.To, now.height.Minus(2*protocol.DefaultLifetime), now)
		}
		if isOfOneFare(err) {
			failure = err
			continue
		} else if err != nil {
			return err
		}
		id, receipt, err := o.firstUntaken(found, now)
		if err != nil {
			return err
		}
		err = o.books.update([]fareKey{debt.fareKey}, func(fares []*fare, _ *totals, c change) {
			f := fares[0]
			f.amends = receipt.GetStage()
			switch {
			case receipt == nil:
				f.repayFrom = open.Height()
			case f.amends == kestrelv1.Stage_STAGE_FINAL:
				o.books.noteRepayment(c, id)
			default:
				f.lookBy(now.height + max(8, protocol.FinalityDepth.Minus(protocol.Height(receipt.GetDepth()))))
			}
		})
		if err != nil {
			return err
		}
	}
	return failure
}

// openRepayOrder returns the lowest order that could still repay a debt. If that is a new one, it also moves the moment
// on, so that only a follower which has the block that closed the old one can say that it went unpaid.
func (o *Office) openRepayOrder(ctx context.Context, debt *task, now moment) (protocol.Order, moment, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nonces, err := o.config.Base.Nonces(ctx, debt.payment.From)
	if err != nil {
		return 0, now, fmt.Errorf("asking which of a debtor's orders are open: %w", err)
	}
	given := debt.repayOrder(debt.id, debt.payment.Nonce)
	open := amends.LowestOpen(debt.id, given.Height(), nonces.Orders())
	if open == given {
		return open, now, nil
	}
	state, err := o.config.Base.State(ctx)
	if err != nil {
		return 0, now, fmt.Errorf("asking for the tip: %w", err)
	}
	now.height = max(now.height, state.Tip.Height)
	return open, now, nil
}

// firstUntaken returns the first of some payments that has been used for nothing else, or a nil receipt.
func (o *Office) firstUntaken(receipts []*kestrelv1.Receipt, now moment) (protocol.Hash, *kestrelv1.Receipt, error) {
	for _, receipt := range receipts {
		id, idErr := protocol.ParseHash(receipt.GetId())
		order, orderErr := protocol.ParseOrder(receipt.GetOrder())
		if idErr != nil || orderErr != nil {
			return id, nil, protocol.Malformed.With("a follower's receipt has no ID, or no order")
		}
		// A receipt has no expiry. This one could run, and no gate opens for one that has over a day left.
		taken, err := o.books.isTaken(id, order.Height().Minus(protocol.OrderLead), now.height+protocol.MaxTapLifetime+seldom)
		if err != nil || !taken {
			return id, receipt, err
		}
	}
	return protocol.Hash{}, nil, nil
}

// giveRefunds pays back those who were charged and kept out. A refund is on disk before it
// is sent, and another is signed only when the final clock has passed its expiry with no trace of it.
func (o *Office) giveRefunds(ctx context.Context, tasks []task, now moment) (failure error) {
	// In this order the refunds' orders rise, so that none falls in a gap which the account may have forgotten.
	slices.SortFunc(tasks, func(a, b task) int { return bytes.Compare(a.id[:], b.id[:]) })
	for i := range tasks {
		refund, err := o.prepareRefund(ctx, &tasks[i], now)
		if err == nil && refund.Kind != 0 {
			err = o.sendRefund(ctx, &refund)
		}
		if err != nil {
			failure = fmt.Errorf("refunding the fare %v: %w", tasks[i].id, err)
		}
		if err != nil && !isOfOneFare(err) {
			break
		}
	}
	return failure
}

// prepareRefund returns the refund to send, if any.
func (o *Office) prepareRefund(ctx context.Context, t *task, now moment) (send protocol.Request, err error) {
	refunders := []protocol.Key{o.config.Key.Key(), t.payment.To} // the payee may have run `kestrel refund`
	found, err := o.findAmends(ctx, t, refunders, t.payment.From, t.payment.FirstTap(), now)
	if err != nil {
		return send, err
	}
	err = o.books.update([]fareKey{t.fareKey}, func(fares []*fare, _ *totals, _ change) {
		f := fares[0]
		if len(found) > 0 {
			f.refunded = found[0].GetStage() == kestrelv1.Stage_STAGE_FINAL
			return
		}
		if now.clock > f.refund.Expiry {
			f.refund = protocol.Request{}
		}
		if !f.isKeptOut() || f.refund.Kind == 0 && f.mayHaveLostARefund(now) {
			return
		}
		if f.refund.Kind == 0 {
			f.refund = protocol.Request{
				Kind:   protocol.KindPay,
				To:     t.payment.From,
				Amount: f.amount,
				Nonce:  protocol.NewOrder(now.height, amends.Number(t.id)).Try(0),
				Expiry: now.height + refundLife,
			}
			f.refund.Sign(o.chain, o.config.Key)
		}
		send = f.refund
	})
	return send, err
}

func (o *Office) sendRefund(ctx context.Context, refund *protocol.Request) error {
	if err := o.store.sync(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, tapTimeout)
	defer cancel()
	balances, err := o.config.Operator.Balances(ctx, refund.From)
	if err != nil {
		return fmt.Errorf("asking for the agency's balance: %w", err)
	}
	if balances[0] < refund.Amount {
		return protocol.InsufficientFunds.With("the agency's account has %v: deposit more to %v", balances[0], refund.From)
	}
	answered := make(chan error, 1)
	o.config.Operator.Send(refund.Encode(o.chain), time.Now().Add(tapTimeout), func(_ protocol.Position, err error) { answered <- err })
	if err := <-answered; protocol.CodeOf(err).Class() != protocol.Refused { // one that is refused waits out its life
		return err
	}
	return nil
}
