package protocol

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// KeySize is one byte for the scheme and 32 for the key. That is also the size
// of a compressed P-256 point, whose first byte is 2 or 3: those two schemes
// are reserved for phones' secure hardware.
const KeySize = 33

const schemeEd25519 = 1

// Key is a public key, which names an account on both layers. Its text form is its
// address: see [Key.String] and [ParseKey].
type Key [KeySize]byte

// Signature is an Ed25519 signature.
type Signature [64]byte

// Usable reports whether money may be sent to k: its scheme is known, and it
// is not a point of small order, for which anyone could sign.
func (k Key) Usable() bool {
	y := [32]byte(k[1:])
	y[31] &= 0x7f // the sign of x makes no difference to the order
	return k[0] == schemeEd25519 && !slices.Contains(smallOrder, y)
}

// smallOrder holds every way to write the y coordinate of the eight points of
// small order. Comparing bytes is a thousand times cheaper than decompressing
// the point, which matters for a genesis of millions of keys.
var smallOrder = func() (set [][32]byte) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000", // 0
		"0100000000000000000000000000000000000000000000000000000000000000", // 1
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", // order 8
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a", // order 8
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // p-1
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // p, an alias of 0
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // p+1, an alias of 1
	} {
		y, _ := ParseHash(text)
		set = append(set, y)
	}
	return set
}()

// Signer holds a private key. Signatures are deterministic, so every holder of
// a key produces the same bytes for the same message.
type Signer struct {
	private ed25519.PrivateKey
}

// NewSigner derives a key pair from a secret seed, as RFC 8032 does.
func NewSigner(seed [32]byte) Signer {
	return Signer{ed25519.NewKeyFromSeed(seed[:])}
}

// Key returns the public key.
func (s Signer) Key() Key {
	k := Key{schemeEd25519}
	copy(k[1:], s.private[ed25519.SeedSize:])
	return k
}

// String names the public key, so that printing a Signer leaks nothing.
func (s Signer) String() string { return "signer for " + s.Key().String() }

func (s Signer) sign(message []byte) Signature {
	return Signature(ed25519.Sign(s.private, message))
}
