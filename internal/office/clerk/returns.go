package clerk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/office/ledger"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ReturnCredit pays every rider what is due in this turn. It stores nothing, and may
// run any number of times, anywhere. What it cannot pay is due again in the next turn.
func (c *Clerk) ReturnCredit(ctx context.Context) (failure error) {
	var returns []ledger.Return
	err := c.eachRider(ctx, nil, func(facts *ledger.Facts, horizon *ledger.Horizon) {
		if due, isDue := ledger.ReturnDue(facts, c.Tariff, horizon, c.EntryCharge); isDue {
			returns = append(returns, due)
		}
	})
	if err != nil {
		return err
	}
	// The agency's account keeps only some gaps between its orders, so they must rise.
	slices.SortFunc(returns, func(a, b ledger.Return) int { return cmp.Compare(a.Order, b.Order) })
	for _, due := range returns {
		request := protocol.Request{Kind: protocol.KindPay, To: due.To, Amount: protocol.Amount(due.Amount), Nonce: due.Order.Try(0), Expiry: due.Expiry}
		request.Sign(c.Chain, c.Key)
		_, err := c.Operator.Tap(ctx, request.Encode(c.Chain))
		switch code := protocol.CodeOf(err); {
		case err == nil, code == protocol.NonceUsed, code == protocol.Spent: // another clerk may have been first
		case code == protocol.Expired, code == protocol.TooOld: // the turn is over
			return failure
		case code.Class() == protocol.Refused:
			failure = fmt.Errorf("returning %v to %v: %w", request.Amount, due.To, err)
		default:
			return fmt.Errorf("returning %v to %v: %w", request.Amount, due.To, err)
		}
	}
	return failure
}
