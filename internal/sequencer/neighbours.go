package sequencer

import (
	"sync"

	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
)

// neighbours are the gateways at this replica's own site. While the leader is at another, this replica executes their taps
// as soon as the leader does, and its answer has no way to go. The leader answers too, so nothing rests on this one
// (journal/decisions/710). The zero value is ready for use.
type neighbours struct {
	mu   sync.Mutex
	byID map[uint64]*neighbour
}

// neighbour takes the verdicts on one of its groups. It is called on the apply goroutine, and must not wait.
type neighbour func(group uint64, verdicts machine.Verdicts)

// add replaces any earlier connection of the same gateway.
func (n *neighbours) add(gateway uint64, answer neighbour) (remove func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.byID == nil {
		n.byID = map[uint64]*neighbour{}
	}
	n.byID[gateway] = &answer
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.byID[gateway] == &answer {
			delete(n.byID, gateway)
		}
	}
}

// answer takes the result of any log entry.
func (n *neighbours) answer(result any) {
	all, _ := result.(machine.Verdicts)
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, share := range all.Shares {
		if answer := n.byID[share.Gateway]; answer != nil {
			(*answer)(share.Group, share.Of(all))
		}
	}
}
