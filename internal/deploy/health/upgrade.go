package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/node"
	"github.com/kestrel-transit/kestrel/protocol"
)

// Mandate is a [protocol.Mandate] as commands print it.
type Mandate struct {
	Epoch        uint64           `json:"epoch"`
	Sequencer    protocol.Key     `json:"sequencer"`
	Owner        protocol.Key     `json:"owner"`
	Height       protocol.Height  `json:"height"`
	OrdersFrom   *protocol.Height `json:"orders_from"` // nil while orders are off
	Version5From *protocol.Height `json:"version5_from,omitempty"`
}

// ShowMandate converts a mandate for printing.
func ShowMandate(m protocol.Mandate) Mandate {
	shown := Mandate{Epoch: m.Epoch, Sequencer: m.Sequencer, Owner: m.Owner, Height: m.Height}
	if m.OrdersFrom != protocol.Never {
		shown.OrdersFrom = &m.OrdersFrom
	}
	if m.Version5From != protocol.Never {
		shown.Version5From = &m.Version5From
	}
	return shown
}

// SequencerLevel returns the level of the sequencer's group, or 0 if no replica has shown one.
// A level only rises, so a member that shows a lower one is merely behind.
func (r *Report) SequencerLevel() (highest level.Level) {
	for _, node := range r.Nodes {
		highest = max(highest, node.Level)
	}
	return highest
}

// Unraised reports whether the sequencer still works by the rules of an earlier release.
func (r *Report) Unraised() bool { return r.SequencerLevel() != 0 && r.SequencerLevel() < level.Newest }

// IsOlder reports whether a node has answered, and runs an earlier release than this one.
func (n Node) IsOlder() bool { return n.MaxLevel != 0 && n.MaxLevel < node.Generation }

// Obstacles names, each with the reason, the listed nodes and the members that have not
// shown that they run this release. Any of them could halt at the last step of an upgrade.
func (r *Report) Obstacles() (obstacles []string) {
	var asked, members []string
	for _, node := range r.Nodes {
		if node.State == Retired {
			continue
		}
		asked = append(asked, node.Name)
		if node.Serves() { // or else its list may be an old one
			members = append(members, node.members...)
		}
		if node.MaxLevel == 0 {
			obstacles = append(obstacles, fmt.Sprintf("%s cannot be reached (%s)", node.Name, node.Reason))
		} else if node.IsOlder() {
			obstacles = append(obstacles, node.Name+" runs an earlier release")
		}
	}
	slices.Sort(members)
	for _, member := range slices.Compact(members) {
		if !slices.Contains(asked, member) {
			obstacles = append(obstacles, member+" is a member, and is retired or not in this cluster file")
		}
	}
	return obstacles
}

// nextStep goes only by what nodes have said, so a node that is down starts no talk of upgrades.
func (r *Report) nextStep() string {
	var old []string
	for _, node := range slices.Backward(r.Nodes) { // followers first, and base nodes last
		if node.IsOlder() {
			old = append(old, node.Name)
		}
	}
	leadsBelowTop := func(node Node) bool {
		return node.State == Leading && node.Level == level.Orders
	}
	switch c := r.Chain; {
	case old != nil:
		return "replace the program on " + strings.Join(old, ", ") + ", one at a time"
	case c == nil:
		return ""
	case c.Mandate.Epoch > c.FinalMandate.Epoch:
		return fmt.Sprintf("keep `kestrel appoint` running until block %d, when the appointment is final", c.Mandate.Height+protocol.FinalityDepth)
	case c.Mandate.Epoch > 0 && !slices.ContainsFunc(r.Nodes, leadsBelowTop):
		return "" // a group that shows a lower level is replaying its log, or about to raise itself
	case r.Unraised():
		return "run `kestrel upgrade finalize`, to raise the level of the sequencer group"
	}
	return "once other people's followers have upgraded, run `kestrel appoint` to turn orders on"
}
