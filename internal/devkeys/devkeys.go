// Package devkeys derives keys that everyone knows, so that examples can say
// "alice" and a workload can name an account by number. Anyone can spend what
// they hold: use them only where Params.Development is set.
package devkeys

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Names lists the named accounts: riders first, then vendors.
var Names = []string{"alice", "bob", "carol", "dave", "erin", "frank", "metro", "ferry", "kiosk"}

// Named returns the key of one of [Names].
func Named(name string) (protocol.Signer, bool) {
	if !slices.Contains(Names, name) {
		return protocol.Signer{}, false
	}
	return protocol.NewSigner(sha256.Sum256([]byte("kestrel development name " + name))), true
}

// NameOf reverses Named.
func NameOf(key protocol.Key) (string, bool) {
	name, known := namesByKey()[key]
	return name, known
}

var namesByKey = sync.OnceValue(func() map[protocol.Key]string {
	names := map[protocol.Key]string{}
	for _, name := range Names {
		signer, _ := Named(name)
		names[signer.Key()] = name
	}
	return names
})

// Numbered returns the key of a workload's account.
func Numbered(account uint64) protocol.Signer {
	return protocol.NewSigner(sha256.Sum256(binary.BigEndian.AppendUint64([]byte("kestrel development account "), account)))
}

// Fees returns the key that a workload's fees go to. It is no account's number or name.
func Fees() protocol.Signer {
	return protocol.NewSigner(sha256.Sum256([]byte("kestrel development fees")))
}

// Funder returns the key whose deposits open a workload's accounts. It is no account's number or name.
func Funder() protocol.Signer {
	return protocol.NewSigner(sha256.Sum256([]byte("kestrel development funder")))
}

// Cold returns the cold key of a development chain, which appoints its sequencer.
func Cold() protocol.Signer {
	return protocol.NewSigner(sha256.Sum256([]byte("kestrel development cold key")))
}

// checkedNumbers is how many of the numbered keys Check knows. They are endless,
// but a workload's accounts start from 0.
const checkedNumbers = 1024

// Check refuses a genesis that is not for development, and holds a well-known key.
func Check(genesis *protocol.Genesis) error {
	if genesis.Params.Development {
		return nil
	}
	known := map[protocol.Key]string{Fees().Key(): "a workload's fee account", Cold().Key(): "a development chain's owner"}
	for _, name := range Names {
		signer, _ := Named(name)
		known[signer.Key()] = name
	}
	for number := range uint64(checkedNumbers) {
		known[Numbered(number).Key()] = fmt.Sprint("a workload's account ", number)
	}
	// Two bytes rule out most of millions of keys, far more quickly than the map.
	var begins [256][256]bool
	for key := range known {
		begins[key[1]][key[2]] = true
	}
	for _, keys := range [][]protocol.Key{{genesis.Params.Sequencer, genesis.Params.Fees.Account, genesis.Owner}, genesis.Keys} {
		for i := range keys {
			key := &keys[i]
			if !begins[key[1]][key[2]] {
				continue
			}
			if name, found := known[*key]; found {
				return protocol.BadKey.With("everyone knows the key of %s, so only a development chain may use it", name)
			}
		}
	}
	return nil
}

// Genesis returns a development genesis, not yet sealed, that opens each of
// [Names] with the given balances on the rollup and on the base chain.
func Genesis(rollup, base protocol.Amount) *protocol.Genesis {
	genesis := &protocol.Genesis{Params: protocol.Params{Development: true}}
	for _, name := range Names {
		signer, _ := Named(name)
		genesis.Keys = append(genesis.Keys, signer.Key())
		genesis.Balances = append(genesis.Balances, rollup)
		genesis.BaseBalances = append(genesis.BaseBalances, base)
	}
	return genesis
}
