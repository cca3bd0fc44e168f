package lanes

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"math/big"
	"slices"
	"sync"
	"testing"
)

var windows = []*window{&nibbleWindow, &sixBitWindow, &byteWindow, &sortedWindow}

// checkEveryWay takes cases down every path of every method, whatever their number.
func checkEveryWay(t *testing.T, w *work, cases []signed, want []bool) {
	t.Helper()
	check := func(m *method, way string, got []bool) {
		t.Helper()
		for i := range want {
			if len(got) != len(want) || got[i] != want[i] {
				t.Fatalf("%s, %s: number %d of %d should be %v: %x", m.name, way, i, len(want), want[i], cases[i])
			}
		}
	}
	for _, m := range methods {
		check(m, "as it chooses", w.load(cases).verify(m, true))
		if m == library {
			check(m, "each", w.verify(m, false))
			continue
		}
		w.hash(m)
		forged := slices.Contains(want, false)
		if got := w.together(m, windows...); slices.Contains(got, forged) {
			t.Fatalf("%s, together: %v, where each is %v: %x", m.name, got, want, cases)
		}
		if m.kernels != nil {
			check(m, "each", w.verifyEachInLanes(m))
		}
	}
}

// among puts a case among valid ones.
func among(company []signed, place int, c signed, valid bool) (cases []signed, want []bool) {
	place %= len(company) + 1
	return slices.Insert(slices.Clone(company), place, c), slices.Insert(slices.Repeat([]bool{true}, len(company)), place, valid)
}

func TestGroupsOfEverySmallSizeAndAtEachThreshold(t *testing.T) {
	for _, m := range methods {
		t.Log("this processor runs", m.name)
	}
	f := newForge(2, 0)
	var w work
	sizes := []int{63, 64, 65, sixBitWindowFrom - 1, sixBitWindowFrom, byteWindowFrom - 1, byteWindowFrom, 1000, sortedWindowFrom}
	for size := range 34 {
		sizes = append(sizes, size+1)
	}
	for _, size := range sizes {
		cases := f.valid(size)
		want := slices.Repeat([]bool{true}, size)
		checkEveryWay(t, &w, cases, want)
		f.spoil(&cases[size-1])
		want[size-1] = cases[size-1].libraryVerdict()
		checkEveryWay(t, &w, cases, want)
	}
}

func TestTheSearchFindsForgeriesInAnyParts(t *testing.T) {
	var w work
	honest := fares(515, true) // so that parts have 65, and some divide a ticket
	for _, forged := range [][]int{{0}, {64}, {65}, {514}, {64, 65}, {0, 70, 140, 514}, {450, 451, 513}} {
		cases := slices.Clone(honest)
		want := slices.Repeat([]bool{true}, len(cases))
		for _, i := range forged {
			cases[i].message = nil
			want[i] = false
		}
		checkEveryWay(t, &w, cases, want)
	}
}

func TestForgeriesThatCancelAreCaught(t *testing.T) {
	var w work
	for other := 1; other < 18; other++ { // the first two share a key
		cases := fares(18, true)
		newForge(3, 0).offset(&cases[0], &cases[other])
		want := slices.Repeat([]bool{true}, len(cases))
		want[0] = false
		want[other] = false
		checkEveryWay(t, &w, cases, want)
	}
}

// Each of these would pass if bytes that are no point were taken for the identity.
func TestEveryEdgeAsKeyAndAsR(t *testing.T) {
	f := newForge(4, 0)
	honest := &f.points(1, false)[0]
	var w work
	accepted := 0
	for _, written := range edges {
		edge := &known{written: written}
		for _, c := range []signed{sign(edge, honest, nil), sign(honest, edge, nil)} {
			valid := slices.Contains(smallOrders, *edge)
			checkEveryWay(t, &w, []signed{c}, []bool{valid})
			if valid {
				accepted++
			}
		}
	}
	if accepted != 2*14 {
		t.Errorf("%d passed, and ZIP 215 has 14 ways to write a point of small order", accepted)
	}
}

func TestCoefficientsAreFreshAndHave128Bits(t *testing.T) {
	w := new(work).load(fares(100, false))
	seen := map[[longSize]byte]bool{}
	for range 2 {
		var anySet, anyClear [longSize]byte
		terms, _ := w.equation(&byteWindow.bias)
		for _, term := range terms[:100] {
			seen[term.biased] = true
			for i, b := range term.biased {
				anySet[i] |= b
				anyClear[i] |= ^b
			}
		}
		if all := bytes.Repeat([]byte{0xff}, 16); !bytes.HasPrefix(anySet[:], all) || !bytes.HasPrefix(anyClear[:], all) {
			t.Errorf("the bits that were set are %x, and those that were clear are %x", anySet, anyClear)
		}
	}
	if len(seen) != 200 {
		t.Errorf("only %d of 200 coefficients differ", len(seen))
	}
}

func TestGroupsShareNothing(t *testing.T) {
	var running sync.WaitGroup
	for stream := range uint64(4) {
		running.Go(func() {
			f := newForge(5, stream)
			var g Group
			for round := range 20 {
				var want []bool
				for _, c := range f.valid(round * 2) {
					if f.IntN(30) == 0 {
						f.spoil(&c)
					}
					want = append(want, c.libraryVerdict())
					message := slices.Clone(c.message)
					g.Add(&c.key, message, &c.signature)
					clear(message)
					clear(c.key[:])
					clear(c.signature[:])
				}
				if got := []func() []bool{g.Verify, g.VerifyEach}[round%2](); !slices.Equal(got, want) {
					t.Errorf("round %d: got %v, want %v", round, got, want)
				}
			}
		})
	}
	running.Wait()
}

func TestForcingTheLibrary(t *testing.T) {
	defer libraryForced.Store(false)
	before := Method()
	ForceLibrary()
	var g Group
	for _, c := range fares(20, false) {
		g.Add(&c.key, c.message, &c.signature)
	}
	signatures := g.work.signatures
	if slices.Contains(g.Verify(), false) || before == "library" || Method() != "library" {
		t.Errorf("the method went from %s to %s, or refused a signature", before, Method())
	}
	if signatures[0].digest != [sha512.Size]byte{} {
		t.Error("this package hashed a signature all the same")
	}
}

func TestSHA512OfEveryLengthInAnyCompany(t *testing.T) {
	f := newForge(6, 0)
	cases := []signed{{message: f.draw(1 << 20)}}
	for _, length := range f.Perm(700) {
		cases = append(cases, signed{key: [32]byte(f.draw(32)), message: f.draw(length), signature: [64]byte(f.draw(64))})
	}
	for _, m := range methods {
		w := new(work).load(cases)
		w.hash(m)
		for i, c := range cases {
			digest := sha512.Sum512(slices.Concat(c.signature[:32], c.key[:], c.message))
			if want := new(big.Int).Mod(fromLittleEndian(digest[:]), order); w.signatures[i].digest != digest || w.signatures[i].k().big().Cmp(want) != 0 {
				t.Fatalf("%s: a message of %d bytes", m.name, len(c.message))
			}
		}
	}
}

func TestSum256OfEveryLengthAndCount(t *testing.T) {
	f := newForge(7, 0)
	for length := range 260 {
		for count := range 3*Hashes + 1 {
			messages := f.draw(count * length)
			digests := make([][sha256.Size]byte, count)
			Sum256(digests, messages)
			for i, digest := range digests {
				if digest != sha256.Sum256(messages[i*length:][:length]) {
					t.Fatalf("number %d of %d messages of %d bytes", i, count, length)
				}
			}
		}
	}
}

func TestSumPairsOfEveryCount(t *testing.T) {
	f := newForge(11, 0)
	for count := range 6*Hashes + 2 {
		digests := make([][sha256.Size]byte, count)
		for i := range digests {
			f.bytes.Read(digests[i][:])
		}
		want := slices.Clone(digests)
		for i := range count / 2 {
			want[i] = sha256.Sum256(slices.Concat([]byte{byte(count)}, digests[2*i][:], digests[2*i+1][:]))
		}
		if sums := SumPairs(byte(count), digests); !slices.Equal(sums, want[:count/2]) || !slices.Equal(digests, want) {
			t.Fatalf("%d digests", count)
		}
	}
}
