package lanes

import (
	"encoding/binary"
	"math/big"
)

// The sizes in bits of a random coefficient, and of one that is reduced.
const (
	shortBits = 8 * shortSize
	longBits  = 253
)

// window is a way to cut coefficients into signed digits. Each digit is some bits of the biased
// coefficient, less half their range. So the bias is the number that has that half in every place.
type window struct {
	bits int
	// A pass over the terms takes so many bits of each coefficient, and so many passes cover a short one and a long one.
	passBits, shortPasses, longPasses int
	bias                              bias
}

// Wider digits are fewer, and have more buckets to add up whatever the number of signatures (journal/decisions/284).
var (
	nibbleWindow = newWindow(4, width)
	sixBitWindow = newWindow(6, width)
	byteWindow   = newWindow(8, width)
	sortedWindow = newWindow(sortedBits, 1)
)

// Each window is the cheapest from so many signatures on.
const (
	sixBitWindowFrom = 96
	byteWindowFrom   = 256
	sortedWindowFrom = 2048
)

func windowFor(signatures int) *window {
	switch {
	case signatures < sixBitWindowFrom:
		return &nibbleWindow
	case signatures < byteWindowFrom:
		return &sixBitWindow
	case signatures < sortedWindowFrom:
		return &byteWindow
	}
	return &sortedWindow
}

func newWindow(bits, digitsInAPass int) window {
	w := window{bits: bits, passBits: bits * digitsInAPass}
	w.shortPasses = (shortBits + w.passBits - 1) / w.passBits
	w.longPasses = (longBits + w.passBits - 1) / w.passBits
	halves := func(passes int) *big.Int {
		sum := new(big.Int)
		for bit := bits - 1; bit < passes*w.passBits; bit += bits {
			sum.SetBit(sum, bit, 1)
		}
		return sum.Mod(sum, order)
	}
	w.bias = bias{short: scalarOf(halves(w.shortPasses)), long: scalarOf(halves(w.longPasses))}
	return w
}

// digits returns a term's digits for one pass, with their bias, in the lowest bits of a word.
func (w *window) digits(t *term, pass int) uint64 {
	bit := uint(pass * w.passBits)
	start := min(bit/8, longSize-8)
	return binary.LittleEndian.Uint64(t.biased[start:]) >> (bit - 8*start)
}

// firstIn returns the first term that has digits in a pass, given how many have short coefficients.
func (w *window) firstIn(pass, short int) int {
	if pass < w.shortPasses {
		return 0
	}
	return short
}
