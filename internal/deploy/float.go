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

// FundFloat opens a new chain's float, given its amount as an administrator wrote it, or "" for the default.
// Call it once the other accounts are complete.
func FundFloat(genesis *protocol.Genesis, setting string) error {
	if slices.Contains(genesis.Keys, protocol.FloatKey) {
		return protocol.Malformed.With("the accounts list the float: leave it out there, and give its amount as the setting float")
	}
	if setting == "" {
		genesis.StartOnVersion5(defaultFloat(genesis))
		return nil
	}
	float, err := sheet.Amount(setting)
	if err != nil {
		return fmt.Errorf("reading the float: %w", err)
	}
	genesis.StartOnVersion5(float)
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
