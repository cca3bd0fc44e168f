package protocol

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

func TestBech32mAgreesWithTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(842, 0))
	for round := range 30_000 {
		prefix := []string{"kes", "ord", "base"}[round%3]
		groups := make([]byte, []int{52, 13, 13}[round%3])
		for i := range groups {
			groups[i] = byte(random.IntN(32))
		}
		encode := []func(string, []byte) (string, error){bech32.EncodeM, bech32.EncodeM, bech32.EncodeM, bech32.Encode}[random.IntN(4)]
		encoded, _ := encode(prefix, groups) // the groups have 5 bits
		text := []byte(encoded)
		if random.IntN(2) == 0 {
			text = bytes.ToUpper(text)
		}
		switch at := random.IntN(len(text)); random.IntN(4) {
		case 0:
			text[at] = byte(random.Uint32())
		case 1:
			text[at] ^= 'a' - 'A'
		}
		itsPrefix, itsGroups, version, textErr := bech32.DecodeGeneric(string(text))
		want, spareErr := bech32.ConvertBits(itsGroups, 5, 8, false)
		got := make([]byte, 5*len(groups)/8)
		switch isIntact, hasSpareBits := decodeBech32m(prefix, string(text), got); {
		case isIntact != (textErr == nil && itsPrefix == prefix && version == bech32.VersionM), isIntact && hasSpareBits != (spareErr != nil):
			t.Fatalf("%q is read as %t, %t, and by the library with %v, %v", text, isIntact, hasSpareBits, textErr, spareErr)
		case isIntact && !hasSpareBits && (!bytes.Equal(got, want) || encodeBech32m(prefix, got) != strings.ToLower(string(text))):
			t.Fatalf("%q is read as %x, and written as %q", text, got, encodeBech32m(prefix, got))
		}
	}
}

func BenchmarkAnAddressIsWrittenAndRead(b *testing.B) {
	key := NewSigner([32]byte{1}).Key()
	for b.Loop() {
		key, _ = ParseKey(key.String()) // it is an address
	}
}
