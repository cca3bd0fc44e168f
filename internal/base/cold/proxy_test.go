package cold

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAProxysNotFoundIsNoLostCopy(t *testing.T) {
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	s := secondSegment(openBucket(t, proxy.URL+"/blocks?region=north&keys="+keysFile(t, "access secret")))
	if _, err := s.Block(&s.Last); err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("it gives %v", err)
	}
}

func TestOnlyTheStoragesOwnWordHasACopyWritten(t *testing.T) {
	refusing := func(status int, code string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
		}
	}
	for name, c := range map[string]struct {
		storage         http.HandlerFunc
		missing, writes bool
	}{
		"no such key":      {storage: refusing(http.StatusNotFound, "NoSuchKey"), missing: true, writes: true},
		"no right to list": {storage: refusing(http.StatusForbidden, "AccessDenied"), writes: true},
		"ranges are ignored": {storage: func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("Range")
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(make([]byte, 2*tableSize)))
		}},
	} {
		server := httptest.NewServer(c.storage)
		s := secondSegment(openBucket(t, server.URL+"/blocks?region=north&keys="+keysFile(t, "access secret")))
		if _, err := s.Block(&s.Last); err == nil || errors.Is(err, ErrMissing) != c.missing || MayLack(err) != c.writes {
			t.Errorf("%s gives %v", name, err)
		}
		server.Close()
	}
}
