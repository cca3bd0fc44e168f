package main

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N328.
func TestAClaimIsNotSaidToComeFromTheZeroKey(t *testing.T) {
	claim := &wallet.Status{Kind: protocol.KindBurn.String(), To: protocol.Key{1}, Amount: 500}
	name := func(key protocol.Key) string { return map[protocol.Key]string{{}: "nobody", {1}: "metro"}[key] }
	if got := whatMoves(claim, name); got != "burn 5.00 for metro" {
		t.Errorf("it reads %q", got)
	}
}
