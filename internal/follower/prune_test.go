package follower

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAPrunedFollowerAnswersAsAWholeOneWouldOrSaysPruned(t *testing.T) {
	t.Parallel()
	refusals := 0
	rapid.Check(t, func(t *rapid.T) {
		w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(3, 1)))
		whole := newMachine(w.Genesis)
		pruned := newMachine(w.Genesis)
		defer whole.stop()
		defer pruned.stop()
		var cursors []string
		for range 45 {
			drawBlocks(t, w)
			whole.feed(w, math.MaxInt)
			pruned.feed(w, math.MaxInt)
			pruned.past.SetFloor(must(pruned.past.Prune(pruned.finalHeader.Height.Minus(3), math.MaxUint64)))
			cursors = append(cursors, must(whole.Events("", nil, 1)).Cursor)
		}
		pruned.dropAndBoot()
		pruned.feed(w, math.MaxInt)

		auditClaims(t, w, pruned.Core)
		auditOrders(t, w, pruned.Core)
		comparePrunedStatuses(t, w, whole.Core, pruned.Core)
		for _, rider := range scenario.Riders {
			auditStatement(t, w, pruned.Core, rider.Key(), pruned.past.Floor().Height+1)
			comparePrunedHistory(t, whole.Core, pruned.Core, new(rider.Key()))
		}
		for _, cursor := range cursors {
			got, err := pruned.Events(cursor, nil, maxEvents)
			if errors.Is(err, protocol.Pruned) && cursor != cursors[len(cursors)-1] {
				refusals++
			} else if want := must(whole.Events(cursor, nil, maxEvents)); err != nil || !proto.Equal(got.WatchResponse, want.WatchResponse) {
				t.Fatalf("its events are %v, %v\nand not %v", got, err, want)
			}
		}
	})
	if refusals == 0 {
		t.Error("nothing was pruned")
	}
}

// dropAndBoot writes the zeros that a real disk would give for what has been freed.
func (m *machine) dropAndBoot() {
	m.save()
	check(m.past.Drop(m.past.Snapshot()))
	freed, _ := m.past.LogBytes()
	log := must(must(m.disk.Sub("blocks")).Open("00000000"))
	must(log.WriteAt(make([]byte, freed), 0))
	check(errors.Join(log.Sync(), log.Close()))
	m.boot(m.disk.Synced())
}

func TestAPrunedProvisionalCoreAnswersAsAWholeOneWouldOrNotAtAll(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(3, 1)))
		whole := newMachine(w.Genesis)
		defer whole.stop()
		for range 25 {
			drawBlocks(t, w)
		}
		provisional := must(provisionalFrom(w, syncSourceAt(w, w.Chain.Fixed().Height)))
		defer provisional.stop()
		var cursors []string
		floor := provisional.syncedFrom.Height + protocol.Height(rapid.IntRange(0, 8).Draw(t, "pruned blocks"))
		for provisional.finalHeader.Height <= floor {
			drawBlocks(t, w)
			must(w.Mine())
			whole.feed(w, math.MaxInt)
			provisional.feed(w, math.MaxInt)
			cursors = append(cursors, must(whole.Events("", nil, 1)).Cursor)
		}
		provisional.past.SetFloor(must(provisional.past.Prune(floor, math.MaxUint64)))
		provisional.dropAndBoot()
		provisional.feed(w, math.MaxInt)
		if got := provisional.past.Floor().Height; got != floor {
			t.Fatalf("it has pruned up to block %d, not %d", got, floor)
		}

		tw := twins{t: t, whole: whole, provisional: provisional, answered: new(int), refused: new(int)}
		auditClaims(t, w, provisional.Core)
		for _, frame := range w.Fork {
			for _, r := range frame.Receipts {
				ids := []protocol.Hash{r.Request.ID(w.Genesis.Chain)}
				same(tw, frame.Block.Height <= floor || r.Failure != "", func(c *Core) (*kestrelv1.GetStatusResponse, error) { return c.Status(ids, "") })
				same(tw, false, func(c *Core) (*kestrelv1.GetClaimsResponse, error) { return c.Claims(ids) })
			}
		}
		for _, rider := range scenario.Riders {
			if floor > provisional.syncedFrom.Height {
				auditStatement(t, w, provisional.Core, rider.Key(), floor+1)
			}
		}
		for _, cursor := range cursors {
			got, err := provisional.Events(cursor, nil, maxEvents)
			if (errors.Is(err, protocol.Pruned) || errors.Is(err, protocol.Unavailable)) && cursor != cursors[len(cursors)-1] {
				continue
			}
			if want := must(whole.Events(cursor, nil, maxEvents)); err != nil || !proto.Equal(got.WatchResponse, want.WatchResponse) {
				t.Fatalf("its events are %v, %v\nand not %v", got, err, want)
			}
		}
	})
}

func comparePrunedStatuses(t *rapid.T, w *scenario.World, whole, pruned *Core) {
	for _, frame := range w.Fork {
		for _, r := range frame.Receipts {
			ids := []protocol.Hash{r.Request.ID(w.Genesis.Chain)}
			got := must(pruned.Status(ids, ""))
			isKept := frame.Block.Height > pruned.history.Floor().Height && r.Failure == ""
			if shown, want := got.Receipts[0], must(whole.Status(ids, "")).Receipts[0]; shown.Stage != 0 && shown.Failure != "" && want.Failure == "" ||
				shown.Stage == kestrelv1.Stage_STAGE_REVERTED && want.Stage != shown.Stage {
				t.Fatalf("it says %v, and not %v", shown, want)
			}
			if (got.PrunedHeight == 0 || isKept) && !proto.Equal(got, must(whole.Status(ids, ""))) || !proto.Equal(must(pruned.Claims(ids)), must(whole.Claims(ids))) {
				t.Fatalf("it says %v, and has the claim %v", got, must(pruned.Claims(ids)))
			}
		}
	}
}

func comparePrunedHistory(t *rapid.T, whole, pruned *Core, key *protocol.Key) {
	all, err := whole.History(key, "", maxReceipts)
	if err != nil {
		return
	}
	want := slices.DeleteFunc(slices.Clone(all.Receipts), func(r *kestrelv1.Receipt) bool { return r.GetBatchHeight() <= uint64(pruned.history.Floor().Height) })
	page := must(pruned.History(key, "", 2))
	got := page.Receipts
	for page.GetCursor() != "" {
		page, err = pruned.History(key, page.Cursor, 2)
		got = append(got, page.GetReceipts()...)
	}
	isSame := slices.EqualFunc(got, want, func(a, b *kestrelv1.Receipt) bool { return proto.Equal(a, b) })
	if !isSame || errors.Is(err, protocol.Pruned) != (len(want) < len(all.Receipts)) {
		t.Fatalf("the history is %v, and then %v\nwhere the whole is %v", got, err, all)
	}
}

func TestABurnIsClaimedThroughAFollowerThatHasPrunedIt(t *testing.T) {
	n := newNetwork(t, 10*time.Millisecond)
	n.followerNode.stop()
	n.cfg.Keep = 500 * time.Millisecond
	n.startFollower()
	burn := n.submit(protocol.KindBurn, scenario.Bob, scenario.Bob, 100, 0)
	n.until("its claim", func() bool { return must(n.follower.Claims(n.ctx, burn))[0].Err == nil })
	n.until("its receipt to go", func() bool {
		status := must(n.follower.Status(n.ctx, burn))
		return status.PrunedHeight > 0 && status.Receipts[0].Position == nil
	})
	n.followerNode.stop()
	n.startFollower()
	check(n.base.Submit(n.ctx, must(n.follower.ClaimsFor(n.ctx, scenario.Bob.Key()))[0].Encode(n.cfg.Genesis.Chain))[0].Err)
	kept := must(n.follower.Statement(n.ctx, &kestrelv1.GetStatementRequest{Key: scenario.Bob.Key().Hex()}))
	_, err := n.follower.Statement(n.ctx, &kestrelv1.GetStatementRequest{Key: scenario.Bob.Key().Hex(), FromMs: 1})
	if !errors.Is(err, protocol.Pruned) || kept.Period.OpeningBalance != 400 || n.metric("rebuilds_total") != "0" {
		t.Fatalf("a statement of what it keeps is %v, and one of more gives %v", kept, err)
	}
	production := n.cfg.Genesis.Params
	production.Development = false
	if checkKeep(&production, n.cfg.Keep) == nil {
		t.Error("a follower of a real chain may forget tickets that are alive")
	}
}
