package deploy

import (
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/sheet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// FundFloat starts a new chain on version 5, given the amount of its float as an administrator wrote it.
// With none, the chain starts on version 4. Call it once the other accounts are complete.
func FundFloat(genesis *protocol.Genesis, setting string) error {
	if slices.Contains(genesis.Keys, protocol.FloatKey) {
		return protocol.Malformed.With("the accounts list the float: leave it out there, and give its amount as the setting float")
	}
	if setting == "" {
		return nil
	}
	float, err := sheet.Amount(setting)
	if err != nil {
		return fmt.Errorf("reading the float: %w", err)
	}
	genesis.StartOnVersion5(float)
	return nil
}

// FloatOf returns the money that a chain's float starts with.
func FloatOf(genesis *protocol.Genesis) protocol.Amount {
	if i := slices.Index(genesis.Keys[:len(genesis.Balances)], protocol.FloatKey); i >= 0 {
		return genesis.Balances[i]
	}
	return 0
}
