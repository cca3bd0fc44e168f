package raft

import (
	"slices"
	"time"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/raft/core"
)

// maxMeasuredTrip is beyond any distance on Earth. More than that is a queue, and no reason to wait longer for a leader.
const maxMeasuredTrip = 400 * time.Millisecond

// heartbeatFor returns the shortest that suits a round trip. Candidates start two
// heartbeats apart, and a pre-vote and a request for votes take a round trip and a half.
func heartbeatFor(roundTrip time.Duration) time.Duration { return roundTrip * 3 / 4 }

// roundTrips returns those to the members that are connected, the shortest first.
func (n *Node) roundTrips() []time.Duration {
	n.mutex.Lock()
	transport := n.transport
	n.mutex.Unlock()
	if transport == nil {
		return nil
	}
	return transport.RoundTrips(slices.Concat(n.Status().Members, n.config.Members), n.config.measure)
}

func (n *Node) roundTripSeconds() float64 {
	return slices.Max(append(n.roundTrips(), 0)).Seconds()
}

// watchSites keeps the core told of them, for members come and go.
func (n *Node) watchSites() error {
	for running := n.config.Sites != nil; running; running = await.Sleep(n.ctx, time.Second) {
		sites := n.config.Sites()
		n.step(func(c *core.Core) { c.SetSites(sites) })
	}
	return nil
}

// watchDistance slows this member's timers while the nearest majority is much farther than
// Config.RoundTrip says, for no election would end otherwise. One far peer among near ones changes nothing.
func (n *Node) watchDistance() error {
	for await.Sleep(n.ctx, n.config.ElectionTimeout) {
		var far time.Duration
		members := n.Status().Members
		if len(members) == 0 {
			members = n.config.Members
		}
		if trips, votes := n.roundTrips(), len(members)/2; votes > 0 && len(trips) >= votes {
			far = min(trips[votes-1], maxMeasuredTrip)
		}
		n.stretch.Store(int64(heartbeatFor(far) / n.config.Heartbeat))
	}
	return nil
}
