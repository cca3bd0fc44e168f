package test

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/knownbug"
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

func TestAFinalPaymentIsConfirmedAgainWithNoFollower(t *testing.T) {
	knownbug.Open(t, "S7")
	w := newWorld(t, devnet.Config{})
	fare := w.tapped(w.sign(protocol.KindPay, w.alice, w.bob, 1))
	w.final(fare)
	w.until("the sequencer to forget it", func() bool {
		_, err := w.gate.Confirmation(w.ctx, fare.id)
		return protocol.CodeOf(err) == protocol.NotFound
	})
	w.do("kill", deploy.Follower)
	ctx, cancel := context.WithTimeout(w.ctx, 20*time.Second)
	defer cancel()
	_, err := w.gate.Tap(ctx, fare.bytes)
	w.must(err)
}
