package lanes

import "math/big"

// This file is the machine's floating point, for whole numbers alone, rounded to the nearest as Go always has it.

const (
	fractionBits = 52
	exponentBias = 1023
)

// double is a word that holds a double. Its bounds and shadow are those of the number, which is a multiple of 2^grain.
type double struct {
	word
	grain int
}

func twoTo(exponent int) word {
	power := powerOfTwo(exponent)
	return word{least: power, most: power, shadow: residue(power)}
}

// exponentField is what the bits of a double with some exponent exceed its significand by.
func exponentField(exponent int) word {
	return exactly(uint64(exponent+exponentBias-1) << fractionBits)
}

// asDouble reads a register as a double. If it was an integer, all that it may be must have one exponent.
func (a word) asDouble() double {
	if a.double != nil {
		return *a.double
	}
	a = a.within(64)
	field := a.least.Uint64() >> fractionBits
	exponent := int(field) - exponentBias
	insist(field == a.most.Uint64()>>fractionBits && exponent >= fractionBits && exponent < 200, "%#x to %#x does not fit in one exponent", a.least, a.most)
	grain := exponent - fractionBits
	return double{a.minus(exponentField(exponent)).times(twoTo(grain)), grain}
}

// exponent is that of all that a may be, which must be positive.
func (a word) exponent() int {
	insist(a.least.Sign() > 0 && a.least.BitLen() == a.most.BitLen() && a.most.BitLen() > fractionBits, "%#x to %#x does not fit in one exponent", a.least, a.most)
	return a.most.BitLen() - 1
}

// asInteger reads a register's bits.
func (a word) asInteger() word {
	if a.double == nil {
		return a
	}
	number := a.double.word
	grain := number.exponent() - fractionBits
	significand := word{
		least:  new(big.Int).Rsh(number.least, uint(grain)),
		most:   new(big.Int).Rsh(number.most, uint(grain)),
		shadow: residue(times(number.shadow, new(big.Int).ModInverse(powerOfTwo(grain), prime))),
	}
	return significand.plus(exponentField(number.exponent()))
}

func (d double) negated() double { return double{exactly(0).minus(d.word), d.grain} }

func (d double) isExact() bool {
	return max(d.least.BitLen(), d.most.BitLen()) <= fractionBits+1+d.grain
}

func exactSum(a, b double) word {
	sum := double{a.plus(b.word), min(a.grain, b.grain)}
	insist(sum.isExact(), "%#x to %#x does not fit in a double", sum.least, sum.most)
	return word{double: &sum}
}

// fuse returns a·b + c, rounded once.
func (m *machine) fuse(a, b, c double) word {
	product := a.times(b.word)
	sum := double{product.plus(c.word), min(a.grain+b.grain, c.grain)}
	name := product.shadow.Text(32)
	// If this is a constant plus what the last rounding of that product lost, it is no wider than that.
	if lost, found := m.roundings[name]; found {
		if constant := sum.minus(lost).shadow; constant.IsUint64() {
			sum.word = lost.plus(exactly(constant.Uint64()))
		}
	}
	if sum.isExact() {
		return word{double: &sum}
	}
	grain := sum.exponent() - fractionBits
	// Rounding keeps order, so these bounds hold: each is a double.
	least := new(big.Int).Rsh(sum.least, uint(grain))
	most := plus(new(big.Int).Rsh(sum.most, uint(grain)), big.NewInt(1))
	rounded := double{word{least: least, most: most, shadow: unknown(0).shadow}.times(twoTo(grain)), grain}
	half := powerOfTwo(grain - 1)
	m.roundings[name] = word{least: new(big.Int).Neg(half), most: half, shadow: sum.minus(rounded.word).shadow}
	return word{double: &rounded}
}
