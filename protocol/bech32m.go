package protocol

// This file is bech32m (BIP-350) for texts of a known prefix and length. Every line of a statement has an
// address and an order, and the library, with which the tests compare this, took 4 µs for the two (journal/decisions/842).

const (
	bech32Alphabet = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
	bech32mResidue = 0x2bc830a3
	checksumGroups = 6
)

// bech32Groups has one more than the value of each lower-case character, or 0.
var bech32Groups = func() (groups [256]byte) {
	for value, character := range bech32Alphabet {
		groups[character] = byte(value + 1)
	}
	return groups
}()

// bech32Folds has what each group that leaves the top of a checksum adds to the rest.
var bech32Folds = func() (folds [32]checksum) {
	for top := range folds {
		for bit, generator := range []checksum{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			folds[top] ^= generator * checksum(top>>bit&1)
		}
	}
	return folds
}()

type checksum uint32

func (c checksum) with(group byte) checksum {
	return c&(1<<25-1)<<5 ^ checksum(group) ^ bech32Folds[c>>25&31]
}

func checksumOf(prefix string) checksum {
	sum := checksum(1)
	for i := range len(prefix) {
		sum = sum.with(prefix[i] >> 5)
	}
	sum = sum.with(0)
	for i := range len(prefix) {
		sum = sum.with(prefix[i] & 31)
	}
	return sum
}

func encodeBech32m(prefix string, data []byte) string {
	text := append(append(make([]byte, 0, addressLength), prefix...), '1')
	sum := checksumOf(prefix)
	for bit := 0; bit < 8*len(data); bit += 5 {
		pair := uint16(data[bit/8]) << 8
		if bit/8+1 < len(data) {
			pair |= uint16(data[bit/8+1])
		}
		group := byte(pair>>(11-bit%8)) & 31
		text = append(text, bech32Alphabet[group])
		sum = sum.with(group)
	}
	for range checksumGroups {
		sum = sum.with(0)
	}
	for i := range checksumGroups {
		text = append(text, bech32Alphabet[(sum^bech32mResidue)>>(25-5*i)&31])
	}
	return string(text)
}

// decodeBech32m reads a text, all in lower or upper case, which must have just the length that fills data.
func decodeBech32m(prefix, text string, data []byte) (isIntact, hasSpareBits bool) {
	var hasUpper, hasLower bool
	var pending, bits uint
	sum := checksumOf(prefix)
	for i := range len(text) {
		character := text[i]
		hasLower = hasLower || 'a' <= character && character <= 'z'
		if 'A' <= character && character <= 'Z' {
			hasUpper = true
			character += 'a' - 'A'
		}
		group := bech32Groups[character] - 1
		switch {
		case i < len(prefix) && character != prefix[i], i == len(prefix) && character != '1', i > len(prefix) && group > 31:
			return false, false
		case i <= len(prefix):
			continue
		}
		sum = sum.with(group)
		if len(data) > 0 {
			pending = pending<<5 | uint(group)
			bits += 5
		}
		if bits >= 8 {
			bits -= 8
			data[0] = byte(pending >> bits)
			data = data[1:]
		}
	}
	return sum == bech32mResidue && hasUpper != hasLower, pending&(1<<bits-1) != 0
}
