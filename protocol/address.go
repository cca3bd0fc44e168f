package protocol

import (
	"encoding/hex"
	"strings"
)

// An address is the text form of a key: bech32m (BIP-350) of its 32 Ed25519 bytes.
const (
	addressPrefix = "kes"
	// addressLength counts the prefix, the separator, 52 characters of key and 6 of checksum.
	addressLength = len(addressPrefix) + 1 + 52 + 6
)

// Hex returns all 33 bytes in hexadecimal. It has no checksum, so it is for programs only.
func (k Key) Hex() string { return hex.EncodeToString(k[:]) }

// String returns the key's address, such as kes1…. A key of an unknown scheme has
// none, and can hold no money; it is shown in hexadecimal.
func (k Key) String() string {
	if k[0] != schemeEd25519 {
		return k.Hex()
	}
	return encodeBech32m(addressPrefix, k[1:])
}

// ParseKey reads an address, in lower or upper case, and fails with [BadAddress].
// The error never repeats the text, which may be a secret pasted in the wrong place.
func ParseKey(text string) (Key, error) {
	const start = addressPrefix + "1"
	if len(text) < len(start) || !strings.EqualFold(text[:len(start)], start) {
		return Key{}, BadAddress.With("an address starts with %s", start)
	}
	if len(text) != addressLength {
		return Key{}, BadAddress.With("an address has %d characters, and this has %d", addressLength, len(text))
	}
	key := Key{schemeEd25519}
	switch isIntact, hasSpareBits := decodeBech32m(addressPrefix, text, key[1:]); {
	case !isIntact:
		return Key{}, BadAddress.With("the address has a typo: its checksum does not match")
	case hasSpareBits:
		return Key{}, BadAddress.With("the address has bits set beyond its key")
	}
	return key, nil
}

// MarshalText implements [encoding.TextMarshaler].
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reverses MarshalText. So it takes hexadecimal only for a key that has
// no address, such as the zero Key, to which no money can be sent.
func (k *Key) UnmarshalText(text []byte) error {
	key, err := ParseKeyHex(string(text))
	if err != nil || key[0] == schemeEd25519 {
		key, err = ParseKey(string(text))
	}
	if err != nil {
		return err
	}
	*k = key
	return nil
}

// ParseKeyHex reverses [Key.Hex]. It cannot notice a typo, so never give it what a person typed.
func ParseKeyHex(text string) (Key, error) {
	var key Key
	err := decodeHex(key[:], []byte(text), "key")
	return key, err
}
