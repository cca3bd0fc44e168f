package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/kestrel-transit/kestrel/internal/kit/textfile"
	"github.com/kestrel-transit/kestrel/protocol"
)

// KeyExposed is the code for a secret whose file others can get at.
const KeyExposed protocol.Code = "key_exposed"

const maxSecretSize = 64 << 10

// ReadSecret reads the text of a file that only its owner may have access to.
func ReadSecret(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading a secret: %w", err)
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil {
		return nil, fmt.Errorf("checking a secret's permissions: %w", err)
	} else if info.Mode().IsRegular() && isExposed(info.Mode().Perm(), isRoots(info)) {
		return nil, KeyExposed.With("other users can get at %s; run `chmod 600 %[1]s`", path)
	}
	return io.ReadAll(io.LimitReader(textfile.Reader(file), maxSecretSize))
}

// isExposed lets root give a secret to a group to read, as Kubernetes and systemd do, where the reader cannot change that.
func isExposed(mode fs.FileMode, isRoots bool) bool {
	if isRoots {
		mode &^= 0o040
	}
	return mode&0o077 != 0
}

// ReadCertificate reads a certificate chain and its private key, which may be in one file.
func ReadCertificate(chainPath, keyPath string) (*tls.Certificate, error) {
	key, err := ReadSecret(keyPath)
	if err != nil {
		return nil, err
	}
	chain, err := textfile.Read(chainPath)
	if err != nil {
		return nil, fmt.Errorf("reading a certificate chain: %w", err)
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, protocol.BadKey.With("%s: %v", keyPath, err)
	}
	return &certificate, nil
}

// ReadRoots reads the certificates of authorities.
func ReadRoots(paths ...string) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	for _, path := range paths {
		encoded, err := textfile.Read(path)
		if err != nil {
			return nil, fmt.Errorf("reading an authority's certificate: %w", err)
		}
		if !roots.AppendCertsFromPEM(encoded) {
			return nil, protocol.Malformed.With("%s holds no certificate", path)
		}
	}
	return roots, nil
}
