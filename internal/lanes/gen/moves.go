package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// This file moves words between records, which each belong to one lane, and
// vectors, which have one word of every lane. It does so a piece at a time.
const pieceSize = 16

// loadPiece reads a piece of each lane's record, and returns a vector for each of its two words.
func loadPiece(v vectors, address func(lane int) operand.Mem) []reg.VecVirtual {
	const words = 2
	in := make([]reg.VecVirtual, words)
	for i := range in {
		in[i] = apply(v, v.repeat, address(i))
		for part := 1; part < v.size/pieceSize; part++ {
			v.insert(operand.U8(part), address(part*words+i), in[i], in[i])
		}
	}
	return transpose(v, in)
}

// storePiece reverses loadPiece.
func storePiece(v vectors, words []reg.VecVirtual, address func(lane int) operand.Mem) {
	for i, out := range transpose(v, words) {
		v.move(out.AsX(), address(i))
		for part := 1; part < v.size/pieceSize; part++ {
			v.extract(operand.U8(part), out, address(part*len(words)+i))
		}
	}
}

// transpose turns the square of words that lies in the same piece of 2 or 4 vectors.
func transpose(v vectors, in []reg.VecVirtual) []reg.VecVirtual {
	unpack := [2]instruction{asm.VPUNPCKLQDQ, asm.VPUNPCKHQDQ}
	if len(in) == 4 {
		unpack = [2]instruction{asm.VPUNPCKLDQ, asm.VPUNPCKHDQ}
	}
	half := len(in) / 2
	for range half {
		out := make([]reg.VecVirtual, len(in))
		for i := range out {
			out[i] = v.virtual()
			unpack[i%2](in[i/2+half], in[i/2], out[i])
		}
		in = out
	}
	return in
}

func loadPointers(array reg.Register, from, count int) (pointers []reg.Register) {
	for i := range count {
		pointers = append(pointers, asm.GP64())
		asm.MOVQ(at(array, 8*(from+i)), pointers[i])
	}
	return pointers
}

// eachPiece starts a kernel that has a point and eight singles, and visits all that they hold.
func eachPiece(name string, v vectors, visit func(inPoint [2]operand.Mem, inSingle func(lane int) operand.Mem)) {
	parameters := begin(name, []string{"p", "singles"})
	for offset := 0; offset < rowSize; offset += v.size {
		singles := loadPointers(parameters[1], offset/8, v.size/8)
		for row := 0; row < 4*rows; row += 2 {
			first := at(parameters[0], row*rowSize+offset)
			visit([2]operand.Mem{first, first.Offset(rowSize)}, func(lane int) operand.Mem { return at(singles[lane], 8*row) })
		}
	}
	end()
}

func gatherKernel(suffix string, v vectors) {
	eachPiece("gather"+suffix, v, func(inPoint [2]operand.Mem, inSingle func(int) operand.Mem) {
		for i, row := range loadPiece(v, inSingle) {
			v.move(row, inPoint[i])
		}
	})
}

func scatterKernel(suffix string, v vectors) {
	eachPiece("scatter"+suffix, v, func(inPoint [2]operand.Mem, inSingle func(int) operand.Mem) {
		storePiece(v, []reg.VecVirtual{apply(v, v.move, inPoint[0]), apply(v, v.move, inPoint[1])}, inSingle)
	})
}

// apply emits an instruction whose result goes to a new register.
func apply(v vectors, i instruction, operands ...operand.Op) reg.VecVirtual {
	out := v.virtual()
	i(append(operands, out)...)
	return out
}

func spreadKernel(suffix string, v vectors) {
	parameters := begin("spread"+suffix, []string{"out", "from"}, "lane", "negate")
	var choosers []instruction
	for offset := 0; offset < rowSize; offset += v.size {
		choosers = append(choosers, chooser(v, parameters[3], offset))
	}
	from := asm.GP64()
	asm.LEAQ(operand.Mem{Base: parameters[1], Index: parameters[2], Scale: 8}, from)
	for row := range rows {
		var in [4]reg.VecVirtual
		for n := range in {
			in[n] = apply(v, asm.VPBROADCASTQ, at(from, n*elementSize+row*rowSize))
		}
		for n, negated := range []int{yPlusX: yMinusX, yMinusX: yPlusX, xy2d: minusXY2d} {
			for turn, choose := range choosers {
				v.move(apply(v, choose, in[negated], in[n]), at(parameters[0], n*elementSize+row*rowSize+turn*v.size))
			}
		}
	}
	end()
}

// chooser returns an instruction that takes its first operand in the lanes whose bits
// are set, and its second in the others, for the lanes from some offset in a row.
func chooser(v vectors, bits reg.Register, offset int) instruction {
	if v.size == rowSize {
		mask := asm.K()
		asm.KMOVQ(bits, mask)
		return func(o ...operand.Op) { asm.VPBLENDMQ(o[0], o[1], mask, o[2]) }
	}
	word := asm.XMM()
	asm.VMOVQ(bits, word)
	signs := apply(v, asm.VPBROADCASTQ, word)
	asm.VPSLLVQ(table("toSignBit", 63, 62, 61, 60, 59, 58, 57, 56).Offset(offset), signs, signs)
	return signChooser(v, signs)
}

// A lanes.record has the 15 words of an affine's lane, and one that is spare.
const (
	recordWords = 3 * rows
	recordShift = 7
)

func fileKernel(suffix string, v vectors) {
	parameters := begin("file"+suffix, []string{"records", "from"})
	for offset := 0; offset < rowSize; offset += v.size {
		row := func(n int) reg.VecVirtual {
			return apply(v, v.move, at(parameters[1], min(n, recordWords-1)*rowSize+offset))
		}
		for n := 0; n < recordWords; n += 2 {
			storePiece(v, []reg.VecVirtual{row(n), row(n + 1)}, func(lane int) operand.Mem { return at(parameters[0], (offset/8+lane)<<recordShift+8*n) })
		}
	}
	end()
}

func pickKernel(suffix string, v vectors) {
	parameters := begin("pick"+suffix, []string{"out", "records", "now", "soon"})
	const out, records, now, soon = 0, 1, 2, 3
	chosen := func(step, lane int) reg.Register {
		record := asm.GP64()
		asm.MOVL(at(parameters[step], 4*lane), record.As32())
		asm.ANDL(operand.U32(1<<31-1), record.As32())
		asm.SHLQ(operand.U8(recordShift), record)
		asm.ADDQ(parameters[records], record)
		return record
	}
	for lane := range lanes {
		record := chosen(soon, lane)
		asm.PREFETCHT0(at(record, 0))
		asm.PREFETCHT0(at(record, 64))
	}
	twiceP := table("twiceP", 1<<52-38, 1<<52-2)
	for offset := 0; offset < rowSize; offset += v.size {
		var from []reg.Register
		for lane := range v.size / 8 {
			from = append(from, chosen(now, offset/8+lane))
		}
		choose := signChooser(v, apply(v, asm.VPMOVSXDQ, at(parameters[now], offset/2)))
		var words [recordWords + 1]reg.VecVirtual
		word := func(element, row int) reg.VecVirtual {
			n := element*rows + row
			if words[n] == nil {
				copy(words[n&^1:], loadPiece(v, func(lane int) operand.Mem { return at(from[lane], 8*(n&^1)) }))
			}
			return words[n]
		}
		store := func(element, row int, ifNegated reg.VecVirtual) {
			v.move(apply(v, choose, ifNegated, word(element, row)), at(parameters[out], element*elementSize+row*rowSize+offset))
		}
		for row := range rows {
			store(xy2d, row, apply(v, asm.VPSUBQ, word(xy2d, row), apply(v, asm.VPBROADCASTQ, twiceP.Offset(8*min(row, 1)))))
		}
		for row := range rows {
			store(yPlusX, row, word(yMinusX, row))
			store(yMinusX, row, word(yPlusX, row))
		}
	}
	end()
}

// signChooser is chooser for the lanes in which a word is negative.
func signChooser(v vectors, signs reg.VecVirtual) instruction {
	if v.size < rowSize {
		return func(o ...operand.Op) { asm.VBLENDVPD(signs, o[0], o[1], o[2]) }
	}
	mask := asm.K()
	asm.VPMOVQ2M(signs, mask)
	return func(o ...operand.Op) {
		v.move(o[1], o[2])
		v.move(o[0], mask, o[2])
	}
}
