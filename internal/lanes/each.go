package lanes

import (
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// baseMultiples holds [n]B for each byte n.
var baseMultiples = sync.OnceValue(func() *[256]single {
	cut := func(e *field.Element) [5]uint64 { return limbs((*[32]byte)(e.Bytes())) }
	var table [256]single
	multiple := edwards25519.NewIdentityPoint()
	for n := range table {
		x, y, z, t := multiple.ExtendedCoordinates()
		table[n] = single{x: cut(x), y: cut(y), z: cut(z), t: cut(t)}
		multiple.Add(multiple, edwards25519.NewGeneratorPoint())
	}
	return &table
})

// verifyEach returns the set of those among 1 to 8 signatures that are valid.
// Each lane computes [k]A + [-s]B + R, from the highest digits down.
func (c *curve) verifyEach(signatures []signature) (valid uint8) {
	var terms [2 * width]term // the keys with k, and then each R
	var minusS [width][longSize]byte
	for lane := range signatures {
		sig := &signatures[lane]
		if s, err := new(edwards25519.Scalar).SetCanonicalBytes(sig.s()); err == nil {
			valid |= 1 << lane
			minusS[lane] = [longSize]byte(s.Negate(s).Bytes())
		}
		k, _ := new(edwards25519.Scalar).SetUniformBytes(sig.digest[:]) // which fails only for another length
		terms[lane] = term{sig.key, [longSize]byte(k.Bytes())}
		terms[width+lane].point = sig.r()
	}
	c.points = c.points[:0]
	offCurve := c.decode(terms[:])
	valid &^= uint8(offCurve) | uint8(offCurve>>width)

	c.running = identity
	for n := range 16 {
		if n > 0 {
			c.addAffine(&c.running, &c.running, &c.points[0].affine)
		}
		c.scatter(&c.running, c.row(n))
	}
	ofBase := baseMultiples()
	c.total = identity
	for nibble := 2*longSize - 1; nibble >= 0; nibble-- {
		c.doubleTimes(&c.total, 4)
		for lane := range width {
			c.singles[lane] = &c.table[terms[lane].biased[nibble/2]>>(nibble%2*4)&15][lane]
		}
		c.addSingles()
		if nibble%2 == 0 {
			for lane := range width {
				c.singles[lane] = &ofBase[minusS[lane][nibble/2]]
			}
			c.addSingles()
		}
	}
	c.addAffine(&c.total, &c.total, &c.points[1].affine)
	return valid & c.smallOrder(&c.total)
}

func (c *curve) addSingles() {
	c.gather(&c.gathered, &c.singles)
	c.addPoints(&c.total, &c.total, &c.gathered)
}
