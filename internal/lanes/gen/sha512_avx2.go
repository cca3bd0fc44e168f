package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// sha512KernelAVX2 is blockSHA512 for four lanes at a time. With 16 registers and no rotation, the words lie on the stack.
func sha512KernelAVX2() {
	parameters := begin("blockSHA512AVX2", []string{"state", "blocks"})
	state := parameters[0]
	words := asm.AllocLocal(sha512.rounds * ymm.size)
	word := asm.GP64()
	w := func(n int) operand.Mem { return at(word, n*ymm.size) }

	turns := countTo("turn", rowSize/ymm.size)
	asm.LEAQ(words, word)
	blocks := loadPointers(parameters[1], 0, ymm.size/8)
	for n := 0; n < 16; n += 2 {
		for i, loaded := range loadPiece(ymm, func(lane int) operand.Mem { return at(blocks[lane], 8*n) }) {
			ymm.move(apply(ymm, asm.VPSHUFB, swap64(), loaded), w(n+i))
		}
	}
	left := countTo("schedule", sha512.rounds-16)
	sigma0 := mixAVX2(apply(ymm, ymm.move, w(1)), sha512.sigma0, 2)
	sigma1 := mixAVX2(apply(ymm, ymm.move, w(14)), sha512.sigma1, 2)
	ymm.move(sumAVX2(sigma0, w(0), w(9), sigma1), w(16))
	loop("schedule", left, []reg.Register{word}, ymm.size)

	const a, b, c, d, e, f, g, h = 0, 1, 2, 3, 4, 5, 6, 7
	var v [8]reg.VecVirtual
	for i := range v {
		v[i] = apply(ymm, ymm.move, at(state, i*rowSize))
	}
	constants := asm.GP64()
	asm.LEAQ(roundConstants(), constants)
	asm.LEAQ(words, word)
	left = countTo("rounds", sha512.rounds/len(v))
	for round := range v { // after which each register has its first part again
		choice := apply(ymm, xorAVX2, v[g], apply(ymm, ymm.and, v[e], apply(ymm, xorAVX2, v[f], v[g])))
		first := sumAVX2(apply(ymm, asm.VPBROADCASTQ, at(constants, 8*round)), w(round), v[h], choice)
		first = sumAVX2(first, mixAVX2(v[e], sha512.sum1, 3))
		asm.VPADDQ(first, v[d], v[d])
		either := apply(ymm, ymm.and, v[c], apply(ymm, orAVX2, v[a], v[b]))
		first = sumAVX2(first, apply(ymm, orAVX2, either, apply(ymm, ymm.and, v[a], v[b])))
		asm.VPADDQ(first, mixAVX2(v[a], sha512.sum0, 3), v[h])
		v = [8]reg.VecVirtual{v[h], v[a], v[b], v[c], v[d], v[e], v[f], v[g]}
	}
	asm.ADDQ(operand.U32(8*len(v)), constants)
	loop("rounds", left, []reg.Register{word}, len(v)*ymm.size)
	for i := range v {
		ymm.move(sumAVX2(v[i], at(state, i*rowSize)), at(state, i*rowSize))
	}
	loop("turn", turns, parameters, ymm.size)
	end()
}

// mixAVX2 is the parity of a word moved right by three counts. The first so many are rotations.
func mixAVX2(word reg.VecVirtual, by [3]uint8, rotations int) (mixed reg.VecVirtual) {
	for i, count := range by {
		moved := apply(ymm, asm.VPSRLQ, operand.U8(count), word)
		if i < rotations {
			asm.VPXOR(apply(ymm, asm.VPSLLQ, operand.U8(64-count), word), moved, moved)
		}
		if mixed != nil {
			asm.VPXOR(mixed, moved, moved)
		}
		mixed = moved
	}
	return mixed
}

func sumAVX2(sum reg.VecVirtual, words ...operand.Op) reg.VecVirtual {
	for _, word := range words {
		sum = apply(ymm, asm.VPADDQ, word, sum)
	}
	return sum
}

func xorAVX2(o ...operand.Op) { asm.VPXOR(o[0], o[1], o[2]) }
func orAVX2(o ...operand.Op)  { asm.VPOR(o[0], o[1], o[2]) }
