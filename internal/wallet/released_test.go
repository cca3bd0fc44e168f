package wallet

import (
	"os"
	"testing"
)

func TestTheOutboxesOfEveryReleaseOpenWhole(t *testing.T) {
	for release, want := range map[string]int{"a67a205": 5, "8ffac259": 8, "27ebbd79": 8} {
		w := walletWith(t)
		text, err := os.ReadFile("testdata/" + release + "/requests.json")
		wantCode(t, err, "")
		wantCode(t, os.WriteFile(w.Store.outboxPath(), text, 0o600), "")
		if box, err := w.Store.readOutbox(); err != nil || len(box) != want {
			t.Errorf("that of %s has %d requests: %v", release, len(box), err)
		}
	}
}
