package sequencer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/sequencer/legacy"
	"github.com/kestrel-transit/kestrel/internal/sequencer/legacy/legacypb"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/protocol"
)

// earlierLeader logs entries as an earlier release's leader did.
type earlierLeader struct {
	*world
	revision uint64
}

// The kinds of its entries.
const earlierTaps, earlierCommand, earlierRaise = 1, 2, 4

func (e *earlierLeader) command(command *legacypb.Command) {
	e.t.Helper()
	command.Revision = e.revision
	command.Tip = &legacypb.Tip{Fork: e.chain.Tip().Fork, Height: uint64(e.height())}
	e.must(e.leader.commit(e.t.Context(), append([]byte{legacy.FormatVersion, earlierCommand}, versioned.Marshal(command)...)))
	e.revision++
}

func (e *earlierLeader) run(blocks int) {
	for range blocks {
		e.mine(1)
		eligible := e.genesis.Params.Eligible(e.height())
		step := &legacypb.Step{Through: uint64(eligible), Clock: uint64(eligible), Seal: true, Header: e.chain.Block(e.height()).Header.Append(nil)}
		step.Posted = refOf(e.chain.Tip().Inbox.Batch)
		step.Orphaned = refOf(protocol.BatchRef{})
		for _, entry := range e.chain.Block(eligible).Entries() {
			step.Entries = entry.Append(step.Entries)
		}
		e.command(&legacypb.Command{Kind: &legacypb.Command_Step{Step: step}})
		e.post()
	}
}

func refOf(ref protocol.BatchRef) *legacypb.BatchRef {
	return &legacypb.BatchRef{Number: ref.Number, Id: ref.ID[:]}
}

// post finds the batches in a copy of the machine.
func (e *earlierLeader) post() {
	config := e.machineConfig()
	config.Keep = blob.InMemory
	copied := newEarlier(config)
	e.must(copied.Restore(bytes.NewReader(e.snapshot())))
	estate, err := copied.Estate()
	e.must(err)
	for _, sealed := range estate.Batches {
		if sealed.Ref().Number > e.chain.Tip().Inbox.Batch.Number {
			tx, err := sealed.Load()
			e.must(err)
			e.Post(e.t.Context(), tx.Encoded)
		}
	}
}

func (e *earlierLeader) admit(r protocol.Request, want protocol.Code) protocol.Request {
	e.t.Helper()
	entry := binary.BigEndian.AppendUint64([]byte{legacy.FormatVersion, earlierTaps}, uint64(e.height()))
	result, _ := e.Commit(e.t.Context(), (&machine.Tap{Request: r, Purpose: tapwire.Admit, Attempt: 1}).Append(entry))
	if verdict := result.(legacy.Verdicts).Each[0]; verdict.Failure != want {
		e.t.Fatalf("the earlier machine says %+v", verdict)
	}
	return r
}

func (w *world) upgrade() {
	last := w.chain.Rules.Tip().Mandate()
	signer := owner
	if last.Epoch == 0 {
		signer = operator
	}
	w.must(w.submit(protocol.NewUpgrade(w.genesis.Chain, signer, last.Epoch+1, last.Sequencer, owner.Key()).Encoded))
}

func TestAnUpgradeKeepsEveryConfirmationAndPassage(t *testing.T) {
	for _, inRebase := range []bool{false, true} {
		for _, away := range []protocol.Height{0, 300} {
			t.Run(fmt.Sprintf("in a rebase %v, away for %d blocks", inRebase, away), func(t *testing.T) {
				t.Parallel()
				upgradeWithUnpostedTaps(newWorld(t, worldConfig{riders: 3, balance: 10 * fare, version4: true}), inRebase, away)
			})
		}
	}
}

// The first release's machine keeps its batches in memory, and its chain has no orders until the upgrade.
func TestAnUpgradeTakesTheFirstReleasesMachineStraightToVersion5(t *testing.T) {
	t.Parallel()
	w := newWorld(t, worldConfig{riders: 1, balance: 10 * fare, version3: true})
	store, _, err := wal.Open(new(disktest.Disk), "group", 1, 4<<10)
	w.must(err)
	w.keep = store.Keep
	plain := func(nonce protocol.Nonce) protocol.Request {
		return w.sign(w.riders[0], protocol.Request{Kind: protocol.KindPay, To: agency.Key(), Amount: fare, Nonce: nonce})
	}
	earlier := &earlierLeader{world: w}
	earlier.run(70)
	w.mute = true
	unposted := earlier.admit(plain(1), "")
	earlier.run(1)

	w.round()
	at := wire.Snapshot{Position: wire.Position{Term: 1, Index: 1}, Membership: wire.Membership{Members: []wire.Member{{ID: 1}}}}
	w.must(store.SaveSnapshot(at, w.leader.Snapshot()))
	w.restart(nil)
	w.must(store.ReadSnapshot(1, w.leader.Restore))
	w.mute = false
	w.run(1)
	w.want(w.admit(unposted, 1), machine.Confirmed, "")
	w.want(w.admit(unposted, 2), machine.Refused, protocol.AlreadyUsed)
	lastPlain := w.wantGuaranteed(plain(2), false)
	first := w.payment(w.riders[0], agency, fare)
	w.want(w.collect(first), machine.Retry, protocol.TooEarly)
	w.upgrade()
	w.run(66)
	w.wantGuaranteed(first, false)
	w.run(70)
	w.wantPaid(unposted, lastPlain, first)
}

func upgradeWithUnpostedTaps(w *world, inRebase bool, away protocol.Height) {
	earlier := &earlierLeader{world: w}
	var confirmed []protocol.Request
	var plain protocol.Nonce
	tapTwice := func() {
		plain++
		confirmed = append(confirmed,
			earlier.admit(w.payment(w.riders[0], agency, fare), ""),
			earlier.admit(w.sign(w.riders[1], protocol.Request{Kind: protocol.KindPay, To: agency.Key(), Amount: fare, Nonce: plain}), ""))
	}
	w.must(w.leader.commit(w.t.Context(), []byte{legacy.FormatVersion, earlierRaise, 3}))
	earlier.run(140)
	w.queue(w.sign(w.riders[2], protocol.Request{Kind: protocol.KindDeposit, To: protocol.FloatKey, Amount: 100 * fare}))
	earlier.run(1)
	queued := w.payment(w.riders[2], kiosk, fare)
	w.queue(queued)
	earlier.run(40)
	tapTwice() // which are posted,
	earlier.run(2)
	w.mute = true
	tapTwice() // sealed,
	earlier.run(1)
	w.restart(w.snapshot())
	tapTwice() // and neither
	declined := earlier.admit(w.payment(w.riders[0], agency, 11*fare), protocol.InsufficientFunds)
	if inRebase {
		rewind := &legacypb.Rewind{Keep: refOf(w.chain.Tip().Inbox.Batch), Settled: refOf(protocol.BatchRef{})}
		earlier.command(&legacypb.Command{Kind: &legacypb.Command_Rewind{Rewind: rewind}})
	}
	w.mute = false
	w.mine(away)

	w.round()
	w.twin = w.newMachine(w.snapshot())
	if !inRebase && away == 0 { // until the clock reaches the upgrade there is no void, and no guarantee
		confirmed = append(confirmed, w.wantGuaranteed(w.payment(w.riders[0], agency, fare), false))
		w.want(w.collect(w.payment(w.riders[0], agency, 11*fare)), machine.Retry, protocol.Busy)
		w.want(w.collect(declined), machine.Retry, protocol.OutcomeUnknown) // which is no void, so a fallback could yet undo it
		w.want(w.admit(declined, 1), machine.Retry, protocol.OutcomeUnknown)
	}
	w.upgrade()
	if away == 0 {
		w.run(45) // past any fence
		w.want(w.collect(queued), machine.Confirmed, "")
	} else {
		w.run(64)
	}
	for _, ticket := range confirmed[2:6] {
		w.want(w.admit(ticket, 1), machine.Confirmed, "")
		w.want(w.admit(ticket, 2), machine.Refused, protocol.AlreadyUsed)
	}
	w.run(25)
	confirmed = append(confirmed, queued, w.wantGuaranteed(w.payment(w.riders[0], agency, fare), true))
	w.want(w.collect(w.sign(w.riders[1], protocol.Request{Kind: protocol.KindPay, To: agency.Key(), Amount: 1, Nonce: 9})), machine.Refused, protocol.WrongKind)
	w.run(110)
	w.wantPaid(confirmed...)
}

// Below version 5 the inbox refuses a batch that a fallback has passed. The upgrade then expires its taps by the fallbacks before, and not by those after.
func TestStaleBatchesWaitForTheUpgradeAndRunAsTheChainRunsThem(t *testing.T) {
	w := newRunningWorld(t, worldConfig{riders: 2, balance: 2 * fare, version4: true})
	expiring := func(after protocol.Height) protocol.Request {
		return w.wantGuaranteed(w.sign(w.riders[0], protocol.Request{Kind: protocol.KindPay, To: kiosk.Key(), Amount: fare, Expiry: w.height() + after}), false)
	}
	brief := expiring(5)
	lasting := expiring(15)
	w.mute = true
	for range 2 {
		w.run(10)
		w.deposit(w.riders[1], 1)
	}
	for w.chain.Tip().Inbox.Processed == 0 {
		w.run(1)
	}
	w.mute = false
	w.slow = true // its rounds may fail
	w.run(2)
	w.want(w.collect(brief), machine.Retry, protocol.Unavailable)
	w.mute = true
	w.upgrade()
	w.run(15)
	w.mute = false
	w.slow = false
	w.run(2)
	w.twin = w.newMachine(w.snapshot())
	w.want(w.collect(w.payment(w.riders[0], kiosk, 2*fare)), machine.Retry, protocol.Unavailable)
	w.run(50)
	w.want(w.collect(lasting), machine.Confirmed, "")
	w.want(w.collect(w.payment(w.riders[0], kiosk, 2*fare)), machine.Refused, protocol.InsufficientFunds)
	w.run(70)
	w.wantPaid(lasting)
	w.want(w.collect(brief), machine.Refused, protocol.Expired)
}
