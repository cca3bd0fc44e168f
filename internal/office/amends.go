package office

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/internal/fate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Amends are a rider's repayment of a fare, or the agency's refund of one. Either is
// known on the chain by its order's number, so books from a backup learn of it too.

// These say why nobody can tell whether one fare has had amends. They do not hold up the fares that share its turn.
var (
	errPruned  = errors.New("no follower keeps all the blocks")
	errFlooded = errors.New("too many payments have its number")
	// errUnexplained needs an order that the payee has closed in base money.
	errUnexplained = errors.New("no base node that answers has the blocks that would show what has closed its order")
)

func isOfOneFare(err error) bool {
	return errors.Is(err, errPruned) || errors.Is(err, errFlooded) || errors.Is(err, errUnexplained)
}

// findAmends returns the first payment to a key that counts as the amends for a fare, or nil if there is none.
// It fails if nobody can tell. It goes on from where the last search ended, and moves that on if it finds nothing.
func (o *Office) findAmends(ctx context.Context, t *task, to protocol.Key, counts func(fate.Payment) bool, now moment) (found *fate.Payment, err error) {
	search := amends.Search(t.id, to, t.payment.Amount, max(t.payment.FirstTap(), t.searched+1))
	isOfAmount := search.Accept
	search.Accept = func(p fate.Payment) bool { return isOfAmount(p) && counts(p) }
	h := &hearing{now: now}
	for _, asker := range o.askers(h) {
		err = nil
		asker.Search(ctx, search).Switch(
			func(paid fate.Paid) { found = &paid.Payment },
			func(unpaid fate.Unpaid) { t.noteSearched(min(unpaid.Through, now.height)) },
			func(why error) { err = why },
		)
		if err == nil {
			return found, nil
		}
	}
	switch {
	case h.flooded:
		return nil, errFlooded
	case h.isPruned(search.Since):
		return nil, fmt.Errorf("%w: %w", errPruned, err)
	}
	return nil, fmt.Errorf("looking for a refund or repayment: %w", err)
}

// noteSearched takes a tip at which there were no amends, by a follower or in a base node's window.
func (f *fare) noteSearched(tip protocol.Height) {
	f.searched = max(f.searched, tip.Minus(protocol.FinalityDepth))
}

func (o *Office) findRepayments(ctx context.Context, debts []task, now moment) (failure error) {
	base := windows{base: o.config.Base}
	for i := range debts {
		err := o.findRepayment(ctx, &debts[i], &base, now)
		if isOfOneFare(err) {
			failure = fmt.Errorf("looking for the repayment of %v: %w", debts[i].id, err)
		} else if err != nil {
			return errors.Join(err, o.lookAgain(debts[i:], now))
		}
	}
	return errors.Join(failure, base.failure)
}

// lookAgain brings forward the next turn of fares whose errand has failed.
func (o *Office) lookAgain(tasks []task, now moment) error {
	return o.books.update(idsOf(tasks), func(fares []*fare, _ *totals, _ change) {
		for _, f := range fares {
			f.lookBy(now.height + untilFinal)
		}
	})
}

func (o *Office) findRepayment(ctx context.Context, debt *task, base *windows, now moment) error {
	given := debt.repayOrder(debt.id, debt.payment.Nonce)
	open := given
	nonces, hasWindow := base.of(ctx, debt.payment.From)
	if hasWindow {
		open = amends.LowestOpen(debt.id, given.Height(), nonces.Orders())
	}
	if open != given { // only a follower that has the block which closed it can say that it went unpaid
		state, err := o.readState(ctx)
		if err != nil {
			return err
		}
		now.height = max(now.height, state.Tip.Height)
	}
	found, err := o.searchRepayment(ctx, debt, now)
	untraced := false
	switch {
	case err == nil:
	case !errors.Is(err, errPruned) || !hasWindow:
		return err
	case open == given: // so it has not been paid
		debt.noteSearched(now.height)
	default:
		untraced = true
	}
	return o.books.update([]fareKey{debt.fareKey}, func(fares []*fare, _ *totals, c change) {
		f := fares[0]
		f.searched = debt.searched
		f.untraced = untraced
		switch {
		case untraced:
			f.lookBy(now.height + seldom)
		case found == nil:
			f.amends = kestrelv1.Stage_STAGE_UNSPECIFIED
			f.repayFrom = open.Height()
		case found.Final:
			f.amends = kestrelv1.Stage_STAGE_FINAL
			o.books.noteRepayment(c, found.ID)
		default:
			f.amends = found.Receipt.GetStage()
			f.lookBy(now.height + max(8, protocol.FinalityDepth.Minus(protocol.Height(found.Receipt.GetDepth()))))
		}
	})
}

// searchRepayment is findAmends for the debtor's payments that have been used for nothing else.
func (o *Office) searchRepayment(ctx context.Context, debt *task, now moment) (*fate.Payment, error) {
	var mu sync.Mutex
	var unread error
	found, err := o.findAmends(ctx, debt, debt.payment.To, func(p fate.Payment) bool {
		if p.From != debt.payment.From {
			return false
		}
		// A receipt has no expiry. This one could run after the debt's ride, and no gate opens for one that has over a day left.
		earliest := max(p.Order.Height().Minus(protocol.OrderLead), debt.payment.FirstTap().Minus(protocol.MaxTapLifetime))
		taken, err := o.books.isTaken(p.ID, earliest, now.height+protocol.MaxTapLifetime+seldom)
		mu.Lock()
		defer mu.Unlock()
		unread = errors.Join(unread, err)
		return !taken
	}, now)
	if unread != nil {
		return nil, unread
	}
	return found, err
}
