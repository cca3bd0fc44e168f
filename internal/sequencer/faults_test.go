package sequencer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/protocol"
)

// failingBlob fails one read, after so many.
type failingBlob struct {
	blob.Blob
	reads *int
}

func (f failingBlob) Read(from, to int) ([]byte, error) {
	*f.reads--
	if *f.reads == -1 {
		return nil, wal.ErrCorrupt
	}
	return f.Blob.Read(from, to)
}

// P8. A replica whose disk cannot give back a batch must not answer as if it had never had that.
func TestAFailedReadStopsTheMachineBeforeItAnswersWrongly(t *testing.T) {
	t.Parallel()
	const batches = 3
	for failAfter := range batches {
		w := newWorld(t, someRiders)
		w.run(70)
		reads := 1 << 30
		w.keep = func(data []byte) blob.Blob { return failingBlob{blob.InMemory(data), &reads} }
		var ticket protocol.Request
		for range batches {
			ticket = w.payment(w.riders[0], agency, fare)
			w.want(w.admit(ticket, 1), machine.Confirmed, "")
			w.run(1)
		}
		view := w.leader.view()
		recompute := machine.Encode(view.Revision, &machine.MarkForged{Batch: view.Head, Forged: []bool{false}})
		secondGate := machine.Pack(w.genesis, new(account.Keys), []machine.Tap{{Request: ticket, Purpose: tapwire.Admit, Attempt: 2}}, machine.Stance{})

		reads = failAfter
		m := w.twin
		results := []any{m.Apply(recompute), m.Apply(secondGate), m.Snapshot()(io.Discard)}
		_, status := m.Confirmation(ticket.ID(w.genesis.Chain))
		_, account := m.Account(&ticket.From)
		for i, result := range append(results, status, account) {
			if err, _ := result.(error); !errors.Is(err, wal.ErrCorrupt) || protocol.CodeOf(err) != protocol.OutcomeUnknown {
				t.Fatalf("read %d has failed, and its answer %d is %+v", failAfter, i, result)
			}
		}
	}
}

// lateKeyGroup has a standby that is given each new key only once an entry has needed it.
type lateKeyGroup struct {
	*world
	standby *machine.Machine
	held    []protocol.Signer
	waits   int
}

func (g *lateKeyGroup) apply(entry []byte) {
	before := g.snapshotOfStandby()
	if missing, lacks := g.standby.Apply(entry).(machine.MissingKeyError); lacks {
		if !bytes.Equal(before, g.snapshotOfStandby()) {
			g.t.Fatalf("an entry that lacked the key %v has changed the machine", missing.Key)
		}
		g.held = g.keys
		g.waits++
		g.standby.Apply(entry)
	}
}

func (g *lateKeyGroup) snapshotOfStandby() []byte {
	var snapshot bytes.Buffer
	g.must(g.standby.Snapshot()(&snapshot))
	return snapshot.Bytes()
}

func (g *lateKeyGroup) Commit(ctx context.Context, entry []byte) (any, error) {
	g.apply(entry)
	return g.world.Commit(ctx, entry)
}

// appointNext gives the sequencer a new key, which the next block demands.
func (w *world) appointNext() {
	next := signerOf(1000)
	w.keys = append(w.keys, next)
	w.must(w.submit(protocol.NewAppointment(w.genesis.Chain, owner, 2, next.Key(), owner.Key()).Encoded))
}

// P6.
func TestAnEntryThatLacksItsKeyChangesNothingUntilItIsAppliedAgain(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	w.mute = true
	w.wantGuaranteed(w.payment(w.riders[0], agency, fare), true)
	w.deposit(w.riders[1], 1)
	w.run(66)
	group := &lateKeyGroup{world: w, held: []protocol.Signer{operator}}
	config := w.machineConfig()
	config.Keyring = func() []protocol.Signer { return group.held }
	group.standby = machine.New(config)
	w.must(group.standby.Restore(bytes.NewReader(w.snapshot())))
	w.leader.group = group
	w.appointNext()
	w.mute = false
	w.run(3)
	if group.waits != 1 || !bytes.Equal(group.snapshotOfStandby(), w.snapshot()) {
		t.Errorf("the standby has waited for a key %d times, or differs from its leader", group.waits)
	}
}

// P7 and P11. The leader crashes just after one command of the rejoin, for each in turn.
func TestARejoinLosesNoVerdictThroughACrashAfterAnyCommand(t *testing.T) {
	t.Parallel()
	for name, cause := range map[string]func(*world){"a new key": (*world).appointNext, "a thief's batch": (*world).postAsThief} {
		for crashAfter := 1; ; crashAfter++ {
			w := newWorld(t, someRiders)
			w.config.StepEntries = 2
			w.config.CheckpointAfter = 1
			w.restart(nil)
			w.run(70)
			w.mute = true
			var tickets []protocol.Request
			for range 2 { // one is sealed, and one is not
				w.run(1)
				w.deposit(w.riders[0], fare)
				tickets = append(tickets, w.payment(w.riders[0], agency, fare))
				w.want(w.admit(tickets[len(tickets)-1], 1), machine.Confirmed, "")
			}
			declined := w.payment(w.riders[0], kiosk, 9*fare)
			w.want(w.admit(declined, 1), machine.Refused, protocol.InsufficientFunds)
			cause(w)
			w.mine(66)
			w.mute = false
			w.failIn = crashAfter
			w.round()
			hasCrashed := w.failIn <= 0
			w.failIn = 0
			w.run(protocol.MaxReorgDepth + 3)
			for _, ticket := range tickets {
				w.want(w.admit(ticket, 1), machine.Confirmed, "")
				w.want(w.admit(ticket, 2), machine.Refused, protocol.AlreadyUsed)
			}
			w.want(w.collect(declined), machine.Refused, protocol.Declined)
			w.wantPaid(tickets...)
			if !hasCrashed {
				if crashAfter <= 2 {
					t.Errorf("%s took only %d commands", name, crashAfter-1)
				}
				break
			}
		}
	}
}

// The first rejoin stops just after its rewind, and the chain then changes again, so the next finds the orphans still unsealed.
func TestASecondRewindInTheMiddleOfARejoinLosesNoVerdict(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	w.mute = true
	var tickets []protocol.Request
	for range 2 { // one is sealed, and one is not
		w.run(1)
		tickets = append(tickets, w.payment(w.riders[0], agency, fare))
		w.want(w.admit(tickets[len(tickets)-1], 1), machine.Confirmed, "")
	}
	w.appointNext()
	w.mine(1)
	w.failIn = 1
	w.round()
	if !w.leader.view().Rejoining {
		t.Fatal("it did not crash in a rejoin")
	}
	third := signerOf(1001)
	w.keys = append(w.keys, third)
	w.must(w.submit(protocol.NewAppointment(w.genesis.Chain, owner, 3, third.Key(), owner.Key()).Encoded))
	w.mine(1)
	w.mute = false
	w.run(protocol.MaxReorgDepth + 3)
	for _, ticket := range tickets {
		w.want(w.admit(ticket, 2), machine.Refused, protocol.AlreadyUsed)
	}
	w.wantPaid(tickets...)
}

// postAsThief sends an empty batch with the sequencer's key, which the sequencer has never held.
func (w *world) postAsThief() {
	tip := w.chain.Tip()
	clock := w.genesis.Params.Eligible(tip.Height + 1)
	builder := protocol.NewBatchBuilder(0)
	builder.Add(new(protocol.Advance(0)))
	builder.Add(new(protocol.Advance(clock)))
	w.must(w.submit(builder.Seal(w.genesis.Chain, operator, tip.Inbox.Batch, w.chain.Block(clock).Queue).Encoded))
}

// P7 and C16. No disk is lost.
func TestAFareOutlivesAThiefWhoKeepsItsBatchOut(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	w.mine(1)
	keptOut := w.payment(w.riders[0], kiosk, fare)
	w.want(w.admit(keptOut, 1), machine.Confirmed, "")
	w.mute = true
	for block := range 140 {
		w.postAsThief()
		w.run(1)
		if verdict := w.admit(w.payment(w.riders[1], agency, 1), 1); verdict.Kind != machine.Retry {
			t.Fatalf("%d blocks into the theft it says %+v", block, verdict)
		}
		if block == 70 {
			w.restart(w.snapshot())
		}
	}
	w.mute = false
	w.run(protocol.MaxReorgDepth + 3)
	w.wantPaid(keptOut)
	w.want(w.admit(keptOut, 2), machine.Refused, protocol.AlreadyUsed)
	w.wantGuaranteed(w.payment(w.riders[1], agency, fare), true)
}

// P11 and N1291. The first group was only frozen, and a second took its place for a while.
func TestAGroupThatThawsOpensNoSecondGateForItsStandInsFare(t *testing.T) {
	t.Parallel()
	for _, frozenFor := range []protocol.Height{2, 50, 140} {
		w := newWorld(t, someRiders)
		w.run(70)
		ticket := w.payment(w.riders[0], agency, fare)
		frozen := w.leader
		frozenTwin := w.twin
		w.restart(w.snapshot())
		w.run(2)
		w.want(w.admit(ticket, 1), machine.Confirmed, "")
		w.run(frozenFor)

		w.leader = frozen
		w.twin = frozenTwin
		w.reorg(chain.Reorg{Depth: 1, Orphans: chain.Remine})
		for range 110 {
			w.run(1)
			if verdict := w.admit(ticket, 2); verdict.Kind == machine.Confirmed {
				t.Fatalf("frozen for %d blocks, it opens a second gate at height %d", frozenFor, w.height())
			}
		}
		own := w.admit(ticket, 1)
		w.want(own, machine.LookUp, protocol.Spent)
		w.wantPaid(ticket)
		if !slices.Contains(own.Attempts, w.payouts(&ticket)[0].Attempt) {
			t.Errorf("frozen for %d blocks, it disowns the attempt that paid", frozenFor)
		}
	}
}
