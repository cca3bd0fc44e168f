package deploy

import "github.com/kestrel-transit/kestrel/protocol"

// InitOwnerless is [Init] for a chain as protocol 3 began one: it has no cold key, its
// orders are off, and its sequencer starts at level 1. It is for tests.
func InitOwnerless(dir string, layout Layout, genesis *protocol.Genesis) (*File, error) {
	genesis.Owner = protocol.Key{}
	return initChain(dir, layout, genesis, nil)
}
