package sequencer

import (
	"sync"

	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
)

// neighbours are the gateways that this replica may answer as a standby. It executes their taps as soon as the leader
// does. So it answers those at its own site, which are near, and all of them while the leader's machine lags behind its own.
// The leader answers too, and a tap waits for the quickest (journal/decisions/710 and 800). The zero value is ready for use.
type neighbours struct {
	mu   sync.Mutex
	byID map[uint64]*neighbour
}

type neighbour struct {
	isNear bool
	// answer takes the verdicts on one of its groups. It is called on the apply goroutine, and must not wait.
	answer func(group uint64, verdicts machine.Verdicts)
}

// add replaces any earlier connection of the same gateway.
func (n *neighbours) add(gateway uint64, added neighbour) (remove func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.byID == nil {
		n.byID = map[uint64]*neighbour{}
	}
	n.byID[gateway] = &added
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.byID[gateway] == &added {
			delete(n.byID, gateway)
		}
	}
}

// answer takes the result of any log entry.
func (n *neighbours) answer(result any, group Group) {
	all, _ := result.(machine.Verdicts)
	if len(all.Shares) == 0 {
		return
	}
	status := group.Status()
	if status.Leading {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, share := range all.Shares {
		if to := n.byID[share.Gateway]; to != nil && (to.isNear || status.Outrun) {
			to.answer(share.Group, share.Of(all))
		}
	}
}

// spansSites reports whether the members stand apart. In one room a second answer would cost more than it saves.
func spansSites(sites map[raft.ID]string, self raft.ID) bool {
	for _, site := range sites {
		if site != sites[self] {
			return true
		}
	}
	return false
}
