package deploy

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/sheet"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	// DevelopmentFloat is the default of a development chain, whose money is worthless.
	DevelopmentFloat protocol.Amount = 100_000_00
	// floatShare makes the default of any other chain one part in so many of its accounts' money (journal/decisions/610).
	floatShare = 100
)

var errListsFloat = protocol.Malformed.With("the accounts list the float: leave it out there, and give its amount as the setting float")

// FundFloat opens a new chain's float, or sets it again, given its amount as an administrator wrote it, or "" for the default.
// Call it once the other accounts are complete.
func FundFloat(genesis *protocol.Genesis, setting string) error {
	if !genesis.Version5 {
		if slices.Contains(genesis.Keys, protocol.FloatKey) {
			return errListsFloat
		}
		genesis.StartOnVersion5(0)
	}
	float := &genesis.Balances[slices.Index(genesis.Keys, protocol.FloatKey)]
	*float = 0
	if setting == "" {
		*float = defaultFloat(genesis)
		return nil
	}
	amount, err := sheet.Amount(setting)
	if err != nil {
		return fmt.Errorf("reading the float: %w", err)
	}
	*float = amount
	return nil
}

func defaultFloat(genesis *protocol.Genesis) protocol.Amount {
	if genesis.Params.Development {
		return DevelopmentFloat
	}
	var money protocol.Amount // if it overflows, Init refuses the genesis
	for _, column := range [][]protocol.Amount{genesis.Balances, genesis.BaseBalances} {
		for _, balance := range column {
			money += balance
		}
	}
	return money / floatShare
}

// FloatOf returns the money that a chain's float starts with.
func FloatOf(genesis *protocol.Genesis) protocol.Amount {
	if i := slices.Index(genesis.Keys[:len(genesis.Balances)], protocol.FloatKey); i >= 0 {
		return genesis.Balances[i]
	}
	return 0
}
