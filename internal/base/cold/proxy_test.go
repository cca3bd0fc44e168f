package cold

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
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
		"no such key":               {storage: refusing(http.StatusNotFound, "NoSuchKey"), missing: true, writes: true},
		"no right to list":          {storage: refusing(http.StatusForbidden, "AccessDenied"), writes: true},
		"an empty object":           {storage: refusing(http.StatusRequestedRangeNotSatisfiable, "InvalidRange"), missing: true, writes: true},
		"a proxy refuses the range": {storage: func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusRequestedRangeNotSatisfiable) }},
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

func TestACopyThatItsBucketWillDeleteCanBeReadAndIsNotSound(t *testing.T) {
	folder := t.TempDir()
	written := secondSegment(NewDirectory(t.Context(), disk.Dir(folder), "test"))
	if err := written.Write(blockAt); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(filepath.Join(folder, written.name()))
	if err != nil {
		t.Fatal(err)
	}
	var hasRule atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hasRule.Load() {
			w.Header().Set("X-Amz-Expiration", `expiry-date="Fri, 23 Dec 2050 00:00:00 GMT", rule-id="tidy"`)
		}
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
	}))
	defer server.Close()
	s := secondSegment(openBucket(t, server.URL+"/blocks?region=north&keys="+keysFile(t, "access secret")))
	for _, expires := range []bool{true, false} {
		hasRule.Store(expires)
		for _, err := range []error{s.Check(headerAt), s.Find()} {
			if (err != nil) != expires || MayLack(err) {
				t.Errorf("with a rule %v, it gives %v", expires, err)
			}
		}
		if _, err := s.Block(&s.Last); err != nil {
			t.Errorf("with a rule %v, a read gives %v", expires, err)
		}
	}
}
