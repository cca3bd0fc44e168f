package node

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

// afar makes every caller seem to be on another machine.
type afar struct{ net.Listener }

type farConn struct{ net.Conn }

func (farConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func (l afar) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return farConn{conn}, err
}

func TestPlaintextFromAfarHasNoAdministratorAndARate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	env := NewEnv("", slog.New(slog.DiscardHandler))
	env.Listen = func(string) (net.Listener, error) { return afar{listener}, nil }
	env.Admin = TokenDigest("token")
	env.APIListener.Limits.CallRate = 2
	env.APIListener.Plaintext = func(netip.Addr) bool { return true }
	go NewServer(env, func() *kestrelv1.GetNodeResponse { return new(kestrelv1.GetNodeResponse) }).Run(t.Context())

	get := func(path string) int {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+path, nil)
		request.Header.Set("Authorization", "Bearer token")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body) // so that the connection, and with it the count, is kept
		return response.StatusCode
	}
	if public, profile := get("/healthz"), get("/debug/pprof/"); public != http.StatusOK || profile != http.StatusForbidden {
		t.Errorf("a public call got %d, and one with the right token %d", public, profile)
	}
	for range 1000 {
		if get("/healthz") == http.StatusServiceUnavailable {
			return
		}
	}
	t.Error("a thousand calls in a row were all served")
}

func TestOtherSitesMayCallOnlyThePublicServices(t *testing.T) {
	env := NewEnv("", slog.New(slog.DiscardHandler))
	server := NewServer(env, func() *kestrelv1.GetNodeResponse { return new(kestrelv1.GetNodeResponse) })
	service := http.NotFoundHandler()
	server.Handle("/public/", service)
	server.RestrictToAdmin("/public/Reorg", service)
	server.HandleAdmin("/members/", service)
	server.HandleForRole("gateway", "/uplink/", service)
	handler := server.allowBrowsers(service)

	allowed := map[string]bool{
		"/public/GetChain": true,
		"/public/Reorg":    false,
		"/members/Add":     false,
		"/uplink/Taps":     false,
		"/debug/pprof/":    false,
		"/metrics":         false,
	}
	for path, want := range allowed {
		for _, method := range []string{http.MethodOptions, http.MethodGet, http.MethodPost} {
			request := httptest.NewRequest(method, path, nil)
			request.Header.Set("Origin", "null") // as from a saved file
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			got := response.Header().Get("Access-Control-Allow-Origin") == "*"
			if got != want {
				t.Errorf("%s %s: allowed to other sites is %v, want %v", method, path, got, want)
			}
		}
	}
}
