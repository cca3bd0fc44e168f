package base

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/base/store"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A node is to be ready two minutes after it was emptied. This counts only the round trips for old
// blocks, of which TestOldBlocksShareRoundTripsAndSyncs shows that there is one for each MaxBackfillBlocks.
func TestAYearsChainIsRefilledInTwoMinutes(t *testing.T) {
	knownbug.Open(t, "D14")
	const year, roundTrip = 365 * 24 * time.Hour, 30 * time.Millisecond
	blocks := year / protocol.DefaultBlockTime
	if took := blocks / store.MaxBackfillBlocks * roundTrip; took > 2*time.Minute {
		t.Errorf("the round trips for %d blocks take %v", int64(blocks), took.Round(time.Minute))
	}
}
