package sequencer

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/protocol"
)

// From 65,536 accounts a snapshot only names the final state's image. The audit would find any that was wrong.
func TestALargeChainComesBackFromItsFilesAfterEachPowerCut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, worldConfig{riders: 1 << 16, balance: 10 * fare, float: 200 * fare})
	files := new(disktest.Disk)
	var store *wal.Store
	start := func() {
		opened, found, err := wal.Open(files, "group", 1, 4<<10)
		w.must(err)
		store = opened
		w.keep = store.Keep
		w.restart(nil)
		w.twin = nil
		if found.Snapshot.Index > 0 {
			w.must(store.ReadSnapshot(found.Snapshot.Index, w.leader.Restore))
		}
	}
	start()
	w.run(70)
	var guaranteed []protocol.Request
	for round := range uint64(36) {
		rider := w.riders[round]
		guaranteed = append(guaranteed, w.wantGuaranteed(w.payment(rider, agency, fare), true))
		w.want(w.collect(w.payment(rider, kiosk, 10*fare)), machine.Refused, protocol.InsufficientFunds)
		if round == 3 { // so that some change is a fallback's
			w.must(w.exit(rider))
			w.mine(protocol.MinDeadline + 1)
		}
		w.run(2)
		at := wire.Snapshot{Position: wire.Position{Term: 1, Index: 1 + round}, Membership: wire.Membership{Members: []wire.Member{{ID: 1}}}}
		w.must(errors.Join(store.SaveSnapshot(at, w.leader.Snapshot()), store.Prune(0, at.Index)))
		if round%3 == 2 {
			files = files.AfterPowerCut(w.random)
			start()
		}
		w.run(1)
	}
	w.run(70)
	if covered := w.wantPaid(guaranteed...); covered != 1 {
		t.Errorf("the float has paid %d fares", covered)
	}
}
