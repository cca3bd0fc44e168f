package lanes

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	voi "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// signed is a case to verify.
type signed struct {
	key       [32]byte
	message   []byte
	signature [64]byte
}

func (s *signed) libraryVerdict() bool {
	return ed25519.VerifyWithOptions(s.key[:], s.message, s.signature[:], zip215)
}

func (w *work) load(cases []signed) *work {
	w.empty()
	for i := range cases {
		w.add(&cases[i].key, cases[i].message, &cases[i].signature)
	}
	return w
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// known is a point, as it is written, that is [secret]B plus some point of small order.
type known struct {
	secret  edwards25519.Scalar
	written [32]byte
	mixed   bool // it is known to have both parts
}

// sign makes a signature that is valid under ZIP 215.
func sign(key, nonce *known, message []byte) signed {
	digest := sha512.Sum512(append(append(append(make([]byte, 0, 512), nonce.written[:]...), key.written[:]...), message...))
	var s edwards25519.Scalar
	s.MultiplyAdd(must(s.SetUniformBytes(digest[:])), &key.secret, &nonce.secret)
	out := signed{key: key.written, message: message}
	copy(out.signature[:], nonce.written[:])
	copy(out.signature[32:], s.Bytes())
	return out
}

func littleEndian(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

func fromLittleEndian(b []byte) *big.Int {
	b = slices.Clone(b)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

var (
	torsion = func() (points [8]*edwards25519.Point) {
		for i, p := range voi.EIGHT_TORSION {
			points[i] = must(new(edwards25519.Point).SetBytes(must(p.MarshalBinary())))
		}
		return points
	}()

	// edges are, with both signs, each y that is near 0, p or the end of a limb, or belongs to a point of small order.
	edges = func() (all [][32]byte) {
		add := func(y [32]byte) {
			for range 2 {
				y[31] ^= 0x80
				if !slices.Contains(all, y) {
					all = append(all, y)
				}
			}
		}
		for _, p := range torsion {
			add([32]byte(p.Bytes()))
		}
		for n := range int64(38) {
			add(littleEndian(big.NewInt(n)))
			add(littleEndian(plus(prime, big.NewInt(n-19))))
		}
		for _, bit := range []uint{26, 51, 77, 102, 128, 153, 179, 204, 230} {
			for n := range int64(3) {
				near := plus(new(big.Int).Lsh(big.NewInt(1), bit), big.NewInt(n-1))
				add(littleEndian(near))
				add(littleEndian(minus(prime, near)))
			}
		}
		return all
	}()

	// smallOrders is every way to write a point of small order.
	smallOrders = func() (all []known) {
		for _, written := range edges {
			if p, err := new(edwards25519.Point).SetBytes(written[:]); err == nil && p.MultByCofactor(p).Equal(torsion[0]) == 1 {
				all = append(all, known{written: written})
			}
		}
		return all
	}()
)

// forge makes signatures for a twentieth of the usual cost. Each new key or R is the last
// plus one of some random points, and a whole group is written with one inversion.
type forge struct {
	*rand.Rand
	bytes *rand.ChaCha8
	steps [64]multiple
	last  multiple
	// How many valid signatures it has made whose key or R has small order, and how many others where one has such a part.
	small, mixed int
}

type multiple struct {
	secret edwards25519.Scalar
	point  edwards25519.Point
}

func newForge(seed, stream uint64) *forge {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], stream)
	f := &forge{bytes: rand.NewChaCha8(key)}
	f.Rand = rand.New(f.bytes)
	for i := range f.steps {
		f.steps[i].point.ScalarBaseMult(must(f.steps[i].secret.SetUniformBytes(f.draw(64))))
	}
	f.last = f.steps[0]
	return f
}

func (f *forge) draw(count int) []byte {
	b := make([]byte, count)
	f.bytes.Read(b)
	return b
}

// points returns new points. If odd, some have small order, or a part of small order.
func (f *forge) points(count int, odd bool) []known {
	all := make([]known, count)
	coordinates := make([]struct{ x, y, z, before field.Element }, count)
	product := new(field.Element).One()
	for i := range all {
		step := &f.steps[f.IntN(len(f.steps))]
		all[i].secret = *f.last.secret.Add(&f.last.secret, &step.secret)
		p := *f.last.point.Add(&f.last.point, &step.point)
		if odd && f.IntN(2) == 0 {
			part := f.IntN(8)
			p.Add(&p, torsion[part])
			all[i].mixed = part != 0
		}
		x, y, z, _ := p.ExtendedCoordinates()
		c := &coordinates[i]
		c.x.Set(x)
		c.y.Set(y)
		c.before.Set(product)
		product.Multiply(product, c.z.Set(z))
	}
	product.Invert(product)
	for i := count - 1; i >= 0; i-- {
		c := &coordinates[i]
		inverse := c.before.Multiply(&c.before, product)
		product.Multiply(product, &c.z)
		all[i].written = [32]byte(c.y.Multiply(&c.y, inverse).Bytes())
		all[i].written[31] |= byte(c.x.Multiply(&c.x, inverse).IsNegative() << 7)
		if odd && f.IntN(8) == 0 {
			all[i] = smallOrders[f.IntN(len(smallOrders))]
		}
	}
	return all
}

// valid returns valid signatures of messages of many lengths. In some groups neighbours share a key, an R or everything.
func (f *forge) valid(count int) []signed {
	points := f.points(2*count, f.IntN(4) == 0)
	longest := []int{48, 124, 124, 200, 330, 700}[f.IntN(6)]
	text := f.draw(count + longest)
	shares := f.IntN(3) == 0
	cases := make([]signed, count)
	for i := range cases {
		key := &points[2*i]
		nonce := &points[2*i+1]
		message := text[i:][:f.IntN(longest+1)]
		if shares && i > 0 {
			switch f.IntN(8) {
			case 0:
				*nonce = points[2*i-1]
			case 1:
				copy(points[2*i:], points[2*i-2:2*i])
				message = cases[i-1].message
			case 2:
				*nonce = *key
			case 3, 4, 5:
				*key = points[2*i-2]
			}
		}
		cases[i] = sign(key, nonce, message)
		if none := (edwards25519.Scalar{}); key.secret == none || nonce.secret == none {
			f.small++
		} else if key.mixed || nonce.mixed {
			f.mixed++
		}
	}
	return cases
}

// spoil changes a case, nearly always so that it is not valid.
func (f *forge) spoil(c *signed) {
	s := c.signature[32:]
	point := [][]byte{c.key[:], c.signature[:32]}[f.IntN(2)]
	flip := func(b []byte) { b[f.IntN(len(b))] ^= 1 << f.IntN(8) }
	switch f.IntN(10) {
	case 0:
		flip(point)
	case 1:
		flip(s)
	case 2:
		point[31] ^= 0x80
	case 3:
		copy(point, edges[f.IntN(len(edges))][:])
	case 4:
		if p, err := new(edwards25519.Point).SetBytes(point); err == nil {
			copy(point, p.Add(p, torsion[f.IntN(8)]).Bytes())
		}
	case 5: // the same s, out of range
		reduced := new(big.Int).Mod(fromLittleEndian(s), order)
		*(*[32]byte)(s) = littleEndian(plus(reduced, times(order, big.NewInt(1+f.Int64N(14)))))
	case 6:
		*(*[32]byte)(s) = littleEndian(plus(order, big.NewInt(f.Int64N(3)-1)))
	case 7:
		clear([][]byte{point, s, c.signature[:]}[f.IntN(3)])
	case 8: // what padding would have added
		c.message = append(slices.Clone(c.message), 0x80)
	default:
		c.message = slices.Clone(c.message)
		if len(c.message) > 0 {
			flip(c.message)
		}
	}
}

// offset spoils two valid cases by opposite amounts, which equal coefficients would not notice.
func (f *forge) offset(a, b *signed) {
	amount := must(new(edwards25519.Scalar).SetUniformBytes(f.draw(64)))
	for _, c := range []*signed{a, b} {
		s := must(new(edwards25519.Scalar).SetCanonicalBytes(c.signature[32:]))
		copy(c.signature[32:], s.Add(s, amount.Negate(amount)).Bytes())
	}
}
