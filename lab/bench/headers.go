package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/bench/audit"
	"github.com/kestrel-transit/kestrel/protocol"
)

// trailTime is how long a base node may lack a block that another has, before the
// audit leaves it for that other. A client by itself would wait out seconds of silence.
const trailTime = 200 * time.Millisecond

// headerLog records the headers of every base node. The audit needs whole blocks, so it
// follows one node, and never sees what a reorg takes while that node is frozen. Yet the
// sequencer may have acted on those blocks, and only their times can show that it did so rightly.
type headerLog struct {
	mu      sync.Mutex
	headers []audit.Block // each once, in the order in which they came
	places  map[protocol.Hash]int
	newest  []protocol.Header // by node
}

func newHeaderLog(nodes int) *headerLog {
	return &headerLog{places: map[protocol.Hash]int{}, newest: make([]protocol.Header, nodes)}
}

func (w *headerLog) note(header *protocol.Header) {
	hash := header.Hash()
	now := time.Now().UnixMicro()
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, known := w.places[hash]; !known {
		w.places[hash] = len(w.headers)
		w.headers = append(w.headers, audit.Block{Header: *header, SeenUs: now})
	}
}

// watchNode records one base node's headers until ctx ends.
func (r *run) watchNode(ctx context.Context, node int) {
	base := client.NewBase(r.File.BaseAPIs()[node:node+1], r.File.Trust(deploy.Base))
	defer base.Close()
	err := base.Subscribe(ctx, client.Subscription{HeadersOnly: true}, func(event client.Event) error {
		if event.Block != nil {
			r.headerLog.note(&event.Block.Header)
			r.headerLog.mu.Lock()
			defer r.headerLog.mu.Unlock()
			r.headerLog.newest[node] = event.Block.Header
		}
		return nil
	})
	if ctx.Err() == nil {
		r.Auditor.Violate(audit.Faults, "%s:%d does not go on from the blocks that it gave before: %v", deploy.Base, node, err)
	}
}

// Reorg has the base chain carry out an order, and records the blocks that it removed.
// One may have stood so briefly that no node's stream had it.
func (s *Stage) Reorg(ctx context.Context, order client.Reorg) (client.ReorgResult, error) {
	result, err := s.Base.Reorg(ctx, order)
	if err != nil {
		return client.ReorgResult{}, err // as it is: callers say which reorg it was
	}
	for i := range result.Removed {
		s.headerLog.note(&result.Removed[i])
	}
	return result, nil
}

// leader returns the node that has got furthest, with its newest header.
func (w *headerLog) leader() (node int, newest protocol.Header) {
	w.mu.Lock()
	defer w.mu.Unlock()
	newest = slices.MaxFunc(w.newest, compareProgress)
	return slices.Index(w.newest, newest), newest
}

func (w *headerLog) reached(node int, header protocol.Header) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return compareProgress(w.newest[node], header) >= 0
}

func compareProgress(a, b protocol.Header) int {
	return cmp.Or(cmp.Compare(a.Fork, b.Fork), cmp.Compare(a.Height, b.Height))
}

// awaitTrailing returns once a node has fallen behind another, or ctx has ended.
func (w *headerLog) awaitTrailing(ctx context.Context, node int) {
	for {
		if _, newest := w.leader(); !await.Sleep(ctx, trailTime) || !w.reached(node, newest) {
			return
		}
	}
}

// merge returns the audit's blocks and the others, each with the first time that it was
// seen. It leaves out those that merely go on from where the audit ended.
func (w *headerLog) merge(audited []audit.Block) []audit.Block {
	w.mu.Lock()
	defer w.mu.Unlock()
	blocks := slices.Clone(audited)
	merged := make([]bool, len(w.headers))
	beyond := map[protocol.Hash]bool{} // the audit's tip and its descendants
	for i := range blocks {
		hash := blocks[i].Hash()
		if place, known := w.places[hash]; known {
			blocks[i].SeenUs = min(blocks[i].SeenUs, w.headers[place].SeenUs)
			merged[place] = true
		}
		if i == len(blocks)-1 {
			beyond[hash] = true
		}
	}
	for place, block := range w.headers {
		if beyond[block.Parent] {
			beyond[block.Hash()] = true
		} else if !merged[place] {
			blocks = append(blocks, block)
		}
	}
	slices.SortStableFunc(blocks, func(a, b audit.Block) int { return cmp.Compare(a.SeenUs, b.SeenUs) })
	return blocks
}
