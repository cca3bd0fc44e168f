package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// This file is invariant 14. A farewell shows that a disk has forgotten nothing, provided that no incarnation
// has joined since it was said. Each way of joining therefore makes it useless to all later ones:
//
//   - One that polled the keeper has used it up. There is one keeper, who shows it to one incarnation.
//   - One that an administrator let pass over the keeper has first waited until it expired.
//   - One for which the keeper was no peer came after a change of members. Most members committed
//     that without us, so one of any recovered majority tells of it.
//
// The journal argues it in entry 158.

// ErrTooEarly means that the administrator's word will be taken once FarewellsExpired has been called.
var ErrTooEarly = errors.New("a farewell from this node's last run may not have expired yet")

// farewell is what a member knows of the farewells of its earlier incarnations.
type farewell struct {
	shown   wire.Farewell // by a keeper, and in time
	expired bool          // no later incarnation can use any
}

// MaySayFarewell reports whether the rule holds nothing that a restart would forget.
func (r *Rule) MaySayFarewell() bool { return r.recovered() && !r.Refilling() && !r.isInDoubt() }

// MayKeepFarewell goes by a peer's answer. A machine that is not listed is given none, and not believed.
func (r *Rule) MayKeepFarewell(id wire.ID, report wire.Report) bool {
	return report.Recovered && !r.isForeign(report) && wire.Membership{Members: r.config.Members}.Has(id)
}

// FarewellsExpired reports that this incarnation has run for well over Config.FarewellMs.
func (r *Rule) FarewellsExpired() { r.farewell.expired = true }

// noteFarewell takes the age from our own machine's clock, since a keeper that was frozen cannot know for how long.
func (r *Rule) noteFarewell(from wire.ID, report wire.Report) {
	said := report.Farewell
	inTime := said.SaidMs <= r.config.StartedMs && r.config.StartedMs < said.SaidMs+r.config.FarewellMs
	if said.Log.Index > 0 && inTime && r.MayKeepFarewell(from, report) {
		r.farewell.shown = said
	}
}

// mayResume reports whether, to Raft, our restart was only a pause.
func (r *Rule) mayResume() bool {
	said := r.farewell.shown
	if r.startedEmpty || said.Log != r.durable || len(r.foreign) > 0 {
		return false
	}
	sameMembers := r.membership.Index == said.Membership && len(r.mayBeInForce()) == 1
	return sameMembers && r.mostMembers(func(id wire.ID) bool {
		return id == r.config.ID || r.round.recovered(id) && r.round.kept(id)
	})
}

// resume ends the poll with no minimum, as a member that was paused has none.
func (r *Rule) resume() Actions {
	r.term = max(r.term, r.farewell.shown.Term)
	r.minimum = wire.Position{}
	r.joined = true
	r.explain()
	return Actions{Join: true, Term: r.term}
}

// mayKeep returns the machines that may have a farewell of ours. A member that is retired now
// may have been listed when that was said, and be so again for an incarnation that is restored.
func (r *Rule) mayKeep() []wire.Member { return slices.Concat(r.config.Members, r.electorate()) }

// mayExcuse is mayPassOver for one machine. An empty disk may not know yet who the members are.
func (r *Rule) mayExcuse(id wire.ID) error {
	if r.membership.Index > 0 && !slices.ContainsFunc(r.mayKeep(), func(m wire.Member) bool { return m.ID == id }) {
		return nil
	}
	return r.mayPassOver([]wire.Member{{ID: id}})
}

// mayPassOver refuses while one of some machines could show a farewell to our next incarnation.
func (r *Rule) mayPassOver(passed []wire.Member) error {
	if r.joined || r.farewell.expired || r.config.FarewellMs == 0 {
		return nil
	}
	keepers := slices.DeleteFunc(r.silent(passed, nil), func(id wire.ID) bool {
		return slices.ContainsFunc(r.speakers, func(s speaker) bool { return s.id == id })
	})
	if len(keepers) == 0 {
		return nil
	}
	return fmt.Errorf("%w, and members %v may keep one%s", ErrTooEarly, keepers, r.names(keepers))
}
