package lanes

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
	voi "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// The sizes in bytes of a random coefficient, and of any other.
const (
	shortSize = 16
	longSize  = 32
)

// term is a point, as it was written, times a coefficient.
type term struct {
	point [32]byte
	// biased is little-endian. The coefficient is this less a bias, modulo the group's order.
	biased [longSize]byte
}

// bias is what is added to short coefficients, and to long ones, to suit whatever sums the terms.
type bias struct{ short, long scalar256 }

var basePoint = [32]byte(edwards25519.NewGeneratorPoint().Bytes())

// equation returns the terms of
//
//	Σ[z]R + Σ[zk]A - [Σzs]B
//
// in that order, so the short coefficients come first, one for each signature. Each z is 128
// random bits less as many of the bias. Neighbours with one key, as in a ticket, share a term for it.
// Reducing a coefficient changes the sum only by a point of small order, which the rule ignores.
// It fails if an s is out of range.
func (w *work) equation(b *bias) (terms []term, ok bool) {
	count := len(w.signatures)
	w.random = resize(w.random, count*shortSize)
	rand.Read(w.random)
	w.terms = resize(w.terms, count)

	ofKey := scalar512{low: b.long}
	ofBase := ofKey
	for i := range w.signatures {
		sig := &w.signatures[i]
		s := readScalar((*[longSize]byte)(sig.s()))
		if _, inRange := s.minus(orderWords); !inRange {
			return nil, false
		}
		biased := b.short
		biased.w0 = binary.LittleEndian.Uint64(w.random[i*shortSize:])
		biased.w1 = binary.LittleEndian.Uint64(w.random[i*shortSize+8:])
		w.terms[i].point = sig.r()
		biased.write(&w.terms[i].biased)

		// The sums are of zk and of -zs. They take z's magnitude, so one of k and s takes a sign.
		k := sig.k()
		z, negative := biased.minus(b.short)
		if negative {
			z, _ = b.short.minus(biased)
			k, _ = orderWords.minus(k)
		} else {
			s, _ = orderWords.minus(s)
		}
		ofKey.addProduct(&k, z)
		ofBase.addProduct(&s, z)
		if i == count-1 || w.signatures[i+1].key != sig.key {
			w.appendTerm(&sig.key, &ofKey)
			ofKey = scalar512{low: b.long}
		}
	}
	w.appendTerm(&basePoint, &ofBase)
	return w.terms, true
}

func (w *work) appendTerm(point *[32]byte, biased *scalar512) {
	w.terms = append(w.terms, term{point: *point})
	biased.reduced().write(&w.terms[len(w.terms)-1].biased)
}

func (s *signature) k() scalar256 {
	whole := scalar512{readScalar((*[longSize]byte)(s.digest[:])), readScalar((*[longSize]byte)(s.digest[longSize:]))}
	return whole.reduced()
}

// librarySum adds up terms with the library's curve, and keeps its memory for the next.
type librarySum struct {
	points       []*voi.EdwardsPoint
	coefficients []*scalar.Scalar
}

// vanishes reports whether the points of unbiased terms are on the curve, and their sum has small order.
func (l *librarySum) vanishes(terms []term) bool {
	for i := range terms {
		if i == len(l.points) {
			l.points = append(l.points, new(voi.EdwardsPoint))
			l.coefficients = append(l.coefficients, new(scalar.Scalar))
		}
		if _, err := l.points[i].SetCompressedY((*voi.CompressedEdwardsY)(&terms[i].point)); err != nil {
			return false
		}
		l.coefficients[i].SetBits(terms[i].biased[:]) // which fails only for another length
	}
	var sum voi.EdwardsPoint
	return sum.MultiscalarMulVartime(l.coefficients[:len(terms)], l.points[:len(terms)]).IsSmallOrder()
}

// resize returns a slice of some length, with anything in it.
func resize[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }
