package office

import (
	"context"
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
)

// collect is for the fares that no gate will settle: those that were confirmed and have vanished, and those that
// are about to expire. With mayForce, it puts any that the operator leaves unpaid in the base chain's queue.
func (o *Office) collect(ctx context.Context, tasks []task, now moment, mayForce bool) error {
	if len(tasks) == 0 {
		return nil
	}
	if !mayForce && !o.config.Operator.InService() { // to wait for it would hold up all the fares behind these
		return protocol.Unavailable.With("collecting %d fares: no gateway is in service", len(tasks))
	}
	verdicts := map[protocol.Hash]protocol.Code{}
	var unreached error
	for batch := range slices.Chunk(tasks, collectBatch) {
		batch, unreached = gate.WorthSending(ctx, o.config.Operator, now.height, batch, func(t task) *protocol.Request { return &t.payment })
		if unreached != nil {
			break
		}
		o.send(batch, verdicts)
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
	case unreached != nil:
		return fmt.Errorf("collecting %d fares: %w", len(tasks), unreached)
	}
	return nil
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
		if result.Err != nil {
			return fmt.Errorf("forcing the fare %v: %w", result.ID, result.Err)
		}
	}
	return nil
}
