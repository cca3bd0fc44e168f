package health

import (
	"context"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/protocol"
)

// leastFreeShare is the part of the float, one in so many, that should be left for new guarantees.
const leastFreeShare = 10

func (c *Chain) hasFloat() bool {
	return c.Mandate.Version5From != nil && *c.Mandate.Version5From <= c.Height
}

func askFloat(ctx context.Context, base *client.Base) *protocol.Amount {
	account, err := base.RollupAccount(ctx, protocol.FloatKey)
	if err != nil {
		return nil
	}
	return &account.Leaf.Balance
}

func (m metrics) freeFloat() *protocol.Amount {
	const name = "kestrel_sequencer_free_float_cents"
	if m[name] == nil {
		return nil
	}
	return new(protocol.Amount(m.value(name)))
}

// shortFloat is a warning, since taps are still confirmed without one.
func (r *Report) shortFloat() []Finding {
	if r.Chain == nil || !r.Chain.hasFloat() {
		return nil
	}
	const remedy = "run `kestrel float add`"
	float := r.Chain.Float
	leader := r.leader(deploy.Sequencer)
	switch {
	case float == nil:
		return problem("no base node showed the float in time, so it was not judged").so("give a longer --timeout")
	case *float == 0:
		return problem("the float is empty, so no tap is guaranteed").so(remedy)
	case leader != nil && leader.vitals.freeFloat != nil && *leader.vitals.freeFloat < *float/leastFreeShare:
		return problem("guarantees take all but %v of a float of %v, and taps beyond that get none", *leader.vitals.freeFloat, *float).so(remedy)
	}
	return nil
}
