package office

import (
	"context"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// asked is an operator that counts its questions. A real one that is dead would keep each waiting for 5 s.
type asked struct {
	*world
	questions int
}

func (a *asked) Balances(ctx context.Context, keys ...protocol.Key) ([]protocol.Amount, error) {
	a.questions++
	return a.world.Balances(ctx, keys...)
}

func TestTheOfficeDoesNotWaitForADeadOperatorAndCollectsOnItsReturn(t *testing.T) {
	w := newWorld(t)
	operator := &asked{world: w}
	w.office.config.Operator = operator
	w.journal(0, w.ticket(0), gate.Sent, gate.Opened, gate.Passed) // confirmed, and never posted
	w.down = w.height
	w.pass(untilFinal)
	w.pass(untilFinal)
	if operator.questions != 0 {
		t.Errorf("it put %d questions to a dead operator", operator.questions)
	}
	w.expect(Figures{Unsettled: fares(1)})
	w.down = 0
	w.pass(untilFinal)
	w.pass(untilFinal)
	w.expect(Figures{Paid: fares(1)})
}
