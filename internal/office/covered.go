package office

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/fate"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A fare that the operator's float has covered cost her nothing, so she owes it. But what failed it may be her own forced try of the same order.

// creditForcedTries replaces the answer for each fare that she has paid in that way, or of which nobody can tell.
func (o *Office) creditForcedTries(ctx context.Context, answers []fate.Answer, ids []fareKey, now moment) error {
	for i := range answers {
		var failed *kestrelv1.Receipt
		answers[i].Switch(func(fate.Paid) {}, func(unpaid fate.Unpaid) { failed = unpaid.Failed }, func(error) {})
		if !failed.GetCovered() || protocol.Code(failed.GetFailure()) != protocol.NonceUsed {
			continue
		}
		payer, payerErr := protocol.ParseKey(failed.GetFrom())
		payee, payeeErr := protocol.ParseKey(failed.GetTo())
		order, orderErr := protocol.ParseOrder(failed.GetOrder())
		if err := errors.Join(payerErr, payeeErr, orderErr); err != nil {
			return fmt.Errorf("reading the receipt of %v: %w", ids[i].id, err)
		}
		isHers := func(p fate.Payment) bool { return p.From == payer && uint64(p.Amount) >= failed.GetAmount() }
		search := fate.Search{Payee: payee, Order: order, Since: fate.Earliest(order.Try(0)), Accept: isHers}
		var own fate.Answer
		for _, asker := range o.askers(&hearing{now: now}) {
			if whyUntold(own) != nil {
				own = asker.Search(ctx, search)
			}
		}
		own.Switch(func(fate.Paid) { answers[i] = own }, func(fate.Unpaid) {}, func(error) { answers[i] = own })
	}
	return nil
}
