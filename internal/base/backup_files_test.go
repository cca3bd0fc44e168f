package base

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// needless matches locks, the index's empty log, a note that only saves time, and writes that a stop cut short.
var needless = regexp.MustCompile(`^(lock|index/LOCK|index/.*\.log|verified|raft-partial-.*|.*tmp)$`)

// A node makes most of its files again if they are missing, so to start a backup does not show that it has them.
func TestABackupHasEveryFileOfItsNode(t *testing.T) {
	p := startPast(t, 1, smallLog/4)
	p.awaitSnapshots(0)
	p.stop(0)
	cfg := &p.configs[0]
	to := filepath.Join(t.TempDir(), "backup")
	p.check(Backup(p.ctx, cfg.Dir, to, p.genesis.Chain, cfg.ID))
	p.check(fs.WalkDir(os.DirFS(cfg.Dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || needless.MatchString(name) {
			return err
		}
		copied, err := os.ReadFile(filepath.Join(to, name))
		isLog := strings.HasPrefix(name, logPrefix) // which the backup's own check writes to
		if err != nil || !isLog && !bytes.Equal(copied, must(os.ReadFile(filepath.Join(cfg.Dir, name)))(t)) {
			t.Errorf("the backup's %s differs: %v", name, err)
		}
		return nil
	}))
}
