package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// When a write to the disk fails, Linux reports that to one sync, and keeps the page in memory as
// if it had been written. Later reads find it, and later syncs succeed. So a store that believed
// either would build on bytes that the next reboot takes away (journal/bugs/N580).

// Fuse keeps a store from believing a sync that follows a failed one. The zero value is intact.
type Fuse struct {
	mu    sync.Mutex
	blown error
}

// Sync calls sync, unless one has failed before. Then it returns that failure again.
func (f *Fuse) Sync(sync func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.blown == nil {
		f.blown = sync()
	}
	return f.blown
}

// forgetCached makes later reads of every file under dir come from the disk,
// since the last process may have ended on a failed write.
func forgetCached(dir string) error {
	// The separator makes the walk follow a dir that is a link.
	err := filepath.WalkDir(dir+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrPermission) {
			return nil // such as a volume's lost+found: the node cannot have written there
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		opened, err := os.Open(path)
		if err != nil {
			return err // as it is: it names the operation and the path
		}
		file := &osFile{File: opened}
		err = file.finishWriteback() // a page that is waiting to be written cannot be evicted
		file.Evict()
		return errors.Join(err, file.Close())
	})
	if err != nil {
		return fmt.Errorf("checking what reached the disk: %w", err)
	}
	return nil
}

// IsDamage reports whether a read failed because a file lacks what was written to it. Any other failure,
// such as a lack of open files or a volume that is away for a moment, may pass, and is no reason to discard a store.
func IsDamage(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, syscall.EBADMSG) // a file system's own checksum
}

// LacksFiles reports whether a file could not be opened because too many are. That passes, and has spoilt nothing.
func LacksFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
