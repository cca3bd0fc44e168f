package base

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/kestrel-transit/kestrel/internal/disk"
)

// A disk that is vouched for, or regrouped from, may lack the last blocks. Some of those that it has were then
// final, though they are within a reorg's reach of its tip. So its node has the group fence them off.

// fenceFile says that a fence is due, until the log has it.
const fenceFile = "fence"

// fenceNote is that file.
type fenceNote struct {
	path string
	due  atomic.Bool

	mutex sync.Mutex // is held to change the file while the node runs
}

func loadFenceNote(dir string) *fenceNote {
	n := &fenceNote{path: filepath.Join(dir, fenceFile)}
	_, err := os.Stat(n.path)
	n.due.Store(!errors.Is(err, fs.ErrNotExist))
	return n
}

func (n *fenceNote) write() error {
	n.due.Store(true)
	if err := disk.WriteFile(n.path, disk.Bytes(nil)); err != nil {
		return fmt.Errorf("noting that no reorg may replace this disk's blocks: %w", err)
	}
	return nil
}

// around takes a vouch only once the note is on the disk: the group may go on at once, and this node may crash.
func (n *fenceNote) around(vouch func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	wasDue := n.due.Load()
	err := n.write()
	if err == nil {
		err = vouch()
	}
	if err != nil && !wasDue {
		_ = n.erase() // a needless fence does no harm
	}
	return err
}

func (n *fenceNote) remove() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.erase()
}

// erase is not synced, for a second fence does no harm.
func (n *fenceNote) erase() error {
	n.due.Store(false)
	if err := os.Remove(n.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("noting that the log has the fence: %w", err)
	}
	return nil
}
