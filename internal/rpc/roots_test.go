package rpc

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
)

func selfSigned(t *testing.T, host string, lifeLeft time.Duration) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		IPAddresses:  []net.IP{net.ParseIP(host)},
		NotAfter:     time.Now().Add(lifeLeft),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	leaf, _ := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: private, Leaf: leaf}
}

// D10. Whatever is wrong with the certificate for browsers, a node is as good as its own.
func TestANodeIsJudgedByItsOwnCertificate(t *testing.T) {
	kinds := map[string]func() tls.Certificate{
		"good":             func() tls.Certificate { return selfSigned(t, "127.0.0.1", time.Hour) },
		"expired":          func() tls.Certificate { return selfSigned(t, "127.0.0.1", -time.Hour) },
		"for another host": func() tls.Certificate { return selfSigned(t, "192.0.2.1", time.Hour) },
	}
	for publicKind, issuePublic := range kinds {
		for ownKind, issueOwn := range kinds {
			public := issuePublic()
			own := issueOwn()
			server := httptest.NewUnstartedServer(http.NotFoundHandler())
			server.TLS = pki.PublicConfig(&public)
			server.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				if slices.Contains(hello.SupportedProtos, pki.OwnCertificate) {
					return pki.PublicConfig(&own), nil
				}
				return nil, nil
			}
			server.EnableHTTP2 = true
			server.StartTLS()
			roots := x509.NewCertPool()
			roots.AddCert(own.Leaf)
			transport := WithRoots(roots, NewTransport(nil))
			response, err := (&http.Client{Transport: transport}).Get(server.URL)
			if err == nil {
				_ = response.Body.Close()
			}
			transport.CloseIdleConnections()
			server.Close()
			if (err == nil) != (ownKind == "good") {
				t.Errorf("the public certificate is %s and its own is %s: %v", publicKind, ownKind, err)
			}
		}
	}
}
