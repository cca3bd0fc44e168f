package main

import (
	"crypto/tls"
	"crypto/x509"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/kestrel-transit/kestrel/internal/api"
	"github.com/kestrel-transit/kestrel/internal/cluster"
	"github.com/kestrel-transit/kestrel/internal/node/door"
	"github.com/kestrel-transit/kestrel/internal/pki"
)

// nodeAccess is the flags that say who may reach a node, and how.
type nodeAccess struct {
	certificate, key     string
	authority            string
	plaintext            bool
	perAddress, callRate int
	given                func(flag string) bool
}

func (a *nodeAccess) addFlags(command *cobra.Command, role string) {
	flags, limits := command.Flags(), door.DefaultLimits()
	a.given = flags.Changed
	flags.StringVar(&a.certificate, "tls-cert", "", "a `file` with the certificate to show the public (default: the node's own)")
	flags.StringVar(&a.key, "tls-key", "", "the `file` with its private key")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	flags.BoolVar(&a.plaintext, "allow-plaintext", false, "serve the public without TLS from other machines too, such as a proxy")
	flags.IntVar(&a.perAddress, "address-connections", limits.PerAddress, "the most connections from one remote address; 0, the default on a development chain, for any number")
	flags.IntVar(&a.callRate, "address-rate", limits.CallRate, "the most calls a second from one remote address; 0 likewise")
	if role == cluster.Follower {
		flags.StringVar(&a.authority, "ca", "", "a `file` with the authority of the base nodes in --base (default: the cluster file's, or the system's)")
	}
}

// secure sets up the node's TLS and limits.
func (n *nodeSetup) secure() (err error) {
	access, entrance := &n.access, &n.env.Door
	if access.perAddress < 0 || access.callRate < 0 {
		return usagef("--address-connections and --address-rate cannot be negative")
	}
	entrance.Limits.PerAddress = n.addressLimit("address-connections", access.perAddress)
	entrance.Limits.CallRate = n.addressLimit("address-rate", access.callRate)
	if access.plaintext {
		entrance.Plaintext = func(netip.Addr) bool { return true }
	}
	var public *tls.Certificate
	if access.certificate != "" {
		if public, err = pki.ReadCertificate(access.certificate, access.key); err != nil {
			return err
		}
	}
	n.untunnelledBase = n.base
	switch {
	case n.file != nil:
		n.base = n.file.Tunnelled(n.base)
		return n.file.Secure(n.env, pki.Name{Role: n.role, Number: n.number}, public)
	case public != nil:
		entrance.TLS = pki.PublicConfig(public)
	case !access.plaintext && !api.IsLoopback(n.listen):
		return usagef("to serve other machines, give --tls-cert and --tls-key, or --allow-plaintext")
	}
	return nil
}

// addressLimit lifts a default on a development chain, where thousands of gates
// are played from one machine.
func (n *nodeSetup) addressLimit(flag string, limit int) int {
	if n.params.Development && !n.access.given(flag) {
		return 0
	}
	return limit
}

// baseRoots returns whom a follower believes about base nodes that no cluster file lists.
func (n *nodeSetup) baseRoots() (*x509.CertPool, error) {
	if n.access.authority != "" {
		return pki.ReadRoots(n.access.authority)
	} else if n.file != nil {
		return n.file.Roots(cluster.Base), nil
	}
	return nil, nil
}
