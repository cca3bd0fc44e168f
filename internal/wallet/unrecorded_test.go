package wallet

import (
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// N1651. The outbox still has the request as leaving, so a later purchase would send it.
func TestNothingIsCalledUnsentUnlessTheOutboxHasThat(t *testing.T) {
	for name, end := range map[string]func(*Wallet, *Signed) error{
		"nobody took it": func(w *Wallet, signed *Signed) error { return w.noteAnswer(signed, &Status{}, protocol.Unavailable) },
		"it was held":    func(w *Wallet, signed *Signed) error { return w.noteHeld(signed, WrongLayer) },
	} {
		t.Run(name, func(t *testing.T) {
			w := walletWith(t)
			_, signed := decideOn(t, w, Purchase{Amount: 20_00})
			wantCode(t, os.Remove(w.Store.outboxPath()), "")
			wantCode(t, os.Mkdir(w.Store.outboxPath(), 0o700), "")
			wantCode(t, end(w, signed), protocol.OutcomeUnknown)
		})
	}
}
