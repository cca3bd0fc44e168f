package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/raft/core"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// The sequencer's timers, at sites that are 15 ms apart.
const (
	instant     = 500 * time.Microsecond
	tickTime    = 5 * time.Millisecond
	timeoutTime = 160 * time.Millisecond
	crossing    = 7500 * time.Microsecond
)

// distantWorld has a clock of its own, by which messages travel and disks sync. Its leader is offered a command every millisecond.
type distantWorld struct {
	*world
	now      time.Duration
	phase    map[*node]time.Duration
	syncedAt map[*node]time.Duration
	arrives  map[*wire.Message]time.Duration
	lanes    map[[3]wire.ID]time.Duration // when the last message in each arrives
}

func distant(seed uint64, layout string) *distantWorld {
	w := &distantWorld{
		phase: map[*node]time.Duration{}, syncedAt: map[*node]time.Duration{},
		arrives: map[*wire.Message]time.Duration{}, lanes: map[[3]wire.ID]time.Duration{},
	}
	w.world = newWorld(seed, len(layout), func(w *world) {
		w.electionTicks = int(timeoutTime / tickTime)
		w.sites = map[wire.ID]string{}
		for i, site := range layout {
			w.sites[wire.ID(i+1)] = string(site)
		}
	})
	for _, n := range w.nodes {
		w.phase[n] = w.upTo(tickTime - instant)
	}
	return w
}

func (w *distantWorld) upTo(most time.Duration) time.Duration {
	return instant * time.Duration(w.random.Int64N(int64(most/instant)+1))
}

func (w *distantWorld) hasArrived(p packet) bool {
	if _, known := w.arrives[p.Message]; !known {
		lane := [3]wire.ID{p.From, p.To}
		if inEntriesLane(p) {
			lane[2] = 1
		}
		way := w.upTo(2 * time.Millisecond)
		if w.sites[p.From] != w.sites[p.To] {
			way += crossing
		}
		w.lanes[lane] = max(w.lanes[lane], w.now+way)
		w.arrives[p.Message] = w.lanes[lane]
	}
	return w.now >= w.arrives[p.Message]
}

func (w *distantWorld) pass(duration time.Duration) {
	for until := w.now + duration; w.now < until; w.now += instant {
		if leader := w.leader(); leader != nil && w.now%time.Millisecond == 0 {
			w.propose(leader)
		}
		packets := w.network
		w.network = nil
		var travelling []packet
		for _, p := range packets {
			if w.hasArrived(p) {
				w.deliver(p, true)
			} else {
				travelling = append(travelling, p)
			}
		}
		w.network = append(travelling, w.network...)
		for _, n := range w.up() {
			if w.now%tickTime == w.phase[n] {
				n.Tick()
				w.collect(n)
			}
			if w.now >= w.syncedAt[n] {
				w.finishWrite(n)
				w.syncedAt[n] = w.now + w.upTo(2*time.Millisecond)
			}
			for len(n.tasks) > 0 {
				w.runTask(n)
			}
		}
	}
}

// loss returns how long nobody leads once the leader has fallen silent, together with another member unless that is the leader too.
// What is on its way from them gets a random part of the way.
func loss(seed uint64, layout string, leader, other int) time.Duration {
	w := distant(seed, layout)
	w.run(50, everything)
	w.nodes[0].TransferLeadership(wire.ID(leader + 1))
	w.run(3*core.TicksPerHeartbeat, everything)
	w.pass(40*time.Millisecond + w.upTo(20*time.Millisecond))
	lost := w.now
	for _, n := range []*node{w.nodes[leader], w.nodes[other]} {
		n.Core = nil
		w.network = slices.DeleteFunc(w.network, func(p packet) bool { return p.From == n.id && w.arrives[p.Message] > w.now+crossing/2 })
	}
	for w.leader() == nil && w.now < lost+10*time.Second {
		w.pass(instant)
	}
	return w.now - lost
}

// The floor is the timeout, and three round trips: for pre-votes, for votes and for the first commit.
func TestAnyTwoMembersAreLostAtTheCostOfOneElection(t *testing.T) {
	const limit = timeoutTime + 8*2*crossing
	for _, layout := range []string{"abc", "abcab", "aabbc"} {
		waits := map[string][]time.Duration{}
		for leader := range layout {
			for other := range layout {
				kind := "two machines"
				if other == leader {
					kind = "the leader"
				} else if len(layout) == 3 {
					continue
				} else if layout[other] == layout[leader] {
					kind = "its site"
				}
				for seed := range *seeds / 10 {
					waits[kind] = append(waits[kind], loss(seed<<8|uint64(leader<<4|other), layout, leader, other))
				}
			}
		}
		for kind, all := range waits {
			slices.Sort(all)
			figures := fmt.Sprintf("%s, %s: of %d losses, the middle took %v, the 90th percentile %v and the longest %v",
				layout, kind, len(all), all[len(all)/2], all[len(all)*9/10], all[len(all)-1])
			t.Log(figures)
			if all[len(all)-1] > limit {
				t.Errorf("%s, %s: that is over %v", layout, kind, limit)
			}
		}
	}
}
