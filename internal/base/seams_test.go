package base

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/burnlog"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// noPeers leaves a node its snapshots, and no old block, burn or receipt.
var noPeers = []string{"127.0.1.9:1"}

// oldReads returns the errors of the reads that a node answers from its disk.
func (n *network) oldReads(i int) map[string]error {
	n.eventually("the node is up", func() bool { return n.describe(i) != nil })
	transport := rpc.NewTransport(n.dialer(outside))
	defer transport.CloseIdleConnections()
	direct := &directPeers{chain: n.genesis.Chain, http: &http.Client{Transport: transport}}
	stub := n.stub(i)
	errs := map[string]error{}
	_, errs["a header"] = stub.GetBlock(n.ctx, &kestrelv1.GetBlockRequest{Height: 1, HeaderOnly: true})
	_, errs["a block"] = stub.GetBlock(n.ctx, &kestrelv1.GetBlockRequest{Height: 2})
	_, errs["the queue"] = stub.GetQueue(n.ctx, &kestrelv1.GetQueueRequest{FromHeight: 1, ToHeight: 2})
	_, errs["the burn log"] = stub.GetBurnLog(n.ctx, &kestrelv1.GetBurnLogRequest{Limit: 1})
	_, errs["records"] = direct.records(n.ctx, n.apis[i], receiptsFile, receipts.Range{To: 1})
	return errs
}

// oldReadsOfAPeer returns the errors of those that need no read index from a caller that checks hashes.
func (n *network) oldReadsOfAPeer(i int) map[string]error {
	stub := n.stub(i)
	errs := map[string]error{}
	_, errs["a peer's header"] = stub.GetBlock(checkingHashes(n.ctx), &kestrelv1.GetBlockRequest{Height: 1, HeaderOnly: true})
	_, errs["a peer's block"] = stub.GetBlock(checkingHashes(n.ctx), &kestrelv1.GetBlockRequest{Height: 2})
	_, errs["a peer's burn log"] = stub.GetBurnLog(checkingHashes(n.ctx), &kestrelv1.GetBurnLogRequest{Limit: 1})
	return errs
}

// stopAfterASnapshot stops a node once it has a snapshot of all the blocks that there are now.
func (n *network) stopAfterASnapshot(i int) {
	must(n.only(i).Header(n.ctx, n.tip().Height))(n)
	applied := n.inside(i).group.Status().Applied
	n.eventually("a snapshot", func() bool {
		n.reach(n.tip().Height + 1)
		return slices.ContainsFunc(n.files(i, "raft-snapshot-*"), func(path string) bool {
			index, err := strconv.ParseUint(strings.TrimPrefix(filepath.Base(path), "raft-snapshot-"), 10, 64)
			return err == nil && index >= applied
		})
	})
	n.stop(i)
}

// N313. The stores are those of another chain with the same genesis, which is what a lost history is.
func TestNothingIsServedFromALostHistoryBelowASnapshot(t *testing.T) {
	p := startPast(t, 3, 1<<10)
	identity := p.genesis.Chain

	lost := startChain(t, p.genesis, 1, 0)
	transfer := lost.mine(lost.transfer(77), lost.request(protocol.KindDeposit, alice, alice, 77))[0]
	r := lost.sign(protocol.KindBurn, alice, stranger, 77)
	batch := protocol.NewBatchBuilder(0)
	batch.Add(&protocol.Op{Kind: r.Kind, Recipient: r.To, Amount: r.Amount, Nonce: r.Nonce, Expiry: r.Expiry, Signature: r.Signature})
	lost.reach(lost.mine(batch.Seal(identity, operator, protocol.BatchRef{}, protocol.QueueMark{}).Encoded)[0].Height + protocol.FinalityDepth)
	lost.stop(0)

	p.stopAfterASnapshot(0)
	dir := p.configs[0].Dir
	p.reach(p.tip().Height + 2*protocol.FinalityDepth)
	claim := must(p.base.Exit(p.ctx, bob.Key()))(t).Burns[0].Claim.Encode(identity)
	for _, name := range []string{archiveDir, indexDir, burnLogDir, receiptsFile, queueReceiptsFile} {
		p.check(os.RemoveAll(filepath.Join(dir, name)))
		p.check(os.Rename(filepath.Join(lost.configs[0].Dir, name), filepath.Join(dir, name)))
	}
	peers := p.configs[0].Peers
	p.configs[0].Peers = noPeers
	for range 2 { // the second start has a snapshot of its own
		p.start(0)
		node := p.only(0)
		must(node.Header(p.ctx, p.tip().Height))(t)
		for what, err := range p.oldReads(0) {
			expectCode(t, what, err, protocol.Unavailable)
		}
		_, err := p.stub(0).FindRequest(p.ctx, &kestrelv1.FindRequestRequest{Id: transfer.ID.String()})
		expectCode(t, "the lost transfer", err, protocol.Unavailable)
		_, err = p.stub(0).GetReceipts(p.ctx, &kestrelv1.GetReceiptsRequest{Positions: []uint64{0}})
		expectCode(t, "the lost receipt", err, protocol.Unavailable)
		p.ask(0)

		exit := protocol.NewExit(identity, alice, must(node.Exit(p.ctx, alice.Key()))(t).Tip.Height)
		for _, result := range node.Post(p.ctx, exit.Encode(identity), claim) {
			p.check(result.Err)
		}
		p.stop(0)
	}

	halted := make(chan error, 1)
	p.mutex.Lock()
	p.mayHalt = map[int]chan error{0: halted}
	p.mutex.Unlock()
	p.configs[0].Peers = peers
	p.start(0)
	if err := must(receive(p.ctx, halted))(t); !errors.Is(err, ErrDiverged) {
		t.Fatal(err)
	}
}

// N313. Until it has joined, a node cannot know that the group has not gone on from another disk.
func TestANodeServesNothingOldUntilItHasJoined(t *testing.T) {
	p := startPast(t, 3, 1<<10)
	p.stopAfterASnapshot(0)
	p.isolate(0, true)
	p.start(0)
	p.eventually("it has read its snapshot", func() bool { return p.describe(0).GetFinalHeight() > 2 })
	for what, err := range p.oldReads(0) {
		expectCode(t, what, err, protocol.Unavailable)
	}
	for what, err := range p.oldReadsOfAPeer(0) {
		expectCode(t, what, err, protocol.Unavailable)
	}
	p.isolate(0, false)
	p.expectRecovery(0)
	p.eventually("once it has joined, it answers them all", func() bool {
		errs := p.oldReads(0)
		maps.Copy(errs, p.oldReadsOfAPeer(0))
		return errors.Join(slices.Collect(maps.Values(errs))...) == nil
	})
}

// N313. To a node that is cut off, a group that has gone on from another disk looks like any other.
func TestANodeWithNoMajorityGivesItsPastOnlyToThoseWhoCheckIt(t *testing.T) {
	p := startPast(t, 3, 0)
	p.expectRecovery(0)
	node := p.only(0)
	want := must(node.Block(p.ctx, 2))(t).Hash()
	p.isolate(0, true)
	for what, err := range p.oldReads(0) {
		expectCode(t, what, err, protocol.Unavailable)
	}
	streamBlock := func(ctx context.Context) error {
		stream := must(p.stub(0).StreamBlock(ctx, &kestrelv1.StreamBlockRequest{Height: 2}))(t)
		defer stream.Close()
		stream.Receive()
		return stream.Err()
	}
	expectCode(t, "a block in pieces", streamBlock(p.ctx), protocol.Unavailable)

	p.check(streamBlock(checkingHashes(p.ctx)))
	peer := p.inside(1).machine
	if block := (&backfiller{machine: peer, peers: node}).fetch(p.ctx, 2, 1); block == nil || block.Hash() != want {
		t.Error("a peer cannot fetch a block")
	}
	transport := rpc.NewTransport(p.dialer(outside))
	defer transport.CloseIdleConnections()
	direct := &directPeers{chain: p.genesis.Chain, http: &http.Client{Transport: transport}, addresses: func() []string { return p.apis[:1] }}
	previews := []oldBlock{{height: 1}, {height: 2}}
	p.eventually("a peer has a preview", func() bool {
		direct.preview(p.ctx, previews)
		return previews[1].block != nil
	})
	p.eventually("a peer has fetched a burn", func() bool {
		return must((&burnFetcher{machine: peer, peers: node}).fetch(p.ctx, 0, 1))(t)
	})
}

func snapshotOf(t *testing.T, m *loneMachine) *bytes.Buffer {
	var snapshot bytes.Buffer
	must(0, m.Snapshot()(&snapshot))(t)
	return &snapshot
}

// chainAt returns a machine whose blocks differ from those of any other time.
func chainAt(t *testing.T, timeMs uint64) *loneMachine {
	m := machineWith(t, stores{})
	m.start(m.indexer.run)
	m.apply(mineCommand{timeMs: timeMs})
	return m
}

func TestASnapshotThatIsNoFurtherThanALostHistoryHaltsTheNode(t *testing.T) {
	group := chainAt(t, uint64(time.Hour.Milliseconds()))
	group.mineTo(protocol.MaxReorgDepth)
	lost := chainAt(t, uint64(2*time.Hour.Milliseconds()))
	lost.mineTo(protocol.MaxReorgDepth + 5)
	if err := lost.Restore(snapshotOf(t, group)); !errors.Is(err, ErrDiverged) {
		t.Fatalf("it keeps fixed blocks that the group has yet to fix: %v", err)
	}
}

// Two snapshots have skipped blocks, and the second came before any was fetched.
func TestEachSeamClosesOnlyOnceItsOwnBlocksAreBorneOut(t *testing.T) {
	group := chainAt(t, 1)
	m := chainAt(t, 1)
	m.mineTo(protocol.MaxReorgDepth + 10)
	snapshotOf(t, m) // which waits for the archive
	for _, fixed := range []protocol.Height{20, 30} {
		group.mineTo(protocol.MaxReorgDepth + fixed)
		must(0, m.Restore(snapshotOf(t, group)))(t)
	}
	b := &backfiller{machine: m.machine}
	for _, step := range []struct{ peersHave, servedFrom protocol.Height }{{25, 25}, {15, 15}, {11, 1}} {
		b.peers = peersFunc(func(_ context.Context, height protocol.Height) (*protocol.Block, error) {
			if height < step.peersHave {
				return nil, protocol.Unavailable
			}
			return group.history.block(group.view.Load(), height)
		})
		_, _, err := b.backfill(t.Context())
		must(0, err)(t)
		for height := protocol.Height(1); height <= 30; height++ {
			if _, err := m.history.block(m.view.Load(), height); (err == nil) != (height >= step.servedFrom) {
				t.Fatalf("with peers that have the blocks from %d, block %d: %v", step.peersHave, height, err)
			}
		}
	}
}

func TestBurnsThatASnapshotDoesNotBearOutAreNotServed(t *testing.T) {
	logOf := func(amount protocol.Amount) (*burnlog.Log, []protocol.Burn, *protocol.Commitment) {
		burns := []protocol.Burn{{Amount: amount}}
		log := must(burnlog.Open(new(disktest.Disk), "burns"))(t)
		must(0, log.Append(0, burns))(t)
		return log, burns, &protocol.Commitment{Burns: 1, BurnRoot: must(log.Root(1))(t)}
	}
	log, burns, own := logOf(1)
	_, _, group := logOf(2)
	k := newBurnKeeper(log, make(chan struct{}), slog.New(slog.DiscardHandler))
	must(0, k.add(own, burns))(t)
	must(0, k.expect(own))(t)
	must(k.prove(0, own))(t)
	must(0, k.expect(group))(t)
	_, err := k.prove(0, group)
	expectCode(t, "a burn of the lost history", err, protocol.Unavailable)
}
