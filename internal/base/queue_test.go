package base

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// meteredArchive counts what is read.
type meteredArchive struct {
	Archive
	headers, bytes int
}

func (a *meteredArchive) Header(height protocol.Height) (protocol.Header, error) {
	a.headers++
	return a.Archive.Header(height)
}

func (a *meteredArchive) Block(height protocol.Height) ([]byte, error) {
	encoded, err := a.Archive.Block(height)
	a.bytes += len(encoded)
	return encoded, err
}

func (a *meteredArchive) Entries(height protocol.Height, offset, limit int) ([]byte, error) {
	encoded, err := a.Archive.Entries(height, offset, limit)
	a.bytes += len(encoded)
	return encoded, err
}

func TestReadingTheQueueCostsWhatItReturns(t *testing.T) {
	const tip = 1000
	heights := []protocol.Height{1, 2, 3, 130, 512, 513, 700, tip - 20, tip}
	n := startStill(t, 1, 0) // for its signing
	m := loneMachineOf(t, n.genesis)
	m.start(m.settler.run, m.history.run)
	var parent protocol.BatchRef
	entries := map[protocol.Height][]byte{}
	for _, height := range heights {
		m.mineTo(height - 1)
		deposit := must(protocol.DecodeTx(m.genesis.Chain, n.request(protocol.KindDeposit, alice, bob, 1)))(t)
		batch := batchOf(m.genesis.Chain, parent, protocol.Advance(0), 8<<10)
		parent = batch.BatchRef()
		m.apply(submitCommand{{txs: []*protocol.Tx{batch, deposit}, checked: height}})
		entries[height] = (&protocol.Entry{Height: height, Request: *deposit.Request}).Append(nil)
		m.mineTo(height)
	}
	<-must(m.history.mark(m.running))(t)
	m.halt(nil)
	m.workers.Wait()
	disk := &meteredArchive{Archive: m.history.archive}
	m.history.archive = disk
	s := &service{machine: m.machine}

	whole := must(s.readQueue(m.view.Load(), queueRange{to: tip, enough: queuePageEntries, room: queuePageEntries}))(t)
	if disk.bytes > len(whole.entries) || disk.headers > 20*len(heights) {
		t.Errorf("returning %d bytes took reading %d, and %d headers", len(whole.entries), disk.bytes, disk.headers)
	}
	edges := []protocol.Height{0, 1, 2, 4, 129, 130, 131, 511, 513, 699, 959, 960, 961, tip - 1, tip}
	for _, from := range edges {
		for _, to := range edges[slices.Index(edges, from):] {
			var want []byte
			for height := from; height <= to; height++ {
				want = append(want, entries[height]...)
			}
			got := must(s.readQueue(m.view.Load(), queueRange{from: from, to: to, enough: queuePageEntries, room: queuePageEntries}))(t)
			if !bytes.Equal(got.entries, want) || got.through != to {
				t.Errorf("blocks %d to %d gave %d bytes through block %d, want %d", from, to, len(got.entries), got.through, len(want))
			}
		}
	}
}

func TestAMemoComputesOnceForAllReadersAndAgainAfterAReorg(t *testing.T) {
	var memo blockMemo[protocol.Hash]
	computed := 0
	compute := func(block *protocol.Block) protocol.Hash {
		computed++
		return block.Hash()
	}
	old := &protocol.Block{Header: protocol.Header{Height: 3}}
	replacement := &protocol.Block{Header: protocol.Header{Height: 3, Fork: 1}}
	for _, block := range []*protocol.Block{old, old, replacement, replacement} {
		if memo.get(block, blocksInMemory, compute) != block.Hash() {
			t.Errorf("a reader of fork %d got another block's value", block.Fork)
		}
	}
	if computed != 2 {
		t.Errorf("two blocks took %d computations", computed)
	}
}
