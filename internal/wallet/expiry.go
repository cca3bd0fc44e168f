package wallet

import (
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/kestrel-transit/kestrel/protocol"
)

// expiryOffsets is how many different lives wallets give to a transfer or a deposit.
const expiryOffsets = 4096

// expiryOffset is how much sooner this wallet's transfers and deposits expire. Without it, two machines that gave one order
// in one block would sign the same bytes, and each take the one payment for its own (journal/bugs/N432-*.md).
// It is not stored, so that a copy of the directory gets another.
func (s *Store) expiryOffset() protocol.Height {
	host, _ := os.Hostname() // a failure of either only makes a collision likelier
	dir, _ := filepath.Abs(s.Dir)
	return protocol.Height(crc32.ChecksumIEEE([]byte(host+"\x00"+dir)) % expiryOffsets)
}
