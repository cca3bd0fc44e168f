package office

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/protocol"
)

// task is a fare as it was when an errand was set.
type task struct {
	fareKey
	fare
	payment protocol.Request
}

func idsOf(tasks []task) []fareKey {
	ids := make([]fareKey, len(tasks))
	for i := range tasks {
		ids[i] = tasks[i].fareKey
	}
	return ids
}

// reviewFares looks up every fare that is due, and runs the errands that follow. One that fails comes up again at the fare's next turn.
func (o *Office) reviewFares(ctx context.Context) error {
	var failed error
	for ctx.Err() == nil && o.view.Load() != nil && !errors.Is(failed, errStore) {
		now := o.moment()
		due, err := o.books.due(now.height)
		if err != nil || len(due.lists) == 0 {
			return errors.Join(failed, err)
		}
		errands, err := o.review(ctx, due, now)
		if err != nil {
			return err
		}
		for _, tasks := range errands {
			if err := o.readPayments(tasks); err != nil {
				return err
			}
		}
		err = errors.Join(
			o.collect(ctx, errands[collect], now, false),
			o.collect(ctx, errands[collectOrForce], now, true),
			o.findRepayments(ctx, errands[findRepayment], now),
			o.giveRefunds(ctx, errands[giveRefund], now),
		)
		if err != nil {
			failed = err
		}
	}
	return failed
}

func (o *Office) readPayments(tasks []task) error {
	places := make([]tapRef, len(tasks))
	for i := range tasks {
		places[i] = tasks[i].shown
	}
	records, err := o.store.readRecords(o.chain, places)
	for i := range records {
		tasks[i].payment = records[i].Payment
	}
	return err
}

func (o *Office) moment() moment {
	view := o.view.Load()
	now := moment{height: view.tip.Height, clock: view.tip.Settled.Clock, heard: view.tip.Height, started: view.started}
	for _, height := range o.books.heardFrom(o.config.Gates()) {
		now.heard = min(now.heard, height)
	}
	return now
}

// checkFollower refuses an answer from so far back that it could lack a receipt which is final by now.
func (now moment) checkFollower(height uint64) error {
	if protocol.Height(height) < now.height.Minus(protocol.FinalityDepth-protocol.MaxReorgDepth) {
		return protocol.Unavailable.With("the follower is at block %d, and the chain at %d", height, now.height)
	}
	return nil
}

func (o *Office) review(ctx context.Context, due turn, now moment) (map[errand][]task, error) {
	ids := due.ids
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	payments := make([]protocol.Hash, len(ids))
	for i := range ids {
		payments[i] = ids[i].id
	}
	status, err := o.config.Follower.Status(ctx, payments...)
	if err != nil {
		return nil, fmt.Errorf("asking a follower for receipts: %w", err)
	}
	if err := now.checkFollower(status.GetHeight()); err != nil {
		return nil, err
	}
	errands := map[errand][]task{}
	return errands, o.books.update(ids, func(fares []*fare, _ *totals, c change) {
		for _, list := range due.lists {
			c.delete(list)
		}
		for i, f := range fares {
			if !f.isDue(now.height) { // the list is out of date, or has it twice
				continue
			}
			if pruned := protocol.Height(status.GetPrunedHeight()); pruned > 0 && f.mayBeLostBelow(pruned, status.GetReceipts()[i]) {
				f.due = now.height + seldom // another follower may answer then
				continue
			}
			if next := f.review(status.GetReceipts()[i], now); next != nothing {
				errands[next] = append(errands[next], task{fareKey: ids[i], fare: *f})
			}
		}
	})
}
