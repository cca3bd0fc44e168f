// Package seed turns a rider's backup, which is BIP-39 words, into a key for each of her phones.
// Each phone has an account of its own, so that two phones never compete for a nonce.
// Section 3 of docs/protocol.md specifies it.
package seed

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/blinklabs-io/go-bip39"

	"github.com/kestrel-transit/kestrel/protocol"
)

// BadWords is the code for a backup with too few words or too many, with one that is
// not in BIP-39's English list, or with a checksum that does not match.
const BadWords protocol.Code = "bad_words"

const entropyBits = 128 // which makes 12 words

// Phone numbers one of a seed's keys, from 0.
type Phone uint32

const (
	// GapLimit is how far past the last used phone a new one may be, as in BIP-44.
	GapLimit Phone = 20
	// SearchGap is how many unused phones in a row end a search. It is more, since a phone can cease to count as used.
	SearchGap Phone = 60
	// MaxPhones ends a search even if a base node says that every key is in use.
	MaxPhones Phone = 2000
)

// Seed is the secret from which all of a rider's keys come. Make one with [New] or [Parse].
type Seed struct {
	words  string
	secret []byte // BIP-39's 64 bytes
}

// New makes a random seed of 12 words.
func New() (*Seed, error) {
	entropy, err := bip39.NewEntropy(entropyBits)
	if err != nil {
		return nil, fmt.Errorf("drawing a seed: %w", err)
	}
	words, err := bip39.NewMnemonic(entropy)
	if err != nil {
		return nil, fmt.Errorf("spelling a seed: %w", err)
	}
	return Parse(words)
}

// Parse reads 12 or 24 words, in any case and with any spacing, commas or numbering.
// Its errors name a word only by its place, since they may end up in a log.
func Parse(text string) (*Seed, error) {
	list := strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
	if len(list) != 12 && len(list) != 24 {
		return nil, BadWords.With("a backup has 12 or 24 words, and this has %d", len(list))
	}
	for i, word := range list {
		_, known := bip39.GetWordIndex(word)
		if !known {
			return nil, BadWords.With("word %d is not one that backups use; check its spelling", i+1)
		}
	}
	words := strings.Join(list, " ")
	if !bip39.IsMnemonicValid(words) {
		return nil, BadWords.With("the words fail their checksum: one of them is wrong, or they are out of order")
	}
	return &Seed{words: words, secret: bip39.NewSeed(words, "")}, nil
}

// Words returns the backup, in lower case with single spaces.
func (s *Seed) Words() string { return s.words }

// PrivateKey returns a phone's RFC 8032 private key.
func (s *Seed) PrivateKey(phone Phone) [32]byte {
	info := "kestrel phone " + strconv.FormatUint(uint64(phone), 10)
	private, err := hkdf.Key(sha256.New, s.secret, nil, info, 32)
	if err != nil {
		panic(err) // only for a length that SHA-256 cannot give
	}
	return [32]byte(private)
}

// Signer returns a phone's key pair.
func (s *Seed) Signer(phone Phone) protocol.Signer { return protocol.NewSigner(s.PrivateKey(phone)) }

// String keeps the words out of anything that prints a Seed.
func (s *Seed) String() string { return "seed of " + s.Signer(0).Key().String() }
