package base

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/protocol"
)

func decodeHash(encoded []byte) (protocol.Hash, error) {
	if len(encoded) != len(protocol.Hash{}) {
		return protocol.Hash{}, fmt.Errorf("a hash has %d bytes", len(encoded))
	}
	return protocol.Hash(encoded), nil
}
