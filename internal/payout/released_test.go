package payout

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/wallet/outbox"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/lab/wallettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// leftByARelease stores the payout as 27ebbd79 did after a run in which nothing arrived, with no outbox.
// It returns the first row, and the terms that pay that on the other layer.
func (m *model) leftByARelease() (*Row, purchase.Terms) {
	_, _ = m.run(false, wallettest.Faults{CrashBefore: 1})
	p, _ := m.run(false, wallettest.Faults{FailsFrom: 1})
	for _, row := range p.rows {
		row.Signed = []signedTerms{{Nonce: row.Order.Try(0), Expiry: row.expiry(0)}}
	}
	m.must(p.write(p.path(p.Name)))
	otherLayer := p.rows[0].terms()
	otherLayer.Kind = protocol.KindTransfer
	if m.topUp {
		otherLayer.Kind = protocol.KindPay
	}
	return p.rows[0], otherLayer
}

// hasTried gives the wallet a try of an order that never arrived.
func (m *model) hasTried(order protocol.Order, terms purchase.Terms, state purchase.State) {
	request := protocol.Request{Kind: terms.Kind, To: terms.To, Amount: terms.Amount, Nonce: order.Try(0), Expiry: m.Tip().Height + 50}
	request.Sign(m.ID, payer)
	m.must((&outbox.Outbox{Dir: m.device.Dir}).Update(func(tx *outbox.Tx) { tx.Put(outbox.RecordOf(m.ID, &request, false, state)) }))
}

func (m *model) wantItToFinish() {
	m.Helper()
	p, err := m.run(true, wallettest.Faults{})
	m.must(err)
	m.wantEachPaidOnce()
	if !p.Complete {
		m.Error("it is not complete")
	}
}

func TestAReleasesRowThatAnotherDevicePaidOnTheOtherLayerIsNotPaidAgain(t *testing.T) {
	inEachWorld(t, 4, 3, func(m *model) {
		row, otherLayer := m.leftByARelease()
		m.byHand(m.NewDevice(), otherLayer, row.Order)
		m.Wait(2)
		if _, err := m.run(false, wallettest.Faults{}); protocol.CodeOf(err) != protocol.OutcomeUnknown {
			m.Errorf("got %v", err)
		}
		m.Wait(3 * protocol.FinalityDepth)
		m.wantEachPaidOnce()
	})
}

func TestAReleasesRowThatThisWalletPaidOnTheOtherLayerCountsAsPaid(t *testing.T) {
	inEachWorld(t, 4, 3, func(m *model) {
		row, otherLayer := m.leftByARelease()
		m.byHand(m.device, otherLayer, row.Order)
		m.wantItToFinish()
	})
}

func TestAReleasesRowThatWasRefusedOnTheOtherLayerIsPaidOnItsOwn(t *testing.T) {
	inEachWorld(t, 4, 3, func(m *model) {
		row, otherLayer := m.leftByARelease()
		m.hasTried(row.Order, otherLayer, purchase.Refused)
		m.wantItToFinish()
	})
}

func TestAReleasesRowThatHasNoVerdictOnTheOtherLayerWaitsUntilThatExpires(t *testing.T) {
	inEachWorld(t, 4, 3, func(m *model) {
		row, otherLayer := m.leftByARelease()
		m.hasTried(row.Order, otherLayer, purchase.Unanswered)
		_, err := m.run(false, wallettest.Faults{})
		m.Wait(2)
		if times := m.timesPaid(); protocol.CodeOf(err) != protocol.OutcomeUnknown || times[1] != 0 || times[2] != 1 {
			m.Errorf("got %v, and the rows were paid %v times", err, times)
		}
		m.Wait(50 + 2*protocol.FinalityDepth)
		m.wantItToFinish()
	})
}
