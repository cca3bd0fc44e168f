package office

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A gate's link breaks at random, in the middle of answers, while the standing keeps changing and the office restarts.
func TestALargeStandingReachesAGateOverALinkThatKeepsBreaking(t *testing.T) {
	const pieces = 12
	const accounts = 8 * pieces * gate.StandingPiece
	w := newWorld(t)
	w.reopenOn(vfs.NewCrashableMem())
	var sent, answers atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		w.office.Handler(nobody).ServeHTTP(answer, r)
		if strings.HasPrefix(r.URL.Path, gate.StandingPath) {
			stranger := httptest.NewRecorder()
			w.office.Handler(nobody).ServeHTTP(stranger, httptest.NewRequest(r.Method, r.URL.String(), nil))
			if stranger.Code != http.StatusForbidden || answer.Code < http.StatusBadRequest && answer.Header().Get("Cache-Control") != "no-store" {
				t.Errorf("a stranger or a cache may have %v", r.URL)
			}
		}
		for name, values := range answer.Header() {
			out.Header()[name] = values
		}
		out.WriteHeader(answer.Code)
		body := answer.Body.Bytes()
		if len(body) > gate.StandingPiece/2 && answers.Add(1)%3 == 0 {
			body = body[:len(body)/2]
		}
		sent.Add(int64(len(body)))
		_, _ = out.Write(body)
	}))
	defer server.Close()
	w.terms.Office = server.URL
	w.terms.BlockTimeMs = 2_000
	w.pass(1)
	w.alone = true // the balances are the test's
	r := w.office.riders
	r.covers = append(r.covers, make([]uint8, accounts-len(r.covers))...)
	r.funded = nil
	r.changeBytes = 2 * accounts
	random := rand.New(rand.NewPCG(741, 0))
	isGood := map[protocol.AccountIndex]bool{}
	change := func(count int) {
		var balances []balance
		for range count {
			index := protocol.AccountIndex(200 + random.IntN(accounts-200))
			isGood[index] = !isGood[index]
			balances = append(balances, balance{index: index})
			if isGood[index] {
				balances[len(balances)-1].amount = testFare
			}
		}
		w.check(w.office.riders.noteBalances(balances))
		w.height++
		w.check(w.office.followChain(t.Context()))
	}
	change(100)
	bulletin := must(gate.OpenBulletin(gate.BulletinConfig{Dir: new(disktest.Disk), File: must(w.File(t.Context())), Now: w.now}))
	catchUp := func(mostPieces int64) {
		t.Helper()
		sent.Store(0)
		breaks := 0
		for ; bulletin.Refresh(gate.WithBadge(t.Context(), gate.NewBadge(w.office.Agency(), gateKey(0)))) != nil && breaks < 100; breaks++ {
			change(10)
		}
		for index, want := range isGood {
			if bulletin.InGoodStanding(index) != want {
				t.Fatalf("after %d breaks account %d is not %t", breaks, index, want)
			}
		}
		if breaks == 0 || sent.Load() > mostPieces*gate.StandingPiece || bulletin.Height(w.now()) != w.height {
			t.Errorf("after %d breaks it has had %d bytes, and is at block %d of %d", breaks, sent.Load(), bulletin.Height(w.now()), w.height)
		}
	}
	catchUp(3 * pieces / 2)

	w.office.config.Now = func() time.Time { return w.now().Add(24 * time.Hour) }
	for range 40 { // while it is away, and the office's clock is wrong
		change(4_000)
	}
	w.office.config.Now = w.now
	w.check(w.office.store.db.LogData(nil, pebble.Sync))
	w.losePower()
	w.check(w.work())
	catchUp(8)
}

func TestBalancesAndEditionsComeBackAsTheyWereStored(t *testing.T) {
	w := newWorld(t)
	w.reopenOn(vfs.NewCrashableMem())
	random := rand.New(rand.NewPCG(742, 0))
	for round := range 150 {
		for range random.IntN(8) {
			w.balances[rider(random.IntN(len(w.keys))).Key()] = protocol.Amount(random.IntN(2 * testFare))
		}
		if round%20 == 0 {
			w.keys = append(w.keys, rider(len(w.keys)).Key())
		}
		_ = w.tryToPass(protocol.Height(1 + random.IntN(3))) // the first finds an office that is empty
		if round%7 == 0 {
			before := w.office
			w.check(before.store.db.LogData(nil, pebble.Sync))
			w.losePower()
			if p := &w.office.publisher; string(w.office.riders.covers) != string(before.riders.covers) || string(p.standing) != string(before.publisher.standing) || p.edition != before.publisher.edition {
				t.Fatalf("in round %d the office comes back with other balances, or another standing", round)
			}
		}
		for n, key := range w.keys {
			if w.bulletin.InGoodStanding(protocol.AccountIndex(n)) != (w.balances[key] >= testFare) {
				t.Fatalf("in round %d the gate is wrong about rider %d, who has %v", round, n, w.balances[key])
			}
		}
	}
}
