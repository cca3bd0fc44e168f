package wallet

import (
	"context"
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/wallet/seed"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Phone is one of a seed's keys.
type Phone struct {
	Number seed.Phone   `json:"phone"`
	Key    protocol.Key `json:"key"`
}

// Phones returns those of a seed's phones that have ever held money, in order. It asks only the base chain.
func (w *Wallet) Phones(ctx context.Context, root *seed.Seed) ([]Phone, error) {
	if err := w.NeedBase(); err != nil {
		return nil, err
	}
	phones := []Phone{}
	var next seed.Phone
	for next < searchEnd(phones) {
		var keys []protocol.Key
		for number := next; number < searchEnd(phones); number++ {
			keys = append(keys, root.Signer(number).Key())
		}
		accounts, err := w.Base.Accounts(ctx, keys...)
		if err != nil {
			return nil, Unanswered("the base chain", err)
		}
		for i, account := range accounts {
			if account.Opened || account.Balance > 0 || account.NextNonce > 0 {
				phones = append(phones, Phone{Number: next, Key: keys[i]})
			}
			next++
		}
	}
	return phones, nil
}

// searchEnd returns the first number that a search need not look at, given what it has found.
func searchEnd(found []Phone) seed.Phone {
	if len(found) == 0 {
		return seed.GapLimit
	}
	return min(found[len(found)-1].Number+1+seed.GapLimit, seed.MaxPhones)
}

// checkFindable refuses a phone that a search would stop short of, such as savings:100
// typed for savings:10. Money sent there would seem lost to whoever restores the seed.
func (w *Wallet) checkFindable(ctx context.Context, who string) error {
	_, phone := splitPhone(who)
	if phone == nil || *phone < seed.GapLimit {
		return nil
	}
	root, err := w.Store.Seed(who)
	if err != nil {
		return err
	}
	phones, err := w.Phones(ctx, root)
	if err != nil {
		return fmt.Errorf("looking for the seed's phones: %w", err)
	}
	end := searchEnd(phones)
	if *phone >= end {
		return UnknownName.With("a restored wallet would not find phone %d; choose one below %d", *phone, end)
	}
	return nil
}
