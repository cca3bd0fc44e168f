package sim

import (
	"fmt"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// readiness is the observer's book of when the sequencer may confirm nothing (P7). It
// holds a replica to what that has heard of the base chain, and never to more.
type readiness struct {
	rebasedAt protocol.Height                   // the tip that the latest rebase went by
	sealedAt  map[protocol.Hash]protocol.Height // by batch
	mined     map[protocol.Hash]bool            // on any fork

	// A sequencer that censors the queue is behind on purpose, and is held to none of this.
	censoring  bool
	censoredAt protocol.Height // when it last did
}

// noteView follows each command of the sequencer's that is not a tap.
func (w *world) noteView(view *ordering.View) {
	r := &w.readiness
	if view.Rebasing {
		r.rebasedAt = view.Seen.Height
	}
	for _, batch := range view.Unfinalized {
		if _, known := r.sealedAt[batch.ID]; !known {
			r.sealedAt[batch.ID] = view.Seen.Height
		}
	}
}

// noteCensor follows each order to the censor.
func (w *world) noteCensor(queue bool) {
	r := &w.readiness
	if r.censoring {
		r.censoredAt = w.fork.height() + 1
	}
	r.censoring = queue
}

// condition is something that must hold before a tap is confirmed: that every entry up to a height is applied.
type condition struct {
	through protocol.Height
	since   string
}

// watchTap is called as a tap reaches a replica. It returns the check to make if that confirms it.
func (n *sequencerNode) watchTap() (confirmed func()) {
	r := &n.readiness
	tip := n.inline.Tip()
	if r.censoring {
		return func() {}
	}
	if tip == nil {
		return func() { n.require(false, "P7: %s confirms a tap before it has heard from the base chain", n.name) }
	}
	finality := n.params.Depths.Finality
	conditions := []condition{{through: tip.Height.Minus(2 * finality), since: fmt.Sprintf("for %d blocks", finality)}}
	if n.bornAt >= r.censoredAt {
		conditions = append(conditions, condition{through: n.params.Eligible(n.bornAt), since: "since its start"})
	}
	if r.rebasedAt >= r.censoredAt {
		conditions = append(conditions, condition{through: n.params.Eligible(r.rebasedAt), since: "since a rebase"})
	}
	unposted := n.longUnposted(tip)
	if n.Status().Leading {
		if n.unmet(conditions) != nil {
			n.reach("tap while an old entry waits")
		}
		if unposted {
			n.reach("tap while a batch is long unposted")
		}
	}
	return func() {
		n.require(!unposted, "P7: %s confirms a tap while a batch has gone %d blocks without being posted", n.name, finality)
		if c := n.unmet(conditions); c != nil {
			n.require(false, "P7: %s confirms a tap ahead of an entry that has been eligible %s", n.name, c.since)
		}
	}
}

// unmet returns a condition that the replica's machine does not meet, or nil.
func (n *sequencerNode) unmet(conditions []condition) *condition {
	clock := n.inline.Machine().View().Clock
	for _, entry := range n.fork.tip().model.Queue {
		if entry.Height <= clock {
			continue
		}
		for i := range conditions {
			if entry.Height <= conditions[i].through {
				return &conditions[i]
			}
		}
		break
	}
	return nil
}

// longUnposted reports whether a replica holds a batch that no fork has had, though it was sealed long before a tip.
func (n *sequencerNode) longUnposted(tip *protocol.Header) bool {
	r := &n.readiness
	for _, batch := range n.inline.Machine().View().Unfinalized {
		sealedAt, known := r.sealedAt[batch.ID]
		if known && !r.mined[batch.ID] && sealedAt+n.params.Depths.Finality <= tip.Height {
			return true
		}
	}
	return false
}
