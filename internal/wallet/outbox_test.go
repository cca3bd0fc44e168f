package wallet

import (
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/protocol"
)

func payment(nonce protocol.Nonce, amount protocol.Amount, declined bool) *outgoing {
	return paymentUntil(0, nonce, amount, declined)
}

func paymentUntil(expiry protocol.Height, nonce protocol.Nonce, amount protocol.Amount, declined bool) *outgoing {
	request := protocol.Request{Kind: protocol.KindPay, Amount: amount, Nonce: nonce, Expiry: expiry}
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
	wantCode(t, box.put(paymentUntil(1, 1, 1, true)), "")
	for nonce := range protocol.Nonce(outboxSize) {
		wantCode(t, box.put(payment(2+nonce, 1, false)), "")
		declined := box.declined(protocol.Hash{}, devkeys.Numbered(0).Key())
		if len(box) > outboxSize || len(declined) != declinedPerNonce {
			t.Fatalf("the outbox holds %d requests, of which %d have an open nonce", len(box), len(declined))
		}
	}
}

func TestNeitherRefusalsNorConfirmationsFlushADeclinedPayment(t *testing.T) {
	var box outbox
	wantCode(t, box.put(payment(7, 20_00, true)), "")
	for expiry := range protocol.Height(2 * declinedPerNonce) {
		wantCode(t, box.put(paymentUntil(expiry, 7, 1_00, true)), "")
	}
	for nonce := range protocol.Nonce(2 * outboxSize) {
		wantCode(t, box.put(payment(7+nonce, 1_00, false)), "")
	}
	store := Store{Dir: t.TempDir()}
	for amount, want := range map[protocol.Amount]protocol.Nonce{20_00: 7, 1_00: 1000} {
		got, err := store.chooseNonce(box, protocol.Hash{}, devkeys.Numbered(0).Key(), &Order{Kind: protocol.KindPay, Amount: amount}, 1000)
		if err != nil || got != want || len(box) > outboxSize {
			t.Errorf("a payment of %v got nonce %d, not %d, from an outbox of %d (%v)", amount, got, want, len(box), err)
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
