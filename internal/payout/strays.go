package payout

import (
	"github.com/kestrel-transit/kestrel/internal/fate"
	"github.com/kestrel-transit/kestrel/protocol"
)

// strays are the payer's payments whose orders the record lacks. A forgotten row is paid with a new
// order, and only the record ties the two. So after the record is restored, a stray may be that payment.
type strays struct {
	recorded map[protocol.Order]bool
	found    map[payeeAndAmount]protocol.Hash
}

type payeeAndAmount struct {
	to     protocol.Key
	amount protocol.Amount
}

func (p *Payout) newStrays() strays {
	s := strays{recorded: map[protocol.Order]bool{}, found: map[payeeAndAmount]protocol.Hash{}}
	for _, row := range p.rows {
		for _, signed := range row.Signed {
			s.recorded[signed.Nonce.Order()] = true
		}
	}
	return s
}

func (s strays) note(payment *fate.Payment) {
	if !s.recorded[*payment.Order] {
		s.found[payeeAndAmount{to: payment.To, amount: payment.Amount}] = payment.ID
	}
}

// clear returns the rows that no stray can have paid, and gives the others their failure.
func (s strays) clear(rows []*Row) (unpaid []*Row) {
	for _, row := range rows {
		if id, found := s.found[payeeAndAmount{to: row.To, amount: row.Amount}]; found {
			row.failure = protocol.OutcomeUnknown.With("its order is closed, and another has paid the same: see `kestrel status %v`, and if that was for something else, pay this row by hand", id)
		} else {
			unpaid = append(unpaid, row)
		}
	}
	return unpaid
}
