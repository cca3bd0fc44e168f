package huge

import (
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

// isAdvised reads the kernel's flags for the mapping that holds a byte.
func isAdvised(t *testing.T, b *byte) bool {
	t.Helper()
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	address := uintptr(unsafe.Pointer(b))
	inside := false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			inside = from <= address && address < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			return slices.Contains(strings.Fields(line), "hg")
		}
	}
	t.Fatal("no mapping holds it")
	return false
}

func TestWhatIsAllocatedNextLiesInAdvisedMemory(t *testing.T) {
	if !onRequest() {
		t.Skip("this kernel takes no such advice")
	}
	debug.FreeOSMemory()
	Reserve(pieceSize)
	next := make([]byte, pieceSize/2)
	if !isAdvised(t, &next[len(next)/2]) {
		t.Error("it does not")
	}
}
