package office

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/protocol"
)

// G13.
func TestOnlySheAndTheAgencySeeHerDebts(t *testing.T) {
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
		"a stranger":             {nil, protocol.Forbidden, `"standing":"owing"}`},
		"another rider":          {ProveRider(w.office.Agency(), rider(1), w.now()), protocol.Forbidden, "bad_signature"},
		"another agency":         {ProveRider(&other, rider(0), w.now()), protocol.Forbidden, "bad_signature"},
		"a reader of an old log": {ProveRider(w.office.Agency(), rider(0), w.now().Add(-2*proofLives[protocol.TopicDebts])), protocol.Forbidden, "expired"},
		"a broken wallet":        {url.Values{"time": {"1"}, "signature": {"00"}}, protocol.Forbidden, "malformed"},
	} {
		answer := httptest.NewRecorder()
		question := httptest.NewRequest(http.MethodGet, RidersPath+rider(0).Key().String()+"?"+c.query.Encode(), nil)
		w.office.Handler(func(*http.Request) error { return c.admit }).ServeHTTP(answer, question)
		told := answer.Body.String()
		if !strings.Contains(told, c.want) || strings.Contains(told, "timeMs") != (c.want == debt.ID.String()) {
			t.Errorf("%s is told %s", name, told)
		}
	}
}
