package machine

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Anyone can fill a block with requests and claims, and 40 such blocks would be half of a node's memory. So a
// crowded block goes to the archive as soon as it is made, and the chain keeps a stub until it is about to be
// fixed. Which blocks are stubs is no part of the replicated state (journal/decisions/301).

// crowdedBlock is how many transactions, beside its batches, make a block worth decoding twice. They take about a megabyte.
const crowdedBlock = 1024

// shelver passes blocks between the chain and the goroutines that write them and read them back.
type shelver struct {
	mutex   sync.Mutex
	written map[protocol.Header]archive.Place // of recent blocks. It is replaced, and never changed

	ahead atomic.Pointer[readAhead]
}

// readAhead is the block that is to be fixed next.
type readAhead struct {
	stub  *protocol.Block
	whole func() (*protocol.Block, error)
}

func (s *shelver) places() map[protocol.Header]archive.Place {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.written
}

// shelveBlocks writes each crowded block as it comes. Until then the block stays whole, so a slow disk holds up nothing.
func (m *Machine) shelveBlocks(ctx context.Context) error {
	for ctx.Err() == nil {
		replaced := m.view.Load().Replaced
		wrote, err := m.shelveNext()
		if err != nil {
			return err
		}
		if !wrote {
			_, _ = await.Receive(ctx, replaced) // the loop's condition sees the end of ctx
		}
	}
	return nil
}

// shelveNext writes the newest block that it can, since that has longest to stay.
func (m *Machine) shelveNext() (wrote bool, err error) {
	if m.store.Stager() == nil {
		return false, nil
	}
	before := m.shelver.places()
	written := map[protocol.Header]archive.Place{}
	var next *protocol.Block
	for _, block := range m.view.Load().Recent {
		if len(block.Txs)-len(leadingBatches(block)) < crowdedBlock {
			continue
		}
		if place, found := before[block.Header]; found {
			written[block.Header] = place
		} else {
			next = block
		}
	}
	if next == nil {
		return false, nil
	}
	written[next.Header], err = m.store.Shelve(next)
	if err != nil {
		return false, fmt.Errorf("shelving block %d: %w", next.Height, err)
	}
	m.shelver.mutex.Lock()
	defer m.shelver.mutex.Unlock()
	m.shelver.written = written
	return true, nil
}

// abridge leaves the chain only a stub of each block that has been written. The caller holds tipLock.
func (m *Machine) abridge() {
	written := m.shelver.places()
	if len(written) == 0 {
		return
	}
	recent := slices.Clone(m.chain.Recent())
	shelf := maps.Collect(maps.All(m.shelf))
	maps.DeleteFunc(shelf, func(stub *protocol.Block, _ store.Shelved) bool { return !slices.Contains(recent, stub) })
	for i, block := range recent {
		_, isStub := shelf[block]
		if place, found := written[block.Header]; found && !isStub {
			recent[i] = &protocol.Block{Header: block.Header, Txs: slices.Concat(leadingBatches(block))} // a copy, even of none
			shelf[recent[i]] = store.Shelved{Place: place, Txs: len(block.Txs)}
		}
	}
	m.shelf = shelf
	m.chain.Abridge(recent, m.whole)
}

// whole returns one of the chain's recent blocks, or what it stands for.
func (m *Machine) whole(block *protocol.Block) (*protocol.Block, error) {
	shelved, isStub := m.shelf[block]
	if !isStub {
		return block, nil
	}
	if ahead := m.shelver.ahead.Load(); ahead != nil && ahead.stub == block {
		if whole, err := ahead.whole(); err == nil {
			return whole, nil
		}
	}
	return m.unshelve(block, shelved)
}

// unshelveBlocks reads each block back in the time of the one before it is fixed, so that no command waits for that.
func (m *Machine) unshelveBlocks(ctx context.Context) error {
	for ctx.Err() == nil {
		replaced := m.view.Load().Replaced
		m.unshelveNext()
		_, _ = await.Receive(ctx, replaced) // the loop's condition sees the end of ctx
	}
	return nil
}

func (m *Machine) unshelveNext() {
	v := m.view.Load()
	if len(v.Recent) < int(m.genesis.Params.Depths.Reorg) {
		return
	}
	stub := v.Recent[0]
	shelved, isStub := v.Shelf[stub]
	if !isStub {
		m.shelver.ahead.Store(nil)
	} else if ahead := m.shelver.ahead.Load(); ahead == nil || ahead.stub != stub {
		whole := sync.OnceValues(func() (*protocol.Block, error) { return m.unshelve(stub, shelved) })
		m.shelver.ahead.Store(&readAhead{stub: stub, whole: whole})
		_, _ = whole() // if it fails, the command that needs the block tries again
	}
}

// unshelve goes to the pinned files and to peers if the archive's copy is not sound.
func (m *Machine) unshelve(stub *protocol.Block, shelved store.Shelved) (*protocol.Block, error) {
	var rest []*protocol.Tx
	encoded, err := m.store.ReadShelved(stub, shelved)
	if err == nil {
		rest, err = decodeTxs(encoded, m.genesis.Chain, m.workers)
	}
	block := &protocol.Block{Header: stub.Header, Txs: slices.Concat(stub.Txs, rest)}
	if err != nil || protocol.TxHash(block.Txs) != block.TxHash {
		return m.store.Recall(m.running, stub.Header, shelved.Place)
	}
	return block, nil
}
