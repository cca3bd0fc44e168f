package office

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// refundLife is the most that any release gives a refund.
const refundLife protocol.Height = 900

// refunding is a duty whose fares come up apart. So it works again only once each has come up since the last failure.
const refunding = "refunding riders"

// giveRefunds pays back those who were charged and kept out. A refund is on disk before it
// is sent, and another is signed only when the final clock has passed its expiry with no trace of it.
func (o *Office) giveRefunds(ctx context.Context, tasks []task, now moment) (failure error) {
	tasks = slices.DeleteFunc(tasks, func(t task) bool { return !o.terms.Load().isFare(&t.payment) })
	if len(tasks) == 0 {
		return nil
	}
	defer func() {
		if failure != nil {
			o.noteOutcome(refunding, failure)
			o.refundsRetriedBy = now.height + untilFinal
		}
	}()
	// In this order the refunds' orders rise, so that none falls in a gap which the account may have forgotten.
	slices.SortFunc(tasks, func(a, b task) int { return bytes.Compare(a.id[:], b.id[:]) })
	base := windows{base: o.config.Base}
	burns := withdrawalsFor(tasks)
	var refunds []protocol.Request
	var waiting protocol.Amount // the largest refund that only waits for its turn
	for i := range tasks {      // all before any is sent, for that closes old orders which could clear the others
		refund, waits, err := o.prepareRefund(ctx, &tasks[i], &base, burns, now)
		if err != nil {
			failure = fmt.Errorf("refunding the fare %v: %w", tasks[i].id, err)
			if !isOfOneFare(err) {
				break
			}
		} else if refund.Kind != 0 {
			refunds = append(refunds, refund)
		} else if waits {
			waiting = max(waiting, tasks[i].amount)
		}
	}
	for i := range refunds {
		if err := o.sendRefund(ctx, &refunds[i]); err != nil {
			return errors.Join(failure, fmt.Errorf("refunding a fare to %v: %w", refunds[i].To, err))
		}
	}
	if waiting > 0 {
		return errors.Join(failure, o.checkPurse(ctx, waiting))
	}
	return failure
}

// findRefund returns a fare's refund of any kind, or nil if there is none. It fails if nobody can tell.
func (o *Office) findRefund(ctx context.Context, t *task, base *windows, burns *withdrawals, now moment) (*fate.Payment, error) {
	if found, err := o.findRefundPayment(ctx, t, base, now); found != nil || err != nil {
		return found, err
	}
	nonces, isKnown := base.of(ctx, t.payment.To)
	if base.failure != nil {
		return nil, base.failure
	}
	if !isKnown || amends.HasClosed(t.id, t.firstCharge(), nonces.Orders()) {
		if found, err := o.findWithdrawal(ctx, t, burns, now); found != nil || err != nil {
			return found, err
		}
	}
	return o.findBaseMoney(ctx, t, nonces.Orders(), now)
}

// firstCharge is the first block in which a fare can have been paid.
func (t *task) firstCharge() protocol.Height {
	return max(t.payment.FirstTap(), fate.Earliest(t.payment.Nonce))
}

// findRefundPayment is findAmends for a refund, the office's or one that the payee has made with `kestrel refund`.
func (o *Office) findRefundPayment(ctx context.Context, t *task, base *windows, now moment) (*fate.Payment, error) {
	purse := o.config.Key.Key()
	counts := func(p fate.Payment) bool { return p.From == purse || p.From == t.payment.To }
	found, err := o.findAmends(ctx, t, t.payment.From, counts, now)
	if !errors.Is(err, errPruned) {
		return found, err
	}
	hasUsedNoOrder := func(payer protocol.Key, from, through protocol.Height) bool {
		nonces, isOpen := base.of(ctx, payer)
		for height := from; height <= through && isOpen; height++ {
			isOpen = nonces.Unused(protocol.NewOrder(height, amends.Number(t.id)).Try(protocol.Tries - 1))
		}
		return isOpen
	}
	// The payee's order has the height of the fare's batch.
	if !hasUsedNoOrder(t.payment.To, t.firstCharge(), t.expiry+protocol.OrderLead) {
		return nil, err
	}
	if !hasUsedNoOrder(purse, t.expiry, now.height) {
		return nil, err
	}
	t.noteSearched(now.height)
	return o.findAmends(ctx, t, t.payment.From, counts, now)
}

// prepareRefund returns the refund to send, if any, or else whether one is due that may not be signed yet.
func (o *Office) prepareRefund(ctx context.Context, t *task, base *windows, burns *withdrawals, now moment) (send protocol.Request, waits bool, err error) {
	found, err := o.findRefund(ctx, t, base, burns, now)
	if err != nil {
		return send, false, err
	}
	err = o.books.update([]fareKey{t.fareKey}, func(fares []*fare, _ *totals, _ change) {
		f := fares[0]
		f.searched = t.searched
		if found != nil {
			f.refunded = found.Final
			return
		}
		if now.clock > f.refund.Expiry {
			f.refund = protocol.Request{}
		}
		f.outlived = f.refund.Kind == 0 && (f.outlived || o.books.mayLackPassage(f, t.tapped))
		if f.outlived && !f.mayHaveLostARefund(now) { // it stays kept out, for the agency to judge
			f.due = 0
			return
		}
		waits = f.isKeptOut() && !f.outlived && f.refund.Kind == 0
		if !f.isKeptOut() || f.refund.Kind == 0 && f.mayHaveLostARefund(now) {
			return
		}
		if f.refund.Kind == 0 {
			turn := amends.TurnAt(t.payment.Expiry, now.clock)
			if !turn.IsOffices || !turn.IsOpen(now.height) {
				return
			}
			f.refund = protocol.Request{
				Kind:   protocol.KindPay,
				To:     t.payment.From,
				Amount: f.amount,
				Nonce:  protocol.NewOrder(now.height, amends.Number(t.id)).Try(0),
				Expiry: turn.Expiry(now.height),
			}
			if o.view.Load().namesRefunds { // a fare and a height both fit its shorter fields
				f.refund.Refund = true
				f.refund.Sale = t.payment.Nonce.Order()
			}
			f.refund.Sign(o.chain, o.config.Key)
		}
		send = f.refund
	})
	return send, waits, err
}

func (o *Office) checkPurse(ctx context.Context, amount protocol.Amount) error {
	ctx, cancel := context.WithTimeout(ctx, tapTimeout)
	defer cancel()
	purse := o.config.Key.Key()
	balances, err := o.config.Operator.Balances(ctx, purse)
	if err != nil {
		return fmt.Errorf("asking for the agency's balance: %w", err)
	}
	if balances[0] < amount {
		return protocol.InsufficientFunds.With("the agency's account has %v: deposit more to %v", balances[0], purse)
	}
	return nil
}

func (o *Office) sendRefund(ctx context.Context, refund *protocol.Request) error {
	if err := o.store.sync(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, tapTimeout)
	defer cancel()
	if err := o.checkPurse(ctx, refund.Amount); err != nil {
		return err
	}
	answered := make(chan error, 1)
	o.config.Operator.Send(refund.Encode(o.chain), time.Now().Add(tapTimeout), func(_ protocol.Position, err error) { answered <- err })
	if err := <-answered; protocol.CodeOf(err).Class() != protocol.Refused { // one that is refused waits out its life
		return err
	}
	return nil
}
