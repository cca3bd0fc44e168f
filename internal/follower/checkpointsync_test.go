package follower

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/follower/history"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/light"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// syncSourceAt returns what a base node would give for a block that is fixed.
func syncSourceAt(w *scenario.World, height protocol.Height) syncSource {
	var checkpoint settlement.Checkpoint
	check(codec.Decode(codec.Encode(w.Fork[height].Engine.Checkpoint.Write), func(r *codec.Reader) { checkpoint = settlement.ReadCheckpoint(r, w.Genesis) }))
	return syncSource{
		snapshot: light.NewSnapshot(settlement.NewEngine(checkpoint, parallel.Serial)),
		header:   w.Fork[height].Block.Header,
		burns:    &pagedBurns{burns: slices.Clone(w.Tip().Engine.Burns()), paid: paidBurns(w)},
	}
}

// pagedBurns is a base node that gives two burns at a time, and may have more than a checkpoint.
type pagedBurns struct {
	burns []protocol.Burn
	paid  map[protocol.Hash]uint64
}

func (p *pagedBurns) BurnLog(_ context.Context, from protocol.BurnIndex, limit int) ([]protocol.Burn, error) {
	rest := p.burns[from:]
	return rest[:min(len(rest), limit, 2)], nil
}

func (p *pagedBurns) Payouts(_ context.Context, indexes ...protocol.BurnIndex) (heights []protocol.Height, err error) {
	if len(indexes) > 2 {
		return nil, errors.New("asked for the payouts of more than a page")
	}
	for _, index := range indexes {
		heights = append(heights, protocol.Height(p.paid[p.burns[index].Request]))
	}
	return heights, nil
}

func provisionalFrom(w *scenario.World, from syncSource) (m *machine, err error) {
	m = &machine{genesis: w.Genesis, disk: new(disktest.Disk)}
	m.past = must(history.Open(m.disk, nil))
	m.Core, err = newProvisionalCore(context.Background(), w.Genesis, from, m.past, parallel.Workers(2))
	return m, err
}

// twins asks a follower and its provisional Core the same questions.
type twins struct {
	t                  *rapid.T
	whole, provisional *machine
	answered, refused  *int
}

// same returns the provisional Core's answer, which must be the other's. It is nil if the
// provisional Core refuses, which only some questions allow.
func same[Answer proto.Message](tw twins, mayRefuse bool, ask func(*Core) (Answer, error)) (answer Answer) {
	want, wantErr := ask(tw.whole.Core)
	got, err := ask(tw.provisional.Core)
	if mayRefuse && errors.Is(err, protocol.Unavailable) {
		*tw.refused++
		return answer
	}
	*tw.answered++
	if protocol.CodeOf(err) != protocol.CodeOf(wantErr) || !proto.Equal(got, want) {
		tw.t.Fatalf("the provisional Core says %v, %v\nand not %v, %v", got, err, want, wantErr)
	}
	return got
}

func (tw twins) compare(w *scenario.World, cursors []string) {
	for _, frame := range w.Fork {
		for _, r := range frame.Receipts {
			ids := []protocol.Hash{r.Request.ID(w.Genesis.Chain)}
			recent := frame.Block.Height > tw.provisional.syncedFrom.Height
			same(tw, !recent || r.Failure != "", func(c *Core) (*kestrelv1.GetStatusResponse, error) { return c.Status(ids, "") })
			same(tw, false, func(c *Core) (*kestrelv1.GetClaimsResponse, error) { return c.Claims(ids) })
		}
	}
	for _, rider := range scenario.Riders {
		key := rider.Key()
		same(tw, false, func(c *Core) (*kestrelv1.GetAccountResponse, error) { return c.Account(&key) })
		tw.compareHistory(&key)
	}
	auditClaims(tw.t, w, tw.provisional.Core)
	for _, cursor := range cursors {
		same(tw, true, func(c *Core) (*kestrelv1.WatchResponse, error) {
			page, err := c.Events(cursor, nil, maxEvents)
			return page.WatchResponse, err
		})
	}
}

// compareHistory reads from the provisional Core as far as it goes, and then from the other.
func (tw twins) compareHistory(key *protocol.Key) {
	want, err := tw.whole.History(key, "", maxReceipts)
	if err != nil {
		return
	}
	var got []*kestrelv1.Receipt
	for cursor := ""; ; {
		page, err := tw.provisional.History(key, cursor, 2)
		if errors.Is(err, protocol.Unavailable) {
			if page = must(tw.whole.History(key, cursor, 2)); len(page.Receipts) > 0 && page.Receipts[0].GetBatchHeight() > uint64(tw.provisional.syncedFrom.Height) {
				tw.t.Fatalf("the provisional Core refuses %v", page)
			}
		}
		got = append(got, page.Receipts...)
		cursor = page.Cursor
		if cursor == "" {
			break
		}
	}
	if !slices.EqualFunc(got, want.Receipts, func(a, b *kestrelv1.Receipt) bool { return proto.Equal(a, b) }) {
		tw.t.Fatalf("the history is\n%v\nand not\n%v", got, want.Receipts)
	}
}

func TestAProvisionalCoreAnswersAsTheWholeHistoryWouldOrNotAtAll(t *testing.T) {
	walkTwins(t, func(twins) {})
}

// Both lose power together, since a power cut makes any follower forget the orphans that it had not synced.
func TestAProvisionalCoreIsNoDifferentAfterAPowerCut(t *testing.T) {
	walkTwins(t, func(tw twins) {
		save := tw.provisional.checkpoint == nil || rapid.Bool().Draw(tw.t, "save")
		cut := rapid.IntRange(0, 4).Draw(tw.t, "power") == 0
		for _, m := range []*machine{tw.whole, tw.provisional} {
			if save {
				m.save()
			}
			if cut {
				m.boot(m.disk.Synced())
			}
		}
	})
}

// walkTwins compares twins along a random chain, and calls then after each comparison.
func walkTwins(t *testing.T, then func(twins)) {
	t.Parallel()
	var answered, refused, burns int
	rapid.Check(t, func(t *rapid.T) {
		w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(3, 1)))
		whole := newMachine(w.Genesis)
		defer whole.stop()
		for range rapid.IntRange(10, 60).Draw(t, "steps before") {
			drawBlocks(t, w)
		}
		whole.feed(w, math.MaxInt)
		cursors := []string{"", (&cursor{block: w.Fork[0].Block.Hash()}).encode(w.Genesis.Chain)}
		provisional := must(provisionalFrom(w, syncSourceAt(w, w.Chain.Fixed().Height)))
		defer provisional.stop()
		burns += int(provisional.settled.Burns)
		for range 20 {
			whole.feed(w, math.MaxInt)
			provisional.feed(w, math.MaxInt)
			if !provisional.Progress().Replaying {
				cursors = append(cursors, must(provisional.Events("", nil, 1)).Cursor)
				tw := twins{t, whole, provisional, &answered, &refused}
				tw.compare(w, cursors)
				then(tw)
			}
			drawBlocks(t, w)
		}
	})
	t.Logf("%d answers, %d refusals, %d burns imported", answered, refused, burns)
}

func TestAProvisionalCoreBelievesNoCheckpointThatAHeaderHasNotVouchedFor(t *testing.T) {
	s := newStage(t)
	bob := scenario.Bob.Key()
	s.mine(50, request(s.genesis.Chain, protocol.KindDeposit, scenario.Carol, scenario.Dave, 10, 0))
	s.mine(74)

	from := syncSourceAt(s.world, 10)
	from.snapshot.State.Enqueue([]protocol.Entry{{Height: 10, Request: protocol.Request{Kind: protocol.KindDeposit, To: bob, Amount: 1}}})
	if _, err := provisionalFrom(s.world, from); !errors.Is(err, protocol.BadProof) {
		t.Fatalf("a deposit that was never made gives %v", err)
	}

	from = syncSourceAt(s.world, 10)
	from.snapshot.State.Apply(&protocol.Op{Kind: protocol.KindPay, To: 1, Amount: 1, Expiry: scenario.Never}, false, nil)
	from.snapshot = light.NewSnapshot(from.snapshot.Engine)
	robbed := must(provisionalFrom(s.world, from))
	defer robbed.stop()
	robbed.feed(s.world, 63)
	if answer, err := robbed.Account(&bob); !errors.Is(err, protocol.Unavailable) {
		t.Fatalf("before the header, it answers %v, %v", answer, err)
	}
	if err := robbed.Extend(s.world.Tip().Block); !errors.Is(err, ErrDiverged) {
		t.Fatalf("P6: at the header, it says %v", err)
	}
}

func TestAProvisionalCoreBelievesNoBurnThatItsCheckpointDoesNotCover(t *testing.T) {
	s := newStage(t)
	var burns []*protocol.Tx
	for nonce := range protocol.Nonce(5) {
		burns = append(burns, request(s.genesis.Chain, protocol.KindBurn, scenario.Bob, scenario.Bob, 1, nonce))
	}
	s.mine(74, s.batch(burns...))
	for i := range burns {
		from := syncSourceAt(s.world, 10)
		from.burns.(*pagedBurns).burns[i].Recipient = scenario.Carol.Key()
		if _, err := provisionalFrom(s.world, from); !errors.Is(err, protocol.BadProof) {
			t.Fatalf("burn %d with another recipient gives %v", i, err)
		}
	}
}

func TestAProvisionalCoreDoesNotTakeARepeatForTheRequestItself(t *testing.T) {
	s := newStage(t)
	reposted := request(s.genesis.Chain, protocol.KindPay, scenario.Alice, scenario.Bob, 1, 0)
	forced := request(s.genesis.Chain, protocol.KindPay, scenario.Alice, scenario.Bob, 1, 1)
	s.mine(20, s.batch(reposted, forced))
	s.mine(74, s.batch(reposted), forced)
	provisional := must(provisionalFrom(s.world, syncSourceAt(s.world, 10)))
	defer provisional.stop()
	provisional.feed(s.world, math.MaxInt)
	must(provisional.Status(nil, ""))
	for _, tx := range []*protocol.Tx{reposted, forced} {
		s.expect(tx, final, 64)
		if status, err := provisional.Status([]protocol.Hash{tx.ID}, ""); !errors.Is(err, protocol.Unavailable) {
			t.Errorf("of a payment that was final before its checkpoint, it says %v, %v", status, err)
		}
	}
}

func TestAProvisionalCoreDoesNotCallADepositRevertedThatIsStillQueued(t *testing.T) {
	s := newStage(t)
	deposit := request(s.genesis.Chain, protocol.KindDeposit, scenario.Alice, scenario.Bob, 1, 0)
	s.mine(80, deposit)
	provisional := must(provisionalFrom(s.world, syncSourceAt(s.world, 10)))
	defer provisional.stop()
	s.mine(81, s.batch())
	provisional.feed(s.world, math.MaxInt)
	must(s.world.Reorg(&chain.Reorg{Depth: 1, Orphans: chain.Drop}))
	s.feed(s.world, math.MaxInt)
	provisional.feed(s.world, math.MaxInt)

	ids := []protocol.Hash{deposit.ID}
	want := must(s.Status(ids, ""))
	got, err := provisional.Status(ids, "")
	if !errors.Is(err, protocol.Unavailable) && !proto.Equal(got, want) {
		t.Errorf("it says %v, %v, and the whole history %v", got, err, want)
	}
}
