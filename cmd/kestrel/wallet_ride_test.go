package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/devkeys"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/internal/wallet"
	"github.com/kestrel-transit/kestrel/internal/wallet/purchase"
	"github.com/kestrel-transit/kestrel/protocol"
)

// N1153.
func TestARideThatIsSignedWithNoNodeHasLifeEnoughForAnOutage(t *testing.T) {
	const heard, blockTime = 1000, 2 * time.Second
	for _, since := range []time.Duration{time.Minute, 11 * time.Hour, 100 * time.Hour} {
		terms := &wallet.Terms{HeardAt: time.Now().Add(-since), HeardHeight: heard}
		terms.Params.BlockTime = blockTime
		terms.Height = purchase.GuessHeight(heard, since, blockTime)
		left := rideHeight(terms) + protocol.RideLifetime - (heard + protocol.Height(since/blockTime))
		if left < gate.MinLife || left > protocol.DefaultLifetime {
			t.Errorf("after %v its ticket has %d blocks to live", since, left)
		}
	}
}

// N1320.
func TestARideKeepsItsPassAndTheNewestFareWhileTheOfficeIsDown(t *testing.T) {
	metro := devkeys.Numbered(1)
	alice := devkeys.Numbered(2).Key()
	terms := gate.Agency{Name: "Metro", Serial: 1, Payee: metro.Key(), Fare: 2_75, BlockTimeMs: 2000, Limits: gate.DefaultLimits, Gateways: []string{"127.0.0.1:1"}}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		later := terms
		later.Serial = 2
		later.Fare = 3_00
		answer, _ := later.Sign(metro)
		if r.URL.Path != gate.FilePath {
			answer, _ = json.Marshal(office.Rider{Pass: gate.NewPass(terms.Chain, metro, alice, 7).Encode()})
		}
		_, _ = w.Write(answer)
	}))
	terms.Office = "http://" + server.Listener.Addr().String()
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	given := terms
	given.Key = metro.Key()
	kept := keptFromOffice{t.TempDir()}
	for _, state := range []string{"up", "down"} {
		agency := kept.newestFile(t.Context(), &given)
		if pass, err := kept.pass(t.Context(), agency, alice); err != nil || pass.Account != 7 || agency.Fare != 3_00 {
			t.Errorf("with the office %s, the fare is %v, and her pass %v: %v", state, agency.Fare, pass, err)
		}
		server.Close()
	}
}
