package lanes

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"slices"
)

// appendPadding ends a message of some length as SHA-2 does: with a one, zeros, and its
// length in bits in the last eighth of a block.
func appendPadding(b []byte, length, blockSize int) []byte {
	blocks := (length + blockSize/8 + blockSize) / blockSize
	zeros := blocks*blockSize - length - 1 - 8
	b = append(append(b, 0x80), make([]byte, zeros)...)
	return binary.BigEndian.AppendUint64(b, 8*uint64(length))
}

// hash sets k in every signature.
func (w *work) hash(m *method) {
	var digests [width][sha512.Size]byte
	for some := range slices.Chunk(w.signatures, width) {
		if m.hashes {
			sum512(&digests, w.text, some)
		}
		for lane := range some {
			sig := &some[lane]
			if !m.hashes {
				digests[lane] = sha512.Sum512(w.text[sig.start:sig.end])
			}
			sig.k.SetUniformBytes(digests[lane][:]) // which fails only for another length
		}
	}
}

// idleBlock is hashed in the lanes that have nothing left to do.
var idleBlock [sha512.BlockSize]byte

// sum512 hashes the text of up to eight signatures. Each digest is taken after its own last block.
func sum512(digests *[width][sha512.Size]byte, text []byte, signatures []signature) {
	var state [8][width]uint64
	startSHA512(&state)
	for offset, left := 0, len(signatures); left > 0; offset += sha512.BlockSize {
		var blocks [width]*[sha512.BlockSize]byte
		for lane := range blocks {
			blocks[lane] = &idleBlock
			if lane < len(signatures) && signatures[lane].start+offset < signatures[lane].padded {
				blocks[lane] = (*[sha512.BlockSize]byte)(text[signatures[lane].start+offset:])
			}
		}
		blockSHA512(&state, &blocks)
		for lane := range signatures {
			if signatures[lane].start+offset+sha512.BlockSize == signatures[lane].padded {
				for i := range state {
					binary.BigEndian.PutUint64(digests[lane][8*i:], state[i][lane])
				}
				left--
			}
		}
	}
}

const (
	// Hashes is how many messages Sum256 hashes at once.
	Hashes = 16
	// fewestHashes is how many it takes for lanes to beat the processor's SHA extensions (journal/decisions/184).
	fewestHashes = 5
)

// Sum256 sets each digest to the SHA-256 of its message. The messages have one length, and lie end to end.
// Those of up to 247 bytes, which fill four blocks, are hashed in lanes.
func Sum256[Digest ~[sha256.Size]byte](digests []Digest, messages []byte) {
	if len(digests) == 0 {
		return
	}
	length := len(messages) / len(digests)
	if chosen().hashes && length <= 247 && len(digests) >= fewestHashes {
		var padded [Hashes][4 * sha256.BlockSize]byte
		var sums [Hashes][sha256.Size]byte
		blocks := 0
		for lane := range padded {
			blocks = len(appendPadding(padded[lane][:length], length, sha256.BlockSize)) / sha256.BlockSize
		}
		for len(digests) >= fewestHashes {
			count := min(Hashes, len(digests))
			for lane := range count {
				copy(padded[lane][:length], messages[lane*length:])
			}
			blocksSHA256(&sums, &padded, blocks)
			for lane := range count {
				digests[lane] = sums[lane]
			}
			digests = digests[count:]
			messages = messages[count*length:]
		}
	}
	for i := range digests {
		digests[i] = sha256.Sum256(messages[i*length:][:length])
	}
}
