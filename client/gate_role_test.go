package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
	"github.com/kestrel-transit/kestrel/protocol"
)

// A follower faces the public, and often shares a host with a gateway. Its stolen key must confirm nothing.
func TestAGateBelievesOnlyAGatewaysCertificate(t *testing.T) {
	authority, err := pki.NewAuthority("operator")
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.Certificate())
	for _, role := range []string{"gateway", "follower", "sequencer"} {
		issued, err := authority.Issue(pki.Name{Role: role}, "127.0.0.1")
		if err != nil {
			t.Fatal(err)
		}
		certificate, err := tls.X509KeyPair(issued, issued)
		if err != nil {
			t.Fatal(err)
		}
		var heard atomic.Int32
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			heard.Add(1)
			http.Error(w, "", http.StatusForbidden)
		}))
		server.TLS = pki.PublicConfig(&certificate)
		server.EnableHTTP2 = true
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		defer server.Close()

		gate := NewGate([]string{server.URL}, WithRoots(roots))
		defer gate.Close()
		_, _ = rpc.DialFramed(t.Context(), gate.transport, server.URL+rpc.FramedTapPath, 1<<10) // the stub has no line to give
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err = gate.gateways.retry(ctx, 0, func(ctx context.Context, stub kestrelv1.GatewayServiceClient) error {
			defer cancel() // one attempt is enough
			_, err := stub.GetTerms(ctx, &kestrelv1.GetTermsRequest{})
			return err
		})
		if role == "gateway" && heard.Load() != 2 {
			t.Errorf("a gateway heard %d of 2 calls: %v", heard.Load(), err)
		}
		if role != "gateway" && (heard.Load() > 0 || protocol.CodeOf(err) != protocol.BadKey) {
			t.Errorf("a %s heard %d calls, and the gate says %v", role, heard.Load(), err)
		}
	}
}
