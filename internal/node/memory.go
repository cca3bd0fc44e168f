package node

import (
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/kestrel-transit/kestrel/internal/kit/huge"
)

// heapShare is the part of a memory limit that the Go runtime is told to keep within. The
// rest is for what it does not see: sockets' buffers, pages not yet written and, in a build with cgo, Pebble's cache.
const heapShare = 0.85

// ApplyMemoryLimit has the collector work harder as the process nears the limit of its
// container or service, instead of growing until it is killed. GOMEMLIMIT overrides it.
func ApplyMemoryLimit(log *slog.Logger, hardLimit func() (uint64, error)) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	limit, err := hardLimit()
	if err != nil || limit == 0 {
		log.Debug("found no memory limit", "reason", err)
		return
	}
	soft := int64(heapShare * float64(limit))
	debug.SetMemoryLimit(soft)
	log.Info("keeping within the memory limit", "limit_mib", limit>>20, "heap_mib", soft>>20)
}

// heapPerGenesisByte is about what a node holds for good of keys, states and their tree, with the collector's room.
const heapPerGenesisByte = 4

// ReserveForAccounts has all that lie in huge pages. It is called once, before the genesis is loaded.
func ReserveForAccounts(genesisPath string) {
	if file, err := os.Stat(genesisPath); err == nil { // loading it reports any failure
		go huge.Reserve(heapPerGenesisByte * file.Size()).Back()
	}
}
