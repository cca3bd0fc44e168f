package base

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/receipts"
	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/protocol"
)

// maxBackupTries is how often the log is copied. A try fails if the node replaces its snapshot meanwhile.
const maxBackupTries = 20

// Backup copies the directory of a node, which may be running, to a new one. The copy is as a power cut
// might have left the node, at some moment after the call began. It has its name only once it is whole.
//
// Invariant: the copy's store has all that its snapshot needs, and nothing that its log does not lead to.
// So the snapshot is copied first, then the store, and then the log (journal/decisions/194).
func Backup(ctx context.Context, dir, to string, chain protocol.Hash, id raft.ID) error {
	to = filepath.Clean(to)
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, protocol.Forbidden.With("%s exists already", to))
	}
	if logs, _ := fs.Glob(os.DirFS(dir), logPrefix+"*"); len(logs) == 0 {
		return protocol.NotFound.With("%s holds no base node's log", dir)
	}
	partial, lock, err := beginBackup(to)
	if err != nil {
		return fmt.Errorf("starting the backup: %w", err)
	}
	defer os.RemoveAll(partial)
	defer lock.Close()
	c := &copier{ctx: ctx, from: dir, to: partial, copied: map[string]fileState{}}
	if err := c.copySets(append([]fileSet{{pattern: blobsPrefix + "*"}}, storeFiles...)...); err != nil { // most of the bytes, so that a try is short
		return err
	}
	for range maxBackupTries {
		err = c.try(groupName(chain), id)
		if !errors.Is(err, raft.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if err == nil {
		err = c.completeReceipts()
	}
	if err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(partial, underWayFile)); err != nil {
		return fmt.Errorf("finishing the backup: %w", err)
	}
	if err := os.Rename(partial, to); err != nil {
		return fmt.Errorf("naming the backup: %w", err)
	}
	return disk.SyncDir(filepath.Dir(to))
}

const (
	logPrefix      = "raft-log-"
	snapshotPrefix = "raft-snapshot-"
	blobsPrefix    = "raft-blobs-"
	receiptTables  = "*receipts-1"
)

// copier brings a copy of a node's directory up to date, some files at a time.
type copier struct {
	ctx      context.Context
	from, to string
	copied   map[string]fileState // each original, as it was before it was last copied
}

type fileState struct {
	size    int64
	changed time.Time // zero if it cannot be relied on
}

// fileSet is the files that match a pattern.
type fileSet struct {
	pattern string
	grows   bool // what they hold stays as it is, so only their ends are copied again
}

// storeFiles has each file that vouches for others before them.
var storeFiles = []fileSet{
	{pattern: "seam-*"},
	{pattern: "results-1"},
	{pattern: store.IndexDir + "/marker.*"},
	{pattern: store.IndexDir + "/[MO]*"},
	{pattern: store.IndexDir + "/*.sst"},
	{pattern: store.ArchiveDir + "/*.index"},
	{pattern: store.ArchiveDir + "/*.bodies", grows: true},
	{pattern: store.ArchiveDir + "/*.pruned"},
	{pattern: store.PinsDir + "/*", grows: true},
	{pattern: store.BurnLogDir + "/head"},
	{pattern: store.BurnLogDir + "/tier-*", grows: true},
	{pattern: "*receipts-1.gaps-1"},
	{pattern: receiptTables, grows: true}, // but for what completeReceipts adds
}

func (c *copier) try(group string, id raft.ID) error {
	last := []fileSet{{pattern: "raft-refilling"}, {pattern: fenceFile}, {pattern: logPrefix + "*"}, {pattern: "*identity"}, {pattern: divergedFile}}
	if err := c.copySnapshot(); err != nil {
		return err
	}
	if err := c.copySets(slices.Concat(storeFiles, last)...); err != nil {
		return err
	}
	// The check below writes to the copy's log. A segment that has gone may have been used again while it was read.
	var gone error
	for name := range c.copied {
		if strings.HasPrefix(name, logPrefix) {
			_, err := os.Stat(filepath.Join(c.from, name))
			gone = cmp.Or(gone, err)
			delete(c.copied, name)
		}
	}
	if gone != nil {
		return fmt.Errorf("copying the log: %w", gone)
	}
	return raft.Check(c.to, group, id)
}

// copySnapshot leaves out a file of blobs that has gone, since that may have shrunk while it was read. The check finds any that is needed.
func (c *copier) copySnapshot() error {
	if err := c.copySets(fileSet{pattern: snapshotPrefix + "*"}, fileSet{pattern: blobsPrefix + "*"}); err != nil {
		return err
	}
	for name := range c.copied {
		if !strings.HasPrefix(name, blobsPrefix) {
			continue
		}
		_, err := os.Stat(filepath.Join(c.from, name))
		if errors.Is(err, fs.ErrNotExist) {
			delete(c.copied, name)
			err = os.RemoveAll(filepath.Join(c.to, name))
		}
		if err != nil {
			return fmt.Errorf("copying the snapshot's blobs: %w", err)
		}
	}
	return nil
}

func (c *copier) completeReceipts() error {
	names, err := matching(c.to, receiptTables)
	for i := 0; i < len(names) && err == nil; i++ {
		err = receipts.CompleteCopy(c.ctx, filepath.Join(c.from, names[i]), disk.Dir(c.to))
	}
	if err != nil {
		return fmt.Errorf("checking the receipts: %w", err)
	}
	return nil
}

func (c *copier) copySets(sets ...fileSet) error {
	for _, set := range sets {
		if err := c.copySet(set); err != nil {
			return fmt.Errorf("copying %s: %w", set.pattern, err)
		}
	}
	return nil
}

// copySet also removes from the copy whatever has left the original.
func (c *copier) copySet(set fileSet) error {
	folder := filepath.Join(c.to, filepath.Dir(set.pattern))
	names, listErr := matching(c.from, set.pattern)
	had, hadErr := matching(c.to, set.pattern)
	err := cmp.Or(listErr, hadErr, disk.MakeDirs(folder, 0o700))
	for _, name := range had {
		if _, kept := slices.BinarySearch(names, name); !kept && err == nil {
			delete(c.copied, name)
			err = os.Remove(filepath.Join(c.to, name))
		}
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = c.copyFile(names[i], set.grows)
	}
	return cmp.Or(err, disk.SyncDir(folder))
}

// matching is Glob, but fails for a folder that is there and cannot be listed.
func matching(root, pattern string) (names []string, err error) {
	folder := filepath.Dir(pattern)
	all, err := disk.Dir(filepath.Join(root, folder)).List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err // as it is: it names the operation and the path
	}
	for _, name := range all {
		name = filepath.Join(folder, name)
		if matches, _ := filepath.Match(pattern, name); matches {
			names = append(names, name)
		}
	}
	return names, nil
}

// copyFile passes over a file that has just been deleted.
func (c *copier) copyFile(name string, grows bool) error {
	// A file's time is coarse, so one that was changed lately may change again and keep it.
	const settled = 5 * time.Second
	source, err := os.Open(filepath.Join(c.from, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err // as it is: it names the operation and the path
	}
	defer source.Close()
	now, err := source.Stat()
	if err != nil {
		return err // as it is: it names the operation and the path
	}
	var from int64
	switch before, copied := c.copied[name]; {
	case copied && before.size == now.Size() && before.changed.Equal(now.ModTime()):
		return nil
	case grows && before.size <= now.Size():
		from = before.size
	}
	state := fileState{size: now.Size()}
	if time.Since(now.ModTime()) > settled {
		state.changed = now.ModTime()
	}
	c.copied[name] = state
	if grows {
		from = max(from, disk.FirstData(source)) // the receipts of pruned blocks are a hole
	}
	return c.copyRange(name, source, from, now.Size())
}

func (c *copier) copyRange(name string, source io.ReaderAt, from, to int64) error {
	const piece = 64 << 20
	target, err := disk.Dir(filepath.Join(c.to, filepath.Dir(name))).OpenOrCreate(filepath.Base(name))
	if err != nil {
		return err // as it is: it names the operation and the path
	}
	err = disk.Stream(target, from, disk.Throttle{WritebackOnly: true}, func(out io.Writer) error {
		err := target.Truncate(from)
		for ; from < to && err == nil; from += piece {
			_, err = io.Copy(out, io.NewSectionReader(source, from, min(piece, to-from)))
			err = cmp.Or(err, c.ctx.Err())
		}
		return err // as it is: it names the operation and the path
	})
	return errors.Join(err, target.Sync(), target.Close())
}
