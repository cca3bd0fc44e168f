package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestAnOperatorAndAWatcherComeBackAfterLongerThanBaseNodesKeep(t *testing.T) {
	const keep = time.Duration(protocol.MinDeadline+2*protocol.FinalityDepth) * testBlockTime
	w := newWorld(t, devnet.Config{
		Base:               1,
		Sequencers:         1,
		Gateways:           1,
		Followers:          1,
		SnapshotAfterBytes: 8 << 10,
		Flags:              map[string][]string{deploy.Base: {fmt.Sprint("--keep=", keep), "--archive", t.TempDir(), "--archive", t.TempDir()}},
	})
	s := w.shell()
	old := w.sign(protocol.KindPay, w.alice, w.metro, 2_75)
	w.tap(old)
	w.final(old)
	unposted := w.sign(protocol.KindPay, w.alice, w.metro, 1_00)
	w.tap(unposted)
	w.do("kill", "operator")
	deposit := w.sign(protocol.KindDeposit, w.bob, w.bob, 5_00)
	burn := w.force(protocol.KindBurn, w.bob, w.bob, 2_00)
	first := w.post(deposit.bytes)
	last := w.post(burn.bytes)
	w.until("those blocks to be pruned", func() bool {
		_, err := w.base.Reorg(w.ctx, client.Reorg{Depth: 1, Growth: 8})
		w.must(err)
		_, err = w.base.QueueReceipt(w.ctx, 1)
		return errors.Is(err, protocol.Pruned)
	})

	entries, through, err := w.base.Queue(w.ctx, first+1, last, 0)
	if err != nil || through != last || !slices.Equal(entries, []protocol.Entry{{Height: last, Request: burn.Request}}) {
		t.Errorf("the queue of a pruned block is %v through block %d: %v", entries, through, err)
	}
	w.do("start", "operator")
	fresh := w.sign(protocol.KindPay, w.carol, w.metro, 3_00)
	w.tap(fresh)
	w.final(unposted, fresh)
	w.wantConfirmed(w.bob, startRollup+3_00)

	s.start("watch metro --from 2000-01-01").next("the fare that follows a pruned one", func(line answer) bool {
		return slices.ContainsFunc(finals(line), func(event answer) bool { return event.ID == fresh.id.String() })
	})
	status := w.laptop().run("status %v %s", burn.id, w.baseNodesFlag())
	s.check(status.State == "final", status)
}

// J7.
func TestAnOperatorComesBackThoughNoCopyIsLeftOfWhatItMissed(t *testing.T) {
	const keep = time.Duration(protocol.MinDeadline+2*protocol.FinalityDepth) * testBlockTime
	archives := []string{t.TempDir(), t.TempDir()}
	w := newWorld(t, devnet.Config{
		Base:               1,
		Sequencers:         1,
		Gateways:           1,
		Followers:          1,
		SnapshotAfterBytes: 8 << 10,
		Flags:              map[string][]string{deploy.Base: {fmt.Sprint("--keep=", keep), "--archive", archives[0], "--archive", archives[1]}},
	})
	before := w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 1_00))
	w.do("kill", deploy.Sequencer)
	queued := w.post(w.sign(protocol.KindDeposit, w.bob, w.bob, 5_00).bytes)
	w.until("that block to be pruned", func() bool {
		_, err := w.base.Reorg(w.ctx, client.Reorg{Depth: 1, Growth: 8})
		w.must(err)
		_, err = w.base.QueueReceipt(w.ctx, 0)
		return errors.Is(err, protocol.Pruned)
	})
	w.do("kill", deploy.Base)
	for _, archive := range archives {
		files, err := filepath.Glob(filepath.Join(archive, "*.blocks"))
		w.must(err)
		for _, file := range files {
			w.must(os.Remove(file))
		}
	}
	w.do("start", deploy.Base)
	if _, _, err := w.base.Queue(w.ctx, queued, queued, 0); !errors.Is(err, protocol.Pruned) {
		t.Fatalf("with the archives gone, its queue gives: %v", err)
	}

	w.do("start", deploy.Sequencer)
	w.final(before, w.tapped(w.sign(protocol.KindPay, w.carol, w.metro, 3_00)))
	w.wantConfirmed(w.bob, startRollup+5_00)
}
