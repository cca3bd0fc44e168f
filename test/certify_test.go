package test

import (
	"crypto/x509"
	"os"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
)

// N441.
func TestARenewedCertificateKeepsItsPublicNames(t *testing.T) {
	w := emptyWorld(t)
	dir := t.TempDir()
	wantExit(w.ctx, t, 0, "", "init", "--development", "--dir", dir)
	file, err := deploy.Load(dir)
	w.must(err)
	path := file.CertificatePath(pki.Name{Role: deploy.Gateway})
	certify := func(flags ...string) {
		wantExit(w.ctx, t, 0, "", append([]string{"certify", "gateway:0", "--dir", dir}, flags...)...)
	}
	verify := func(host string) error {
		certificate, err := pki.ReadCertificate(path, path)
		w.must(err)
		_, err = certificate.Leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: file.Authority(deploy.Gateway)})
		return err
	}
	certify("--host", "gates.example.org,192.0.2.7")
	certify()
	w.must(os.Chmod(path, 0o644)) // an exposed key is one more reason to renew
	certify("--host", "more.example.org")
	for _, host := range []string{"gates.example.org", "192.0.2.7", "more.example.org", "127.0.0.1"} {
		w.must(verify(host))
	}

	w.must(os.Remove(path))
	certify()
	if verify("gates.example.org") == nil {
		t.Error("a name cannot be dropped")
	}
}
