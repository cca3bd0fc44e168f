package lanes

import (
	"math/big"
	"testing"

	"filippo.io/edwards25519"
)

func (a scalar256) big() *big.Int {
	var b [longSize]byte
	a.write(&b)
	return fromLittleEndian(b[:])
}

func (s *scalar512) big() *big.Int { return plus(s.low.big(), times(s.high.big(), powerOfTwo(256))) }

// extremeScalar has words that are mostly at some limit, so that carries run far.
func (f *forge) extremeScalar() scalar256 {
	word := func() uint64 {
		limits := []uint64{0, 0, 1, 1<<60 - 1, 1 << 60, 1 << 63, 1<<64 - 2, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1, f.Uint64()}
		return limits[f.IntN(len(limits))]
	}
	return scalar256{w0: word(), w1: word(), w2: word(), w3: word()}
}

func TestScalarsAreThoseOfMathBigAtTheLimits(t *testing.T) {
	f := newForge(9, 0)
	for range 20_000 {
		a := f.extremeScalar()
		b := f.extremeScalar()
		c := f.extremeScalar()
		if difference, less := a.minus(b); difference != scalarOf(minus(a.big(), b.big())) || less != (a.big().Cmp(b.big()) < 0) {
			t.Fatalf("%x - %x", a, b)
		}
		low, top := a.plusProduct(&b, c.w0)
		if got := (scalar512{low, scalar256{w0: top}}); got.big().Cmp(plus(a.big(), times(b.big(), scalar256{w0: c.w0}.big()))) != 0 {
			t.Fatalf("%x + %x * %x", a, b, c.w0)
		}
		if whole := (scalar512{a, b}); whole.reduced().big().Cmp(new(big.Int).Mod(whole.big(), order)) != 0 {
			t.Fatalf("the residue of %x", whole)
		}
		sum := scalar512{a, scalar256{w0: c.w2, w1: c.w3, w2: f.Uint64() >> 1}}
		z := scalar256{w0: c.w0, w1: c.w1}
		want := plus(sum.big(), times(b.big(), z.big()))
		sum.addProduct(&b, z)
		if sum.big().Cmp(want) != 0 {
			t.Fatalf("adding %x * %x gave %x, and not %x", b, z, sum, want)
		}
	}
}

// The last step of a reduction adds the order to about one random number in 2^60, and to most of these.
func TestNumbersNearAMultipleOfTheOrderAreReduced(t *testing.T) {
	f := newForge(10, 0)
	for range 5000 {
		offset := new(big.Int).Rsh(f.extremeScalar().big(), uint(57+f.IntN(200)))
		multiple := times(order, f.extremeScalar().big())
		for _, n := range []*big.Int{plus(multiple, offset), new(big.Int).Abs(minus(multiple, offset))} {
			whole := scalar512{scalarOf(n), scalarOf(new(big.Int).Rsh(n, 256))}
			if whole.reduced().big().Cmp(new(big.Int).Mod(n, order)) != 0 {
				t.Fatalf("the residue of %x", n)
			}
		}
	}
}

// Real coefficients are random, so they never crowd one bucket, and never have their highest bit set.
func TestEveryWindowSumsCoefficientsAtTheLimits(t *testing.T) {
	eachKernels(t, func(t *testing.T, c *curve, f *forge) {
		const short, count = 20, 40
		for _, w := range windows {
			var terms []term
			sum := edwards25519.NewIdentityPoint()
			for i, p := range f.points(count, true) {
				biased := new(big.Int).Mod(f.extremeScalar().big(), order)
				bias := w.bias.long.big()
				switch {
				case i < short:
					random := f.extremeScalar()
					biased = scalar256{w0: random.w0, w1: random.w1, w2: w.bias.short.w2}.big()
					bias = w.bias.short.big()
				case i%2 == 0:
					biased = minus(order, big.NewInt(1))
				}
				terms = append(terms, term{p.written, littleEndian(biased)})
				coefficient := littleEndian(new(big.Int).Mod(minus(biased, bias), order))
				point := must(new(edwards25519.Point).SetBytes(p.written[:]))
				sum.Add(sum, point.ScalarMult(must(new(edwards25519.Scalar).SetCanonicalBytes(coefficient[:])), point))
			}
			for _, last := range []int64{-1, 0, 1} {
				all := append(terms, term{[32]byte(sum.Bytes()), littleEndian(plus(w.bias.long.big(), big.NewInt(last)))})
				if got := c.vanishes(all, short, w); got != (last == -1) {
					t.Errorf("with %d-bit digits, and %d times the sum added to itself, vanishing is %v", w.bits, last, got)
				}
			}
		}
	})
}
