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
		value := apply(ymm, asm.VPBROADCASTQ, initialValues().Offset(8*i)) // AVX2 begins here too
		ymm.move(value, at(out, i*rowSize))
		ymm.move(value, at(out, i*rowSize+ymm.size))
	}
	end()

	parameters := begin("blockSHA512", []string{"state", "blocks"})
	blocks := loadPointers(parameters[1], 0, 8)
	var words []reg.VecVirtual
	for offset := 0; len(words) < 16; offset += pieceSize {
		words = append(words, loadPiece(zmm, func(lane int) operand.Mem { return at(blocks[lane], offset) })...)
	}
	sha512.compress(at(parameters[0], 0), swap64(), words)
	end()
}

func swap64() operand.Mem {
	return table("swap64", slices.Repeat([]uint64{0x0001020304050607, 0x08090a0b0c0d0e0f}, 4)...)
}

// The layout of a lanes.frame.
const (
	blockSize = 64
	openBytes = blockSize     // where a block's mask is
	frameStep = 2 * blockSize // from one block to the next
)

func sha256Kernel() {
	const digestSize = 32
	parameters := begin("sumSHA256", []string{"digests", "messages", "frame"}, "blocks", "lead", "length", "count")
	const digests, messages, frame, blocks, lead, length, count = 0, 1, 2, 3, 4, 5, 6
	swap := table("swap32", slices.Repeat([]uint64{0x0405060700010203, 0x0c0d0e0f08090a0b}, 4)...)
	state := asm.AllocLocal(8 * zmm.size)
	for i := range 8 {
		zmm.move(sha256.constant(initialValues(), i), state.Offset(i*zmm.size))
	}
	asm.SUBQ(parameters[lead], parameters[messages])

	asm.Label("block")
	fixed := apply(zmm, zmm.move, at(parameters[frame], 0))
	open := asm.K()
	asm.KMOVQ(at(parameters[frame], openBytes), open)
	var rows []reg.VecVirtual
	eachLane(parameters[messages], parameters[length], parameters[count], func(_ int, message operand.Mem) {
		row := apply(zmm, zmm.move, fixed)
		asm.VMOVDQU8(message, open, row) // which reads no byte outside the mask
		rows = append(rows, row)
	})
	var words [16]reg.VecVirtual
	for piece, ofAll := range transposePieces(rows) {
		copy(words[4*piece:], transpose(zmm, ofAll))
	}
	sha256.compress(state, swap, words[:])
	asm.ADDQ(operand.U32(frameStep), parameters[frame])
	loop("block", parameters[blocks], parameters[messages:][:1], blockSize)

	var halves [2][]reg.VecVirtual
	for half := range halves {
		for i := range 4 {
			halves[half] = append(halves[half], apply(zmm, asm.VPSHUFB, swap, apply(zmm, zmm.move, state.Offset((4*half+i)*zmm.size))))
		}
		halves[half] = transpose(zmm, halves[half])
	}
	asm.MOVQ(operand.U32(digestSize), parameters[length])
	eachLane(parameters[digests], parameters[length], parameters[count], func(lane int, digest operand.Mem) {
		for half := range halves {
			zmm.extract(operand.U8(lane/4), halves[half][lane%4], digest.Offset(half*pieceSize))
		}
	})
	end()
}

// eachLane visits 16 places that are a stride apart. Lanes from count on have the last place again, so they repeat its work.
func eachLane(first, stride, count reg.Register, visit func(lane int, place operand.Mem)) {
	place := asm.GP64()
	next := asm.GP64()
	asm.MOVQ(first, place)
	asm.MOVQ(first, next)
	for lane := range 16 {
		if lane > 0 {
			asm.ADDQ(stride, next)
			asm.CMPQ(count, operand.U8(lane))
			asm.CMOVQGT(next, place)
		}
		visit(lane, at(place, 0))
	}
}

// transposePieces takes a block in each of 16 vectors. Part p of out[piece][i] is that piece of block 4p+i.
func transposePieces(blocks []reg.VecVirtual) (out [4][]reg.VecVirtual) {
	const even, odd = operand.U8(0x88), operand.U8(0xdd)
	for i := range 4 {
		in := []reg.VecVirtual{blocks[i], blocks[4+i], blocks[8+i], blocks[12+i]}
		for range 2 {
			in = []reg.VecVirtual{
				apply(zmm, asm.VSHUFI32X4, even, in[1], in[0]), apply(zmm, asm.VSHUFI32X4, even, in[3], in[2]),
				apply(zmm, asm.VSHUFI32X4, odd, in[1], in[0]), apply(zmm, asm.VSHUFI32X4, odd, in[3], in[2]),
			}
		}
		for piece := range out {
			out[piece] = append(out[piece], in[piece])
		}
	}
	return out
}

// compress takes a block of each lane into the state, as sections 6.2.2 and 6.4.2 say. Its words are as memory had them.
func (s sha2) compress(state, swap operand.Mem, w []reg.VecVirtual) {
	for _, word := range w {
		asm.VPSHUFB(swap, word, word)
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
