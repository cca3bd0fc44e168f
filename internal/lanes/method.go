package lanes

import "sync/atomic"

// method is one way to reach the verdicts.
type method struct {
	name    string
	kernels *kernels // nil leaves the curve and the hashing to the libraries
	avx512  bool     // whether hashing may use it; SHA-256 is in lanes only then
	// Lanes have a fixed cost. The library's curve is used for fewer signatures than eachFrom, and
	// from there to sumFrom it is cheaper to verify each than to try them together (journal/decisions/181).
	eachFrom, sumFrom int
	// leastPart is the fewest that are worth trying together in the search for a forgery.
	leastPart int
}

func (m *method) inLanes(count int) bool { return m.kernels != nil && count >= m.eachFrom }

var (
	// library uses none of this package's cryptography.
	library = &method{name: "library"}
	// portable is this package's equation on the library's curve.
	portable = &method{name: "portable", leastPart: 8}
	// methods are all that this processor can run, the fastest first.
	methods = append(vectorMethods(), portable, library)

	libraryForced atomic.Bool
)

func chosen() *method {
	if libraryForced.Load() {
		return library
	}
	return methods[0]
}

// ForceLibrary makes this process leave all verifying and hashing to the libraries from now on.
func ForceLibrary() { libraryForced.Store(true) }

// Method names what this process uses: "ifma", "avx2", "portable" or "library".
func Method() string { return chosen().name }
