package payout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A row's orders all have one number, and heights that are renewalStep apart. Every copy of the record signs the lowest that is open
// beyond a reorg's reach, once base nodes have shown that no lower one was paid. So at most one is (journal/decisions/376).

// renewalStep is longer than base nodes trail the operator, so that an account which keeps forgetting orders does not outrun a row.
const renewalStep = protocol.FinalityDepth

// rowKey is what all of a row's requests share.
type rowKey struct {
	number uint32
	phase  protocol.Height
	to     protocol.Key
}

func keyOf(order protocol.Order, to protocol.Key) rowKey {
	return rowKey{number: order.Number(), phase: order.Height() % renewalStep, to: to}
}

// lowestOpen returns the first of a row's orders, from one on, that is open or above the tip. Accounts forget from below, so that is a bisection.
func lowestOpen(from protocol.Order, tip protocol.Height, isClosed func(protocol.Order) bool) protocol.Order {
	newOrder := protocol.NewOrder
	if from.IsPlain() {
		newOrder = protocol.NewPlainOrder
	}
	after := func(steps int) protocol.Order {
		return newOrder(from.Height()+protocol.Height(steps)*renewalStep, from.Number())
	}
	return after(sort.Search(int(tip.Minus(from.Height())/renewalStep)+1, func(steps int) bool { return !isClosed(after(steps)) }))
}

// findOpen returns the lowest open order of each of some rows of one kind, and the block after which that is so, or 0 if that is not known.
func (p *Payout) findOpen(ctx context.Context, rows []*Row, tip protocol.Height) ([]protocol.Order, protocol.Height, error) {
	open := make([]protocol.Order, len(rows))
	if rows[0].Kind.OnRollup() {
		nonces, height, err := p.wallet.Base.NoncesAndHeight(ctx, p.signer.Key())
		for i, row := range rows {
			open[i] = lowestOpen(row.nonce().Order(), tip, func(order protocol.Order) bool { return isClosedIn(nonces, order) })
		}
		return open, height, err // as it is: the caller says what was asked
	}
	return open, 0, fate.AskEach(ctx, len(rows), func(ctx context.Context, i int) (err error) {
		open[i] = lowestOpen(rows[i].nonce().Order(), tip, func(order protocol.Order) (forGood bool) {
			if err == nil {
				_, forGood, err = p.wallet.Base.OrderClosed(ctx, p.signer.Key(), order)
			}
			return forGood
		})
		return err // as it is: the caller says what was asked
	})
}

// judgeClosed finds out what became of some rows of one kind whose orders are said to be closed, and clears the failure of those that are paid.
// It gives a new nonce to those that base nodes show can never be, and returns those to look at again. A follower's
// denial will not do, since the operator could then have any row paid twice.
func (p *Payout) judgeClosed(ctx context.Context, rows []*Row, tip protocol.Height, renewals map[*Row]protocol.Nonce) (undecided []*Row, err error) {
	if rows == nil {
		return nil, nil
	}
	open, height, err := p.findOpen(ctx, rows, tip) // before the audit, which then covers whatever closed the lower ones
	if err != nil {
		return nil, fmt.Errorf("asking which orders are closed: %w", err)
	}
	sought := map[rowKey]int{}
	audit := fate.Audit{Payer: p.signer.Key(), OnBase: !rows[0].Kind.OnRollup(), Since: protocol.Never}
	for i, row := range rows {
		if open[i] != row.nonce().Order() || audit.OnBase {
			sought[keyOf(open[i], row.To)] = i
			audit.Since = min(audit.Since, row.earliest())
		} else if row.mayLookAgain() {
			undecided = append(undecided, row)
		}
	}
	if len(sought) == 0 {
		return undecided, nil
	}
	audit.Visit = func(payment fate.Payment) bool {
		key := keyOf(*payment.Order, payment.To)
		if i, isSought := sought[key]; isSought {
			rows[i].notePayment(&payment)
			delete(sought, key)
		}
		return len(sought) > 0
	}
	through, err := p.asker().Audit(ctx, audit)
	var mayRun map[rowKey]bool
	skips := func(i int) bool { return open[i].Height() > rows[i].nonce().Order().Height()+renewalStep }
	if err == nil && slices.ContainsFunc(slices.Collect(maps.Values(sought)), skips) { // an order that another copy of the record may have printed
		audit.OnBase = !audit.OnBase
		var executed protocol.Height
		executed, err = p.asker().Audit(ctx, audit)
		if err == nil && !audit.OnBase && len(sought) > 0 {
			mayRun, err = p.findPending(ctx, executed)
		}
	}
	var unkept []*Row
	for _, i := range sought {
		switch row := rows[i]; {
		case (errors.Is(err, fate.ErrNotKept) || errors.Is(err, protocol.Pruned)) && row.Kind.OnRollup():
			unkept = append(unkept, row)
		case err != nil && !errors.Is(err, fate.ErrReorged):
			return nil, fmt.Errorf("looking for the payments of closed orders: %w", err)
		case err != nil, through < height, open[i] == row.nonce().Order(), open[i].Height() > tip, mayRun[keyOf(open[i], protocol.Key{})]:
			undecided = append(undecided, row)
		default:
			renewals[row] = open[i].Try(0)
		}
	}
	p.goByOwnRecord(ctx, unkept, height, errors.Is(err, fate.ErrNotKept))
	return undecided, nil
}

// findPending returns, with no payees, the rows that requests may pay which had not run after a block.
func (p *Payout) findPending(ctx context.Context, after protocol.Height) (map[rowKey]bool, error) {
	pending, _, err := p.asker().Pending(ctx, p.signer.Key(), after)
	mayRun := map[rowKey]bool{}
	for _, order := range pending {
		mayRun[keyOf(order, protocol.Key{})] = true
	}
	return mayRun, err // as it is: the caller says what was asked
}

// mayLookAgain counts a wait for base nodes to bear out what others say of a row's order.
func (r *Row) mayLookAgain() bool {
	r.looks++
	return r.looks <= maxLooks
}
