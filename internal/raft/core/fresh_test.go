package core_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// backedUp returns a group that member 1 leads, and a backup of member 2 from before anything was proposed.
func backedUp(size int) (*world, *disktest.Disk) {
	w := ledByFirst(size)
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

// Nothing is proposed while a member polls, so the leader has to make the entry itself.
func TestWithOneOfFiveDeadTheOthersCrashInTurn(t *testing.T) {
	for dead := range 5 {
		w, _ := backedUp(5)
		w.crash(w.nodes[dead])
		backups := map[*node]*disktest.Disk{}
		for _, n := range w.up() {
			backups[n] = n.disk.AfterPowerCut(w.random)
		}
		for turn := range 12 {
			n := w.up()[turn%4]
			w.propose(n) // a leader stops with a write under way
			w.crash(n)
			n.disk = []*disktest.Disk{n.disk, backups[n], {}}[turn/4]
			w.start(n)
			w.run(150, everything)
			if n.Status().Recovering != "" {
				t.Fatalf("member %d is dead, and at turn %d: %s", dead+1, turn, w.statuses())
			}
			w.wantCommit(t, everything)
		}
	}
}

// The bound of the limit: without the restarted member there is no majority. Its peers see the same whether or not its disk
// lacks an entry that only the absent ones hold, so it waits on any disk, and nothing is lost once enough of them are back.
func TestWithNoMajorityBesideItAMemberWaitsAndLosesNothing(t *testing.T) {
	for size, away := range map[int][]wire.ID{3: {1}, 5: {1, 5}} {
		for _, disk := range []string{"its own", "an old", "an empty"} {
			t.Run(fmt.Sprint(size, " members and ", disk, " disk"), func(t *testing.T) {
				w, backup := backedUp(size)
				w.wantCommit(t, among(append(away, 2)...))
				committed := w.furthest
				w.crash(w.nodes[1])
				disks := map[string]*disktest.Disk{"its own": w.nodes[1].disk, "an old": backup, "an empty": {}}
				w.start(w.nodes[1])
				w.wantKeptOut(t, disks[disk], among(2, 3, 4))

				w.run(200, among(1, 2, 3, 4)) // of five, one is enough
				if status := w.nodes[1].Status(); status.Recovering != "" || status.Applied < committed {
					t.Fatal(w.statuses())
				}
				w.wantCommit(t, among(1, 2, 3, 4))
			})
		}
	}
}

// N1362. Member 3 is frozen and excused while member 2 commits. Then member 2 gets its backup, and every clock is set back.
func TestABackupWaitsThoughEveryClockIsSetBack(t *testing.T) {
	w, backup := backedUp(3)
	then := w.starts
	frozen := w.nodes[2].Core
	w.nodes[2].Core = nil
	w.crash(w.nodes[1])
	w.start(w.nodes[1])
	must(w.nodes[1].Excuse(3))
	w.run(100, everything)
	w.wantCommit(t, everything)
	w.nodes[2].Core = frozen
	w.starts = then
	w.wantKeptOut(t, backup, among(2, 3))
}

// Member 1 has committed since member 2's last incarnation polled it, and is then deposed without hearing of it.
func TestADeposedLeaderLetsNoBackupIn(t *testing.T) {
	w, backup := backedUp(5)
	w.crash(w.nodes[1])
	w.start(w.nodes[1])
	w.run(100, among(1, 2, 3, 4))
	w.run(50, everything)
	deposed := w.nodes[0].Core
	w.nodes[0].Core = nil
	w.run(200, among(2, 3, 4))
	w.wantCommit(t, among(2, 3, 4))
	w.nodes[0].Core = deposed
	w.restore(w.nodes[1], backup)
	for range 200 { // it does not tick, so it never steps down
		w.nodes[1].Tick()
		w.collect(w.nodes[1])
		w.settle(among(1, 2, 5))
	}
	if !w.nodes[1].Status().Polling {
		t.Fatal("member 2 has joined:", w.statuses())
	}
}

// Member 3 does not know that it has been removed, so by its count members 1, 3 and 5 would be a majority.
func TestARemovedMemberLetsNoBackupIn(t *testing.T) {
	for _, reach := range [][]wire.ID{{2, 3}, {2, 3, 5}, {2, 3, 4, 5}} {
		w, backup := backedUp(5)
		w.toggleMember(w.leader(), wire.Member{ID: 3})
		w.run(8, among(1, 4, 5))
		w.wantCommit(t, among(1, 2, 4))
		w.wantKeptOut(t, backup, among(reach...))
	}
}

// The leader dies with an entry that only it holds. Had that become the minimum, member 2 would vote for nobody who is left.
func TestAMemberThatJoinedOnAFreshEntryOutlivesItsLeader(t *testing.T) {
	w, backup := backedUp(5)
	w.crash(w.nodes[4])
	w.restore(w.nodes[1], backup)
	pollsOnlyForSecond := func(p packet) bool { return p.To != 2 || onlyPolls(p) }
	w.run(2, pollsOnlyForSecond)
	w.wantCommit(t, pollsOnlyForSecond)
	w.propose(w.nodes[0])
	w.run(12, onlyPolls)
	if w.nodes[1].Status().Polling {
		t.Fatal(w.statuses())
	}
	w.crash(w.nodes[0])
	w.run(200, everything)
	w.wantCommit(t, everything)
}
