package office

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// task is a fare as it was when an errand was set.
type task struct {
	fareKey
	fare
	payment protocol.Request
	tapped  time.Time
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
		lap := o.catchUp.lap.Load()
		unheard, _ := o.unheardGates()
		hasHeardAll := o.hasHeardAll() // before the moment, which then waits for their journals to be entered
		now := o.moment()
		if c := &o.catchUp; hasHeardAll && now.hasHeardGates && c.wentBack.Load() != 0 && !c.hasHastened {
			c.hasHastened = true
			if err := o.books.hastenRidesAtRisk(now.height); err != nil {
				return err
			}
		}
		due, err := o.books.due(now.height)
		if err != nil {
			return err
		}
		if len(due.lists) == 0 {
			if now.height >= o.refundsRetriedBy {
				o.noteOutcome(refunding, nil)
			}
			if now.hasHeardGates {
				o.catchUp.isWhole.Store(hasHeardAll)
				o.catchUp.hasEveryGate.Store(hasHeardAll && len(unheard) == 0)
				o.catchUp.reviewed.Store(lap) // last, since publish reads it first
			}
			return errors.Join(failed, o.keepLoss())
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
			o.collect(ctx, errands[collectOrForce], now, true),
			o.collect(ctx, errands[collect], now, false),
			o.askBase(ctx, errands[askBase], now),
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
		tasks[i].tapped = records[i].Time
	}
	return err
}

func (o *Office) moment() moment {
	view := o.view.Load()
	now := moment{height: view.tip.Height, clock: view.clock, started: view.started, watched: o.watched(view)}
	now.hasHeardGates = o.hasHeardGates(o.books.summary().Entered)
	unlisted := o.unlistedGates()
	gates := o.config.Gates()
	if len(gates) > 0 && (unlisted == 0 || now.hasWaitedOut(0)) { // a new machine may lack the list, or some of it
		now.sealed = o.books.sealedBy(gates)
	}
	return now
}

// lookUp returns what has become of each fare. Unless it fails, only pruning leaves one untold.
func (o *Office) lookUp(ctx context.Context, ids []fareKey, now moment) ([]fate.Answer, error) {
	answers := make([]fate.Answer, len(ids))
	h := &hearing{now: now}
	for _, asker := range o.askers(h) {
		var untold []int
		var requests []fate.Request
		for i, key := range ids {
			if whyUntold(answers[i]) != nil {
				untold = append(untold, i)
				requests = append(requests, fate.Request{ID: key.id, Since: key.firstTap()})
			}
		}
		for n, answer := range asker.Requests(ctx, requests...) {
			answers[untold[n]] = answer
		}
	}
	for i, key := range ids {
		if why := whyUntold(answers[i]); why != nil && !h.isPruned(key.firstTap()) {
			return nil, fmt.Errorf("asking for receipts: %w", why)
		}
	}
	return answers, nil
}

func (o *Office) review(ctx context.Context, due turn, now moment) (map[errand][]task, error) {
	ids := due.ids
	answers, err := o.lookUp(ctx, ids, now)
	if err != nil {
		return nil, err
	}
	if err := o.creditForcedTries(ctx, answers, ids, now); err != nil {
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
			next := fate.Match(answers[i],
				func(paid fate.Paid) errand { return f.review(paid.Receipt, now) },
				func(unpaid fate.Unpaid) errand { return f.review(unpaid.Failed, now) },
				func(error) errand {
					if f.isUnsettled() && f.confirmed && now.clock <= f.expiry { // as well as collecting it
						errands[askBase] = append(errands[askBase], task{fareKey: ids[i], fare: *f})
					}
					return f.reviewUntold(now)
				},
			)
			if next != nothing {
				errands[next] = append(errands[next], task{fareKey: ids[i], fare: *f})
			}
		}
	})
}

// askBase is for fares in blocks that no follower keeps. One that has finally expired with its order open was never paid.
func (o *Office) askBase(ctx context.Context, tasks []task, now moment) error {
	base := windows{base: o.config.Base}
	if len(tasks) == 0 {
		return nil
	}
	isOpen := make([]bool, len(tasks))
	for i, t := range tasks {
		last := t.payment.Nonce
		if last.IsTry() {
			last = last.Order().Try(protocol.Tries - 1)
		}
		nonces, isKnown := base.of(ctx, t.payment.From)
		isOpen[i] = isKnown && nonces.Unused(last)
	}
	return errors.Join(base.failure, o.books.update(idsOf(tasks), func(fares []*fare, _ *totals, _ change) {
		for i, f := range fares {
			f.untold = !isOpen[i]
			if isOpen[i] && now.clock > f.expiry {
				f.review(nil, now)
				f.lookBy(now.height) // for its errand
			} else if f.untold && !f.sought && o.config.Blocks != nil {
				o.search.add(&tasks[i])
			}
		}
	}))
}

// reviewDebts has every debt looked up at once, since books from a backup lack the repayments that came after it.
func (o *Office) reviewDebts() error {
	var all []fareKey
	err := o.store.scan(tableDebts, nil, func(key, _ []byte) bool {
		all = append(all, decodeKey(key[protocol.KeySize:]))
		return true
	})
	for ids := range slices.Chunk(all, reviewBatch) {
		err = errors.Join(err, o.books.update(ids, func(fares []*fare, _ *totals, _ change) {
			for _, f := range fares {
				f.lookBy(0)
			}
		}))
	}
	return err
}
