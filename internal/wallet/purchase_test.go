package wallet

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

// W1.
func TestABurnOfNothingIsNotOfEverything(t *testing.T) {
	_, err := new(Wallet).SignOnly(t.Context(), devkeys.Numbered(0), Purchase{Kind: protocol.KindBurn, To: devkeys.Numbered(1).Key()})
	if !errors.Is(err, protocol.ZeroAmount) {
		t.Fatal(err)
	}
}
