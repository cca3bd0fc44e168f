package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issue(authority *Authority, name Name) tls.Certificate {
	encoded := must(authority.Issue(name))
	return must(tls.X509KeyPair(encoded, encoded))
}

func identityUnder(authority *Authority) *Identity {
	name := Name{Role: "base", Number: 0}
	roots := x509.NewCertPool()
	roots.AddCert(authority.certificate)
	return &Identity{Name: name, certificate: new(issue(authority, name)), authority: roots}
}

// handshake returns what the server makes of a client.
func handshake(server, client *tls.Config) (Name, error) {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		_, _ = tls.Client(far, client).Read(make([]byte, 1))
	}()
	secured := tls.Server(near, server)
	err := secured.Handshake()
	return NameOf(secured.ConnectionState()), err
}

// A chain that is followed could as well have a hundred false links, each a signature to check.
func TestOnlyACertificateThatTheAuthorityItselfSignedNamesACaller(t *testing.T) {
	caTemplate := func(title string) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: title}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}
	}
	root := &Authority{must(sign(nil, day, caTemplate("root")))} // which allows intermediates, unlike a real one
	intermediate := &Authority{must(sign(&root.pair, day, caTemplate("intermediate")))}
	caller := Name{Role: "base", Number: 1}
	chained := issue(intermediate, caller)
	chained.Certificate = append(chained.Certificate, intermediate.certificate.Raw)
	stolen := issue(root, caller)
	stolen.PrivateKey = chained.PrivateKey
	cases := map[string]struct {
		certificate tls.Certificate
		admitted    bool
	}{
		"the authority's":            {certificate: issue(root, caller), admitted: true},
		"through an intermediate":    {certificate: chained},
		"another authority's":        {certificate: issue(must(NewAuthority("root")), caller)},
		"the authority's, no key to": {certificate: stolen},
	}
	identity := identityUnder(root)
	for port, server := range map[string]*tls.Config{"API": identity.APIConfig(nil), "peers": identity.PeerConfig()} {
		for description, c := range cases {
			name, err := handshake(server, &tls.Config{
				InsecureSkipVerify:   true,
				ServerName:           "base" + roleDomain,
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.certificate, nil },
			})
			if (err == nil) != c.admitted || c.admitted && name != caller {
				t.Errorf("%s port, a certificate that is %s: %v, %v", port, description, name, err)
			}
		}
	}
}

func TestACallerCannotChooseACostlyHandshake(t *testing.T) {
	server := identityUnder(must(NewAuthority("root"))).APIConfig(nil)
	for curve, admitted := range map[tls.CurveID]bool{
		tls.X25519MLKEM768: true, tls.X25519: true, tls.CurveP256: true,
		tls.CurveP384: false, tls.CurveP521: false,
	} {
		_, err := handshake(server, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{curve}})
		if (err == nil) != admitted {
			t.Errorf("%v: %v", curve, err)
		}
	}
	_, err := handshake(server, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12})
	if err == nil {
		t.Error("TLS 1.2 was accepted")
	}
}

func TestAnIdentityKnowsWhenItsCertificateIsNoGood(t *testing.T) {
	made := identityUnder(must(NewAuthority("root")))
	path := filepath.Join(t.TempDir(), "node.pem")
	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: made.certificate.Certificate[0]})
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(made.certificate.PrivateKey))})
	if err := os.WriteFile(path, append(encoded, key...), 0o600); err != nil {
		t.Fatal(err)
	}
	identity := must(LoadIdentity(path, made.Name, made.authority, nil))
	now := time.Now()
	for at, good := range map[time.Time]bool{now: true, now.Add(-40 * day): false, identity.Expires().Add(time.Second): false} {
		if fault := identity.Fault(at); (fault == "") != good {
			t.Errorf("at %v its fault is %q", at, fault)
		}
	}
}
