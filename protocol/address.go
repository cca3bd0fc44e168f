package protocol

import (
	"encoding/hex"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"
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
// Encoding takes about a microsecond, so hot paths should keep the bytes.
func (k Key) String() string {
	if k[0] != schemeEd25519 {
		return k.Hex()
	}
	groups, _ := bech32.ConvertBits(k[1:], 8, 5, true)  // fails only for other group sizes
	address, _ := bech32.EncodeM(addressPrefix, groups) // fails only for a group of over 5 bits
	return address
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
	// The library's error is left out: it names the checksum that would make the typo pass.
	prefix, groups, version, err := bech32.DecodeGeneric(text)
	if err != nil || prefix != addressPrefix || version != bech32.VersionM {
		return Key{}, BadAddress.With("the address has a typo: its checksum does not match")
	}
	public, err := bech32.ConvertBits(groups, 5, 8, false)
	if err != nil {
		return Key{}, BadAddress.With("the address has bits set beyond its key")
	}
	key := Key{schemeEd25519}
	copy(key[1:], public)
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
