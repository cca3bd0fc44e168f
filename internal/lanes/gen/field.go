package main

import (
	"math/big"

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
	// excess bounds each limb, as a multiple of 2^width. It decides where carries go.
	excess float64
}

// carried is the excess after a carry, and of every element in memory.
const carried = 1.01

// negated stands for an excess just below 2.
const negated = 1.999

// radix is a way to cut elements into limbs, and to multiply them.
type radix interface {
	widths() []int
	// split and join convert from and to the five limbs of 51 bits that memory holds.
	split(p *program, stored []*value) []*value
	join(p *program, limbs []*value) []*value
	carry(p *program, limbs []*value) []*value
	// fits reports whether elements of these excesses may be multiplied as they are.
	fits(larger, smaller float64) bool
	multiply(p *program, larger, smaller []*value) *element
	square(p *program, limbs []*value) *element
}

// field adds arithmetic modulo 2^255-19 to a program.
type field struct {
	program *program
	radix   radix
}

// load reads the nth element at a pointer.
func (f *field) load(base reg.Register, n int) *element {
	var stored []*value
	for i := range rows {
		stored = append(stored, &value{home: at(base, n*elementSize+i*rowSize)})
	}
	return &element{limbs: f.radix.split(f.program, stored), excess: carried}
}

func (f *field) store(base reg.Register, n int, e *element) {
	f.carry(e)
	for i, limb := range f.radix.join(f.program, e.limbs) {
		f.program.store(limb, at(base, n*elementSize+i*rowSize))
	}
}

func (f *field) carry(e *element) {
	if e.excess > carried {
		*e = element{limbs: f.radix.carry(f.program, e.limbs), excess: carried}
	}
}

func (f *field) limbsOf(n *big.Int) (limbs []uint64) {
	rest := new(big.Int).Set(n)
	for _, width := range f.radix.widths() {
		_, limb := rest.DivMod(rest, big.NewInt(1<<width), new(big.Int))
		limbs = append(limbs, limb.Uint64())
	}
	return limbs
}

func (f *field) constant(n *big.Int) *element {
	e := &element{excess: carried}
	for _, limb := range f.limbsOf(n) {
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
	for i, limb := range f.limbsOf(prime) {
		difference.limbs = append(difference.limbs, p.subtract(p.add(a.limbs[i], p.constant(multiple*limb)), b.limbs[i]))
	}
	return difference
}

func (f *field) multiply(a, b *element) *element {
	for {
		if a.excess < b.excess {
			a, b = b, a
		}
		if f.radix.fits(a.excess, b.excess) {
			product := f.radix.multiply(f.program, a.limbs, b.limbs)
			if a.excess > carried && product.excess > carried {
				product.excess *= a.excess
			}
			return product
		}
		f.carry(a)
	}
}

func (f *field) square(a *element) *element {
	if !f.radix.fits(a.excess, a.excess) {
		f.carry(a)
	}
	return f.radix.square(f.program, a.limbs)
}
