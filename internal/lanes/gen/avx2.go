package main

import (
	"math"

	asm "github.com/mmcloughlin/avo/build"
)

// avx2 multiplies limbs of 51 bits as doubles, since its integer multiplier takes only 32 (journal/decisions/770).
//
// A product is below 2^103. Adding 2^103 rounds it to a multiple of 2^51, which is its high half. A second
// fused multiplication takes that away again, and so gives the low half exactly, with either sign.
// Each half lies between two fixed powers of two, so its bits are the half itself plus a constant, and add as integers.
type avx2 struct{}

const (
	highOffset = 0x1p103
	lowOffset  = 0x3p51
)

func (avx2) fits(larger float64) bool { return larger <= carried }

func (avx2) plus19Times(p *program, sum, small *value) *value {
	return p.add(sum, p.commutative(asm.VPMULUDQ, small, p.constant(19)))
}

func (avx2) multiply(p *program, a, b []*value) *element {
	c := halves{program: p}
	c.addProducts(a, b, func(i, j int) bool { return true })
	return c.fold()
}

// square takes each product of two different limbs once, and doubles it.
func (avx2) square(p *program, a []*value) *element {
	c := halves{program: p}
	c.addProducts(a, a, func(i, j int) bool { return i < j })
	for k, sum := range c.sums {
		c.sums[k] = p.add(sum, sum)
		c.offsets[k] *= 2
	}
	c.addProducts(a, a, func(i, j int) bool { return i == j })
	return c.fold()
}

// halves is the columns of a long multiplication. Each sum is too large by its offset, modulo 2^64.
type halves struct {
	program *program
	sums    [10]*value
	offsets [10]uint64
}

func (c *halves) addProducts(a, b []*value, which func(i, j int) bool) {
	p := c.program
	for k := range 9 {
		for i := max(0, k-4); i <= min(k, 4); i++ {
			if !which(i, k-i) {
				continue
			}
			x := p.asDouble(a[i])
			y := p.asDouble(b[k-i])
			high := p.accumulate(asm.VFMADD231PD, p.broadcast(math.Float64bits(highOffset)), x, y)
			rounded := p.ordered(asm.VSUBPD, high, p.constant(math.Float64bits(highOffset+lowOffset)))
			c.add(k+1, high, highOffset)
			c.add(k, p.accumulate(asm.VFMSUB231PD, rounded, x, y), lowOffset)
		}
	}
}

func (c *halves) add(k int, half *value, offset float64) {
	c.sums[k] = c.program.add(c.sums[k], half)
	c.offsets[k] += math.Float64bits(offset)
}

// fold brings the upper five columns round, and adds enough of the prime to outweigh the low halves that are negative.
func (c *halves) fold() *element {
	p := c.program
	product := &element{excess: 255}
	for k, limb := range limbsOf(prime) {
		upper := c.sums[k+5]
		sum := p.add(c.sums[k], p.constant(64*limb-c.offsets[k]-19*c.offsets[k+5]))
		product.limbs = append(product.limbs, p.add(p.add(sum, upper), p.add(p.add(upper, upper), p.shiftLeft(upper, 4))))
	}
	return product
}

// asDouble converts a number below 2^52, and only once.
func (p *program) asDouble(n *value) *value {
	if n.double == nil {
		offset := p.constant(math.Float64bits(0x1p52))
		n.double = p.ordered(asm.VSUBPD, p.add(n, offset), offset)
	}
	return n.double
}
