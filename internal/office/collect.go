package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// collectBatch is the most that the office has on its way to the operator, so that live taps hardly notice.
	collectBatch = 300
	tapTimeout   = 5 * time.Second
	// collecting names the duty that is stuck while the office has fares for the operator, and no gateway.
	collecting = "collecting fares"
	// reviewGrace is how long a review may be overdue before fares are collected without it.
	reviewGrace protocol.Height = 16
)

var errNoGateway = protocol.Unavailable.With("no gateway is in service")

// collect is for the fares that no gate will settle: those that were confirmed and have vanished, and those that
// are about to expire. With mayForce, it puts any that the operator leaves unpaid in the base chain's queue.
func (o *Office) collect(ctx context.Context, tasks []task, now moment, mayForce bool) error {
	if len(tasks) == 0 {
		return nil
	}
	if view := o.view.Load(); view != nil && !view.mayForce { // only she can, so a fare that expires is a debt
		mayForce = false
	}
	verdicts, unreached := o.offer(ctx, tasks, now.height)
	if len(verdicts) == 0 && !mayForce {
		return unreached
	}
	var unpaid [][]byte
	err := o.books.update(idsOf(tasks), func(fares []*fare, _ *totals, _ change) {
		for i, f := range fares {
			verdict, answered := verdicts[tasks[i].id]
			if answered {
				f.hear(verdict, now.height)
			}
			if mayForce && f.refusal == "" && (!answered || verdict != "" || tasks[i].confirmed) {
				unpaid = append(unpaid, tasks[i].payment.Encode(o.chain))
			}
		}
	})
	switch {
	case err != nil:
		return err
	case len(unpaid) > 0:
		return o.force(ctx, unpaid)
	}
	return unreached
}

// offer returns the operator's verdicts. It does not go on waiting for one that is down, which would hold up all the fares behind these.
func (o *Office) offer(ctx context.Context, tasks []task, height protocol.Height) (map[protocol.Hash]protocol.Code, error) {
	verdicts := map[protocol.Hash]protocol.Code{}
	for batch := range slices.Chunk(tasks, collectBatch) {
		if !o.config.Operator.InService() {
			o.noteOutcome(collecting, errNoGateway)
			return verdicts, fmt.Errorf("collecting %d fares: %w", len(tasks), errNoGateway)
		}
		batch, err := gate.WorthSending(ctx, o.config.Operator, height, batch, func(t task) *protocol.Request { return &t.payment })
		if err != nil {
			return verdicts, fmt.Errorf("collecting %d fares: %w", len(tasks), err)
		}
		before := len(verdicts)
		o.send(batch, verdicts)
		if len(batch) == collectBatch && len(verdicts) == before {
			return verdicts, protocol.Unavailable.With("collecting %d fares: the operator gives no verdict", len(tasks))
		}
	}
	return verdicts, nil
}

// send collects some fares, and notes those that get a verdict.
func (o *Office) send(tasks []task, verdicts map[protocol.Hash]protocol.Code) {
	answers := make([]protocol.Code, len(tasks))
	var pending sync.WaitGroup
	pending.Add(len(tasks))
	for i := range tasks {
		o.config.Operator.Send(tasks[i].payment.Encode(o.chain), time.Now().Add(tapTimeout), func(_ protocol.Position, err error) {
			answers[i] = protocol.CodeOf(err)
			pending.Done()
		})
	}
	pending.Wait()
	for i, answer := range answers {
		if answer == "" || answer.Class() == protocol.Refused {
			verdicts[tasks[i].id] = answer
		}
	}
}

func (o *Office) force(ctx context.Context, payments [][]byte) error {
	o.config.Log.Warn("forcing fares that are about to expire", "fares", len(payments))
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, result := range o.config.Base.Post(ctx, payments...) {
		if result.Err != nil && !errors.Is(result.Err, protocol.NonceUsed) { // base nodes do not queue what has been paid
			return fmt.Errorf("forcing the fare %v: %w", result.ID, result.Err)
		}
	}
	return nil
}

// collectUnreviewed saves the fares that are about to expire while their review is overdue, as
// it is with no follower or base node. They may have been paid, but the same bytes move money at most once.
func (o *Office) collectUnreviewed(ctx context.Context) (failure error) {
	if o.config.Operator.InService() {
		o.noteOutcome(collecting, nil)
	}
	height := o.anyHeight(ctx)
	if height == 0 || height < o.collectAt && o.collectAt <= height+untilFinal {
		return nil
	}
	o.collectAt = height + untilFinal
	first := keyOf(protocol.Hash{}, height).period
	last := keyOf(protocol.Hash{}, height+collectBefore).period
	expiresSoon := func(key fareKey) bool { return first <= key.period && key.period <= last }
	for from := []byte{}; from != nil && ctx.Err() == nil && !errors.Is(failure, errStore); {
		var ids []fareKey
		var err error
		ids, from, err = o.books.overdue(from, height.Minus(reviewGrace), expiresSoon)
		if err == nil {
			err = o.collectListed(ctx, ids, height)
		}
		failure = cmp.Or(err, failure)
	}
	return failure
}

// anyHeight takes the operator's word while no base node answers. It only says when to collect.
func (o *Office) anyHeight(ctx context.Context) protocol.Height {
	view := o.view.Load()
	if view != nil && o.config.Now().Sub(view.Time).Abs() <= 2*o.Agency().Round() || !o.config.Operator.InService() {
		return o.Height()
	}
	ctx, cancel := context.WithTimeout(ctx, tapTimeout)
	defer cancel()
	_, height, _ := o.config.Operator.Terms(ctx) // if it fails, the last height stands
	return max(height, o.Height())
}

func (o *Office) collectListed(ctx context.Context, ids []fareKey, height protocol.Height) error {
	fares, err := o.books.read(ids)
	if err != nil {
		return err
	}
	now := moment{height: max(height, o.Height())}
	var urgent, others []task
	for i, f := range fares {
		switch {
		case !f.isUnsettled() || !f.isDue(now.height) || f.expiry < now.height:
		case f.expiry <= now.height+forceBefore:
			urgent = append(urgent, task{fareKey: ids[i], fare: f})
		default:
			others = append(others, task{fareKey: ids[i], fare: f})
		}
	}
	if err := errors.Join(o.readPayments(urgent), o.readPayments(others)); err != nil {
		return err
	}
	return errors.Join(o.collect(ctx, urgent, now, true), o.collect(ctx, others, now, false))
}
