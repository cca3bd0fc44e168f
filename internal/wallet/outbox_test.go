package wallet

import (
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

func payment(nonce protocol.Nonce, amount protocol.Amount, declined bool) *outgoing {
	request := protocol.Request{Kind: protocol.KindPay, Amount: amount, Nonce: nonce}
	request.Sign(protocol.Hash{}, devkeys.Numbered(0))
	return &outgoing{Encoded: request.Encode(protocol.Hash{}), Declined: declined}
}

func TestTheOutboxIsBoundedAndNeverForgetsOrReopensANonce(t *testing.T) {
	var box outbox
	for amount := range protocol.Amount(2 * declinedPerNonce) {
		wantCode(t, box.put(payment(0, 1+amount, true)), "")
	}
	// Nonce 1 was declined, and then taken. Its two requests are the oldest that can go.
	wantCode(t, box.put(payment(1, 1, false)), "")
	wantCode(t, box.put(payment(1, 2, true)), "")
	for nonce := range protocol.Nonce(outboxSize) {
		wantCode(t, box.put(payment(2+nonce, 1, false)), "")
		declined := box.declined(protocol.Hash{}, devkeys.Numbered(0).Key())
		if len(box) > outboxSize || len(declined) != declinedPerNonce {
			t.Fatalf("the outbox holds %d requests, of which %d have an open nonce", len(box), len(declined))
		}
	}
}

func TestADamagedOutboxIsNotTakenForAnEmptyOne(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	add := func(box *outbox) error { return box.put(payment(0, 1, true)) }
	wantCode(t, store.updateOutbox(add), "")
	for _, damage := range []string{"", "[null]", `[{"request":"AAAA"}]`} {
		wantCode(t, os.WriteFile(store.outboxPath(), []byte(damage), 0o600), "")
		if store.updateOutbox(add) == nil {
			t.Errorf("%q was taken for an outbox", damage)
		}
	}
}
