package ledger

import (
	"slices"

	"github.com/kestrel-transit/kestrel/internal/amends"
	"github.com/kestrel-transit/kestrel/protocol"
)

// ReturnsDue returns what to pay her now. A charge that gave no ride goes back as the refund of that sale, so that
// her statement ties the two, and its payee can see that it has had one (journal/decisions/641). Other credit follows [ReturnDue].
//
// A refund is paid once as any return is. Its turns alternate with its payee's (see [amends.Turn]), in which it has no order and an expiry of 0.
func ReturnsDue(facts *Facts, account *Account, horizon *Horizon, entryCharge Cents) (due []Return) {
	if len(account.KeptOut) == 0 {
		if rest, isDue := returnOf(facts, account, horizon, entryCharge); isDue {
			due = append(due, rest)
		}
		return due
	}
	left := account.Credit() - account.Held + account.forgiven - account.Prepaid
	for _, sale := range slices.Backward(account.KeptOut) {
		if sale.Amount > left { // she owes, or another payment of hers is in doubt
			continue
		}
		left -= sale.Amount
		refund := Return{To: facts.Rider, Amount: sale.Amount, Sale: &sale}
		if turn := amends.TurnAt(sale.Expiry, horizon.Clock); turn.IsOffices && turn.OfficesStart() > sale.Height {
			refund.Order = protocol.NewOrder(turn.OfficesStart(), amends.Number(sale.ID))
			refund.Expiry = turn.End
		}
		due = append(due, refund)
	}
	return due
}
