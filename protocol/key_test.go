package protocol_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

var testChain = scenario.Genesis().Chain

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func compress(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

func keyOf(point [32]byte) protocol.Key { return protocol.Key(append([]byte{1}, point[:]...)) }

// plus adds to a little-endian number.
func plus(number [32]byte, addend *big.Int) [32]byte {
	slices.Reverse(number[:])
	new(big.Int).Add(new(big.Int).SetBytes(number[:]), addend).FillBytes(number[:])
	slices.Reverse(number[:])
	return number
}

// torsionEncodings returns every string that the curve library reads as a point
// of small order. A point can be written only with y or y+p, and either sign.
func torsionEncodings() (encodings [][32]byte) {
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for _, point := range curve.EIGHT_TORSION {
		y := compress(point)
		y[31] &= 0x7f
		for _, alias := range [][32]byte{y, plus(y, prime)} {
			for _, sign := range []byte{0, 0x80} {
				encoding := curve.CompressedEdwardsY(alias)
				encoding[31] |= sign
				decoded, err := curve.NewEdwardsPoint().SetCompressedY(&encoding)
				if err == nil && decoded.IsSmallOrder() && !slices.Contains(encodings, [32]byte(encoding)) {
					encodings = append(encodings, encoding)
				}
			}
		}
	}
	return encodings
}

func TestNoKeyOfSmallOrderIsUsable(t *testing.T) {
	encodings := torsionEncodings()
	if len(encodings) != 14 { // the count that ZIP-215 gives
		t.Fatalf("found %d encodings of small order", len(encodings))
	}
	for _, encoding := range encodings {
		if keyOf(encoding).Usable() {
			t.Errorf("%x is usable", encoding)
		}
	}
}

func TestOnlyEd25519KeysAreUsable(t *testing.T) {
	for scheme := range 256 {
		r := fare()
		r.From[0] = byte(scheme)
		if known := scheme == 1; r.From.Usable() != known || r.Verify(testChain) != known {
			t.Errorf("scheme %d: usable %v, verifies %v", scheme, r.From.Usable(), r.Verify(testChain))
		}
	}
}

func fare() protocol.Request {
	r := protocol.Request{Kind: protocol.KindPay, To: scenario.Bob.Key(), Amount: 275, Nonce: 0, Expiry: 43_200}
	r.Sign(testChain, scenario.Alice)
	return r
}

func signedPart(r *protocol.Request) []byte {
	return r.Encode(testChain)[:protocol.RequestSize-len(r.Signature)]
}

func TestSignaturesAreStandardAndCoverEveryBit(t *testing.T) {
	r := fare()
	seed := sha256.Sum256([]byte("alice"))
	if want := ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), signedPart(&r)); r.Signature != protocol.Signature(want) {
		t.Fatal("the standard library signs differently")
	}
	for bit := range 8 * protocol.RequestSize {
		encoded := r.Encode(testChain)
		encoded[bit/8] ^= 1 << (bit % 8)
		chain := protocol.Hash(encoded)
		if changed, err := protocol.DecodeRequest(chain, encoded); err == nil && (changed.Verify(chain) || changed.ID(chain) == r.ID(testChain)) {
			t.Errorf("bit %d can be flipped", bit)
		}
	}
}

func TestPrintingASignerLeaksNothing(t *testing.T) {
	if got := fmt.Sprintf("%v %+v", scenario.Alice, scenario.Alice); strings.ReplaceAll(got, "signer for "+scenario.Alice.Key().String(), "") != " " {
		t.Errorf("a signer prints as %q", got)
	}
}

type edgeCase struct {
	name    string
	request protocol.Request
	valid   bool
}

// edgeCases are the signatures on which Ed25519 libraries differ, each with the
// verdict that ZIP-215 calls for.
func edgeCases() []edgeCase {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	unreduced := fare()
	offCurveKey := fare()
	offCurveR := fare()
	s := plus([32]byte(unreduced.Signature[32:]), order)
	copy(unreduced.Signature[32:], s[:])
	offCurveKey.From = keyOf([32]byte{2})
	offCurveR.Signature = protocol.Signature{2}
	cases := []edgeCase{
		{"honest", fare(), true}, {"s is not reduced", unreduced, false},
		{"the key is not on the curve", offCurveKey, false}, {"R is not on the curve", offCurveR, false},
		{"torsion in R", twisted(0, 1), true}, {"torsion in the key", twisted(1, 0), true}, {"torsion in both", twisted(3, 5), true},
	}
	for _, key := range torsionEncodings() {
		for _, commitment := range torsionEncodings() {
			r := fare()
			r.From = keyOf(key)
			r.Signature = protocol.Signature{}
			copy(r.Signature[:], commitment[:])
			cases = append(cases, edgeCase{"the key and R have small order", r, true})
		}
	}
	return cases
}

// twisted signs with points of small order added to the key and to R. Only the
// equation with the cofactor accepts that.
func twisted(inKey, inR int) protocol.Request {
	point := func(secret *scalar.Scalar, torsion int) [32]byte {
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		return compress(p.Add(p, curve.EIGHT_TORSION[torsion]))
	}
	secret := scalar.NewFromUint64(1234567)
	blind := scalar.NewFromUint64(7654321)
	r := fare()
	commitment := point(blind, inR)
	r.From = keyOf(point(secret, inKey))
	digest := sha512.Sum512(slices.Concat(commitment[:], r.From[1:], signedPart(&r)))
	s := must(scalar.NewFromBytesModOrderWide(digest[:]))
	r.Signature = protocol.Signature(slices.Concat(commitment[:], must(s.Add(s.Mul(s, secret), blind).MarshalBinary())))
	return r
}

// P6: no signature can split the nodes, whatever it is checked together with.
func TestEdgeCasesGetOneVerdictAloneAndInAnyGroup(t *testing.T) {
	cases := edgeCases()
	for _, c := range cases {
		single := voi.VerifyWithOptions(c.request.From[1:], signedPart(&c.request), c.request.Signature[:], &voi.Options{Verify: voi.VerifyOptionsZIP_215})
		if single != c.valid || c.request.Verify(testChain) != c.valid {
			t.Errorf("%s: the library says %v and Verify %v", c.name, single, c.request.Verify(testChain))
		}
	}
	forged := fare()
	forged.Amount++
	cases = append(cases, edgeCase{"forged", forged, false})
	var verifier protocol.Verifier // one for all groups: nothing may carry over
	rapid.Check(t, func(t *rapid.T) {
		group := rapid.SliceOfN(rapid.SampledFrom(cases), 0, 40).Draw(t, "group")
		if rapid.Bool().Draw(t, "only valid ones, so that the group passes as a whole") {
			group = slices.DeleteFunc(group, func(c edgeCase) bool { return !c.valid })
		}
		for i := range group {
			verifier.AddRequest(testChain, &group[i].request)
		}
		if got := verifier.Verify(); !slices.EqualFunc(got, group, func(valid bool, c edgeCase) bool { return valid == c.valid }) {
			t.Fatalf("the verdicts are %v", got)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	for _, size := range []int{1, protocol.VerifyGroupSize} {
		b.Run(fmt.Sprint("groups of ", size), func(b *testing.B) {
			r := fare()
			var verifier protocol.Verifier
			for i := 1; b.Loop(); i++ {
				verifier.AddRequest(testChain, &r)
				if i%size == 0 {
					verifier.Verify()
				}
			}
		})
	}
}
