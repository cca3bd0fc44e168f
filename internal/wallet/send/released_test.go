package send_test

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/internal/wallet/send"
	"github.com/kestrel-transit/kestrel/lab/bubble"
	"github.com/kestrel-transit/kestrel/lab/wallettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// released is a request in an outbox of 27ebbd79.
type released struct {
	Request []byte `json:"request"`
	Told    string `json:"told"`
	InBlock bool   `json:"in_block"`
}

// signTry returns a try of a bill that no outbox has.
func (m *model) signTry(b *bill, try purchase.Try) []byte {
	r := outbox.NewRecord(outbox.Account{Chain: m.ID, Payer: alice.Key()}, b.order, b.Terms)
	try.Expiry = protocol.DefaultLifetime
	r.Tries = []purchase.Try{try}
	return m.sign(r)
}

// deliver has a request of a bill arrive, and waits until its run is final.
func (m *model) deliver(b *bill, encoded []byte, forced bool) {
	request, err := protocol.DecodeRequest(m.ID, encoded)
	if err != nil {
		m.Fatal(err)
	}
	job := &send.Job{Record: outbox.RecordOf(m.ID, &request, forced, purchase.Sending)}
	m.NewDevice().Command(wallettest.Faults{}, func(sender *send.Sender) { sender.Send(context.Background(), job) })
	if job.Answer != nil {
		m.Fatalf("%+v was not taken: %v", b, job.Answer)
	}
	m.Wait(3 * protocol.FinalityDepth)
}

func (m *model) releasedDevice(requests ...released) *wallettest.Device {
	device := m.NewDevice()
	text, err := json.Marshal(map[string]any{"version": 3, "requests": requests})
	if err == nil {
		err = os.WriteFile(filepath.Join(device.Dir, "requests.json"), text, 0o600)
	}
	if err != nil {
		m.Fatal(err)
	}
	return device
}

// Whatever a release last said of a request, and whether or not that was true.
func TestTheRepeatOfWhatAReleaseStoredIsChargedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newModel(t, 0)
		for _, kind := range []protocol.Kind{protocol.KindPay, protocol.KindTransfer} {
			for _, told := range []string{"sending", "unanswered", "handed_out", "untaken", "unpaid", "taken"} {
				for _, hasArrived := range []bool{false, true} {
					b := m.newBill(kind, 1_00)
					first := m.signTry(b, purchase.Try{})
					if hasArrived {
						m.deliver(b, first, false)
					}
					device := m.releasedDevice(released{Request: first, Told: told})
					if state := m.stored(device, b).State; state.IsInDoubt() != (told == "sending" || told == "unanswered") {
						t.Errorf("a %v that was %s has become %s", kind, told, state)
					}
					m.run(device, b, &purchase.Event{Expiry: protocol.DefaultLifetime}, wallettest.Faults{})
					m.Wait(3 * protocol.FinalityDepth)
					if state := m.run(device, b, nil, wallettest.Faults{}); state != purchase.Paid {
						t.Errorf("a %v that was %s is %s after its repeat", kind, told, state)
					}
				}
			}
		}
		if charges := m.wantAtMostOneCharge(m.Runs()); charges != len(m.bills) {
			t.Errorf("%d of %d were paid", charges, len(m.bills))
		}
	})
}

// The first try had no answer, and was charged. Nobody took the second. Only a purchase that is in doubt stops a command with no order.
func TestAStoredOrderIsInDoubtWhileAnyTryHasNoVerdict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newModel(t, 0)
		b := m.newBill(protocol.KindPay, 2_00)
		first := m.signTry(b, purchase.Try{})
		m.deliver(b, first, false)
		b.Amount++ // or that release would have sent the first again
		device := m.releasedDevice(released{Request: first, Told: "unanswered"}, released{Request: m.signTry(b, purchase.Try{Try: 1}), Told: "untaken"})
		if r := m.stored(device, b); !r.State.IsInDoubt() {
			t.Errorf("it has been charged, and opens as %s", r.State)
		}
	})
}

// 27ebbd79 let base money pay an order whose forced payment had failed, whether or not this wallet had been told of the failure.
func TestAStoredOrderThatBaseMoneyPaidAfterAForcedTryIsPaidOnce(t *testing.T) {
	for _, told := range []string{"taken", "unpaid"} {
		t.Run(told, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				m := newModel(t, 0)
				onRollup := m.newBill(protocol.KindPay, wallettest.Start+1)
				inBaseMoney := &bill{order: onRollup.order, Terms: purchase.Terms{Kind: protocol.KindTransfer, To: onRollup.To, Amount: 2_00}}
				forced := m.signTry(onRollup, purchase.Try{Forced: true})
				m.deliver(onRollup, forced, true)
				transfer := m.signTry(inBaseMoney, purchase.Try{})
				m.deliver(inBaseMoney, transfer, false)
				device := m.releasedDevice(released{Request: forced, Told: told, InBlock: true}, released{Request: transfer, Told: "taken", InBlock: true})

				if state := m.run(device, inBaseMoney, nil, wallettest.Faults{}); state != purchase.Paid {
					t.Errorf("her transfer is final, and its order is called %s", state)
				}
				onRollup.Amount = inBaseMoney.Amount
				m.run(device, onRollup, &purchase.Event{Expiry: protocol.DefaultLifetime}, wallettest.Faults{})
				m.Wait(2)
				m.wantAtMostOneCharge(m.Runs())
			})
		})
	}
}
