// Package pki makes and checks the certificates by which nodes know each other.
//
// An [Authority] signs one certificate for each node. Its subject is the node's
// [Name], and it is good for two server names: the machine's own, which the
// public asks for, and one that stands for the role, which other nodes ask for.
// So a node that dials "some sequencer" needs no list of the current members,
// and a gateway's key is of no use for posing as one.
//
// Keys are ECDSA P-256, the one fast kind that every browser accepts.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/textfile"
)

const (
	day = 24 * time.Hour

	authorityLifetime = 20 * 365 * day
	// nodeLifetime and backdating together stay under the 825 days that Apple's systems allow.
	nodeLifetime = 2 * 365 * day
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = 30 * day

	// roleDomain cannot be a real host's: the top level is reserved for private use.
	roleDomain = ".kestrel.internal"
)

// Name says which node a certificate belongs to. The zero Name is nobody's.
type Name struct {
	Role   string
	Number int
}

func (n Name) String() string { return fmt.Sprintf("%s:%d", n.Role, n.Number) }

// ParseName reverses String.
func ParseName(text string) (Name, bool) {
	role, digits, _ := strings.Cut(text, ":")
	number, err := strconv.ParseUint(digits, 10, 31)
	if err != nil || role == "" {
		return Name{}, false
	}
	return Name{role, int(number)}, true
}

// Authority signs the certificates of one party's nodes.
type Authority struct{ pair }

// pair is a certificate and its private key.
type pair struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// NewAuthority makes an authority with a new key.
func NewAuthority(title string) (*Authority, error) {
	own, err := sign(nil, authorityLifetime, &x509.Certificate{
		Subject:  pkix.Name{CommonName: title},
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	})
	return &Authority{own}, err
}

// ReadAuthority reads what Encode wrote.
func ReadAuthority(path string) (*Authority, error) {
	read, err := ReadCertificate(path, path)
	if err != nil {
		return nil, err
	}
	return &Authority{pair{read.Leaf, read.PrivateKey}}, nil
}

// Certificate returns the public half, in PEM.
func (p pair) Certificate() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: p.certificate.Raw})
}

// Encode returns the certificate and the private key, in PEM.
func (p pair) Encode() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(p.key)
	if err != nil {
		return nil, fmt.Errorf("encoding a private key: %w", err)
	}
	return append(p.Certificate(), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), nil
}

// Issue returns a node's certificate and new private key, in PEM. The hosts are
// the names and IP addresses under which the public reaches it.
func (a *Authority) Issue(name Name, hosts ...string) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name.String()},
		DNSNames:    []string{name.Role + roleDomain},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host = strings.ToLower(host); strings.Contains(host, roleDomain) {
			return nil, fmt.Errorf("%q stands for a role, and cannot be a host", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	issued, err := sign(&a.pair, nodeLifetime, template)
	if err != nil {
		return nil, err
	}
	return issued.Encode()
}

// sign makes a key, and a certificate for it. With no issuer it signs itself.
func sign(issuer *pair, lifetime time.Duration, template *x509.Certificate) (pair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return pair{}, fmt.Errorf("generating a key: %w", err)
	}
	if issuer == nil {
		issuer = &pair{template, key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = time.Now().Add(lifetime)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return pair{}, fmt.Errorf("signing the certificate of %s: %w", template.Subject.CommonName, err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return pair{}, fmt.Errorf("reading back a new certificate: %w", err)
	}
	return pair{certificate: certificate, key: key}, nil
}

// HostsOf returns the hosts that name's certificate in a file is good for, expired or not.
// It returns none if the file is missing, or holds no certificate of that node.
func HostsOf(path string, name Name) (hosts []string, err error) {
	encoded, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the certificate of %v: %w", name, err)
	}
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil || certificate.Subject.CommonName != name.String() {
			continue
		}
		hosts = append(hosts, certificate.DNSNames...)
		for _, ip := range certificate.IPAddresses {
			hosts = append(hosts, ip.String())
		}
	}
	return slices.DeleteFunc(hosts, func(host string) bool { return strings.Contains(host, roleDomain) }), nil
}

// CheckHosts says why no certificate could be issued for some hosts. It tries with a throwaway authority.
func CheckHosts(name Name, hosts ...string) error {
	authority, err := NewAuthority("a trial")
	if err != nil {
		return err
	}
	_, err = authority.Issue(name, hosts...)
	return err
}
