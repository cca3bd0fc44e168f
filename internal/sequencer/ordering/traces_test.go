package ordering_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// B11. The machines remember three refusals, and the history deposits, rebases and restores from snapshots.
// Copies of refused taps keep turning up, and none may be what makes its request take effect.
func TestNoCopyOfARefusedTapIsExecutedHoweverLittleIsRemembered(t *testing.T) {
	tooOld := 0
	for seed := uint64(1); seed < 40; seed += 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHistory(t, seed)
			var refused []ordering.Tap
			for range 300 {
				h.apply(h.nextEntry())
				if h.IntN(20) == 0 {
					h.restoreTwin()
				}
				if h.live.View().Rebasing {
					continue
				}
				fresh := ordering.Tap{Request: h.request(), Attempt: h.Uint64()}
				fresh.Request.Expiry = min(fresh.Request.Expiry, h.live.View().Clock+protocol.DefaultLifetime)
				_, err := h.live.Confirmation(fresh.Request.ID(h.genesis.Chain))
				neverConfirmed := err != nil
				if failure, _ := h.tapOne(fresh); failure != "" && neverConfirmed {
					refused = append(refused, fresh)
				}
				for _, late := range refused[max(0, len(refused)-12):] {
					failure, executed := h.tapOne(late)
					if executed {
						t.Fatalf("after %d entries a copy of the refused %+v was executed", len(h.log), late)
					}
					if failure == protocol.TooOld {
						tooOld++
					}
				}
			}
		})
	}
	if tooOld == 0 {
		t.Fatal("no copy met a trace")
	}
}

// tapOne gives both machines a tap, and reports whether it added to the order.
func (h *history) tapOne(tap ordering.Tap) (failure protocol.Code, executed bool) {
	before := h.live.View()
	entry := ordering.Order([]ordering.Tap{tap}, before.Clock)
	h.log = append(h.log, entry)
	verdicts := h.live.Apply(entry).(ordering.Verdicts)
	if twin := h.twin.Apply(entry).(ordering.Verdicts); twin.Each[0] != verdicts.Each[0] {
		h.t.Fatalf("after %d entries the twin says %+v, not %+v", len(h.log), twin, verdicts)
	}
	return verdicts.Each[0].Failure, h.live.View().Open.Requests > before.Open.Requests
}
