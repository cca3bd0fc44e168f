package main

import (
	"math/big"
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// sha2 is one of the hash functions of FIPS 180-4, with a message in each lane of AVX-512.
type sha2 struct {
	wordSize, rounds              int
	add, rotate, shift, broadcast instruction
	sum0, sum1, sigma0, sigma1    [3]uint8 // sections 4.1.2 and 4.1.3
}

var (
	sha256 = sha2{
		wordSize: 4, rounds: 64, add: asm.VPADDD, rotate: asm.VPRORD, shift: asm.VPSRLD, broadcast: asm.VPBROADCASTD,
		sum0: [3]uint8{2, 13, 22}, sum1: [3]uint8{6, 11, 25}, sigma0: [3]uint8{7, 18, 3}, sigma1: [3]uint8{17, 19, 10},
	}
	sha512 = sha2{
		wordSize: 8, rounds: 80, add: asm.VPADDQ, rotate: asm.VPRORQ, shift: asm.VPSRLQ, broadcast: asm.VPBROADCASTQ,
		sum0: [3]uint8{28, 34, 39}, sum1: [3]uint8{14, 18, 41}, sigma0: [3]uint8{1, 8, 7}, sigma1: [3]uint8{19, 61, 6},
	}
)

// Truth tables for VPTERNLOGQ.
const (
	parity   = 0x96
	choice   = 0xca
	majority = 0xe8
)

func sha512Kernel() {
	out := begin("startSHA512", []string{"state"})[0]
	for i := range 8 {
		zmm.move(sha512.constant(initialValues(), i), at(out, i*zmm.size))
	}
	end()

	parameters := begin("blockSHA512", []string{"state", "blocks"})
	blocks := loadPointers(parameters[1], 0, 8)
	swap := table("swap64", slices.Repeat([]uint64{0x0001020304050607, 0x08090a0b0c0d0e0f}, 4)...)
	sha512.compress(at(parameters[0], 0), swap, func(lane int) operand.Mem { return at(blocks[lane], 0) })
	end()
}

func sha256Kernel() {
	const blockSize, mostBlocks, digestSize = 64, 4, 32
	parameters := begin("blocksSHA256", []string{"digests", "padded"}, "blocks")
	swap := table("swap32", slices.Repeat([]uint64{0x0405060700010203, 0x0c0d0e0f08090a0b}, 4)...)
	state := asm.AllocLocal(8 * zmm.size)
	for i := range 8 {
		zmm.move(sha256.constant(initialValues(), i), state.Offset(i*zmm.size))
	}
	asm.Label("block")
	sha256.compress(state, swap, func(lane int) operand.Mem { return at(parameters[1], lane*mostBlocks*blockSize) })
	loop("block", parameters[2], parameters[1:2], blockSize)
	for piece := range digestSize / pieceSize {
		var words []reg.VecVirtual
		for i := range 4 {
			words = append(words, apply(zmm, asm.VPSHUFB, swap, apply(zmm, zmm.move, state.Offset((4*piece+i)*zmm.size))))
		}
		storePiece(zmm, words, func(lane int) operand.Mem { return at(parameters[0], lane*digestSize+piece*pieceSize) })
	}
	end()
}

// compress takes a block of each lane into the state, as sections 6.2.2 and 6.4.2 say.
func (s sha2) compress(state, swap operand.Mem, block func(lane int) operand.Mem) {
	var w []reg.VecVirtual
	for offset := 0; len(w) < 16; offset += pieceSize {
		for _, word := range loadPiece(zmm, pieceSize/s.wordSize, func(lane int) operand.Mem { return block(lane).Offset(offset) }) {
			w = append(w, apply(zmm, asm.VPSHUFB, swap, word))
		}
	}
	const a, b, c, d, e, f, g, h = 0, 1, 2, 3, 4, 5, 6, 7
	var v [8]reg.VecVirtual
	for i := range v {
		v[i] = apply(zmm, zmm.move, state.Offset(i*zmm.size))
	}
	// Each of these leaves its result in scratch[0].
	scratch := [3]reg.VecVirtual{asm.ZMM(), asm.ZMM(), asm.ZMM()}
	mix := func(word reg.VecVirtual, by [3]uint8, last instruction) reg.VecVirtual {
		for i, move := range []instruction{s.rotate, s.rotate, last} {
			move(operand.U8(by[i]), word, scratch[i])
		}
		asm.VPTERNLOGQ(operand.U8(parity), scratch[2], scratch[1], scratch[0])
		return scratch[0]
	}
	logic := func(truth uint8, first, second, third reg.VecVirtual) reg.VecVirtual {
		zmm.move(first, scratch[0])
		asm.VPTERNLOGQ(operand.U8(truth), third, second, scratch[0])
		return scratch[0]
	}
	addTo := func(sum, word reg.VecVirtual) { s.add(word, sum, sum) }

	for round := range s.rounds {
		word := w[round%16]
		if round >= 16 {
			addTo(word, mix(w[(round-15)%16], s.sigma0, s.shift))
			addTo(word, w[(round-7)%16])
			addTo(word, mix(w[(round-2)%16], s.sigma1, s.shift))
		}
		addTo(v[h], s.constant(roundConstants(), round))
		addTo(v[h], word)
		addTo(v[h], logic(choice, v[e], v[f], v[g]))
		addTo(v[h], mix(v[e], s.sum1, s.rotate))
		addTo(v[d], v[h])
		addTo(v[h], logic(majority, v[a], v[b], v[c]))
		addTo(v[h], mix(v[a], s.sum0, s.rotate))
		v = [8]reg.VecVirtual{v[h], v[a], v[b], v[c], v[d], v[e], v[f], v[g]}
	}
	for i, word := range v {
		s.add(state.Offset(i*zmm.size), word, word)
		zmm.move(word, state.Offset(i*zmm.size))
	}
}

// constant puts a table's nth word in every lane. SHA-256's constants are the upper halves of SHA-512's.
func (s sha2) constant(words operand.Mem, n int) reg.VecVirtual {
	return apply(zmm, s.broadcast, words.Offset(8*n+8-s.wordSize))
}

var (
	squareRoots = rootsOfPrimes(2, 8)
	cubeRoots   = rootsOfPrimes(3, 80)
)

func initialValues() operand.Mem  { return table("initialValues", squareRoots...) }
func roundConstants() operand.Mem { return table("roundConstants", cubeRoots...) }

// rootsOfPrimes returns the first 64 bits of the fractions of the roots of the first primes.
func rootsOfPrimes(degree int64, count int) (fractions []uint64) {
	for n := int64(2); len(fractions) < count; n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		scaled := new(big.Int).Lsh(big.NewInt(n), uint(64*degree))
		root := new(big.Int)
		var fraction uint64
		for bit := 70; bit >= 0; bit-- {
			larger := new(big.Int).SetBit(root, bit, 1)
			if new(big.Int).Exp(larger, big.NewInt(degree), nil).Cmp(scaled) <= 0 {
				root = larger
				fraction |= 1 << bit
			}
		}
		fractions = append(fractions, fraction)
	}
	return fractions
}
