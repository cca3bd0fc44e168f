package main

import (
	"math/big"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/reg"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// twiceD returns twice the curve's constant, which is -121665/121666.
func twiceD() *big.Int {
	d := new(big.Int).ModInverse(big.NewInt(121666), prime)
	return d.Mod(d.Mul(d, big.NewInt(-2*121665)), prime)
}

// element is a number modulo the prime, while a kernel works on it.
type element struct {
	limbs []*value
	// excess bounds each limb, as a multiple of 2^limbBits. It decides where carries go.
	excess float64
}

// carried is the excess after a carry, and of every element in memory.
const carried = 1.01

// negated stands for an excess just below 2.
const negated = 1.999

// multiplier is an instruction set's way to multiply five limbs of 51 bits.
type multiplier interface {
	// fits reports whether an element of some excess may be multiplied as it is.
	fits(excess float64) bool
	multiply(p *program, larger, smaller []*value) *element
	square(p *program, limbs []*value) *element
	plus19Times(p *program, sum, small *value) *value
}

// field adds arithmetic modulo 2^255-19 to a program.
type field struct {
	program    *program
	multiplier multiplier
}

// load reads the nth element at a pointer.
func (f *field) load(base reg.Register, n int) *element {
	e := &element{excess: carried}
	for i := range rows {
		e.limbs = append(e.limbs, &value{home: at(base, n*elementSize+i*rowSize)})
	}
	return e
}

func (f *field) store(base reg.Register, n int, e *element) {
	f.carry(e)
	for i, limb := range e.limbs {
		f.program.store(limb, at(base, n*elementSize+i*rowSize))
	}
}

// carry moves all five carries at once. The top one comes round as 19, since 2^255 = 19.
func (f *field) carry(e *element) {
	if e.excess <= carried {
		return
	}
	p := f.program
	top := p.shiftRight(e.limbs[4], limbBits)
	out := []*value{f.multiplier.plus19Times(p, p.lowBits(e.limbs[0], limbBits), top)}
	for i := 1; i < rows; i++ {
		out = append(out, p.add(p.shiftRight(e.limbs[i-1], limbBits), p.lowBits(e.limbs[i], limbBits)))
	}
	*e = element{limbs: out, excess: carried}
}

func limbsOf(n *big.Int) (limbs []uint64) {
	rest := new(big.Int).Set(n)
	for range rows {
		_, limb := rest.DivMod(rest, big.NewInt(1<<limbBits), new(big.Int))
		limbs = append(limbs, limb.Uint64())
	}
	return limbs
}

func (f *field) constant(n *big.Int) *element {
	e := &element{excess: carried}
	for _, limb := range limbsOf(n) {
		e.limbs = append(e.limbs, f.program.constant(limb))
	}
	return e
}

func (f *field) add(a, b *element) *element {
	sum := &element{excess: a.excess + b.excess}
	for i := range a.limbs {
		sum.limbs = append(sum.limbs, f.program.add(a.limbs[i], b.limbs[i]))
	}
	return sum
}

// subtract first adds a multiple of the prime, so that no limb goes below zero.
func (f *field) subtract(a, b *element) *element {
	p := f.program
	multiple := uint64(b.excess) + 1
	difference := &element{excess: a.excess + float64(multiple)}
	for i, limb := range limbsOf(prime) {
		difference.limbs = append(difference.limbs, p.ordered(asm.VPSUBQ, p.add(a.limbs[i], p.constant(multiple*limb)), b.limbs[i]))
	}
	return difference
}

func (f *field) multiply(a, b *element) *element {
	for {
		if a.excess < b.excess {
			a, b = b, a
		}
		if f.multiplier.fits(a.excess) {
			product := f.multiplier.multiply(f.program, a.limbs, b.limbs)
			if a.excess > carried && product.excess > carried {
				product.excess *= a.excess
			}
			return product
		}
		f.carry(a)
	}
}

func (f *field) square(a *element) *element {
	if !f.multiplier.fits(a.excess) {
		f.carry(a)
	}
	return f.multiplier.square(f.program, a.limbs)
}
