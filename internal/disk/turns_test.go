package disk_test

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1122.
func TestASuspendedCommandDoesNotHoldUpTheOthersForEver(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		err := disk.WhileLocked(dir, func() error { return disk.WhileLocked(dir, func() error { return nil }) })
		if !errors.Is(err, protocol.Busy) {
			t.Errorf("got %v", err)
		}
	})
}
