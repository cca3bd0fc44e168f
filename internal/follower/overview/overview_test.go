package overview

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func booksAt(w *scenario.World, height protocol.Height) Books {
	frame := w.Fork[height]
	state := frame.Engine.State
	books := Books{Burned: state.Burned(), Position: state.Position()}
	for entry := range state.Waiting() {
		books.Waiting.Add(entry)
	}
	for entry := range w.Fork[frame.Block.Settled.Height].Engine.State.Waiting() {
		books.FinalWaiting.Add(entry)
	}
	return books
}

// A page that asks now and then, and joins the answers up, sees the chain as it is.
func TestRandomChainsAreDrawnAsTheyAre(t *testing.T) {
	seen := map[string]bool{}
	rapid.Check(t, func(t *rapid.T) {
		w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(3, 1)))
		tracker := New(w.Genesis.Params)
		var page kestrelv1.GetOverviewResponse
		var orphaned []uint64 // the depth of each reorg
		for range 60 {
			old := w.Height()
			first := drawStep(t, w)
			if first <= old {
				orphaned = append(orphaned, uint64(old-first+1))
			}
			for height := first; height <= w.Height(); height++ {
				tracker.Add(w.Fork[height].Block, booksAt(w, height-1), booksAt(w, height))
				if answer, _ := tracker.Overview(""); answer.Tip.Height < uint64(old) {
					t.Fatalf("the tip fell from %d to %d", old, answer.Tip.Height)
				}
			}
			if rapid.Bool().Draw(t, "ask") {
				answer, _ := tracker.Overview(page.Tip.GetHash())
				if answer.Continued {
					answer.Blocks = slices.Concat(page.Blocks, answer.Blocks)
					answer.Forks = page.Forks
				}
				page.Tip = answer.Tip
				page.Blocks = answer.Blocks
				page.Forks = answer.Forks
				auditTotals(t, w, answer)
				auditBlocks(t, w, answer, seen)
				auditForks(t, answer.Forks, orphaned)
			}
		}
	})
	if len(seen) != len(Posters) {
		t.Errorf("the walks had entries processed only by %v", seen)
	}
}

// drawStep mines or reorgs, and returns the first height that is new.
func drawStep(t *rapid.T, w *scenario.World) (first protocol.Height) {
	var err error
	if depth := protocol.Height(min(max(0, rapid.IntRange(-9, 3).Draw(t, "depth")), len(w.Chain.Recent()))); depth > 0 {
		first = w.Height() - depth + 1
		_, err = w.Reorg(&chain.Reorg{
			Depth: depth, Growth: protocol.Height(rapid.IntRange(0, 1).Draw(t, "growth")), Orphans: chain.Orphans(rapid.IntRange(0, 2).Draw(t, "orphans")),
		})
	} else {
		for range rapid.IntRange(1, 6).Draw(t, "transactions") {
			w.Chain.Submit(w.DrawTx(t))
		}
		first = w.Height() + 1
		_, err = w.Mine()
	}
	if err != nil {
		t.Fatal(err)
	}
	return first
}

func auditTotals(t *rapid.T, w *scenario.World, answer *kestrelv1.GetOverviewResponse) {
	tip := w.Tip().Block
	state := w.Tip().Engine.State
	want := &kestrelv1.Money{Locked: uint64(tip.Locked), Claimed: uint64(tip.Claimed), Unclaimed: uint64(state.Burned() - tip.Claimed)}
	for i := range state.Accounts() {
		want.Balances += uint64(state.Balance(protocol.AccountIndex(i)))
	}
	want.Uncredited = want.Locked - want.Claimed - want.Unclaimed - want.Balances
	if !proto.Equal(answer.Money, want) {
		t.Fatalf("P1: the money is %v, not %v", answer.Money, want)
	}
	waiting := w.Queue()[tip.Inbox.Processed:]
	var counted, exits uint64
	for _, slice := range answer.Queue.Slices {
		counted += slice.Deposits + slice.Forced
		exits += slice.Exits
	}
	if exits != countExits(waiting) {
		t.Fatalf("the queue shows %d exits, and holds %v", exits, waiting)
	}
	if counted != uint64(len(waiting)) || counted > 0 && answer.Queue.OldestHeight != uint64(waiting[0].Height) {
		t.Fatalf("the queue is %v, and holds %v", answer.Queue, waiting)
	}
}

func countExits(entries []protocol.Entry) (exits uint64) {
	for _, entry := range entries {
		if entry.Request.Kind == protocol.KindExit {
			exits++
		}
	}
	return exits
}

// auditBlocks counts from receipts, which the overview never sees.
func auditBlocks(t *rapid.T, w *scenario.World, answer *kestrelv1.GetOverviewResponse, seen map[string]bool) {
	if len(answer.Blocks) != int(w.Height()) || answer.Tip.Hash != w.Tip().Block.Hash().String() {
		t.Fatalf("%d blocks up to %v are shown of %d", len(answer.Blocks), answer.Tip, w.Height())
	}
	requests := uint64(0)
	for i, block := range answer.Blocks {
		frame := w.Fork[i+1]
		if queued := int(block.Deposits + block.Forced); block.Height != uint64(i+1) || queued != len(frame.Block.Entries()) {
			t.Fatalf("block %d is shown as %v", i+1, block)
		}
		if uint64(block.Exits) != countExits(frame.Block.Entries()) {
			t.Fatalf("block %d is shown with %d exits", i+1, block.Exits)
		}
		receipts := 0
		for _, got := range block.Postings {
			want := &kestrelv1.Posting{Poster: got.Poster, Batches: got.Batches}
			for _, r := range frame.Receipts {
				if Posters[r.Batch.Kind] == got.Poster && r.Queued {
					wait := uint64(frame.Block.Height - r.QueuedAt)
					want.Entries = want.Entries + 1
					want.ShortestWait = wait
					want.LongestWait = max(wait, want.LongestWait)
					seen[got.Poster] = true
				} else if Posters[r.Batch.Kind] == got.Poster {
					want.Requests++
					requests++
				}
			}
			receipts += int(want.Entries) + int(want.Requests)
			if !proto.Equal(got, want) {
				t.Fatalf("block %d has the posting %v, not %v", i+1, got, want)
			}
		}
		if receipts != len(frame.Receipts) || block.RequestsSoFar != requests {
			t.Fatalf("block %d has %d receipts, and is shown as %v", i+1, len(frame.Receipts), block)
		}
	}
}

func auditForks(t *rapid.T, forks []*kestrelv1.Fork, depths []uint64) {
	if len(forks) != min(len(depths), keptForks) {
		t.Fatalf("%d forks are shown after %d reorgs", len(forks), len(depths))
	}
	for i, fork := range forks {
		if number := len(depths) - len(forks) + i + 1; fork.Number != uint64(number) || uint64(len(fork.Blocks)) != depths[number-1] {
			t.Fatalf("reorg %d took %d blocks, and is shown as %v", number, depths[number-1], fork)
		}
	}
}

func TestARebuildIsNoFork(t *testing.T) {
	tracker := New(protocol.Params{Deadline: protocol.MinDeadline})
	for _, height := range []protocol.Height{1, 2, 3, 1, 2, 3, 4} {
		tracker.Add(&protocol.Block{Header: protocol.Header{Height: height}}, Books{}, Books{})
	}
	if answer, _ := tracker.Overview(""); len(answer.Forks) != 0 || len(answer.Blocks) != 4 {
		t.Errorf("the overview is %v", answer)
	}
}

// crowded returns a tracker of a chain at peak load, with a million entries waiting.
func crowded() (*Tracker, *protocol.Block, Books) {
	const tip = 1000
	const entries = 1_000_000
	books := Books{}
	block := &protocol.Block{}
	for i := range entries {
		books.Waiting.Add(&protocol.Entry{Height: tip - 899 + protocol.Height(i*900/entries)})
	}
	for range 10 {
		block.Txs = append(block.Txs, &protocol.Tx{Kind: protocol.KindBatch, Batch: &protocol.Batch{Shape: protocol.Shape{Requests: 6000}}})
	}
	block.Txs = append(block.Txs, slices.Repeat([]*protocol.Tx{{Kind: protocol.KindClaim}}, 64<<10)...)
	tracker := New(protocol.Params{Deadline: protocol.DefaultDeadline})
	for block.Height < tip {
		block.Height++
		tracker.Add(block, books, books)
	}
	return tracker, block, books
}

func TestAnswersStaySmallOnACrowdedChain(t *testing.T) {
	tracker, _, _ := crowded()
	whole, _ := tracker.Overview("")
	next, _ := tracker.Overview(whole.Tip.Hash)
	for answer, limit := range map[*kestrelv1.GetOverviewResponse]int{whole: 32 << 10, next: 8 << 10} {
		if encoded, _ := protojson.Marshal(answer); len(encoded) > limit {
			t.Errorf("an answer of %d blocks has %d bytes", len(answer.Blocks), len(encoded))
		}
	}
}

func BenchmarkCrowdedBlock(b *testing.B) {
	tracker, block, books := crowded()
	for _, watched := range []bool{false, true} {
		b.Run(map[bool]string{false: "unwatched", true: "watched"}[watched], func(b *testing.B) {
			for b.Loop() {
				block.Height++
				tracker.Add(block, books, books)
				if watched {
					_, _ = tracker.Overview("")
				}
			}
		})
	}
}
