package light

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/lab/basetest"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestDueFallbackAtEveryHeight(t *testing.T) {
	base := basetest.New(t, devkeys.Genesis(100, 100))
	due := func() (protocol.Height, error) { return DueFallback(t.Context(), base, &base.Params, new(base.Tip())) }
	if _, err := due(); !errors.Is(err, protocol.NothingToProcess) {
		t.Fatalf("with an empty queue, got %v", err)
	}
	base.Mine(5)
	first := base.Send(base.Sign(protocol.KindDeposit, "alice", "alice", 1)).Height
	base.Mine(9)
	second := base.Send(base.Sign(protocol.KindPay, "alice", "bob", 1)).Height
	for ; base.Tip().Height < base.Params.OverdueAt(second)+5; base.Mine(1) {
		var want protocol.Height
		for _, entry := range []protocol.Height{first, second} {
			if base.Tip().Height+1 >= base.Params.OverdueAt(entry) {
				want = entry
			}
		}
		if clock, err := due(); clock != want || (want == 0) != errors.Is(err, protocol.NotOverdue) {
			t.Fatalf("at height %d got %d, %v; want %d", base.Tip().Height, clock, err, want)
		}
	}
	posted := base.Submit(t.Context(), protocol.NewFallback(base.ID, second).Encoded)[0]
	base.Mine(17)
	if at, err := ProcessedAt(t.Context(), base, new(base.Tip()), first); err != nil || posted.Err != nil || at != posted.Height {
		t.Errorf("processed at %d, %v; the fallback got %+v", at, err, posted)
	}
}
