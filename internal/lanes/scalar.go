package lanes

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

// This file works out the coefficients of a group's equation. All its arithmetic is plusProduct, which makes
// every carry and has no special case. A single signature's equation uses the library's scalars instead.

// scalar256 is a whole number below 2^256, with its lowest word first.
type scalar256 struct{ w0, w1, w2, w3 uint64 }

// scalar512 is one below 2^512.
type scalar512 struct{ low, high scalar256 }

// order is that of the group, which is 2^252 and a number of 125 bits.
var order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

var (
	orderWords = scalarOf(order)
	// wordWeights are 2^256, 2^320, 2^384 and 2^448, modulo the order.
	wordWeights = [4]scalar256{weight(256), weight(320), weight(384), weight(448)}
	// These are what 2^252 and 2^256 are worth as small negative numbers, in two's complement.
	smallWeight252 = smallWeight(252)
	smallWeight256 = smallWeight(256)
)

func powerOfTwo(exponent int) *big.Int { return new(big.Int).SetBit(new(big.Int), exponent, 1) }

func weight(exponent int) scalar256 { return scalarOf(new(big.Int).Mod(powerOfTwo(exponent), order)) }

func smallWeight(exponent int) scalar256 {
	n := powerOfTwo(exponent)
	return scalarOf(n.Sub(n.Mod(n, order), order))
}

// scalarOf returns n modulo 2^256.
func scalarOf(n *big.Int) scalar256 {
	b := new(big.Int).Mod(n, powerOfTwo(256)).FillBytes(make([]byte, longSize))
	slices.Reverse(b)
	return readScalar((*[longSize]byte)(b))
}

func readScalar(b *[longSize]byte) scalar256 {
	e := binary.LittleEndian
	return scalar256{w0: e.Uint64(b[0:]), w1: e.Uint64(b[8:]), w2: e.Uint64(b[16:]), w3: e.Uint64(b[24:])}
}

func (a scalar256) write(b *[longSize]byte) {
	binary.LittleEndian.PutUint64(b[0:], a.w0)
	binary.LittleEndian.PutUint64(b[8:], a.w1)
	binary.LittleEndian.PutUint64(b[16:], a.w2)
	binary.LittleEndian.PutUint64(b[24:], a.w3)
}

// minus returns a - b modulo 2^256, and whether a is less than b.
func (a scalar256) minus(b scalar256) (difference scalar256, less bool) {
	var borrow uint64
	a.w0, borrow = bits.Sub64(a.w0, b.w0, 0)
	a.w1, borrow = bits.Sub64(a.w1, b.w1, borrow)
	a.w2, borrow = bits.Sub64(a.w2, b.w2, borrow)
	a.w3, borrow = bits.Sub64(a.w3, b.w3, borrow)
	return a, borrow == 1
}

// plusProduct returns a + b·factor, which always fits in five words.
func (a scalar256) plusProduct(b *scalar256, factor uint64) (low scalar256, top uint64) {
	high0, low0 := bits.Mul64(b.w0, factor)
	high1, low1 := bits.Mul64(b.w1, factor)
	high2, low2 := bits.Mul64(b.w2, factor)
	top, low3 := bits.Mul64(b.w3, factor)
	var carry uint64
	a.w0, carry = bits.Add64(a.w0, low0, 0)
	a.w1, carry = bits.Add64(a.w1, low1, carry)
	a.w2, carry = bits.Add64(a.w2, low2, carry)
	a.w3, carry = bits.Add64(a.w3, low3, carry)
	top, _ = bits.Add64(top, 0, carry)
	a.w1, carry = bits.Add64(a.w1, high0, 0)
	a.w2, carry = bits.Add64(a.w2, high1, carry)
	a.w3, carry = bits.Add64(a.w3, high2, carry)
	top, _ = bits.Add64(top, 0, carry)
	return a, top
}

// addProduct adds a·z, for a z below 2^128. There is room for 2^63 such products, in the seven lowest words.
func (s *scalar512) addProduct(a *scalar256, z scalar256) {
	first, firstTop := s.low.plusProduct(a, z.w0)
	second, top := scalar256{w0: first.w1, w1: first.w2, w2: first.w3, w3: firstTop}.plusProduct(a, z.w1)
	s.low = scalar256{w0: first.w0, w1: second.w0, w2: second.w1, w3: second.w2}
	var carry uint64
	s.high.w0, carry = bits.Add64(s.high.w0, second.w3, 0)
	s.high.w1, carry = bits.Add64(s.high.w1, top, carry)
	s.high.w2 += carry
}

// reduced returns the least residue modulo the order.
func (s *scalar512) reduced() scalar256 {
	// Each weight is below 2^253, so the sum is below 2^320.
	sum := s.low
	var top uint64
	for i, word := range [...]uint64{s.high.w0, s.high.w1, s.high.w2, s.high.w3} {
		var carry uint64
		sum, carry = sum.plusProduct(&wordWeights[i], word)
		top += carry
	}
	// With its bits from 252 up at their small weights, it lies between -2^194 and 2^252.
	nibble := sum.w3 >> 60
	sum.w3 &= 1<<60 - 1
	sum, _ = sum.plusProduct(&smallWeight252, nibble)
	sum, _ = sum.plusProduct(&smallWeight256, top)
	sum, _ = sum.plusProduct(&orderWords, sum.w3>>63)
	return sum
}
