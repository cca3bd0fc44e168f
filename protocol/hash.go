package protocol

import (
	"crypto/sha256"
	"encoding/hex"
)

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

// The first byte of everything that is hashed says what it is, so that no
// digest can stand in for one of another kind.
const (
	tagAccountLeaf byte = iota
	tagNode
	tagBurnLeaf
	tagGaps
	tagTx
	tagOps
	tagQueue
	tagTxList
	tagHeader
	tagAllocations
	tagGenesis
)

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text, "hash") }

// ParseHash reads the text form of a hash.
func ParseHash(text string) (h Hash, err error) {
	err = h.UnmarshalText([]byte(text))
	return h, err
}

func decodeHex(into, text []byte, what string) error {
	if len(text) != 2*len(into) {
		return Malformed.With("a %s has %d hexadecimal digits, not %d", what, 2*len(into), len(text))
	}
	if _, err := hex.Decode(into, text); err != nil {
		return Malformed.With("a %s is hexadecimal: %v", what, err)
	}
	return nil
}

func hashOf(tagged []byte) Hash { return sha256.Sum256(tagged) }
