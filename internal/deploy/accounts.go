package deploy

import (
	"cmp"
	"io"

	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/sheet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// sampleAddress is the one in deploy/accounts.csv. Nobody has its key.
const sampleAddress = "kes1umxge9sy347p7y4g89tm99hn7ap8zcfvwx2rawq688qtvmf6uc9qftejp9"

// ReadAccounts reads a genesis's accounts from CSV:
//
//	account,rollup,base
//	kes16kl55…,20.00,5.00
//	alice,,100
//
// An account is an address or a well-known name. An empty rollup cell leaves the
// account unopened until its first deposit.
func ReadAccounts(r io.Reader) (*protocol.Genesis, error) {
	var opened, unopened protocol.Genesis
	lines := map[protocol.Key]int{}
	columns := []sheet.Column{{Name: "account"}, {Name: "rollup", IsAmount: true}, {Name: "base", IsAmount: true}}
	err := sheet.Parse(r, columns, parallel.EveryCore(), parseAllocation, func(line int, row allocation) error {
		if first, listed := lines[row.key]; listed {
			return protocol.Malformed.With("this account is on line %d too", first)
		}
		lines[row.key] = line
		list := &unopened
		if row.open {
			list = &opened
			opened.Balances = append(opened.Balances, row.rollup)
		}
		list.Keys = append(list.Keys, row.key)
		list.BaseBalances = append(list.BaseBalances, row.base)
		return nil
	})
	if err != nil {
		return nil, err // as it is: it names the lines
	}
	opened.Keys = append(opened.Keys, unopened.Keys...)
	opened.BaseBalances = append(opened.BaseBalances, unopened.BaseBalances...)
	return &opened, nil
}

// allocation is one row of the accounts.
type allocation struct {
	key          protocol.Key
	open         bool
	rollup, base protocol.Amount
}

func parseAllocation(cells []string) (allocation, error) {
	key, keyErr := sheet.Account(cells[0])
	rollup, rollupErr := sheet.Amount(cmp.Or(cells[1], "0"))
	base, baseErr := sheet.Amount(cmp.Or(cells[2], "0"))
	return allocation{key: key, open: cells[1] != "", rollup: rollup, base: base}, cmp.Or(keyErr, rollupErr, baseErr)
}

// CheckMoney refuses accounts with which a chain could never hold any.
func CheckMoney(genesis *protocol.Genesis) error {
	for i, key := range genesis.Keys {
		funded := genesis.BaseBalances[i] > 0 || i < len(genesis.Balances) && genesis.Balances[i] > 0
		if funded && key.String() != sampleAddress {
			return nil
		}
	}
	return protocol.Malformed.With("the first accounts hold all the money that there will ever be, and these hold none that anyone can spend; " +
		"nobody has the sample's key, so list an address from `kestrel key new`, with a balance")
}
