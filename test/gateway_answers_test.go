package test

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// S10.
func TestThirtyBalancesCanBeAskedForInJSON(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.tap(w.sign(protocol.KindPay, w.alice, w.bob, 1))
	key := w.alice.Key()
	body := fmt.Sprintf(`{"keys": %q}`, base64.StdEncoding.EncodeToString(bytes.Repeat(key[:], 30)))
	w.curl(w.net.File().Gateways[0], "/kestrel.v1.GatewayService/GetConfirmedBalances", body, http.StatusOK, `"balances"`)
}

// S7.
func TestAFinalPaymentHasNoVerdictUntilAFollowerIsBack(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.post(w.force(protocol.KindPay, w.carol, w.bob, 1).bytes)
	fares := []signed{w.tapped(w.sign(protocol.KindPay, w.carol, w.bob, 1))}
	for w.tip().Inbox.Processed == 0 { // so that some share its block
		fares = append(fares, w.tapped(w.sign(protocol.KindPay, w.alice, w.bob, 1)))
		time.Sleep(10 * time.Millisecond)
	}
	last := w.tapped(w.sign(protocol.KindPay, w.alice, w.bob, 1))
	fares = append(slices.Delete(fares, min(2, len(fares)), max(min(2, len(fares)), len(fares)-20)), last)
	receipts := w.final(fares...)
	w.until("the sequencer to forget it", func() bool {
		_, err := w.gate.Confirmation(w.ctx, last.id)
		return protocol.CodeOf(err) == protocol.NotFound
	})
	w.do("kill", deploy.Follower)
	briefly, cancel := context.WithTimeout(w.ctx, 4*time.Second)
	defer cancel()
	if _, err := w.gate.Tap(briefly, last.bytes); protocol.CodeOf(err) != protocol.OutcomeUnknown {
		t.Errorf("with no follower, a final payment gets %v", err)
	}
	w.do("start", deploy.Follower)
	var resends sync.WaitGroup
	defer resends.Wait()
	for i, fare := range fares {
		resends.Go(func() {
			position, err := w.gate.Tap(w.ctx, fare.bytes)
			if err != nil || uint64(position) != receipts[i].GetPosition() {
				t.Errorf("the payment at position %d gets %d, %v", receipts[i].GetPosition(), position, err)
			}
		})
	}
}
