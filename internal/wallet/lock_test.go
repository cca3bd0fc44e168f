package wallet

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1122.
func TestASuspendedCommandDoesNotHoldUpTheOthersForEver(t *testing.T) {
	dir := t.TempDir()
	bubble.Test(t, func(t *testing.T) {
		err := locked(dir, func() error { return locked(dir, func() error { return nil }) })
		if !errors.Is(err, protocol.Busy) {
			t.Errorf("got %v", err)
		}
	})
}
