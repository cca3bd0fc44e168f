package cold

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-transit/kestrel/lab/knownbug"
)

func TestAProxysNotFoundIsNoLostCopy(t *testing.T) {
	knownbug.Open(t, "R8")
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	s := secondSegment(openBucket(t, proxy.URL+"/blocks?region=north&keys="+keysFile(t, "access secret")))
	if _, err := s.Block(&s.Last); err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("it gives %v", err)
	}
}
