package lanes

import (
	"math/big"
	"slices"
	"testing"
	"unsafe"

	"filippo.io/edwards25519"
)

func eachKernels(t *testing.T, test func(t *testing.T, c *curve, f *forge)) {
	if methods[0].kernels == nil {
		t.Skip("this processor runs no kernels")
	}
	for _, m := range methods {
		if m.kernels != nil {
			t.Run(m.name, func(t *testing.T) { test(t, new(work).curveOf(m), newForge(8, 0)) })
		}
	}
}

func (e *element) number(lane int) *big.Int {
	sum := new(big.Int)
	for i := range e {
		sum.Add(sum, new(big.Int).Lsh(new(big.Int).SetUint64(e[i][lane]), uint(51*i)))
	}
	return residue(sum)
}

// extremes returns four elements whose limbs are mostly at some limit, as those of real signatures never are.
func (f *forge) extremes() *[4]element {
	limits := []uint64{0, 1, 1<<25 - 1, 1 << 25, 1 << 50, limbMask - 18, limbMask, limbMask + 1, maxLimb - 1, maxLimb - 1, maxLimb}
	var all [4]element
	for n := range all {
		for i := range 5 {
			all[n][i][0] = maxLimb
			all[n][i][1] = f.Uint64N(maxLimb)
			for lane := 2; lane < width; lane++ {
				all[n][i][lane] = limits[f.IntN(len(limits))]
			}
		}
	}
	return &all
}

func as[T any](elements *[4]element) *T { return (*T)(unsafe.Pointer(elements)) }

// The proof rests on its own idea of each instruction. This asks the processor.
func TestKernelsComputeTheirFormulasAtTheLimits(t *testing.T) {
	eachKernels(t, func(t *testing.T, c *curve, f *forge) {
		for range 200 {
			a := f.extremes()
			b := f.extremes()
			out := new([4]element)
			calls := map[string]func(){
				"add":       func() { c.add(&out[0], &a[0], &b[0], repeats) },
				"subtract":  func() { c.subtract(&out[0], &a[0], &b[0], repeats) },
				"multiply":  func() { c.multiply(&out[0], &a[0], &b[0], repeats) },
				"square":    func() { c.square(&out[0], &a[0], repeats) },
				"addPoints": func() { c.addPoints(as[point](out), as[point](a), as[point](b)) },
				"addAffine": func() { c.addAffine(as[point](out), as[point](a), as[affine](b)) },
				"double":    func() { c.double(as[point](out), as[point](a)) },
				"extend":    func() { c.extend(as[point](out), as[affine](a)) },
			}
			for _, claim := range claims {
				calls[claim.kernel]()
				for lane := range width {
					var first, second numbers
					for n := range claim.sizes[0] {
						first = append(first, a[n].number(lane))
						second = append(second, b[n].number(lane))
					}
					for n, want := range claim.formula(first, second) {
						tooLarge := slices.ContainsFunc(out[n][:], func(row [width]uint64) bool { return row[lane] > maxLimb })
						if tooLarge || out[n].number(lane).Cmp(residue(want)) != 0 {
							t.Fatalf("%s, element %d, lane %d: %x from %x and %x", claim.kernel, n, lane, out[n], *a, *b)
						}
					}
				}
			}
		}
	})
}

// These kernels only move words, whatever they are, so words that all differ show all that they do.
func TestWordsAreMovedToTheRightLanes(t *testing.T) {
	eachKernels(t, func(t *testing.T, c *curve, f *forge) {
		var from [4]element
		f.bytes.Read(as[[4 * elementSize]byte](&from)[:])
		c.scatter(as[point](&from), c.row(1))
		for lane, s := range c.table[1] {
			for n, limbs := range [][5]uint64{s.x, s.y, s.z, s.t} {
				for i, limb := range limbs {
					if limb != from[n][i][lane] {
						t.Fatalf("scatter: element %d, limb %d, lane %d", n, i, lane)
					}
				}
			}
		}
		c.gather(&c.running, c.row(1))
		if c.running != *as[point](&from) || c.table[0] != c.table[3] || c.table[2] != c.table[3] || c.total != c.gathered {
			t.Fatal("gather does not undo scatter, or one wrote out of bounds")
		}

		in := as[decoded](&from)
		for lane := range width {
			for negate := range 1 << width {
				var want affine
				for to := range width {
					sources := [2][3]*element{{&in.yPlusX, &in.yMinusX, &in.xy2d}, {&in.yMinusX, &in.yPlusX, &in.minusXY2d}}[negate>>to&1]
					for n, e := range []*element{&want.yPlusX, &want.yMinusX, &want.xy2d} {
						for i := range e {
							e[i][to] = sources[n][i][lane]
						}
					}
				}
				c.spread(&c.addend, in, lane, negate)
				if c.addend != want || c.decoding.x[0] != zero {
					t.Fatalf("spread of lane %d, negating %08b", lane, negate)
				}
			}
		}
	})
}

func TestRecordsArePickedWithEitherSign(t *testing.T) {
	eachKernels(t, func(t *testing.T, c *curve, f *forge) {
		for negate := range 1 << width {
			from := f.extremes()
			for n := 0; negate%2 == 1 && n < 3*5*width; n++ { // words that all differ
				from[n/5/width][n/width%5][n%width] = f.Uint64N(maxLimb)
			}
			var records [3 * width]record
			c.file((*[width]record)(records[width:]), as[affine](from))
			if [width]record(records[:]) != [width]record{} || [width]record(records[2*width:]) != [width]record{} {
				t.Fatal("file wrote out of bounds")
			}
			var now step
			var got, want [4]element
			for lane, source := range f.Perm(width) {
				negated := negate >> lane & 1
				now[lane] = choice(width+source) | choice(negated)<<31
				for i, twiceP := range [5]uint64{2 * (limbMask - 18), maxNegated, maxNegated, maxNegated, maxNegated} {
					want[0][i][lane] = from[negated][i][source]
					want[1][i][lane] = from[1-negated][i][source]
					want[2][i][lane] = [2]uint64{from[2][i][source], twiceP - from[2][i][source]}[negated]
				}
			}
			c.pick(as[affine](&got), &records[0], &now, new(step))
			if got != want {
				t.Fatalf("picking %x gave %x, and not %x", now, got, want)
			}
			// Only these limbs are ever as large as maxNegated.
			p := f.extremes()
			c.addAffine(as[point](&got), as[point](p), as[affine](&want))
			for lane := range width {
				first := numbers{p[0].number(lane), p[1].number(lane), p[2].number(lane), p[3].number(lane)}
				for n, sum := range addition(first, want[0].number(lane), want[1].number(lane), want[2].number(lane), big.NewInt(1)) {
					if got[n].number(lane).Cmp(residue(sum)) != 0 {
						t.Fatalf("adding %x to %x", want, *p)
					}
				}
			}
		}
	})
}

func TestClassifyEveryWayToWriteNumbersNearZeroAndP(t *testing.T) {
	lowest := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask - 17, limbMask, limbMask + 1, maxLimb}
	higher := []uint64{0, 1, limbMask - 1, limbMask, limbMask + 1, maxLimb}
	for n := range len(lowest) * 6 * 6 * 6 * 6 {
		var e element
		lane := n / 3 % width
		e[0][lane] = lowest[n%len(lowest)]
		for i, rest := 1, n/len(lowest); i < 5; i++ {
			e[i][lane] = higher[rest%6]
			rest /= 6
		}
		want := e.number(lane)
		if zeros, odds := e.classify(); ^zeros != uint8(want.Sign())<<lane || odds != uint8(want.Bit(0))<<lane {
			t.Fatalf("%x: zero in %08b, odd in %08b", e, zeros, odds)
		}
	}
}

func TestPointsAreDecodedAsAnotherLibraryDoes(t *testing.T) {
	eachKernels(t, func(t *testing.T, c *curve, f *forge) {
		var terms []term
		for _, written := range edges {
			terms = append(terms, term{point: written}, term{point: [32]byte(f.draw(32))})
		}
		for some := range slices.Chunk(terms, stride*width-3) {
			c.points = nil
			offCurve := c.decode(some)
			if offCurve>>len(some) != 0 {
				t.Error("a lane with no point is said to be off the curve")
			}
			for i, term := range some {
				p, err := new(edwards25519.Point).SetBytes(term.point[:])
				if (err != nil) != (offCurve>>i&1 == 1) {
					t.Fatalf("%x: the library says %v", term.point, err)
				}
				if err != nil {
					continue
				}
				px, py, _, _ := p.ExtendedCoordinates()
				x := fromLittleEndian(px.Bytes())
				y := fromLittleEndian(py.Bytes())
				xy2d := times(times(x, y), plus(bigD, bigD))
				got := &c.points[i/width]
				for e, want := range map[*element]*big.Int{
					&got.yPlusX: plus(y, x), &got.yMinusX: minus(y, x), &got.xy2d: xy2d, &got.minusXY2d: minus(prime, xy2d),
				} {
					if e.number(i%width).Cmp(residue(want)) != 0 {
						t.Fatalf("%x is decoded as another point", term.point)
					}
				}
			}
		}
	})
}

func TestZeroedMemoryIsNotTheIdentity(t *testing.T) {
	eachKernels(t, func(t *testing.T, c *curve, _ *forge) {
		if set := c.smallOrder(new(point)); set != 0 {
			t.Errorf("it passed in lanes %08b", set)
		}
	})
}

// Any other k makes nonsense of such a key's equation, which then fails whether or not the key was checked.
func TestAKeyOffTheCurveIsRefusedThoughKIsZero(t *testing.T) {
	eachKernels(t, func(t *testing.T, c *curve, f *forge) {
		nonce := &f.points(1, false)[0]
		for _, written := range edges {
			_, err := new(edwards25519.Point).SetBytes(written[:])
			unhashed := new(work).load([]signed{sign(&known{written: written}, nonce, nil)})
			if valid := c.verifyEach(unhashed.signatures) == 1; valid != (err == nil) {
				t.Errorf("%x: the verdict is %v, and the library says %v", written, valid, err)
			}
		}
	})
}
