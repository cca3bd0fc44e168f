package office

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/gate"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// G13.
func TestOnlySheAndTheAgencySeeHerStandingAndDebts(t *testing.T) {
	w := newWorld(t)
	debt := w.owe()
	other := *w.office.Agency()
	other.Key = rider(5).Key()
	for name, c := range map[string]struct {
		query url.Values
		admit error
		want  string
	}{
		"she":                    {ProveRider(w.office.Agency(), rider(0), w.now()), protocol.Forbidden, debt.ID.String()},
		"the administrator":      {nil, nil, debt.ID.String()},
		"a stranger":             {nil, protocol.Forbidden, `"standing":"unknown"}`},
		"another rider":          {ProveRider(w.office.Agency(), rider(1), w.now()), protocol.Forbidden, "bad_signature"},
		"another agency":         {ProveRider(&other, rider(0), w.now()), protocol.Forbidden, "bad_signature"},
		"a reader of an old log": {ProveRider(w.office.Agency(), rider(0), w.now().Add(-2*proofLives[protocol.TopicDebts])), protocol.Forbidden, "expired"},
		"a broken wallet":        {url.Values{"time": {"1"}, "signature": {"00"}}, protocol.Forbidden, "malformed"},
	} {
		answer := httptest.NewRecorder()
		question := httptest.NewRequest(http.MethodGet, RidersPath+rider(0).Key().String()+"?"+c.query.Encode(), nil)
		w.office.Handler(func(*http.Request) error { return c.admit }).ServeHTTP(answer, question)
		told := answer.Body.String()
		isHers := c.want == debt.ID.String()
		if !strings.Contains(told, c.want) || strings.Contains(told, "timeMs") != isHers || strings.Contains(told, string(Owing)) != isHers {
			t.Errorf("%s is told %s", name, told)
		}
	}
}

func nobody(*http.Request) error { return protocol.Forbidden }

func TestOnlyEnrolledGatesAndTheAdministratorReadTheStanding(t *testing.T) {
	w := newWorld(t)
	agency := w.office.Agency()
	other := *agency
	other.Key = rider(5).Key()
	enrolled := map[protocol.Key]string{gateKey(0).Key(): "north", gateKey(1).Key(): "south"}
	w.office.config.Gates = func() map[protocol.Key]string { return enrolled }
	expect := func(who, header string, admit func(*http.Request) error, want int) {
		t.Helper()
		answer := httptest.NewRecorder()
		question := httptest.NewRequest(http.MethodGet, gate.StandingPath, nil)
		question.Header.Set("Authorization", header)
		w.office.Handler(admit).ServeHTTP(answer, question)
		if _, err := gate.ParseUpdate(agency, answer.Body.Bytes()); answer.Code != want || (err == nil) != (want == http.StatusOK) {
			t.Errorf("%s gets status %d, and reads it with %v", who, answer.Code, err)
		}
	}
	north := gate.NewBadge(agency, gateKey(0))
	for range 2 { // the office then remembers the badge
		for who, header := range map[string]string{
			"a stranger":                  "",
			"a rider":                     gate.NewBadge(agency, rider(0)).Header(),
			"a gate's other agency":       gate.NewBadge(&other, gateKey(0)).Header(),
			"one with a gate's address":   gate.Badge{Gate: north.Gate}.Header(),
			"one gate in another's place": gate.Badge{Gate: gateKey(1).Key(), Signature: north.Signature}.Header(),
			"half a badge":                north.Header()[:69],
		} {
			expect(who, header, nobody, http.StatusForbidden)
		}
		expect("a gate", north.Header(), nobody, http.StatusOK)
	}
	expect("the administrator", "Bearer token", func(*http.Request) error { return nil }, http.StatusOK)
	delete(enrolled, north.Gate)
	expect("a gate that is taken out", north.Header(), nobody, http.StatusForbidden)

	server := httptest.NewServer(w.office.Handler(nobody))
	defer server.Close()
	served := *agency
	served.Office = server.URL
	client := gate.NewOfficeClient(func() *gate.Agency { return &served })
	shared := must(gate.OpenBulletin(gate.BulletinConfig{Dir: new(disktest.Disk), File: must(w.File(t.Context())), Now: w.now, Office: client}))
	for n := range 2 {
		must(gate.Open(gate.Config{Dir: new(disktest.Disk), Key: gateKey(n), Bulletin: shared, Now: w.now, Connect: func(*gate.Agency) gate.Operator { return nil }}))
	}
	for _, want := range []error{protocol.Forbidden, nil, nil} {
		if err := shared.Refresh(t.Context()); !errors.Is(err, want) {
			t.Errorf("a bulletin that it shares with an enrolled gate gets %v, and not %v", err, want)
		}
	}
}
