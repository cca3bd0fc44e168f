package ledger

import (
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Beyond returns the opening that stands for the facts which an account has, and another of the same rider's lacks.
func (a *Account) Beyond(rest *Account, id protocol.Hash) Opening {
	return Opening{ID: id, Credit: a.Credit() - rest.Credit(), Prepaid: a.prepaidInAll - rest.prepaidInAll, Uncharged: a.uncharged - rest.uncharged}
}

// StandsAs reports whether two accounts leave her the same credit, debts and claims.
func (a *Account) StandsAs(other *Account) bool {
	sums := func(a *Account) [7]Cents {
		return [...]Cents{a.Credit(), a.Owed(), a.Held - a.forgiven, a.HeldForGood, a.Prepaid, a.Backing, a.Fresh}
	}
	return sums(a) == sums(other) && slices.Equal(a.Pending, other.Pending) && slices.Equal(a.Debts, other.Debts) && slices.Equal(a.KeptOut, other.KeptOut)
}
