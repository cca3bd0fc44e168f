package lanes

import (
	"fmt"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"
)

// numbers is the elements that one parameter points to, in one lane.
type numbers = []*big.Int

// claim says what a kernel computes, modulo p.
type claim struct {
	kernel  string
	inputs  []string
	sizes   []int // of the inputs, in elements
	formula func(a, b numbers) numbers
}

// repeats is the n of the kernels that take one. Two turns show that the loop moves every pointer by one element.
const repeats = 2

var claims = []claim{
	{"add", []string{"a", "b"}, []int{repeats, repeats}, eachElement(plus)},
	{"subtract", []string{"a", "b"}, []int{repeats, repeats}, eachElement(minus)},
	{"multiply", []string{"a", "b"}, []int{repeats, repeats}, eachElement(times)},
	{"square", []string{"a"}, []int{repeats}, func(a, _ numbers) numbers { return eachElement(times)(a, a) }},
	{"addPoints", []string{"p", "q"}, []int{4, 4}, func(p, q numbers) numbers {
		return addition(p, plus(q[1], q[0]), minus(q[1], q[0]), times(plus(bigD, bigD), q[3]), q[2])
	}},
	{"addAffine", []string{"p", "q"}, []int{4, affineSize}, func(p, q numbers) numbers { return addition(p, q[0], q[1], q[2], big.NewInt(1)) }},
	{"double", []string{"p"}, []int{4}, doubling},
	{"extend", []string{"q"}, []int{affineSize}, func(q, _ numbers) numbers {
		return numbers{minus(q[0], q[1]), plus(q[0], q[1]), big.NewInt(2), times(q[2], new(big.Int).ModInverse(bigD, prime))}
	}},
}

const affineSize = 3

// outSize is that of the first input, or of a point if that is an affine.
func (c claim) outSize() int {
	if c.sizes[0] == affineSize {
		return 4
	}
	return c.sizes[0]
}

// boundOf returns the bound on the limbs of an input's nth element.
func boundOf(size, n int, bound uint64) uint64 {
	if size == affineSize && n == 2 {
		return max(bound, maxNegated)
	}
	return bound
}

var bigD = residue(times(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), prime)))

func eachElement(operation func(a, b *big.Int) *big.Int) func(a, b numbers) numbers {
	return func(a, b numbers) (out numbers) {
		for i := range a {
			out = append(out, operation(a[i], b[i]))
		}
		return out
	}
}

// addition and doubling are from RFC 8032, section 5.1.4. A point is X, Y, Z, T.
func addition(p numbers, yPlusX, yMinusX, t2d, z *big.Int) numbers {
	a := times(minus(p[1], p[0]), yMinusX)
	b := times(plus(p[1], p[0]), yPlusX)
	c := times(p[3], t2d)
	d := times(plus(p[2], p[2]), z)
	return products(minus(b, a), minus(d, c), plus(d, c), plus(b, a))
}

func doubling(p, _ numbers) numbers {
	a := times(p[0], p[0])
	b := times(p[1], p[1])
	c := times(plus(p[2], p[2]), p[2])
	h := plus(a, b)
	g := minus(a, b)
	return products(minus(h, times(plus(p[0], p[1]), plus(p[0], p[1]))), plus(c, g), g, h)
}

func products(e, f, g, h *big.Int) numbers {
	return numbers{times(e, f), times(g, h), times(f, g), times(e, h)}
}

const elementSize = 5 * width * 8

// prove checks a claim for all inputs with no limb above a bound. The output, and then each
// input, lies in the region of memory that places names, so equal places overlap.
func (c claim) prove(source, suffix string, bound uint64, places [3]int, frame int) (err error) {
	m := newMachine(source)
	defer func() {
		if found := recover(); found != nil {
			err = fmt.Errorf("%s%s: %s: %s", c.kernel, suffix, strings.Join(strings.Fields(m.line), " "), found.(flaw))
		}
	}()
	m.scalars["n"] = repeats
	m.scalars["out"] = places[0] << 20
	m.allowWrites(m.scalars["out"], c.outSize()*elementSize)
	for i, name := range slices.Backward(c.inputs) { // so that what is both a point and an affine has a point's bounds
		m.scalars[name] = places[1+i] << 20
		for offset := 0; offset < c.sizes[i]*elementSize; offset += 8 {
			m.memory[m.scalars[name]+offset] = unknown(boundOf(c.sizes[i], offset/elementSize, bound))
		}
	}
	var inputs [width][2]numbers
	for lane := range width {
		for i, name := range c.inputs {
			inputs[lane][i] = m.numbersAt(m.scalars[name], c.sizes[i], lane, bound)
		}
	}
	m.call(c.kernel+suffix, frame)
	for lane, in := range inputs {
		got := m.numbersAt(m.scalars["out"], c.outSize(), lane, maxLimb)
		for i, want := range c.formula(in[0], in[1]) {
			insist(residue(minus(got[i], want)).Sign() == 0, "element %d of lane %d is not what the formula gives", i, lane)
		}
	}
	return nil
}

// numbersAt returns the shadows of one lane of some elements, whose limbs must be within a bound.
func (m *machine) numbersAt(address, count, lane int, bound uint64) (all numbers) {
	for n := range count {
		sum := new(big.Int)
		for i := range 5 {
			limb, set := m.memory[address+n*elementSize+8*(i*width+lane)]
			insist(set, "limb %d of element %d is unset", i, n)
			limb = limb.asInteger().within(64)
			insist(limb.most.Uint64() <= boundOf(count, n, bound), "limb %d of element %d may be as much as %#x", i, n, limb.most)
			sum.Add(sum, new(big.Int).Lsh(limb.shadow, uint(51*i)))
		}
		all = append(all, sum)
	}
	return all
}

var suffixes = []string{"IFMA", "AVX2"}

func assembly(t *testing.T, suffix string) string {
	t.Helper()
	text, err := os.ReadFile(strings.ToLower(suffix) + "_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// This reads the assembly and does not run it, so it needs no particular processor.
func TestEveryKernelKeepsItsBoundsAndComputesItsFormula(t *testing.T) {
	for _, suffix := range suffixes {
		source := assembly(t, suffix)
		const movers = 5 // gather, scatter, spread, file and pick, which take each word alone
		if count := strings.Count(source, "\nTEXT "); count != len(claims)+movers {
			t.Errorf("%s has %d kernels, and there are claims for %d", suffix, count-movers, len(claims))
		}
		for _, c := range claims {
			for i, places := range [][3]int{{1, 2, 3}, {1, 1, 2}, {1, 2, 1}, {1, 1, 1}} {
				// Aligning these frames wastes nothing, and the most that it can.
				if err := c.prove(source, suffix, maxLimb, places, 8*(i%2)); err != nil {
					t.Errorf("places %v: %v", places, err)
				}
			}
		}
	}
}

func TestTheProofFailsForLimbsThatAreTooLarge(t *testing.T) {
	for _, suffix := range suffixes {
		for _, c := range claims[1:] { // a sum has room
			if err := c.prove(assembly(t, suffix), suffix, 1<<54, [3]int{1, 2, 3}, 0); err == nil || !strings.Contains(err.Error(), "does not fit") {
				t.Errorf("%s%s: %v", c.kernel, suffix, err)
			}
		}
	}
}

func TestTheProofFailsWithoutAnyOneVectorInstruction(t *testing.T) {
	square := claims[slices.IndexFunc(claims, func(c claim) bool { return c.kernel == "square" })]
	for _, suffix := range suffixes {
		lines := strings.Split(assembly(t, suffix), "\n")
		start := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, "TEXT ·square") })
		tried := 0
		for i := start; lines[i] != "\tVZEROUPPER"; i++ {
			if !strings.HasPrefix(lines[i], "\tV") {
				continue
			}
			tried++
			if square.prove(strings.Join(slices.Concat(lines[:i], lines[i+1:]), "\n"), suffix, maxLimb, [3]int{1, 2, 3}, 0) == nil {
				t.Errorf("%s is still proved without line %d", suffix, i+1)
			}
		}
		if tried < 50 {
			t.Errorf("only %d instructions of %s were tried", tried, suffix)
		}
	}
}
