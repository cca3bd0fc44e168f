package deploy

import (
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

// InitOwnerless is [Init] for a chain as protocol 3 began one: it has no cold key, and its
// orders are off. It is for tests.
func InitOwnerless(dir string, layout Layout, genesis *protocol.Genesis) (*File, error) {
	genesis.Owner = protocol.Key{}
	return initChain(dir, layout, genesis, nil)
}

// InitVersion4 is [Init] for a development chain as protocol 4 began one. It is for tests.
func InitVersion4(dir string, layout Layout, genesis *protocol.Genesis) (*File, error) {
	genesis.Owner = devkeys.Cold().Key()
	return initChain(dir, layout, genesis, nil)
}
