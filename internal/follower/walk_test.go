package follower

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/lab/scenario"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Two followers lag, crash and lose their disks under a chain that keeps
// reorging, while a subscriber hops between them in the middle of pages.
func TestRandomWalksAgreeWithTheChain(t *testing.T) {
	walk(t, func(*protocol.Genesis) {})
}

func TestRandomWalksOfVersion5AgreeWithTheChain(t *testing.T) {
	walk(t, scenario.WithVersion5(1500))
}

func walk(t *testing.T, version func(*protocol.Genesis)) {
	t.Parallel()
	var retractions, voids, claims int
	rapid.Check(t, func(t *rapid.T) {
		w := scenario.NewWorld(scenario.Genesis(scenario.Scaled(3, 1), version))
		machines := []*machine{newMachine(w.Genesis), newMachine(w.Genesis)}
		defer machines[0].stop()
		defer machines[1].stop()
		everyone := Filter{protocol.FloatKey: true}
		for _, rider := range scenario.Riders {
			everyone[rider.Key()] = true
		}
		s := &subscriber{}
		s.read(machines[0].Core, everyone, 1, 1)
		for range 50 {
			drawBlocks(t, w)
			m := rapid.SampledFrom(machines).Draw(t, "follower")
			drawFault(t, m)
			before := m.Progress().Tip
			m.feed(w, rapid.SampledFrom([]int{math.MaxInt, math.MaxInt, 1, 3}).Draw(t, "events"))
			if after := m.Progress().Tip; after.Height < before.Height || after.Settled.Height < before.Settled.Height {
				t.Fatalf("progress fell from block %d to %d", before.Height, after.Height)
			}
			s.read(m.Core, everyone, rapid.SampledFrom([]uint64{100, 1, 3}).Draw(t, "page"), rapid.IntRange(0, 6).Draw(t, "pages"))
			if progress := m.Progress(); progress.Tip == w.Tip().Block.Header && !progress.Replaying {
				auditAnswers(t, w, m.Core)
			}
		}
		machines[0].feed(w, math.MaxInt)
		auditAnswers(t, w, machines[0].Core)
		if !s.read(machines[0].Core, everyone, 7, math.MaxInt) {
			t.Fatal("the subscriber cannot catch up")
		}
		auditSubscriber(t, w, s, everyone)
		retractions += s.retractions
		voids += s.voids
		claims += len(paidBurns(w))
	})
	t.Logf("%d retractions, %d void markers, %d claims", retractions, voids, claims)
}

func drawBlocks(t *rapid.T, w *scenario.World) {
	if depth := min(rapid.IntRange(-6, 3).Draw(t, "depth"), len(w.Chain.Recent())); depth > 0 {
		must(w.Reorg(&chain.Reorg{
			Depth: protocol.Height(depth), Growth: protocol.Height(rapid.IntRange(0, 1).Draw(t, "growth")),
			Orphans: chain.Orphans(rapid.IntRange(0, 2).Draw(t, "orphans")),
		}))
		return
	}
	for range rapid.IntRange(1, 6).Draw(t, "transactions") {
		w.Chain.Submit(w.DrawTx(t))
	}
	must(w.Mine())
}

func drawFault(t *rapid.T, m *machine) {
	switch rapid.IntRange(0, 24).Draw(t, "fault") {
	case 10, 11, 12:
		m.save()
	case 13, 14:
		survives := rapid.SampledFrom([]int{100, 70, 0}).Draw(t, "unsynced percent")
		m.boot(m.disk.AfterUnorderedPowerCut(survives, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))))
	case 15:
		m.checkpoint = nil
		m.boot(new(disktest.Disk))
	}
}

func auditSubscriber(t *rapid.T, w *scenario.World, s *subscriber, filter Filter) {
	var standing, finals []fact
	for _, frame := range w.Fork {
		height := uint64(frame.Block.Height)
		for _, r := range frame.Receipts {
			if filter[r.Request.From] || filter[r.Request.To] {
				id := r.Request.ID(w.Genesis.Chain).String()
				if standing = append(standing, fact{id, posted, height}); frame.Block.Height <= w.Tip().Block.Settled.Height {
					finals = append(finals, fact{id, final, height})
				}
			}
		}
		for _, tx := range frame.Block.Txs {
			if tx.Kind.Queued() {
				standing = append(standing, fact{tx.ID.String(), observed, height})
			} else if tx.Claim != nil && filter[tx.Claim.Burn.Recipient] {
				standing = append(standing, fact{tx.Claim.Burn.Request.String(), claimed, height})
			}
		}
	}
	if !slices.Equal(s.standing, standing) {
		t.Fatalf("the subscriber believes\n%v\nand the chain holds\n%v", s.standing, standing)
	}
	if !slices.Equal(s.finals, finals) {
		t.Fatalf("the subscriber was told that these are final:\n%v\nand not\n%v", s.finals, finals)
	}
}

func auditAnswers(t *rapid.T, w *scenario.World, core *Core) {
	auditStatuses(t, w, core)
	auditClaims(t, w, core)
	auditOrders(t, w, core)
	keys := []protocol.Key{protocol.FloatKey}
	for _, rider := range scenario.Riders {
		keys = append(keys, rider.Key())
	}
	for _, key := range keys {
		auditAccount(t, w, core, key)
		auditStatement(t, w, core, key, 1+w.Height()*(w.Height()%4)/4)
	}
}

func auditClaims(t *rapid.T, w *scenario.World, core *Core) {
	paid := paidBurns(w)
	header := &w.Tip().Block.Header
	for _, rider := range scenario.Riders {
		key := rider.Key()
		var owed, offered []protocol.Hash
		for _, burn := range w.Fork[header.Settled.Height].Engine.Burns() {
			if _, isPaid := paid[burn.Request]; burn.Recipient == key && !isPaid {
				owed = append(owed, burn.Request)
			}
		}
		for from := new(uint64); from != nil; {
			page := must(core.ClaimsFor(&key, protocol.BurnIndex(*from), 2))
			for _, proof := range page.Claims {
				claim := must(protocol.DecodeClaim(w.Genesis.Chain, proof.Transaction))
				check(claim.Verify(&header.Settled))
				offered = append(offered, claim.Burn.Request)
			}
			from = page.NextIndex
		}
		if !slices.Equal(offered, owed) {
			t.Fatalf("P5: the claims offered are %v, not %v", offered, owed)
		}
	}
}

func paidBurns(w *scenario.World) map[protocol.Hash]uint64 {
	paid := map[protocol.Hash]uint64{}
	for _, frame := range w.Fork {
		for _, tx := range frame.Block.Txs {
			if tx.Claim != nil {
				paid[tx.Claim.Burn.Request] = uint64(frame.Block.Height)
			}
		}
	}
	return paid
}

func auditStatuses(t *rapid.T, w *scenario.World, core *Core) {
	type status struct {
		fact
		failure string
	}
	want := map[protocol.Hash]status{}
	done := map[protocol.Hash]bool{}
	moved := map[protocol.Hash]bool{}
	for _, frame := range w.Fork {
		stage := posted
		height := uint64(frame.Block.Height)
		if frame.Block.Height <= w.Tip().Block.Settled.Height {
			stage = final
		}
		for _, r := range frame.Receipts {
			id := r.Request.ID(w.Genesis.Chain)
			if _, seen := want[id]; !seen || r.PayeePaid() && !moved[id] || (r.Queued || r.UsedTry) && !done[id] {
				want[id] = status{fact{id.String(), stage, height}, string(r.Failure)}
				done[id] = r.PayeePaid() || r.UsedTry
				moved[id] = r.PayeePaid()
			}
		}
		for _, tx := range frame.Block.Txs {
			if tx.Kind.Queued() && !done[tx.ID] {
				want[tx.ID] = status{fact: fact{tx.ID.String(), observed, height}}
			}
		}
	}
	for id, height := range paidBurns(w) {
		want[id] = status{fact: fact{id.String(), claimed, height}}
	}
	for id, expected := range want {
		receipt := must(core.Status([]protocol.Hash{id}, "")).Receipts[0]
		if got := (status{factOf(receipt, receipt.Stage), receipt.Failure}); got != expected {
			t.Fatalf("the status is %v, not %v", got, expected)
		}
	}
}

func auditAccount(t *rapid.T, w *scenario.World, core *Core, key protocol.Key) {
	header := &w.Tip().Block.Header
	state := w.Tip().Engine.State
	answer := must(core.Account(&key))
	if _, open := w.Fork[header.Settled.Height].Engine.State.Find(&key); open != (answer.Final != nil) {
		t.Fatalf("the final state is %v, of an account whose being open is %v", answer.Final, open)
	} else if open {
		check(client.VerifyAccount(key, answer, header))
	}
	var incoming protocol.Amount
	for _, entry := range w.Queue()[header.Inbox.Processed:] {
		if entry.Request.Kind == protocol.KindDeposit && entry.Request.To == key {
			incoming += entry.Request.Amount
		}
	}
	if answer.ObservedDeposits != uint64(incoming) {
		t.Fatalf("%d cents are on their way, not %d", incoming, answer.ObservedDeposits)
	}
	i, open := state.Find(&key)
	if !open {
		if _, err := core.History(&key, "", 1); answer.Posted != nil || !errors.Is(err, protocol.UnknownAccount) {
			t.Fatalf("an unopened account has state %v, and its history says %v", answer.Posted, err)
		}
		return
	}
	// The history must explain the balance.
	var balance uint64
	if int(i) < len(w.Genesis.Balances) {
		balance = uint64(w.Genesis.Balances[i])
	}
	for page, above := (&kestrelv1.GetHistoryResponse{}), uint64(math.MaxUint64); ; {
		page = must(core.History(&key, page.Cursor, 3))
		for _, r := range page.Receipts {
			if r.GetPosition() >= above {
				t.Fatalf("position %d follows %d in a history", r.GetPosition(), above)
			}
			if above = r.GetPosition(); (r.Failure == "" || r.Covered) && r.Kind != "burn" && r.Kind != "exit" && r.To == key.String() {
				balance += r.Amount
			}
			if r.Failure == "" && r.Kind != "deposit" && r.From == key.String() || r.Covered && key == protocol.FloatKey {
				balance -= r.Amount
			}
		}
		if page.Cursor == "" {
			break
		}
	}
	if want := uint64(state.Balance(i)); balance != want || answer.Posted.GetBalance() != want {
		t.Fatalf("the balance is %d, by its history %d, and as answered %d", want, balance, answer.Posted.GetBalance())
	}
}
