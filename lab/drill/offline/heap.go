package offline

import (
	"runtime/debug"

	"github.com/kestrel-transit/kestrel/internal/kit/huge"
)

// A real gate collects its own garbage, in a millisecond. A district's collection takes a hundred, and with little room
// left the runtime makes the taps do that work. So a district has room for half a minute's garbage (journal/decisions/305).
const (
	garbagePerGate = 1536 << 10
	keptPerGate    = 2 << 20 // by the end of a full run, most of it the gate's disk
	gcPercent      = 25
)

// makeRoom returns a ballast, which must be kept. It is never touched, so it takes no memory.
func (p *Plan) makeRoom() (ballast []byte) {
	gates := p.share(p.Gates)
	room := gates * garbagePerGate
	room += room * p.Number / p.Districts // or all would collect at the same moment
	ballast = make([]byte, room*100/gcPercent)
	debug.SetGCPercent(gcPercent)
	huge.Reserve(int64(room + gates*keptPerGate)).Back()
	return ballast
}
