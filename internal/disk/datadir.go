// Package disk guards a node's directory against the two mistakes that would
// silently ruin it: a second process, and the wrong chain.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/kestrel-transit/kestrel/protocol"
)

// Open creates dir if need be, locks it, and checks that it belongs to this role
// on this chain, in the format that the role now writes. Closing the result,
// or the end of the process, unlocks it.
func Open(dir, role string, format int, chain protocol.Hash) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, protocol.DirectoryInUse.With("another process is using %s", dir)
	}
	if err := stamp(dir, fmt.Sprintf("%s of chain %v, format %d", role, chain, format)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func stamp(dir, identity string) error {
	path := filepath.Join(dir, "identity")
	found, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return WriteFile(path, func(w io.Writer) error {
			_, err := io.WriteString(w, identity)
			return err
		})
	}
	if err == nil && string(found) != identity {
		return protocol.WrongGenesis.With("%s belongs to a %s, and this is a %s", dir, found, identity)
	}
	return err
}

// WriteFile replaces a file, readable by its owner only. After a crash the file
// is either whole and new, or as it was.
func WriteFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(&Trickle{To: file, Sync: file.Sync, Stride: Stride}), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}

// WriteBytes is WriteFile for content that is in memory, with a choice of mode.
func WriteBytes(path string, content []byte, mode os.FileMode) error {
	err := WriteFile(path, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
	if err != nil {
		return err
	}
	return os.Chmod(path, mode)
}

// Sync makes a directory's new and renamed files survive a power cut.
func Sync(dir string) error {
	handle, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}
