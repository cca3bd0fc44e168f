package legacy

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/kestrel-transit/kestrel/protocol"
)

// shortID stands for an ID in one process's memory, and nowhere else. It has 64 bits that depend on a secret of that process,
// and 32 of the ID. Nobody can choose an ID or try the secret, so nobody can search for two requests that share one.
// A search of 16 million finds a wrong one once in 2^72 times (journal/decisions/298).
type shortID [12]byte

var shortIDSecret = maphash.MakeSeed()

func shorten(id protocol.Hash) (short shortID) {
	binary.LittleEndian.PutUint64(short[:], maphash.Bytes(shortIDSecret, id[:]))
	copy(short[8:], id[:])
	return short
}
