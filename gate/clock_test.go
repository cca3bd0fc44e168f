package gate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// wrongBy are the errors of a clock that are tried. The last is a start in 1970.
func wrongBy() []time.Duration {
	return []time.Duration{-45 * time.Second, 90 * time.Second, -26 * time.Hour, 400 * 24 * time.Hour, time.Until(time.Unix(0, 0))}
}

func forEachWrongClock(t *testing.T, test func(*world, time.Duration)) {
	for i := range wrongBy() {
		inWorld(t, func(w *world) {
			w.Log("the clock is ahead by", wrongBy()[i])
			test(w, wrongBy()[i])
		})
	}
}

func (w *world) cutOff() {
	w.with(func() {
		w.down = true
		w.officeDown = true
	})
}

func (g *running) expectOfOldCode(r ride, age time.Duration, want protocol.Code) {
	g.w.Helper()
	if verdict := g.Offer(r.textAt(time.Now().Add(-age))); verdict.Code != want {
		g.w.Fatalf("a code that is %v old gets %+v, want %q", age, verdict, want)
	}
}

func TestAGatesWrongClockKeepsNobodyOutAndIsReported(t *testing.T) {
	forEachWrongClock(t, func(w *world, ahead time.Duration) {
		w.gateAhead.Store(int64(ahead))
		g := w.newGate()
		g.expect(w.ride(0), confirmed)
		tapped := time.Now()
		g.expectOfOldCode(w.ride(1), 10*time.Minute, StaleCode)
		time.Sleep(time.Minute)
		w.with(func() {
			if off := w.records[1].Time.Sub(tapped).Abs(); off > time.Second {
				w.Errorf("the tap is dated %v wrong", off)
			}
			if told := time.Until(time.UnixMilli(w.beats[len(w.beats)-1].ClockMs)); (told - ahead).Abs() > 30*time.Second {
				w.Errorf("the office hears that the clock is %v ahead", told)
			}
		})
		w.cutOff()
		time.Sleep(6 * time.Hour)
		g.expect(w.ride(2), atRisk)
	})
}

func TestAClockThatJumpsWhileTheGateRunsKeepsNobodyOut(t *testing.T) {
	forEachWrongClock(t, func(w *world, ahead time.Duration) {
		g := w.newGate()
		time.Sleep(time.Minute)
		w.gateAhead.Store(int64(ahead))
		g.expect(w.ride(0), confirmed)
	})
}

func TestTheOfficesWrongClockKeepsNobodyOut(t *testing.T) {
	forEachWrongClock(t, func(w *world, ahead time.Duration) {
		w.officeAhead = ahead
		g := w.newGate()
		time.Sleep(time.Minute)
		g.expect(w.ride(0), confirmed)
		w.cutOff()
		time.Sleep(6 * time.Hour)
		g.expect(w.ride(1), atRisk)
	})
}

func TestAClockThatIsCorrectedWhileTheGateIsDownKeepsNobodyOut(t *testing.T) {
	forEachWrongClock(t, func(w *world, ahead time.Duration) {
		w.gateAhead.Store(int64(ahead))
		dir := new(disktest.Disk)
		g := w.start(dir)
		used := w.ride(0)
		g.expect(used, confirmed)
		time.Sleep(time.Minute)
		_ = g.stop()
		w.cutOff()
		time.Sleep(3 * time.Hour)
		w.gateAhead.Store(0)
		g = w.start(dir)
		g.expect(w.ride(1), atRisk)
		time.Sleep(time.Hour) // in which it tidies its memory
		g.expect(used, protocol.AlreadyUsed)
	})
}

func TestAGateThatStartsIn1970WithNoNetworkLetsRidersThrough(t *testing.T) {
	inWorld(t, func(w *world) {
		dir := new(disktest.Disk)
		g := w.start(dir)
		time.Sleep(time.Minute)
		_ = g.stop()
		w.cutOff()
		time.Sleep(9 * time.Hour)
		w.gateAhead.Store(int64(time.Until(time.Unix(0, 0))))
		g = w.start(dir)
		g.expect(w.ride(0), atRisk)
		g.expectOfOldCode(w.ride(1), 10*time.Hour, StaleCode) // it was running then
	})
}

func TestRidersOutvoteTheClockOnlyOfAGateThatIsOutOfTouch(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.newGate()
		time.Sleep(time.Hour)
		for rider := range 2 * witnessQuorum {
			g.expectOfOldCode(w.ride(rider), -5*time.Minute, StaleCode)
		}
		w.cutOff()
		time.Sleep(9 * time.Hour)
		w.gateAhead.Store(int64(-8 * time.Hour)) // it has lost a night, as a board with no battery does
		first := w.ride(0)
		for range witnessQuorum {
			g.expect(first, StaleCode)
		}
		g.expect(w.ride(1), StaleCode)
		g.expect(w.ride(2), atRisk)
		g.expect(first, atRisk)
	})
}

// By this machine's clock the office's certificate is a year early, as any is for a gate in 1970.
func TestAGateLearnsTheTimeThoughByItsClockNoCertificateIsValid(t *testing.T) {
	officeTime := time.Now().AddDate(1, 0, 0)
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{NotBefore: officeTime.Add(-time.Hour), NotAfter: officeTime.Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := Reply{TimeMs: officeTime.UnixMilli()}
		_, _ = w.Write(reply.Sign(named("agency"), must(io.ReadAll(r.Body))))
	}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()

	agency := testAgency()
	agency.Office = server.URL
	agency.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	dir := new(disktest.Disk)
	bulletin := must(OpenBulletin(BulletinConfig{Dir: dir, File: must(agency.Sign(named("agency")))}))
	g := must(Open(Config{Dir: dir, Key: named("gate"), Bulletin: bulletin, Connect: func(*Agency) Operator { return new(world) }}))
	defer g.Close()
	if _, err := g.config.Office.Upload(t.Context(), nil); err == nil {
		t.Fatal("a journal went to an office whose certificate is out of date")
	}
	if err := g.beat(t.Context(), time.Minute, false); err != nil {
		t.Fatal(err)
	}
	if _, err := g.config.Office.Upload(t.Context(), nil); err != nil {
		t.Fatalf("once it knows the time: %v", err)
	}
}
