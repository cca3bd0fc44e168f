package main

import (
	"math/big"
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// formula is a kernel of arithmetic. Its first parameter is out, which may be one of the inputs.
type formula struct {
	name   string
	inputs []string
	// repeats adds a parameter n > 0, and applies the formula to arrays of n elements.
	repeats bool
	body    func(f *field, out reg.Register, in []reg.Register)
}

var formulas = []formula{
	{name: "add", inputs: []string{"a", "b"}, repeats: true, body: binary((*field).add)},
	{name: "subtract", inputs: []string{"a", "b"}, repeats: true, body: binary((*field).subtract)},
	{name: "multiply", inputs: []string{"a", "b"}, repeats: true, body: binary((*field).multiply)},
	{name: "square", inputs: []string{"a"}, repeats: true, body: square},
	{name: "addPoints", inputs: []string{"p", "q"}, body: addPoints},
	{name: "addAffine", inputs: []string{"p", "q"}, body: addAffine},
	{name: "double", inputs: []string{"p"}, body: double},
	{name: "extend", inputs: []string{"q"}, body: extend},
}

// The places of the elements in a lanes.point, and in a lanes.affine.
const (
	x, y, z, t                       = 0, 1, 2, 3
	yPlusX, yMinusX, xy2d, minusXY2d = 0, 1, 2, 3
)

func binary(operation func(f *field, a, b *element) *element) func(*field, reg.Register, []reg.Register) {
	return func(f *field, out reg.Register, in []reg.Register) {
		f.store(out, 0, operation(f, f.load(in[0], 0), f.load(in[1], 0)))
	}
}

func square(f *field, out reg.Register, in []reg.Register) {
	f.store(out, 0, f.square(f.load(in[0], 0)))
}

// addPoints is the addition of RFC 8032, section 5.1.4, with its names.
func addPoints(f *field, out reg.Register, in []reg.Register) {
	x1 := f.load(in[0], x)
	y1 := f.load(in[0], y)
	x2 := f.load(in[1], x)
	y2 := f.load(in[1], y)
	tt := f.multiply(f.load(in[0], t), f.load(in[1], t))
	a := f.multiply(f.subtract(y1, x1), f.subtract(y2, x2))
	b := f.multiply(f.add(y1, x1), f.add(y2, x2))
	c := f.multiply(tt, f.constant(twiceD()))
	zz := f.multiply(f.load(in[0], z), f.load(in[1], z))
	finishAddition(f, out, a, b, c, f.add(zz, zz))
}

// addAffine is addPoints where Z2 is 1, and what depends only on the second point is ready.
func addAffine(f *field, out reg.Register, in []reg.Register) {
	c := f.multiply(f.load(in[0], t), loadXY2d(f, in[1]))
	x1 := f.load(in[0], x)
	y1 := f.load(in[0], y)
	a := f.multiply(f.subtract(y1, x1), f.load(in[1], yMinusX))
	b := f.multiply(f.add(y1, x1), f.load(in[1], yPlusX))
	z1 := f.load(in[0], z)
	finishAddition(f, out, a, b, c, f.add(z1, z1))
}

func finishAddition(f *field, out reg.Register, a, b, c, d *element) {
	storeProducts(f, out, f.subtract(b, a), f.subtract(d, c), f.add(d, c), f.add(b, a))
}

// double is the doubling of the same section.
func double(f *field, out reg.Register, in []reg.Register) {
	x1 := f.load(in[0], x)
	y1 := f.load(in[0], y)
	a := f.square(x1)
	b := f.square(y1)
	zz := f.square(f.load(in[0], z))
	sum := f.square(f.add(x1, y1))
	h := f.add(a, b)
	g := f.subtract(a, b)
	storeProducts(f, out, f.subtract(h, sum), f.add(f.add(zz, zz), g), g, h)
}

// extend gives an affine point's extended coordinates, each twice over.
func extend(f *field, out reg.Register, in []reg.Register) {
	sum := f.load(in[0], yPlusX)
	difference := f.load(in[0], yMinusX)
	twiceX := f.subtract(sum, difference)
	twiceY := f.add(sum, difference)
	overD := new(big.Int).ModInverse(twiceD(), prime)
	overD.Mod(overD.Lsh(overD, 1), prime)
	f.store(out, t, f.multiply(loadXY2d(f, in[0]), f.constant(overD)))
	f.store(out, x, twiceX)
	f.store(out, y, twiceY)
	f.store(out, z, f.constant(big.NewInt(2)))
}

// loadXY2d allows for an element that pick has negated.
func loadXY2d(f *field, affine reg.Register) *element {
	e := f.load(affine, xy2d)
	e.excess = negated
	return e
}

func storeProducts(in *field, out reg.Register, e, f, g, h *element) {
	in.store(out, y, in.multiply(g, h))
	in.store(out, x, in.multiply(e, f))
	in.store(out, z, in.multiply(f, g))
	in.store(out, t, in.multiply(e, h))
}

func (f formula) emit(suffix string, v vectors, m multiplier) {
	names := slices.Concat([]string{"out"}, f.inputs)
	if !f.repeats {
		f.emitOnce(v, m, begin(f.name+suffix, names))
		end()
		return
	}
	parameters := begin(f.name+suffix, names, "n")
	pointers := parameters[:len(names)]
	asm.Label("element")
	advanced := f.emitOnce(v, m, pointers)
	loop("element", parameters[len(names)], pointers, elementSize-advanced)
	end()
}

// emitOnce covers all eight lanes, in turns if a register holds fewer. It returns how far that moves the pointers.
func (f formula) emitOnce(v vectors, m multiplier, pointers []reg.Register) (advanced int) {
	p := newProgram(v)
	f.body(&field{program: p, multiplier: m}, pointers[0], pointers[1:])
	p.allocate()
	if v.size == rowSize {
		p.emit()
		return 0
	}
	turns := countTo("turn", rowSize/v.size)
	p.emit()
	loop("turn", turns, pointers, v.size)
	return rowSize
}

// countTo begins a loop of so many turns, and returns its counter.
func countTo(label string, turns int) reg.Register {
	count := asm.GP64()
	asm.MOVQ(operand.U32(turns), count)
	asm.Label(label)
	return count
}

// loop ends a loop that counts down and advances some pointers.
func loop(label string, count reg.Register, pointers []reg.Register, stride int) {
	for _, pointer := range pointers {
		asm.ADDQ(operand.U32(stride), pointer)
	}
	asm.DECQ(count)
	asm.JNZ(operand.LabelRef(label))
}
