package disk

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-transit/kestrel/protocol"
)

// WhileLocked creates dir if need be, and runs work while no other process does so there.
func WhileLocked(dir string, work func() error) error {
	if err := MakeDirs(dir, 0o700); err != nil {
		return fmt.Errorf("making %s: %w", dir, err)
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
	defer cancel()
	if _, err := lock.TryLockContext(ctx, lockRetry); errors.Is(err, context.DeadlineExceeded) {
		return protocol.Busy.With("another command has held %s for %v; if it is suspended, resume it or end it", dir, lockPatience)
	} else if err != nil {
		return fmt.Errorf("locking %s: %w", dir, err)
	}
	return errors.Join(work(), lock.Close())
}

// A command holds a lock only while it changes one file, so one that holds it for longer than lockPatience has been suspended.
const (
	lockPatience = 20 * time.Second
	lockRetry    = 2 * time.Millisecond
)
