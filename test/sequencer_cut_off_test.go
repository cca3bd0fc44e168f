package test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
	"github.com/kestrel-transit/kestrel/protocol"
)

// paidBehindTheSequencer cuts every replica off from the base chain, and returns a payment that has become final since.
// It needed a deposit of which they have not heard.
func paidBehindTheSequencer(t *testing.T) (*world, *cuttableRoute, signed) {
	w := newWorld(t, devnet.Config{}, "base")
	route := &cuttableRoute{}
	for i := range 3 {
		w.startByHand(fmt.Sprint("sequencer:", i), "--cluster", route.clusterFile(w, i))
	}
	w.do("start", "gateway")
	w.do("start", "follower")
	w.final(w.tapped(w.sign(protocol.KindPay, w.bob, w.carol, 1)))

	route.set(true)
	w.post(w.sign(protocol.KindDeposit, w.alice, w.alice, 500).bytes)
	bill := w.sign(protocol.KindPay, w.alice, w.metro, startRollup+1)
	w.post(bill.bytes)
	w.final(bill)
	return w, route, bill
}

// N473.
func TestACollectOfAFinalPaymentIsConfirmedWhileTheSequencerIsCutOff(t *testing.T) {
	w, route, bill := paidBehindTheSequencer(t)
	const sameAttempt = `, "attempt": "7"`
	w.wantCollect(bill, sameAttempt, http.StatusOK, bill.id.String())
	w.shell().run("send %s", base64.StdEncoding.EncodeToString(bill.bytes))

	route.set(false)
	w.until("the sequencer to catch up", func() bool {
		balance, _, err := w.gate.Account(w.ctx, w.metro.Key())
		return err == nil && balance == startRollup+bill.Amount
	})
	w.wantCollect(bill, sameAttempt, http.StatusOK, bill.id.String())
}

func TestASequencerThatIsCutOffGivesNoBalanceThatAFinalPaymentHasChanged(t *testing.T) {
	knownbug.Open(t, "N480")
	w, _, bill := paidBehindTheSequencer(t)
	briefly, cancel := context.WithTimeout(w.ctx, 5*time.Second)
	defer cancel()
	balance, _, err := w.gate.Account(briefly, w.metro.Key())
	if err == nil && balance != startRollup+bill.Amount {
		t.Fatalf("the confirmed balance is %v, and %v is final", balance, startRollup+bill.Amount)
	}
}

// To the sequencer this looks the same as being cut off. A wallet needs its nonce from it in order to sign.
func TestRidersPayThroughABaseOutageThatIsLongerThanTheDeadline(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.final(w.tapped(w.sign(protocol.KindPay, w.bob, w.carol, 1)))
	w.do("kill", deploy.Base)
	time.Sleep(time.Duration(protocol.MinDeadline) * testBlockTime)

	w.shell().run("pay alice metro 1")
	_, err := w.gate.Admit(w.ctx, w.sign(protocol.KindPay, w.bob, w.metro, gateFare).ticket(), client.NewAttempt())
	w.must(err)
	_, err = w.gate.Admit(w.ctx, w.sign(protocol.KindPay, w.bob, w.metro, startRollup).ticket(), client.NewAttempt())
	w.wantCode("an overdrawn fare", err, protocol.InsufficientFunds)
}
