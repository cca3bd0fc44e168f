package lockout

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/rpc"
)

const (
	// MinAddresses gives each of the larger attacks an address of its own.
	MinAddresses = 16
	// MaxAddresses is all of 127.1.0.0/16.
	MaxAddresses = 1<<16 - 1

	observersPerGroup = 16

	dialTimeout = 10 * time.Second
)

// Nodes limit and serve their callers by address, so every party calls from its own
// part of 127.0.0.0/8, and over TLS, as it would from another machine.
func attackerAddress(n int) netip.Addr { return loopback(1, n) }
func riderAddress(n int) netip.Addr    { return loopback(2, n) }
func observerAddress(n int) netip.Addr { return loopback(3, n) }

func loopback(network byte, n int) netip.Addr {
	host := n + 1
	return netip.AddrFrom4([4]byte{127, network, byte(host >> 8), byte(host)})
}

// CheckAddresses fails on a system that gives loopback only the one address, as macOS does.
func CheckAddresses() error {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(attackerAddress(0), 0).String())
	if err != nil {
		return fmt.Errorf("listening on an attacker's loopback address: %w", err)
	}
	return listener.Close()
}

func dialFrom(source netip.Addr) rpc.Dial {
	dialer := &net.Dialer{Timeout: dialTimeout, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))}
	return func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
}

// urls returns where a role's nodes are, beginning with the nth.
func (w *world) urls(role string, n int) []string {
	var urls []string
	for _, address := range w.net.File().APIs(role) {
		urls = append(urls, "https://"+address)
	}
	first := n % len(urls)
	return slices.Concat(urls[first:], urls[:first])
}

// clientAt returns an honest client, which tries the nth base node first.
func (w *world) clientAt(source netip.Addr, n int, options ...client.Option) *client.Base {
	return client.NewBase(w.urls(deploy.Base, n), append(options, client.WithDial(dialFrom(source)), client.WithRoots(w.baseRoots))...)
}

// clients takes turns among several addresses. Under a flood a node gives each address
// a small share of its time, which is too little to read or post full blocks with.
type clients struct {
	all  []*client.Base
	turn atomic.Uint64
}

func (w *world) clientsAt(addresses []netip.Addr, options ...client.Option) *clients {
	c := &clients{}
	for n, address := range addresses {
		base := w.clientAt(address, n, options...)
		context.AfterFunc(w.ctx, base.Close)
		c.all = append(c.all, base)
	}
	return c
}

func (c *clients) next() *client.Base { return c.all[c.turn.Add(1)%uint64(len(c.all))] }

// observerAddresses returns the nth group of them.
func observerAddresses(n int) []netip.Addr {
	addresses := make([]netip.Addr, observersPerGroup)
	for i := range addresses {
		addresses[i] = observerAddress(n*observersPerGroup + i)
	}
	return addresses
}

// caller is a connection to one base node without the client library, which would
// back off when it is told to.
type caller struct {
	*http.Client
	url string
}

func (w *world) callerAt(source netip.Addr, n int) caller {
	transport := rpc.WithRoots(w.baseRoots, rpc.NewTransport(dialFrom(source)))
	return caller{Client: rpc.Caller(transport), url: w.urls(deploy.Base, n)[0]}
}

// takeAddresses sets aside some sixteenths of the attackers' addresses. Attacks that
// shared an address would wait for each other, which is the nodes' defence.
func (w *world) takeAddresses(sixteenths int) []netip.Addr {
	addresses := make([]netip.Addr, sixteenths*w.Addresses/16)
	for i := range addresses {
		addresses[i] = attackerAddress(w.addressesTaken)
		w.addressesTaken++
	}
	return addresses
}
