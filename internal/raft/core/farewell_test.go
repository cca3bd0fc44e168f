package core_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/recovery"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

const (
	farewellTicks = 60
	tickMs        = 100
)

func withFarewells(w *world) { w.farewellTicks = farewellTicks }

// leave begins a clean stop, as the shell does. The member is down from now on, and takes only the answer of a keeper.
func (w *world) leave(n *node) {
	if n.write != nil {
		_, err := n.store.Write(n.write)
		must(err)
		n.write = nil
	}
	for _, poll := range n.AskForKeeper() {
		w.post(n, poll)
	}
	leaving := n.Core
	w.crash(n)
	n.leaving = leaving
}

func (w *world) offerKeeper(n *node, answer *wire.Message) {
	if farewell := n.leaving.Farewell(answer, w.nowMs()); farewell != nil {
		w.post(n, farewell)
		n.leaving = nil
		w.farewells++
	}
}

// Tick keeps the world's clock from falling behind any member's ticks.
func (n *node) Tick() {
	n.clockMs += tickMs
	n.Core.Tick()
}

func (w *world) nowMs() uint64 {
	return w.elapsedMs + 100*(w.starts-min(w.starts, uint64(len(w.members)))) // the first starts are at 0
}

// leftWithThird returns a group that member 1 leads, and a backup of member 2, which has left a farewell with member 3.
func leftWithThird(size int) (*world, *disktest.Disk) {
	w := newWorld(0, size, withFarewells)
	w.run(50, everything)
	w.leave(w.nodes[1])
	w.settle(among(2, 3))
	if w.farewells != 1 || w.leader() != w.nodes[0] {
		panic("there is no farewell, or another leader")
	}
	return w, w.nodes[1].disk.AfterPowerCut(w.random)
}

func (w *world) wantCommit(t *testing.T, allow func(packet) bool) {
	t.Helper()
	if w.leader() == nil {
		t.Fatal("no leader:", w.statuses())
	}
	command := w.propose(w.leader())
	w.run(8, allow)
	if w.applied[command] == 0 {
		t.Fatal("nothing is committed:", w.statuses())
	}
}

// wantKeptOut starts member 2 on a disk, and requires it to wait.
func (w *world) wantKeptOut(t *testing.T, disk *disktest.Disk, allow func(packet) bool) {
	t.Helper()
	w.restore(w.nodes[1], disk)
	w.run(200, allow)
	if !w.nodes[1].Status().Polling {
		t.Fatal("member 2 has joined:", w.statuses())
	}
}

func TestABareMajorityRestartsCleanlyAgainAndAgain(t *testing.T) {
	for _, size := range []int{3, 5} {
		for first := range size {
			w := newWorld(0, size, withFarewells)
			w.run(50, everything)
			for i := range size / 2 {
				w.crash(w.nodes[(first+i)%size])
			}
			for turn := range 3 * size {
				n := w.up()[turn%len(w.up())]
				w.propose(n) // a leader stops with a write under way
				w.leave(n)
				w.run(30, everything)
				w.start(n)
				w.run(100, everything)
				w.wantCommit(t, everything)
			}
		}
	}
}

func TestAFarewellLetsNoOldOrEmptyDiskIn(t *testing.T) {
	for _, clean := range []bool{false, true} {
		for _, empty := range []bool{false, true} {
			w, disk := leftWithThird(3)
			w.start(w.nodes[1])
			w.run(8, everything)
			w.wantCommit(t, among(1, 2))
			if clean {
				w.leave(w.nodes[1])
				w.settle(among(2, 3))
			}
			if empty {
				disk = &disktest.Disk{}
			}
			w.wantKeptOut(t, disk, among(2, 3))
			if strings.Contains(w.nodes[1].Status().Recovering, "holds less") != clean {
				t.Error(w.statuses())
			}
		}
	}
}

func TestAFarewellThatArrivesLateIsNotKept(t *testing.T) {
	w := newWorld(0, 3, withFarewells)
	w.run(50, everything)
	w.leave(w.nodes[1])
	late := w.settle(func(p packet) bool { return among(2, 3)(p) && onlyPolls(p) })
	backup := w.nodes[1].disk.AfterPowerCut(w.random)
	w.start(w.nodes[1])
	w.run(8, everything)
	w.wantCommit(t, among(1, 2))
	w.crash(w.nodes[1])
	w.network = late
	w.settle(among(2, 3))
	w.wantKeptOut(t, backup, among(2, 3))
}

// The keeper counts no ticks while it is frozen, so when it wakes it takes the farewell for fresh.
func TestAnAdministratorWaitsOutAFrozenKeeper(t *testing.T) {
	for name, word := range map[string]func(*node) error{
		"excuse": func(n *node) error { return n.Excuse(3) },
		"vouch":  func(n *node) error { return n.Vouch() },
	} {
		t.Run(name, func(t *testing.T) {
			w, backup := leftWithThird(3)
			n := w.nodes[1]
			frozen := w.nodes[2].Core
			w.nodes[2].Core = nil
			w.start(n)
			for waited := 0; errors.Is(word(n), recovery.ErrTooEarly); waited++ {
				if waited > 2*farewellTicks {
					t.Fatal("the word is never taken")
				}
				w.run(1, everything)
			}
			for range 100 {
				if w.leader() == nil {
					w.run(1, everything)
				}
			}
			w.wantCommit(t, everything)
			w.nodes[2].Core = frozen
			w.wantKeptOut(t, backup, among(2, 3))
		})
	}
}

func TestAFarewellExpiresThoughTheClockIsSetBack(t *testing.T) {
	w, backup := leftWithThird(3)
	then := w.elapsedMs
	w.start(w.nodes[1])
	w.run(2*farewellTicks, among(1, 2))
	must(w.nodes[1].Excuse(3))
	w.run(100, among(1, 2))
	w.wantCommit(t, among(1, 2))
	w.elapsedMs = then
	w.wantKeptOut(t, backup, among(2, 3))
}

// J1. The keeper counts no ticks, and only its own clock is right.
func TestAFarewellExpiresThoughItsKeeperIsFrozenAndTheClockIsSetBack(t *testing.T) {
	w, backup := leftWithThird(3)
	then := w.elapsedMs
	keeper := w.nodes[2]
	frozen := keeper.Core
	keeper.Core = nil
	w.start(w.nodes[1])
	w.run(2*farewellTicks, everything)
	must(w.nodes[1].Excuse(3))
	w.run(100, everything)
	w.wantCommit(t, everything)
	keeper.Core = frozen
	keeper.clockMs += w.elapsedMs - then
	w.elapsedMs = then
	w.wantKeptOut(t, backup, among(2, 3))
}

func TestAFarewellExpiresThoughBothClocksAreSetBack(t *testing.T) {
	knownbug.Open(t, "N1362")
	w, backup := leftWithThird(3)
	then := w.elapsedMs
	keeper := w.nodes[2]
	frozen := keeper.Core
	keeper.Core = nil
	w.start(w.nodes[1])
	w.run(2*farewellTicks, everything)
	must(w.nodes[1].Excuse(3))
	w.run(100, everything)
	w.wantCommit(t, everything)
	keeper.Core = frozen // its clock reads what it did when it froze
	w.elapsedMs = then
	w.restore(w.nodes[1], backup)
	w.run(200, func(p packet) bool { return among(2, 3)(p) && onlyPolls(p) })
	if !w.nodes[1].Status().Polling {
		t.Fatal("member 2 has joined on a backup that lacks a committed entry:", w.statuses())
	}
}

// Member 2 rejoins without asking the keeper, which does not know that it has been removed.
func TestARemovedKeeperLetsNoBackupIn(t *testing.T) {
	for _, reach := range [][]wire.ID{{2, 3}, {2, 3, 5}, {2, 3, 4, 5}} {
		w, backup := leftWithThird(5)
		w.toggleMember(w.leader(), wire.Member{ID: 3})
		w.run(8, among(1, 4, 5))
		w.start(w.nodes[1])
		w.run(8, among(1, 2, 4, 5))
		w.wantCommit(t, among(1, 2, 4))
		w.wantKeptOut(t, backup, among(reach...))
	}
}

func TestAMemberBelowItsMinimumSaysNoFarewell(t *testing.T) {
	w, backup := leftWithThird(3)
	w.start(w.nodes[1])
	w.run(8, everything)
	w.wantCommit(t, among(1, 2))
	w.restore(w.nodes[1], backup)
	w.run(8, onlyPolls)
	if w.nodes[1].Status().Polling {
		t.Fatal(w.statuses())
	}
	w.leave(w.nodes[1])
	w.settle(among(2, 3))
	w.wantKeptOut(t, w.nodes[1].disk, among(2, 3))
}

func TestRandomHistoriesWithFarewells(t *testing.T) {
	type history func(seed uint64) (*world, any)
	plain := func(kind chaos) history {
		return func(seed uint64) (*world, any) {
			c := kind
			failure := c.play(seed, withFarewells)
			return c.world, failure
		}
	}
	withAdministrator := func(size int, disaster bool) history {
		return func(seed uint64) (*world, any) {
			a := administered{chaos: chaos{size: size}, disaster: disaster}
			failure := a.play(seed, withFarewells)
			return a.world, failure
		}
	}
	for name, play := range map[string]history{
		"three with bad disks":       plain(chaos{size: 3, badDisks: true}),
		"five with bad disks":        plain(chaos{size: 5, badDisks: true}),
		"changing, with a bad disk":  plain(chaos{size: 5, reshape: true, badDisks: true}),
		"three and an administrator": withAdministrator(3, false),
		"five and an administrator":  withAdministrator(5, false),
		"three and a disaster":       withAdministrator(3, true),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var entries, farewells uint64
			for seed := range *seeds {
				w, failure := play(seed)
				if failure != nil {
					t.Errorf("seed %d: %v", seed, failure)
				}
				entries += w.furthest
				farewells += w.farewells
			}
			t.Logf("%d entries applied, %d farewells", entries, farewells)
			if entries < 20**seeds || farewells < *seeds {
				t.Error("too little happened for these histories to show anything")
			}
		})
	}
}
