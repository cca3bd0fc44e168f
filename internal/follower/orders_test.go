package follower

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/follower/overview"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

var bill = protocol.NewOrder(1, 7)

func (s *stage) appointment() *protocol.Tx {
	return protocol.NewAppointment(s.genesis.Chain, scenario.Operator, 1, scenario.Operator.Key(), scenario.Owner.Key())
}

// pay is from alice to bob.
func (s *stage) pay(amount protocol.Amount, nonce protocol.Nonce) *protocol.Tx {
	return request(s.genesis.Chain, protocol.KindPay, scenario.Alice, scenario.Bob, amount, nonce)
}

func TestAFailureMovesNothingInAnyReceipt(t *testing.T) {
	s := newStage(t)
	alice := scenario.Alice.Key()
	cursor := must(s.Events("", nil, 1)).Cursor
	tooMuch := s.pay(5000, 0)
	s.mine(1, s.batch(tooMuch))
	page := must(s.Events(cursor, Filter{scenario.Bob.Key(): true}, maxEvents))
	told := slices.Concat(page.Events, must(s.History(&alice, "", 10)).Receipts, []*kestrelv1.Receipt{s.expect(tooMuch, posted, 0)})
	must(s.world.Reorg(&chain.Reorg{Depth: 1, Orphans: chain.Drop}))
	s.mine(1)
	told = append(told, must(s.Events(page.Cursor, Filter{alice: true}, maxEvents)).Events...)
	if len(told) != 4 || slices.ContainsFunc(told, func(r *kestrelv1.Receipt) bool { return r.Amount != 0 || r.Requested != 5000 }) {
		t.Errorf("its event, history, status and reversal are %v", told)
	}
	if unprocessed := s.expect(tooMuch, reverted, 0); unprocessed.Amount != 5000 || unprocessed.Requested != 0 {
		t.Errorf("with no run on this fork, its status is %v", unprocessed)
	}
}

func TestEachTryOfAnOrderHasOneVerdictHoweverOftenItRuns(t *testing.T) {
	s := newStage(t)
	bob := scenario.Bob.Key()
	declined := s.pay(5000, bill.Try(0))
	paid := s.pay(50, bill.Try(1))
	cursor := must(s.Events("", nil, 1)).Cursor
	s.mine(1, s.appointment())
	s.mine(70, s.batch(declined, paid)) // too early, which is no verdict
	s.mine(71, declined, paid)
	s.mine(136, s.batch(declined, declined, paid, paid))
	s.mine(137, s.batch(declined))
	s.save()
	s.boot(s.disk.Synced())
	s.mine(137)

	// Both are settled, so even a follower that is behind can say so.
	status := must(s.Status([]protocol.Hash{declined.ID, paid.ID}, "behind")).Receipts
	for try, want := range []protocol.Code{protocol.InsufficientFunds, ""} {
		if r := status[try]; r.Stage != final || r.GetBatchHeight() != 72 || r.Failure != string(want) || r.Order != bill.String() || r.Try != uint32(try) {
			t.Errorf("try %d is %v", try, r)
		}
	}
	if past := must(s.History(&bob, "", 10)).Receipts; len(past) != 1 || !proto.Equal(past[0], status[1]) {
		t.Errorf("the payee's history is %v", past)
	}
	var runs, takings uint64
	for _, event := range must(s.Events(cursor, Filter{bob: true}, maxEvents)).Events {
		if event.Order != bill.String() {
			t.Errorf("an event is %v", event)
		}
		if event.Stage == posted {
			runs++
			takings += event.Amount
		}
	}
	if runs != 9 || takings != 50 {
		t.Errorf("the payee hears of %d runs that moved %d", runs, takings)
	}
}

func TestOrdersBeginWhereTheForkThatLastsHasItsAppointment(t *testing.T) {
	s := newStage(t)
	early := s.pay(5, bill.Try(0))
	s.mine(1, s.appointment())
	s.mine(10, early)
	if receipt := s.expect(early, observed, 8); receipt.Order != bill.String() {
		t.Fatalf("after the appointment, a try is %v", receipt)
	}
	s.save()
	must(s.world.Reorg(&chain.Reorg{Depth: 10, Forget: []protocol.Hash{s.appointment().ID}}))
	s.mine(11, s.appointment())
	late := s.pay(5, bill.Try(1))
	s.mine(80, late)
	s.mine(81, s.batch())
	if s.expect(early, posted, 0).Failure != string(protocol.Overflow) {
		t.Fatal("the posted state kept the orders of the fork that was lost")
	}
	s.boot(s.disk.Synced())
	s.mine(100)
	s.save()
	s.boot(s.disk.Synced())
	s.mine(145)
	if receipt := s.expect(early, final, 64); receipt.Failure != string(protocol.Overflow) || receipt.Order != "" {
		t.Errorf("before the appointment, a try is %v", receipt)
	}
	want := s.expect(late, final, 64)
	for _, height := range []protocol.Height{10, 11, 12} {
		provisional := must(provisionalFrom(s.world, syncSourceAt(s.world, height)))
		provisional.feed(s.world, math.MaxInt)
		if got := must(provisional.Status([]protocol.Hash{late.ID}, "")).Receipts[0]; want.Amount != 5 || !proto.Equal(got, want) {
			t.Errorf("from the checkpoint of block %d, the payment is %v, and from the genesis %v", height, got, want)
		}
		provisional.stop()
	}
}

func TestTheFirstAppointmentMarksTheDirectoryAndShowsInTheOverview(t *testing.T) {
	s := newStage(t)
	dir := t.TempDir()
	f := &follower{Config: Config{Dir: dir}, directory: must(disk.Lock(dir, role, diskFormats, s.genesis.Chain))}
	defer f.directory.Close()
	old := filepath.Join(dir, level1Checkpoint)
	check(os.WriteFile(old, nil, 0o600))
	fed := &feeder{follower: f, core: s.Core, overview: overview.New(s.genesis.Params)}
	for i, tx := range []*protocol.Tx{s.batch(s.pay(5, bill.Try(0)), s.pay(5, 0)), s.appointment()} {
		s.world.Chain.Submit(tx)
		check(fed.apply(client.Event{Block: must(s.world.Mine()).Added[0]}))
		identity := string(must(os.ReadFile(filepath.Join(dir, "identity"))))
		if !strings.HasSuffix(identity, []string{"format 3", "format 5"}[i]) {
			t.Errorf("after a %v, the directory is of a %s", tx.Kind, identity)
		}
		if _, err := os.Stat(old); (err == nil) != (i == 0) {
			t.Errorf("after a %v, looking for the last release's checkpoint gives %v", tx.Kind, err)
		}
	}
	if blocks := must(fed.overview.Overview("")).Blocks; blocks[0].Postings[0].Declined != 1 || blocks[0].AppointedEpoch != 0 || blocks[1].AppointedEpoch != 1 {
		t.Errorf("the overview has %v", blocks)
	}
}
