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

// hash sets the digest of every signature.
func (w *work) hash(m *method) {
	if m.kernels != nil {
		for some := range slices.Chunk(w.signatures, width) {
			m.sum512(w.text, some)
		}
		return
	}
	for i := range w.signatures {
		sig := &w.signatures[i]
		sig.digest = sha512.Sum512(w.text[sig.start:sig.end])
	}
}

// idleBlock is hashed in the lanes that have nothing left to do.
var idleBlock [sha512.BlockSize]byte

// sum512 hashes the text of up to eight signatures. Each digest is taken after its own last block.
func (m *method) sum512(text []byte, signatures []signature) {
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
		if m.avx512 {
			blockSHA512(&state, &blocks)
		} else {
			blockSHA512AVX2(&state, &blocks)
		}
		for lane := range signatures {
			if signatures[lane].start+offset+sha512.BlockSize == signatures[lane].padded {
				for i := range state {
					binary.BigEndian.PutUint64(signatures[lane].digest[8*i:], state[i][lane])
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

// frame is the blocks that are hashed for messages of one length: all but the message itself.
type frame [4]struct {
	fixed [sha256.BlockSize]byte
	open  uint64 // a bit for each byte that comes from the message
	_     [sha256.BlockSize - 8]byte
}

// longestInLanes leaves a frame room for the padding.
const longestInLanes = len(frame{})*sha256.BlockSize - 9

// surround has a new frame take the bytes from start to end from a message, and pads it. It returns how many blocks that fills.
func (f *frame) surround(start, end int) (blocks int) {
	for n := range f {
		f[n].open = 1<<max(end-n*sha256.BlockSize, 0) - 1
	}
	f[0].open &^= 1<<start - 1
	f[end/sha256.BlockSize].fixed[end%sha256.BlockSize] = 0x80
	last := (end + 8) / sha256.BlockSize
	binary.BigEndian.PutUint64(f[last].fixed[sha256.BlockSize-8:], 8*uint64(end))
	return last + 1
}

// Sum256 sets each digest to the SHA-256 of its message. The messages have one length, and lie end to end.
// Those of up to 247 bytes, which fill four blocks, are hashed in lanes.
func Sum256[Digest ~[sha256.Size]byte](digests []Digest, messages []byte) {
	if len(digests) == 0 {
		return
	}
	length := len(messages) / len(digests)
	done := 0
	if chosen().avx512 && 0 < length && length <= longestInLanes {
		var f frame
		for blocks := f.surround(0, length); len(digests)-done >= fewestHashes; done += Hashes {
			sumSHA256(&digests[done][0], &messages[done*length], &f, blocks, 0, length, min(Hashes, len(digests)-done))
		}
	}
	for ; done < len(digests); done++ {
		digests[done] = sha256.Sum256(messages[done*length:][:length])
	}
}

// SumPairs returns the SHA-256 of a tag and each two digests, written over the first half of them.
func SumPairs[Digest ~[sha256.Size]byte](tag byte, digests []Digest) (sums []Digest) {
	const length = 2 * sha256.Size
	sums = digests[:len(digests)/2]
	done := 0
	if chosen().avx512 {
		var f frame
		f[0].fixed[0] = tag
		for blocks := f.surround(1, 1+length); len(sums)-done >= fewestHashes; done += Hashes {
			sumSHA256(&sums[done][0], &digests[2*done][0], &f, blocks, 1, length, min(Hashes, len(sums)-done))
		}
	}
	for message := [1 + length]byte{tag}; done < len(sums); done++ {
		left := digests[2*done]
		right := digests[2*done+1]
		*(*[sha256.Size]byte)(message[1:]) = left
		*(*[sha256.Size]byte)(message[1+sha256.Size:]) = right
		sums[done] = sha256.Sum256(message[:])
	}
	return sums
}
