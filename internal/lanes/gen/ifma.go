package main

import asm "github.com/mmcloughlin/avo/build"

// ifma's instructions multiply 52 bits by 52, and add the low or
// the high 52 bits of the product to a sum. So a high half counts twice in the next column.
type ifma struct{}

func (ifma) fits(larger float64) bool { return larger < 2 }

func (ifma) plus19Times(p *program, sum, small *value) *value {
	return p.accumulate(asm.VPMADD52LUQ, sum, small, p.constant(19))
}

func (ifma) multiply(p *program, a, b []*value) *element {
	all := func(i, j int) bool { return true }
	c := columns{program: p, a: a, b: b}
	c.addHighs(all)
	c.double()
	c.addLows(all)
	return c.fold()
}

// square takes each product of two different limbs once, and doubles it.
func (ifma) square(p *program, a []*value) *element {
	different := func(i, j int) bool { return i < j }
	same := func(i, j int) bool { return i == j }
	c := columns{program: p, a: a, b: a}
	c.addHighs(different)
	c.double()
	c.addLows(different)
	c.addHighs(same)
	c.double()
	c.addLows(same)
	return c.fold()
}

// columns is a long multiplication of a by b.
type columns struct {
	program *program
	a, b    []*value
	sums    [10]*value
}

func (c *columns) addLows(which func(i, j int) bool)  { c.addHalves(asm.VPMADD52LUQ, 0, which) }
func (c *columns) addHighs(which func(i, j int) bool) { c.addHalves(asm.VPMADD52HUQ, 1, which) }

func (c *columns) addHalves(half instruction, offset int, which func(i, j int) bool) {
	for i := range c.a {
		for j := range c.b {
			if k := i + j + offset; which(i, j) {
				c.sums[k] = c.program.accumulate(half, c.sums[k], c.a[i], c.b[j])
			}
		}
	}
}

func (c *columns) double() {
	for k, sum := range c.sums {
		c.sums[k] = c.program.add(sum, sum)
	}
}

// fold brings the upper five columns round. It leaves the carry until after any additions.
func (c *columns) fold() *element {
	p := c.program
	product := &element{excess: 255}
	for k := range 5 {
		// On an EPYC, VPMULLQ is quicker than shifts and additions (journal/decisions/284).
		product.limbs = append(product.limbs, p.add(c.sums[k], p.commutative(asm.VPMULLQ, c.sums[k+5], p.constant(19))))
	}
	return product
}
