package offline

import (
	"runtime/debug"

	"github.com/kestrel-transit/kestrel/internal/kit/huge"
)

// A real gate collects its own garbage, in a millisecond. A district's collection takes a hundred, and with little room
// left the runtime makes the taps do that work. So a district has room for half a minute's garbage (journal/decisions/305).
const (
	garbagePerGate = 2 << 20
	keptPerGate    = 2 << 20 // by the end of a full run, most of it the gate's disk
	gcPercent      = 25
)

// makeRoom returns a ballast, which must be kept. It is never touched, so it takes no memory.
func makeRoom(gates int) (ballast []byte) {
	ballast = make([]byte, gates*garbagePerGate*100/gcPercent)
	debug.SetGCPercent(gcPercent)
	huge.Reserve(int64(gates) * (garbagePerGate + keptPerGate)).Back()
	return ballast
}
