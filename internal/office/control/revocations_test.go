package control_test

import (
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/protocol"
)

func TestTheLongestListOfRevocationsReachesASlowGateAndAChangeFollowsInAMinute(t *testing.T) {
	inWorld(t, []string{"bus"}, func(w *world) {
		bus := w.start("bus", "depot")
		bus.bitsPerSecond.Store(50_000)
		time.Sleep(time.Second)
		must(0, w.store.ReplaceCommands(w.Context(), 0, fullStore().commands))
		time.Sleep(3 * time.Minute)
		expectAllRevoked := func() {
			for number := 0; number < gate.MaxRevoked-1; number += 50 {
				if verdict := bus.show(w.codeOf(signer('t', number), 0, w.agency.Fare)); verdict.Code != gate.Revoked {
					w.Fatalf("phone %d gets %+v", number, verdict)
				}
			}
		}
		expectAllRevoked()
		for _, step := range []struct {
			action control.Action
			want   protocol.Code
		}{{control.RevokePhone, gate.Revoked}, {control.Restore, ""}, {control.RevokePhone, gate.Revoked}} {
			must(w.room.Load().Obey(w.Context(), control.Command{Action: step.action, Target: signer('r', 1).Key().String()}, "ann"))
			time.Sleep(time.Minute)
			bus.expect(1, step.want)
			bus.expect(2, "")
		}
		bus.kill()
		bus.noHeartbeat.Store(true)
		bus.boot()
		bus.expect(1, gate.Revoked)
		expectAllRevoked()
	})
}
