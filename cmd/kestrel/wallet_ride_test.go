package main

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/internal/wallet/choose"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1153.
func TestARideThatIsSignedWithNoNodeHasLifeEnoughForAnOutage(t *testing.T) {
	const heard, blockTime = 1000, 2 * time.Second
	for _, since := range []time.Duration{time.Minute, 11 * time.Hour, 100 * time.Hour} {
		terms := &wallet.Terms{HeardAt: time.Now().Add(-since), HeardHeight: heard}
		terms.Params.BlockTime = blockTime
		terms.Height = choose.GuessHeight(heard, since, blockTime)
		left := rideHeight(terms) + protocol.RideLifetime - (heard + protocol.Height(since/blockTime))
		if left < gate.MinLife || left > protocol.DefaultLifetime {
			t.Errorf("after %v its ticket has %d blocks to live", since, left)
		}
	}
}
