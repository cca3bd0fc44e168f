package follower

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"runtime"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/follower/overview"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	"github.com/kestrel-transit/kestrel/protocol"
)

// traffic makes up the transactions of a long chain. Nothing in it is signed.
type traffic struct {
	riders int
	blocks protocol.Height
	early  protocol.Height // by when every pipeline and window is full

	// In each block:
	deposits, forced, exits int
	burns                   int    // in a batch, and as many claims once they are final
	overlap                 bool   // the riders who burn also exit, so that some burns fail and leave nonce gaps
	operator                bool   // a batch processes all that is eligible
	backlog                 uint32 // if there is no operator and this is not 0, the shares narrow as the bridge's do
}

func (tr traffic) contents(genesis *account.Genesis) iter.Seq[[]*protocol.Tx] {
	return func(yield func([]*protocol.Tx) bool) {
		maker := &blockMaker{traffic: tr, genesis: genesis}
		for height := protocol.Height(1); height <= tr.blocks; height++ {
			if !yield(maker.block(height)) {
				return
			}
		}
	}
}

type blockMaker struct {
	traffic
	genesis *account.Genesis
	parent  protocol.BatchRef
	spends  int // so far; riders take turns, so this gives the next rider and her nonce
	queued  int
	waiting int // deposits and forced requests, if there is no operator
	claims  protocol.BurnIndex
}

func (m *blockMaker) block(height protocol.Height) (txs []*protocol.Tx) {
	if m.operator {
		txs = append(txs, m.batch(height))
	}
	queue := func(r protocol.Request) {
		txs = append(txs, must(protocol.DecodeTx(m.genesis.Chain, r.Encode(m.genesis.Chain))))
	}
	m.narrow(height)
	for range m.deposits {
		key := m.nextKey()
		queue(protocol.Request{Kind: protocol.KindDeposit, From: key, To: key, Amount: 100, Nonce: protocol.Nonce(m.queued)})
	}
	for range m.forced { // each fails, and so leaves the nonces to the batches
		key := m.nextKey()
		queue(protocol.Request{Kind: protocol.KindPay, From: key, To: key, Amount: protocol.MaxAmount, Nonce: protocol.Nonce(m.queued), Expiry: scenario.Never})
	}
	for range m.exits {
		m.queued++
		key := m.genesis.Keys[m.firstExiter()+m.queued%(m.riders-m.firstExiter())]
		queue(protocol.Request{Kind: protocol.KindExit, From: key, To: key, Expiry: height - 1 + protocol.ExitLifetime})
	}
	if height <= protocol.FinalityDepth {
		return txs
	}
	for range m.burns {
		id := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(m.claims)))
		txs = append(txs, &protocol.Tx{Kind: protocol.KindClaim, Claim: &protocol.PostedClaim{Burn: protocol.Burn{Request: id}, Index: m.claims}})
		m.claims++
	}
	return txs
}

// narrow applies the bridge's limits to a queue that nobody processes.
func (m *blockMaker) narrow(height protocol.Height) {
	if m.backlog == 0 {
		return
	}
	params := m.genesis.Params
	params.Space.Backlog = m.backlog
	if m.waiting >= int(m.backlog) {
		m.deposits = int(params.NarrowShare())
		m.forced = m.deposits
	}
	m.waiting += m.deposits + m.forced
	if m.exits*int(height) > m.riders { // each account has one pending
		m.exits = 0
	}
}

// burners is how many riders burn at gates. Unless they overlap, the others exit.
func (m *blockMaker) burners() int {
	if m.overlap {
		return m.riders
	}
	return m.riders / 2
}

func (m *blockMaker) firstExiter() int { return m.burners() % m.riders }

func (m *blockMaker) nextKey() protocol.Key {
	m.queued++
	return m.genesis.Keys[m.queued%m.riders]
}

func (m *blockMaker) batch(height protocol.Height) *protocol.Tx {
	builder := protocol.NewBatchBuilder(0)
	builder.Add(new(protocol.Advance(m.genesis.Params.Eligible(height))))
	for range m.burns {
		rider := m.spends % m.burners()
		builder.Add(&protocol.Op{
			Kind:      protocol.KindBurn,
			From:      protocol.AccountIndex(rider),
			Recipient: m.genesis.Keys[rider],
			Amount:    1,
			Nonce:     protocol.Nonce(m.spends / m.burners()),
			Expiry:    scenario.Never,
		})
		m.spends++
	}
	batch := builder.Seal(m.genesis.Chain, scenario.Operator, m.parent, protocol.QueueMark{})
	m.parent = batch.BatchRef()
	return batch
}

func liveHeap() int64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // pools are emptied in two steps
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}

// gapBytes is what docs/bounds.md allows for the nonce gaps of a follower's two states.
func (c *Core) gapBytes() (bytes int64) {
	for _, state := range []*rollup.State{c.final.State, c.posted} {
		for i := range protocol.AccountIndex(state.Accounts()) {
			if gaps := len(state.Nonces(i).Gaps); gaps > 0 {
				bytes += int64(gaps)*16 + 64
			}
		}
	}
	return bytes
}

// heaps returns what a follower on a real disk holds after the early block and after
// the last, beside the genesis and the nonce gaps, which have a bound of their own. It saves first, which empties the index's buffer.
func (tr traffic) heaps(t testing.TB) (early, late int64) {
	genesis := scenario.Genesis(scenario.Crowd(tr.riders), func(g *protocol.Genesis) { g.Params.Deadline = protocol.DefaultDeadline })
	run := parallel.Serial // the runtime keeps ended goroutines on the heap, up to 64 for each core
	blocks := withRoots(genesis, tr.contents(genesis), run)
	baseline := liveHeap()
	store := must(openStore(t.TempDir(), genesis, false, run, quiet))
	defer store.close()
	tracker := overview.New(genesis.Params)
	for block := range blocks {
		store.core.takeAsChecked(block)
		check(store.core.extendAndTrack(block, tracker))
		height := block.Height // so that the block itself is not counted
		if height == tr.early {
			check(store.saveNow())
			early = liveHeap() - baseline - store.core.gapBytes()
		}
		if height == tr.blocks {
			check(store.saveNow())
			late = liveHeap() - baseline - store.core.gapBytes()
		}
	}
	if burned := store.core.settled.Burns; tr.burns > 0 && int(burned) < tr.burns*int(tr.blocks-protocol.FinalityDepth)/2 {
		t.Fatalf("only %d burns were made", burned)
	}
	runtime.KeepAlive(tracker)
	runtime.KeepAlive(blocks) // their roots are part of the baseline
	return early, late
}

// P10. These tests measure the whole process, so they are not parallel.
func TestMemoryDoesNotGrowWithTheChain(t *testing.T) {
	for name, tr := range map[string]traffic{
		"top-ups and withdrawals": {riders: 10_000, early: 150, blocks: 400, deposits: 300, burns: 300, operator: true},
		"every lane":              {riders: 10_000, early: 150, blocks: 400, deposits: 100, forced: 120, exits: 60, burns: 200, operator: true},
		"exits among burns":       {riders: 10_000, early: 150, blocks: 400, deposits: 100, forced: 120, exits: 60, burns: 200, operator: true, overlap: true},
		"empty blocks":            {riders: 40_000, early: 1000, blocks: 25_000},
	} {
		t.Run(name, func(t *testing.T) {
			early, late := tr.heaps(t)
			t.Logf("%d KiB after block %d, and %d KiB after block %d", early>>10, tr.early, late>>10, tr.blocks)
			if late > early+early/10 {
				t.Error("the heap grew by more than a tenth")
			}
			// A tenth of so many accounts would hide a small table with a row for each block.
			const maxBytesPerEmptyBlock = 6
			if !tr.operator && late-early > maxBytesPerEmptyBlock*int64(tr.blocks-tr.early) {
				t.Errorf("the heap grew by more than %d bytes a block", maxBytesPerEmptyBlock)
			}
		})
	}
}

// An entry is in both states, and for 64 blocks in a recent block as well.
func TestAWaitingEntryIsHeldOnce(t *testing.T) {
	tr := traffic{riders: 10, early: 1, blocks: 101, forced: 1000}
	early, late := tr.heaps(t)
	each := (late - early) / 100_000
	t.Logf("a waiting entry of 176 bytes takes %d", each)
	if each > 230 {
		t.Error("it is held more than once")
	}
}

// BenchmarkAging is the same at a larger scale. Run it with -benchtime 1x; it takes 5 GB of disk.
func BenchmarkAging(b *testing.B) {
	space := protocol.DefaultSpace
	const scale = 32
	for _, c := range []struct {
		name string
		traffic
	}{
		{"two million blocks", traffic{riders: 100_000, early: 150, blocks: 2_000_000}},
		{"five million top-ups and withdrawals", traffic{riders: 100_000, early: 150, blocks: 2500, deposits: 2000, burns: 2000, operator: true}},
		{"a 32nd of every lane", traffic{
			riders:   loadRiders / scale,
			early:    150,
			blocks:   600,
			deposits: int(space.Deposits / scale),
			forced:   int(space.Forced / scale),
			exits:    int(space.Exits / scale),
			burns:    int(space.Claims / scale),
			operator: true,
		}},
		{"the same with no operator", traffic{
			riders:   loadRiders / scale,
			early:    150,
			blocks:   600,
			deposits: int(space.Deposits / scale),
			forced:   int(space.Forced / scale),
			exits:    int(space.Exits / scale),
			backlog:  space.Backlog / scale,
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			early, late := c.heaps(b)
			b.ReportMetric(float64(early)/(1<<20), "early-MiB")
			b.ReportMetric(float64(late)/(1<<20), "late-MiB")
		})
	}
}
