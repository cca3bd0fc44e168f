package base

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/lab/basefixture"
	"github.com/kestrel-transit/kestrel/protocol"
)

// The node has no peer, so each backup must be whole by itself. Blocks and snapshots go on while it is taken.
func TestABackupOfARunningNodeIsWhole(t *testing.T) {
	p := startPast(t, 1, smallLog/4)
	cfg := &p.configs[0]
	floors := map[string]protocol.Header{} // the tip when each began
	for range 3 {
		to := filepath.Join(t.TempDir(), "backup")
		p.outgrowLog()
		floors[to] = p.tip()
		taken := basefixture.InBackground(func() {
			if err := Backup(p.ctx, cfg.Dir, to, p.genesis.Chain, cfg.ID); err != nil {
				t.Error(err)
			}
		})
		p.eventually("the backup is taken", func() bool {
			p.mine(p.transfer(1))
			return await.IsClosed(taken)
		})
		expectCode(t, "a backup over another", Backup(p.ctx, cfg.Dir, to, p.genesis.Chain, cfg.ID), protocol.Forbidden)
	}
	expectCode(t, "a backup of nothing", Backup(p.ctx, t.TempDir(), filepath.Join(t.TempDir(), "none"), p.genesis.Chain, cfg.ID), protocol.NotFound)
	for dir, floor := range floors {
		p.stop(0)
		cfg.Dir = dir
		p.start(0)
		p.expectRecovery(0)
		p.expectHistory(0, floor)
		p.mine(p.transfer(1))
		p.expectHistory(0, p.fixedNow())
	}
}

func TestABackupClearsAwayOnlyThoseThatWereKilled(t *testing.T) {
	dir := t.TempDir()
	var running []string
	for _, name := range []string{"a", "killed", "z"} {
		partial, lock, err := beginBackup(filepath.Join(dir, name))
		must(0, err)(t)
		defer lock.Close()
		if name == "killed" {
			must(0, lock.Close())(t)
		} else {
			running = append(running, partial)
		}
	}
	if left := must(filepath.Glob(filepath.Join(dir, "*")))(t); !slices.Equal(left, running) {
		t.Errorf("%v are left, want %v", left, running)
	}
}
