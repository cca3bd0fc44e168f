package node

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/kit/huge"
	"github.com/kestrel-transit/kestrel/internal/kit/offheap"
)

// heapShare is the part of a memory limit that the Go runtime is told to keep within. The
// rest is for what it does not see: sockets' buffers, pages not yet written and, in a build with cgo, Pebble's cache.
const heapShare = 0.85

// FindMemory returns the least limit that any source knows, such as a container and the machine, or else 0.
func FindMemory(sources ...func() (uint64, error)) (least uint64) {
	for _, source := range sources {
		if limit, err := source(); err == nil && limit > 0 {
			least = min(cmp.Or(least, limit), limit)
		}
	}
	return least
}

const (
	// fullMemory is what a node with accounts needs against any input, if its callers have all that the limits allow.
	fullMemory = 64 << 30
	// leastCallerShare keeps room for thousands of callers.
	leastCallerShare = 0.25
)

// CallerShare returns the part of the full limits on callers that a node with accounts has room for (journal/decisions/661).
func CallerShare(memory uint64) float64 {
	return min(max(float64(cmp.Or(memory, fullMemory))/fullMemory, leastCallerShare), 1)
}

// ForCallers returns what a limit on callers comes to on this node.
func (e *Env) ForCallers(full int) int { return int(math.Ceil(float64(full) * e.CallerShare)) }

// ApplyMemoryLimit has the collector work harder as the process nears the memory that
// it has, instead of growing until it is killed. GOMEMLIMIT overrides it.
func ApplyMemoryLimit(log *slog.Logger, limit uint64) {
	if os.Getenv("GOMEMLIMIT") != "" || limit == 0 {
		return
	}
	soft := int64(heapShare * float64(limit))
	debug.SetMemoryLimit(soft)
	log.Info("keeping within the memory limit", "limit_mib", limit>>20, "heap_mib", soft>>20)
}

const (
	// A heap may grow by mostGarbage between collections, or by leastGCPercent if that is more.
	mostGarbage    = 2 << 30
	leastGCPercent = 15
)

// PaceCollector follows a node's memory as accounts are opened, until the context ends. A large heap is mostly accounts,
// which are quick to mark, and there is no room for it to double. It only tightens. GOGC and GOMEMLIMIT each override their part.
func PaceCollector(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	var outside int64
	for await.Sleep(ctx, time.Second) {
		metrics.Read(samples)
		percent := gcPercentFor(samples[0].Value.Uint64())
		if now := int(samples[1].Value.Uint64()); percent < now && os.Getenv("GOGC") == "" {
			debug.SetGCPercent(percent)
		}
		if held := offheap.Held(); held > outside && os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(max(0, debug.SetMemoryLimit(-1)-(held-outside)))
			outside = held
		}
	}
}

func gcPercentFor(live uint64) int {
	return int(min(100, max(leastGCPercent, 100*mostGarbage/max(live, 1))))
}

// heapPerGenesisByte is about what a node holds for good of keys, states and their tree, with the collector's room.
const heapPerGenesisByte = 4

// ReserveForAccounts has all that lie in huge pages. It is called once, before the genesis is loaded.
func ReserveForAccounts(genesisPath string) {
	if file, err := os.Stat(genesisPath); err == nil { // loading it reports any failure
		go huge.Reserve(heapPerGenesisByte * file.Size()).Back()
	}
}
