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

// Lock guards a node's directory against the mistakes that would silently ruin it: a
// second process, another role or chain, and a format that the role no longer writes.
// It creates dir if need be. Closing the result, or the end of the process, unlocks it.
func Lock(dir, role string, format int, chain protocol.Hash) (io.Closer, error) {
	if err := MakeDirs(dir, 0o700); err != nil {
		return nil, fmt.Errorf("creating the data directory: %w", err)
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	if !locked {
		return nil, protocol.DirectoryInUse.With("another process is using %s", dir)
	}
	if err := checkIdentity(dir, fmt.Sprintf("%s of chain %v, format %d", role, chain, format)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// checkIdentity compares the directory's identity file, or writes the first. The file
// is a line of text, so that an operator and every release alike can read it.
func checkIdentity(dir, identity string) error {
	path := filepath.Join(dir, "identity")
	found, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return WriteFile(path, Bytes([]byte(identity)))
	}
	if err != nil {
		return fmt.Errorf("reading the data directory's identity: %w", err)
	}
	if string(found) != identity {
		return protocol.WrongGenesis.With("%s belongs to a %s, and this is a %s", dir, found, identity)
	}
	return nil
}
