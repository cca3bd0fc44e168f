package devkeys_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestOnlyAKnownKeyIsRefused(t *testing.T) {
	known := devkeys.Numbered(1000).Key()
	alike := known
	alike[len(alike)-1]++
	genesis := &protocol.Genesis{Keys: []protocol.Key{alike}}
	if err := devkeys.Check(genesis); err != nil {
		t.Errorf("a key that only begins like a known one gets %v", err)
	}
	genesis.Keys = append(genesis.Keys, known)
	if err := devkeys.Check(genesis); protocol.CodeOf(err) != protocol.BadKey {
		t.Errorf("a known key gets %v", err)
	}
}
