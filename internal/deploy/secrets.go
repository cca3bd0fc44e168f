package deploy

import (
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	"github.com/kestrel-transit/kestrel/internal/rpc/pki"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Operator is the party that runs sequencers, gateways and the listed followers.
// The other party is Base. They share no secret: the operator is not trusted
// with money, so it must be unable to reorg the base chain or pose as it.
const Operator = "operator"

// The files in a party's secrets, apart from its nodes' own.
const (
	authorityKeyFile = "authority.pem"
	adminTokenFile   = "admin.token"
	sequencerKeyFile = "sequencer.key"
	feeKeyFile       = "fees.key"
)

// coldKeyFile is beside the parties' secrets, so that it is not handed over or copied with either's.
const coldKeyFile = "cold.key"

// Party is the public half of one party's secrets.
type Party struct {
	Authority string        `json:"authority"` // its certificate, in PEM
	Admin     protocol.Hash `json:"admin_token_sha256"`
}

// PartyOf returns the party that a role belongs to.
func PartyOf(role string) string {
	if role == Base {
		return Base
	}
	return Operator
}

func authorityFile(party string) string { return party + "-ca.crt" }

// AuthorityPath returns the file that a client needs in order to check a role's certificates.
func (f *File) AuthorityPath(role string) string { return f.resolve(authorityFile(PartyOf(role))) }

// CertificatePath returns where a node's certificate and key are.
func (f *File) CertificatePath(name pki.Name) string {
	return f.secretPath(name.Role, fmt.Sprintf("%s-%d.pem", name.Role, name.Number))
}

// AdminTokenPath returns where the token of a role's administrator is.
func (f *File) AdminTokenPath(role string) string { return f.secretPath(role, adminTokenFile) }

// FeeKeyPath returns where the fee account's private key is, if Init made that account.
// It is among the base chain's secrets, since fees that went to the operator would cost it nothing.
func (f *File) FeeKeyPath() string { return f.secretPath(Base, feeKeyFile) }

// ColdKeyPath returns where a new cold key is written. No node reads it.
func (f *File) ColdKeyPath() string { return filepath.Join(f.resolve(f.Paths.Secrets), coldKeyFile) }

// AdminToken reads the token that allows reorgs, membership changes and
// profiles at the nodes of a role.
func (f *File) AdminToken(role string) (string, error) { return ReadToken(f.AdminTokenPath(role)) }

// ReadToken reads a secret that is one line of text.
func ReadToken(path string) (string, error) {
	content, err := pki.ReadSecret(path)
	return strings.TrimSpace(string(content)), err // as it is: ReadSecret says what it was reading
}

func (f *File) secretPath(role, name string) string {
	return filepath.Join(f.resolve(f.Paths.Secrets), PartyOf(role), name)
}

// Authority returns the one authority that signs a role's nodes.
func (f *File) Authority(role string) *x509.CertPool { return f.addAuthority(x509.NewCertPool(), role) }

// Roots returns whom a client of a role believes: its authority and, since a
// node on a network may have a public certificate, the system's.
func (f *File) Roots(role string) *x509.CertPool {
	if slices.ContainsFunc(f.APIs(role), func(address string) bool { return !rpc.IsLoopback(address) }) {
		if system, err := x509.SystemCertPool(); err == nil {
			return f.addAuthority(system, role)
		}
	}
	return f.Authority(role)
}

// Trust has a client believe Roots, but no revoked node.
func (f *File) Trust(role string) client.Option {
	return both(client.WithRoots(f.Roots(role)), client.WithRevoked(f.Revoked...))
}

func both[T any](first, second func(T)) func(T) {
	return func(options T) {
		first(options)
		second(options)
	}
}

func (f *File) addAuthority(roots *x509.CertPool, role string) *x509.CertPool {
	roots.AppendCertsFromPEM([]byte(f.Parties[PartyOf(role)].Authority)) // if it is damaged, no certificate will pass
	return roots
}

// Certify issues a certificate and a new key for a node that the file lists,
// good for its API's host and any others given. It replaces an earlier one.
func (f *File) Certify(name pki.Name, hosts ...string) error {
	addresses := f.APIs(name.Role)
	if name.Number >= len(addresses) {
		return protocol.NotFound.With("the cluster file does not list %v: add it there first", name)
	}
	if slices.Contains(f.Revoked, name.String()) {
		return protocol.Forbidden.With("%v is revoked for good: list the machine again, under a new number", name)
	}
	host, _, err := net.SplitHostPort(addresses[name.Number])
	if err != nil {
		return protocol.Malformed.With("%v", err)
	}
	hosts = append(slices.Clone(hosts), host)
	if rpc.IsLoopback(addresses[name.Number]) {
		hosts = append(hosts, "localhost")
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	authority, err := pki.ReadAuthority(f.secretPath(name.Role, authorityKeyFile))
	if err != nil {
		return fmt.Errorf("reading the authority that signs %v: %w", name, err)
	}
	issued, err := authority.Issue(name, hosts...)
	if err != nil {
		return protocol.Malformed.With("%v", err)
	}
	return disk.WriteBytes(f.CertificatePath(name), issued, 0o600)
}

func (f *File) writeSecrets(keys seeds) error {
	f.Parties = map[string]Party{}
	for _, party := range []string{Base, Operator} {
		if err := f.createParty(party); err != nil {
			return err
		}
	}
	for _, role := range RolesAndOffice {
		for number := range f.APIs(role) {
			if err := f.Certify(pki.Name{Role: role, Number: number}); err != nil {
				return err
			}
		}
	}
	if err := writeSeeds(f.SequencerKeyPath(), keys.sequencer); err != nil {
		return fmt.Errorf("writing the sequencer's key: %w", err)
	}
	if len(f.Offices) > 0 {
		if err := f.makeAgencyKey(); err != nil {
			return err
		}
	}
	if keys.fees != nil {
		if err := writeSeeds(f.FeeKeyPath(), *keys.fees); err != nil {
			return fmt.Errorf("writing the fee account's key: %w", err)
		}
	}
	if keys.cold != nil {
		if err := writeSeeds(f.ColdKeyPath(), *keys.cold); err != nil {
			return fmt.Errorf("writing the cold key: %w", err)
		}
	}
	return disk.SyncDir(f.resolve(f.Paths.Secrets))
}

func (f *File) createParty(party string) error {
	if err := os.Mkdir(f.secretPath(party, ""), 0o700); err != nil {
		return fmt.Errorf("making a directory for the secrets of %s: %w", party, err)
	}
	authority, err := pki.NewAuthority(fmt.Sprintf("Kestrel %s, chain %.16s", party, f.Chain.String()))
	if err != nil {
		return fmt.Errorf("making the authority of %s: %w", party, err)
	}
	key, err := authority.Encode()
	if err != nil {
		return fmt.Errorf("encoding the authority of %s: %w", party, err)
	}
	token := random().String()
	f.Parties[party] = Party{Authority: string(authority.Certificate()), Admin: node.TokenDigest(token)}
	for name, secret := range map[string][]byte{authorityKeyFile: key, adminTokenFile: []byte(token + "\n")} {
		if err := disk.WriteBytes(f.secretPath(party, name), secret, 0o600); err != nil {
			return fmt.Errorf("writing the %s of %s: %w", name, party, err)
		}
	}
	return disk.WriteBytes(f.AuthorityPath(party), authority.Certificate(), 0o644)
}
