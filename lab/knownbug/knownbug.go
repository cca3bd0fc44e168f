// Package knownbug marks the tests of bugs that are still open as expected to fail.
//
// An ordinary run skips them. `make known-bugs` runs them, and says which still fail.
// The README's known issues describe each bug.
package knownbug

import (
	"os"
	"testing"
)

// Variable is the environment variable that makes marked tests run, if it is set to 1.
const Variable = "KESTREL_KNOWN_BUGS"

// Open marks a test as one that shows the open bug with this ID. It must be the test's first
// statement, and whoever fixes the bug deletes it.
func Open(t *testing.T, id string) {
	t.Helper()
	// The variable shows which open bugs are still there. It is off because their tests fail. Set it while fixing
	// one. Nothing was measured, and each bug has its entry in journal/bugs.
	if os.Getenv(Variable) != "1" {
		t.Skipf("expected to fail while %s is open; set %s=1 to run it", id, Variable)
	}
}
