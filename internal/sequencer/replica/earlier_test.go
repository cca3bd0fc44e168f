package replica

import (
	"fmt"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/protocol"
)

// earlierCommand does as a leader of the earlier machine did.
func (w *world) earlierCommand(command ordering.Command) {
	w.t.Helper()
	tip := w.chain.Tip()
	w.must(w.leader.commit(w.t.Context(), ordering.Encode(w.leader.earlier.View().Revision, ordering.TipOf(&tip), command)))
}

func (w *world) earlierRun(blocks int) {
	for range blocks {
		w.mine(1)
		eligible := w.genesis.Params.Eligible(w.height())
		w.earlierCommand(&ordering.Step{Entries: w.chain.Block(eligible).Entries(), Through: eligible, Clock: eligible, Seal: true, Header: w.chain.Tip()})
		view := w.leader.earlier.View()
		for _, sealed := range view.After(w.chain.Tip().Inbox.Batch) {
			encoded, err := sealed.Encode()
			w.must(err)
			w.Post(w.t.Context(), encoded)
		}
	}
}

func (w *world) earlierAdmit(r protocol.Request, want protocol.Code) protocol.Request {
	w.t.Helper()
	result, _ := w.Commit(w.t.Context(), ordering.Pack(w.genesis, []machine.Tap{{Request: r, Purpose: tapwire.Admit, Attempt: 1}}, w.height(), false))
	if verdict := result.(ordering.Verdicts).Each[0]; verdict.Failure != want {
		w.t.Fatalf("the earlier machine says %+v", verdict)
	}
	return r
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
	w.earlierRun(70)
	w.must(w.submit(protocol.NewUpgrade(w.genesis.Chain, operator, 1, operator.Key(), owner.Key()).Encoded))
	w.earlierRun(41)
	w.mute = true
	unposted := plain(1)
	_, err = w.Commit(t.Context(), ordering.Order([]machine.Tap{{Request: unposted, Purpose: tapwire.Admit, Attempt: 1}}, w.height()))
	w.must(err)
	w.earlierRun(1)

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
	w.run(24)
	w.wantGuaranteed(first, false)
	w.run(70)
	w.wantPaid(unposted, lastPlain, first)
}

func upgradeWithUnpostedTaps(w *world, inRebase bool, away protocol.Height) {
	var confirmed []protocol.Request
	var plain protocol.Nonce
	tapTwice := func() {
		plain++
		confirmed = append(confirmed,
			w.earlierAdmit(w.payment(w.riders[0], agency, fare), ""),
			w.earlierAdmit(w.sign(w.riders[1], protocol.Request{Kind: protocol.KindPay, To: agency.Key(), Amount: fare, Nonce: plain}), ""))
	}
	w.must(w.leader.commit(w.t.Context(), ordering.RaiseLevel(level.Newest)))
	w.earlierRun(140)
	w.queue(w.sign(w.riders[2], protocol.Request{Kind: protocol.KindDeposit, To: protocol.FloatKey, Amount: 100 * fare}))
	w.earlierRun(1)
	queued := w.payment(w.riders[2], kiosk, fare)
	w.queue(queued)
	w.must(w.submit(protocol.NewUpgrade(w.genesis.Chain, owner, 2, operator.Key(), owner.Key()).Encoded))
	w.earlierRun(40)
	tapTwice() // which are posted,
	w.earlierRun(2)
	w.mute = true
	tapTwice() // sealed,
	w.earlierRun(1)
	w.restart(w.snapshot())
	tapTwice() // and neither
	declined := w.earlierAdmit(w.payment(w.riders[0], agency, 11*fare), protocol.InsufficientFunds)
	if inRebase {
		w.earlierCommand(&ordering.Rewind{Keep: w.chain.Tip().Inbox.Batch})
	}
	w.mute = false
	w.mine(away)

	w.round()
	w.twin = w.newMachine(w.snapshot())
	if inRebase || away > 0 {
		w.run(protocol.MaxReorgDepth + 2) // behind a fence
	} else {
		// Until the clock reaches the upgrade there is no void, and no guarantee.
		confirmed = append(confirmed, w.wantGuaranteed(w.payment(w.riders[0], agency, fare), false))
		w.want(w.collect(w.payment(w.riders[0], agency, 11*fare)), machine.Retry, protocol.Busy)
		w.want(w.collect(declined), machine.Retry, protocol.OutcomeUnknown) // which is no void, so a fallback could yet undo it
		w.run(24)
	}
	for _, ticket := range confirmed[2:6] {
		w.want(w.admit(ticket, 1), machine.Confirmed, "")
		w.want(w.admit(ticket, 2), machine.Refused, protocol.AlreadyUsed)
	}
	if away == 0 {
		w.want(w.collect(queued), machine.Confirmed, "")
	}
	confirmed = append(confirmed, queued, w.wantGuaranteed(w.payment(w.riders[0], agency, fare), true))
	w.want(w.collect(w.sign(w.riders[1], protocol.Request{Kind: protocol.KindPay, To: agency.Key(), Amount: 1, Nonce: 9})), machine.Refused, protocol.WrongKind)
	w.run(110)
	w.wantPaid(confirmed...)
}
