package lanes

import (
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Group is signatures that wait for their verdicts. The zero value is empty.
// It is for one goroutine at a time, and must not be copied unless it is empty.
type Group struct{ work *work }

// work is all the memory that a group needs. An empty group has none.
type work struct {
	signatures []signature
	text       []byte // R, A and the message of each signature, with the padding of SHA-512

	random       []byte
	terms        []term
	curve        curve
	librarySum   librarySum
	libraryGroup ed25519.BatchVerifier
}

var idleWork = sync.Pool{New: func() any { return new(work) }}

type signature struct {
	key   [32]byte
	bytes [64]byte
	// Its part of the text runs from start to end, and the padding from there to padded.
	start, end, padded int
	digest             [sha512.Size]byte
}

func (s *signature) r() [32]byte { return [32]byte(s.bytes[:32]) }
func (s *signature) s() []byte   { return s.bytes[32:] }

// Add copies a signature into the group. The message may have any length.
func (g *Group) Add(key *[32]byte, message []byte, sig *[64]byte) {
	if g.work == nil {
		g.work = idleWork.Get().(*work)
	}
	g.work.add(key, message, sig)
}

// Verify reports which signatures are valid, in the order added, and empties the group.
func (g *Group) Verify() []bool { return g.verify(true) }

// VerifyEach is Verify with no attempt to pass them all together.
func (g *Group) VerifyEach() []bool { return g.verify(false) }

func (g *Group) verify(together bool) []bool {
	if g.work == nil {
		return nil
	}
	valid := g.work.verify(chosen(), together)
	g.work.empty()
	idleWork.Put(g.work)
	g.work = nil
	return valid
}

func (w *work) add(key *[32]byte, message []byte, sig *[64]byte) {
	start := len(w.text)
	w.text = append(append(append(w.text, sig[:32]...), key[:]...), message...)
	end := len(w.text)
	w.text = appendPadding(w.text, end-start, sha512.BlockSize)
	w.signatures = append(w.signatures, signature{key: *key, bytes: *sig, start: start, end: end, padded: len(w.text)})
}

func (w *work) empty() {
	w.signatures = w.signatures[:0]
	w.text = w.text[:0]
}

func (w *work) verify(m *method, together bool) []bool {
	count := len(w.signatures)
	switch {
	case m == library && together:
		return w.libraryVerify()
	case !m.inLanes(count) && (!together || count == 1):
		return w.libraryVerifyEach()
	}
	w.hash(m)
	if !together || m.inLanes(count) && count < m.sumFrom {
		return w.verifyEach(m)
	}
	return w.search(m)
}

// parts is how many pieces a group that fails is cut into.
const parts = 8

// search tries hashed signatures together, and then looks for the forgeries part by part. Once two parts
// have failed it verifies the rest singly, so many forgeries waste little (journal/decisions/183).
func (w *work) search(m *method) []bool {
	all := w.signatures
	if w.holds(m) {
		return slices.Repeat([]bool{true}, len(all))
	}
	if len(all) < parts*m.leastPart {
		return w.verifyEach(m)
	}
	valid := make([]bool, 0, len(all))
	failed := 0
	for part := range slices.Chunk(all, (len(all)+parts-1)/parts) {
		w.signatures = part
		verify := w.search
		if failed >= 2 {
			verify = w.verifyEach
		}
		verdicts := verify(m)
		if slices.Contains(verdicts, false) {
			failed++
		}
		valid = append(valid, verdicts...)
	}
	w.signatures = all
	return valid
}

func (w *work) holds(m *method) bool {
	if !m.inLanes(len(w.signatures)) {
		return w.holdsOnLibraryCurve()
	}
	return w.holdsInLanes(m, windowFor(len(w.signatures)))
}

func (w *work) verifyEach(m *method) []bool {
	if m.inLanes(len(w.signatures)) {
		return w.verifyEachInLanes(m)
	}
	return w.libraryVerifyEach()
}

// holdsOnLibraryCurve reports whether the equation of all the signatures holds. They must have been hashed.
func (w *work) holdsOnLibraryCurve() bool {
	terms, ok := w.equation(&bias{})
	return ok && w.librarySum.vanishes(terms)
}

// holdsInLanes does the same with a method's kernels.
func (w *work) holdsInLanes(m *method, window *window) bool {
	terms, ok := w.equation(&window.bias)
	return ok && w.curveOf(m).vanishes(terms, len(w.signatures), window)
}

// verifyEachInLanes gives each hashed signature its own verdict.
func (w *work) verifyEachInLanes(m *method) []bool {
	valid := make([]bool, 0, len(w.signatures))
	for some := range slices.Chunk(w.signatures, width) {
		set := w.curveOf(m).verifyEach(some)
		for lane := range some {
			valid = append(valid, set>>lane&1 == 1)
		}
	}
	return valid
}

func (w *work) curveOf(m *method) *curve {
	if w.curve.scratch == nil {
		w.curve.scratch = new(scratch)
	}
	w.curve.kernels = m.kernels
	return &w.curve
}

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func (w *work) message(sig *signature) []byte { return w.text[sig.start+2*32 : sig.end] }

func (w *work) libraryVerify() []bool {
	// Nearly every key is seen once, so expanding it would not pay.
	w.libraryGroup.Reset().ForceNoPublicKeyExpansion()
	for i := range w.signatures {
		sig := &w.signatures[i]
		w.libraryGroup.AddWithOptions(sig.key[:], w.message(sig), sig.bytes[:], zip215)
	}
	_, valid := w.libraryGroup.Verify(nil)
	return valid
}

func (w *work) libraryVerifyEach() []bool {
	valid := make([]bool, len(w.signatures))
	for i := range w.signatures {
		sig := &w.signatures[i]
		valid[i] = ed25519.VerifyWithOptions(sig.key[:], w.message(sig), sig.bytes[:], zip215)
	}
	return valid
}
