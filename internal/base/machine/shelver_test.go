package machine

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/kestrel-transit/kestrel/internal/base/archive"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/protocol"
)

// shelving is a machine that shelves when the test says so.
type shelving struct {
	*loneMachine
	t     *testing.T
	dir   string
	nonce protocol.Nonce
}

func startShelving(t *testing.T) *shelving {
	dir := t.TempDir()
	log := slog.New(slog.DiscardHandler)
	files := must(store.OpenFiles(dir, 1<<20, log))(t)
	t.Cleanup(func() { files.Close(log) })
	m := idleMachine(t, testGenesis(t, time.Second), parallel.Serial, files)
	m.start(m.settler.run, m.store.History.Run, m.store.Indexer.Run)
	return &shelving{loneMachine: m, t: t, dir: dir}
}

// mineCrowded makes a block of a batch, transfers and deposits, which spans more than one piece.
func (m *shelving) mineCrowded() {
	tip := m.View().Tip
	txs := []*protocol.Tx{batchOf(m.genesis.Chain, tip.Inbox.Batch, protocol.Op{Kind: protocol.KindPay, To: 1, Amount: 1}, 400)}
	for i := range crowdedBlock * 3 / 2 {
		r := protocol.Request{Kind: protocol.KindTransfer, From: alice.Key(), To: bob.Key(), Amount: 1, Nonce: m.nonce, Expiry: 1 << 40}
		if i%50 == 0 {
			r.Kind = protocol.KindDeposit
		}
		m.nonce++
		txs = append(txs, must(protocol.DecodeTx(m.genesis.Chain, r.Encode(m.genesis.Chain)))(m.t))
	}
	m.apply(SubmitCommand{{Txs: txs, Checked: m.View().Fixed.Height}})
	m.mineTo(tip.Height + 1)
	if mined := must(m.View().Block(tip.Height + 1))(m.t); len(mined.Txs) != len(txs) {
		m.t.Fatalf("block %d has %d of %d transactions", mined.Height, len(mined.Txs), len(txs))
	}
}

func (m *shelving) shelveAll() {
	for must(m.shelveNext())(m.t) {
	}
}

func (m *shelving) mineMore(blocks protocol.Height) { m.mineTo(m.View().Tip.Height + blocks) }

// expectSameBlocks compares every way of reading those from a height on.
func expectSameBlocks(t *testing.T, got, want *View, from protocol.Height) {
	t.Helper()
	if got.Tip != want.Tip || got.leavers != want.leavers || !reflect.DeepEqual(got.Reorgs, want.Reorgs) {
		t.Fatalf("the view is\n%+v\nand not\n%+v", got, want)
	}
	for height := from; height <= want.Tip.Height; height++ {
		block := must(want.Block(height))(t)
		encoded := block.Encode()
		if must(got.Header(height))(t) != block.Header || !bytes.Equal(must(got.Block(height))(t).Encode(), encoded) {
			t.Fatalf("block %d differs", height)
		}
		for _, offset := range []int{7, len(encoded) - 9} {
			piece, size, err := got.ReadPiece(height, offset, 1000)
			if size != len(encoded) || !bytes.Equal(piece, encoded[offset:min(offset+1000, size)]) {
				t.Fatalf("block %d differs from byte %d on: %v", height, offset, err)
			}
		}
		if entries := archive.EncodeEntries(block); len(entries) >= 3*protocol.EntrySize {
			if !bytes.Equal(must(got.AppendEntries(nil, height, 1, 2))(t), entries[protocol.EntrySize:3*protocol.EntrySize]) {
				t.Fatalf("the entries of block %d differ", height)
			}
		}
	}
}

func TestShelvingChangesNoBlockAndNoAnswer(t *testing.T) {
	t.Parallel()
	m := startShelving(t)
	twin := startShelving(t)
	both := func(do func(*shelving)) {
		t.Helper()
		before := m.View()
		twinBefore := twin.View()
		do(m)
		do(twin)
		expectSameBlocks(t, m.View(), twin.View(), before.Fixed.Height+1)
		expectSameBlocks(t, before, twinBefore, max(before.Tip.Height.Minus(1), 1))
		m.shelveAll()
	}
	both((*shelving).mineCrowded)
	for _, orphans := range []chain.Orphans{chain.Drop, chain.Remine, chain.Shuffle} {
		both((*shelving).mineCrowded)
		both(func(m *shelving) { m.mineMore(1) })
		if v := m.View(); v.InMemory(1) != nil || v.InMemory(v.Tip.Height-1) != nil {
			t.Fatalf("at block %d there are only %d stubs", v.Tip.Height, len(v.Shelf))
		}
		order := ReorgCommand{Id: protocol.Hash{byte(orphans)}, Order: chain.Reorg{Depth: 2, Orphans: orphans}}
		both(func(m *shelving) { m.apply(order) })
	}

	both(func(m *shelving) { m.mineTo(protocol.MaxReorgDepth) })
	m.unshelveNext() // so the first is read ahead, and the next by the reorg that fixes it
	both(func(m *shelving) { m.mineMore(1) })
	both(func(m *shelving) {
		m.apply(ReorgCommand{Id: protocol.Hash{9}, Order: chain.Reorg{Depth: 1, Growth: 8}})
	})
	both(func(m *shelving) { m.mineTo(protocol.FinalityDepth + 8) })
	if len(m.View().Shelf) > 0 {
		t.Error("a block that is fixed is still on the shelf")
	}
}

func TestASnapshotHasTheWholeOfAShelvedBlock(t *testing.T) {
	t.Parallel()
	for name, canPin := range map[string]bool{"named": true, "enclosed": false} {
		t.Run(name, func(t *testing.T) {
			m := startShelving(t)
			if !canPin {
				must(os.Create(filepath.Join(m.dir, store.PinsDir)))(t).Close()
			}
			m.mineCrowded()
			m.shelveAll()
			m.mineMore(1)
			want := m.View()
			write := m.Snapshot()
			// By the time that it is written, the block's rival is fixed.
			m.apply(ReorgCommand{Order: chain.Reorg{Depth: 2, Orphans: chain.Drop}})
			m.mineMore(protocol.MaxReorgDepth)
			<-must(m.store.History.Mark(t.Context()))(t)
			var saved, sent bytes.Buffer
			peer := startShelving(t)
			if err := errors.Join(write(&saved), m.Export(bytes.NewReader(saved.Bytes()), &sent), peer.Restore(&sent)); err != nil {
				t.Fatal(err)
			}
			expectSameBlocks(t, peer.View(), want, 1)
		})
	}
}

// P10.
func TestAShelvedBlocksRequestsLeaveMemory(t *testing.T) {
	m := startShelving(t)
	m.mineCrowded()
	request := weak.Make(m.View().Recent[0].Txs[500])
	m.shelveAll()
	m.mineMore(1)
	runtime.GC()
	if request.Value() != nil {
		t.Error("something still holds them")
	}
}

func TestANodeThatHasLostAShelvedBlockServesNoneOfItAndHalts(t *testing.T) {
	t.Parallel()
	m := startShelving(t)
	m.mineCrowded()
	m.shelveAll()
	m.mineTo(protocol.MaxReorgDepth)
	if err := os.Truncate(filepath.Join(m.dir, store.ArchiveDir, archive.BodiesName(1)), 100); err != nil {
		t.Fatal(err)
	}
	_, err := m.View().Block(1)
	expectCode(t, "a read", err, protocol.Unavailable)
	m.unshelveNext()
	m.mineMore(1)
	if !errors.Is(m.Err(), raft.ErrCorrupt) || m.View().Fixed.Height != 0 {
		t.Errorf("block %d is fixed, and the node's state is %v", m.View().Fixed.Height, m.Err())
	}
}
