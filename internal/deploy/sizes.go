package deploy

import (
	"net"
	"strconv"
)

// Sizes says how many nodes each role has.
type Sizes struct{ Base, Sequencers, Gateways, Followers int }

// Listeners returns how many addresses such a cluster needs.
func (s Sizes) Listeners() int { return 2*(s.Base+s.Sequencers) + s.Gateways + s.Followers }

// Layout deals out Listeners addresses: first to the APIs that the public
// calls, so that those have the round numbers, and then to the rest.
func (s Sizes) Layout(addresses []string) Layout {
	take := func(count int) []string {
		taken := addresses[:count:count]
		addresses = addresses[count:]
		return taken
	}
	base := take(s.Base)
	layout := Layout{Gateways: take(s.Gateways), Followers: take(s.Followers)}
	sequencers := take(s.Sequencers)
	for _, api := range base {
		layout.Base = append(layout.Base, Replica{API: api, Peer: take(1)[0]})
	}
	for _, api := range sequencers {
		layout.Sequencers = append(layout.Sequencers, Replica{API: api, Peer: take(1)[0]})
	}
	return layout
}

// WithPeerPorts gives each API address its peer address. It lets a malformed one
// through, for Init to explain.
func WithPeerPorts(addresses []string) []Replica {
	var replicas []Replica
	for _, address := range addresses {
		host, port, _ := net.SplitHostPort(address)
		number, _ := strconv.Atoi(port)
		replicas = append(replicas, Replica{API: address, Peer: net.JoinHostPort(host, strconv.Itoa(number+PeerPortOffset))})
	}
	return replicas
}
