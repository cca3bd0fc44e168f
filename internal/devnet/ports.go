package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports come from below the ephemeral range, which begins at 32,768 on Linux and as low as 16,384
// on some hosts. Otherwise an outgoing connection could take a node's port while the node is down.
const (
	lowestRandomPort = 10_000
	randomPortLimit  = 16_384
	portLimit        = 32_768
	// Browsers, and Node's fetch, refuse to call this port. The others that they refuse are all below 7,000.
	blockedPort = 10_080
)

// reserve keeps an address for one of our nodes until Close. The TCP port has to
// stay free for the node, so the reservation is the UDP port of the same number:
// every Net on the machine respects it, and it cannot outlive its owner.
func (n *Net) reserve(address string) error {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return fmt.Errorf("reserving the port: %w", err)
	}
	if err := checkFree(address); err != nil {
		reservation.Close()
		return err
	}
	n.held = append(n.held, reservation)
	return nil
}

// checkFree dials rather than binds. A socket that we bound and closed could
// live on for a moment in a child that another goroutine is starting.
func checkFree(address string) error {
	if conn, err := net.DialTimeout("tcp", address, probeTimeout); err == nil {
		conn.Close()
		return fmt.Errorf("another program listens on %s", address)
	}
	return nil
}

// reserveFree reserves the first free loopback addresses from port upwards.
func (n *Net) reserveFree(count, port int) ([]string, error) {
	if port == 0 {
		const headroom = 1000
		port = lowestRandomPort + rand.N(randomPortLimit-lowestRandomPort-headroom)
	}
	var addresses []string
	for ; len(addresses) < count; port++ {
		if port >= portLimit {
			return nil, fmt.Errorf("there are not %d free ports below %d", count, portLimit)
		}
		if address := fmt.Sprintf("127.0.0.1:%d", port); port != blockedPort && n.reserve(address) == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// SpareAddresses sets addresses aside for nodes that the caller will start itself.
func (n *Net) SpareAddresses(count int) ([]string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.reserveFree(count, n.config.FirstPort)
}
