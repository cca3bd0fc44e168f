package send_test

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rules/chain"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/lab/wallettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// inEachWay runs a test for each kind of purchase, and again by force for those of the rollup.
func inEachWay(t *testing.T, test func(m *model, kind protocol.Kind, press *purchase.Event)) {
	for name, way := range map[string]struct {
		kind   protocol.Kind
		forced bool
	}{
		"pay": {protocol.KindPay, false}, "forced pay": {protocol.KindPay, true},
		"burn": {protocol.KindBurn, false}, "forced burn": {protocol.KindBurn, true},
		"transfer": {protocol.KindTransfer, false}, "deposit": {protocol.KindDeposit, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				test(newModel(t, 0), way.kind, &purchase.Event{Forced: way.forced, Expiry: protocol.DefaultLifetime})
			})
		})
	}
}

// The seeded model judges only the states that last. A wrong "refused" or "confirmed" misleads her as much.
func TestSilenceIsNeitherYesNorNo(t *testing.T) {
	inEachWay(t, func(m *model, kind protocol.Kind, press *purchase.Event) {
		device := m.devices[0]
		silent := wallettest.Faults{LoseRequest: 1, NoBase: true, NoFollower: true}
		for _, first := range []wallettest.Faults{{LoseRequest: 1}, {LoseAnswer: 1}, {CrashAfter: 1}, {CrashBefore: 2}} {
			first.NoBase = true // so that the first write is the press's
			first.NoFollower = true
			b := m.newBill(kind, 1_00)
			wantDoubt := func(when string) {
				if state := m.stored(device, b).State; state != purchase.Unanswered {
					m.Errorf("after %+v, and %s, it is %s", first, when, state)
				}
			}
			m.Operator = wallettest.Honest
			m.run(device, b, press, first)
			wantDoubt("nothing else")
			m.Operator = wallettest.Dead
			m.run(device, b, nil, silent)
			wantDoubt("a look that nobody answered")
			m.run(device, b, press, silent)
			wantDoubt("a repeat that nobody answered")
			m.Wait(1)
		}
	})
}

// She hears nothing of the reorg, and then of its put-back. Whoever has the bytes can still have them charged.
func TestWhatAReorgTookIsInDoubtUntilItIsBack(t *testing.T) {
	inEachWay(t, func(m *model, kind protocol.Kind, press *purchase.Event) {
		device := m.devices[0]
		m.Wait(protocol.FinalityDepth)
		b := m.newBill(kind, 1_00)
		if state := m.run(device, b, press, wallettest.Faults{}); !state.IsAccepted() {
			m.Fatalf("it is %s", state)
		}
		m.Wait(2)
		m.run(device, b, nil, wallettest.Faults{})
		m.Operator = wallettest.Dead
		m.LoseDisks()
		m.Reorg(chain.Reorg{Depth: 10, Orphans: chain.Drop})
		wasOnlyConfirmed := kind.OnRollup() && !press.Forced // the operator's word stands
		if state := m.run(device, b, nil, wallettest.Faults{LoseRequest: 1}); !state.IsInDoubt() && !(wasOnlyConfirmed && state == purchase.Confirmed) {
			m.Errorf("no block has it, and it is %s", state)
		}
		m.Operator = wallettest.Honest
		m.finish()
		if state := m.stored(device, b).State; state != purchase.Paid || m.wantAtMostOneCharge(m.Runs()) != 1 {
			m.Errorf("in the end it is %s", state)
		}
	})
}
