package core

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// restart is the state of the restart rule.
//
// A member cannot tell whether its disk is old, so after every start it assumes
// that it has forgotten votes and acknowledgements. It stays out of Raft until
// every peer has answered two rounds of a poll. By the end of the first, no peer
// counts anything from its earlier lives. So whatever those helped to commit is
// on other disks before the second begins, and the best log reported, the floor,
// holds it. The member then takes the highest term reported, with its vote in it
// spent, and supports no log below the floor, its own included. If no leader
// comes, it reviews the floor.
type restart struct {
	floor      wire.Position   // zero once our durable log has reached it
	term       uint64          // the highest reported
	bestDisk   wire.Position   // the best reported that is on a disk
	membership wire.Membership // the newest reported
	proposed   []wire.Membership

	round                uint64 // counts up from our life, so that no earlier life's answer fits
	answered, previous   []wire.ID
	holders              []wire.ID // those of answered whose disks are not empty
	excused              []wire.ID
	foreign              []wire.ID // those whose last answer came from another founding
	allEmpty             bool
	mostEmpty            bool // and nobody has vouched for what is left
	vouched, peerVouched bool // for our disk, until there is a leader; for one of answered
	review               review

	reason string // for Status.Recovering
}

func (c *Core) beginPoll() {
	c.restart.round = c.config.Incarnation
	c.restart.membership.Members = c.config.Members
	c.learn(c.report())
	c.advancePoll()
	c.sendPolls()
}

// report is our answer to a poll. It passes on our own floor: what we once held
// may by now be on no disk, and then the group must stop rather than go on without it.
func (c *Core) report() wire.Report {
	report := wire.Report{Term: max(c.hard.Term, c.restart.term), Log: c.disk.durable, Durable: c.disk.durable, Current: c.Membership()}
	report.Vouched = c.restart.vouched
	if c.belowFloor() {
		report.Log = c.restart.floor
	}
	if newest := c.log.membershipAt(c.log.last().Index); newest.Index > report.Current.Index {
		report.Proposed = newest
	}
	return report
}

// asking is true during the poll and during a review.
func (c *Core) asking() bool { return c.raft == nil || c.restart.review.open && c.belowFloor() }

func (c *Core) sendPolls() {
	if !c.asking() {
		return
	}
	asked := []wire.ID{c.config.ID}
	for _, member := range c.Contacts() {
		if !slices.Contains(asked, member.ID) && !slices.Contains(c.restart.answered, member.ID) {
			asked = append(asked, member.ID)
			c.send(member.ID, &wire.Message{Kind: wire.KindPoll, Number: c.restart.round})
		}
	}
}

func (c *Core) takeAnswer(m *wire.Message) {
	r := &c.restart
	if !c.asking() || m.Number != r.round || slices.Contains(r.answered, m.From) {
		return
	}
	r.foreign = slices.DeleteFunc(r.foreign, func(id wire.ID) bool { return id == m.From })
	ours := r.membership.BootstrapID
	theirs := m.Report.Current.BootstrapID
	if ours != 0 && theirs != 0 && ours != theirs {
		r.foreign = append(r.foreign, m.From)
		c.explain()
		return
	}
	r.answered = append(r.answered, m.From)
	if m.Report.Durable.Index > 0 {
		r.holders = append(r.holders, m.From)
	}
	if c.raft != nil {
		c.advanceReview(m.Report)
		return
	}
	r.peerVouched = r.peerVouched || m.Report.Vouched
	c.learn(m.Report)
	c.advancePoll()
}

func (c *Core) learn(report wire.Report) {
	r := &c.restart
	r.term = max(r.term, report.Term, report.Log.Term)
	if r.floor.Before(report.Log) {
		r.floor = report.Log
	}
	if r.bestDisk.Before(report.Durable) {
		r.bestDisk = report.Durable
	}
	c.learnMembers(report)
}

func (c *Core) learnMembers(report wire.Report) {
	r := &c.restart
	if report.Current.Index > r.membership.Index {
		r.membership = report.Current
	}
	known := slices.ContainsFunc(r.proposed, func(m wire.Membership) bool {
		return m.Index == report.Proposed.Index && slices.Equal(m.Members, report.Proposed.Members)
	})
	if !known {
		r.proposed = append(r.proposed, report.Proposed)
	}
}

// electorate is everyone who must answer. It includes those who are only proposed
// as members: for all we know that is committed, and one of them leads.
func (c *Core) electorate() []wire.Member {
	var members []wire.Member
	for _, proposed := range c.restart.proposed {
		if proposed.Index > c.restart.membership.Index {
			members = append(members, proposed.Members...)
		}
	}
	return append(members, c.restart.membership.Members...)
}

// absentFrom returns the peers who must answer and are not among answered.
func (c *Core) absentFrom(answered []wire.ID) []wire.ID {
	var absent []wire.ID
	for _, member := range c.electorate() {
		if id := member.ID; id != c.config.ID && !slices.Contains(answered, id) && !slices.Contains(c.restart.excused, id) {
			absent = append(absent, id)
		}
	}
	slices.Sort(absent)
	return slices.Compact(absent)
}

func (c *Core) advancePoll() {
	r := &c.restart
	defer c.explain()
	if len(c.absentFrom(r.answered)) > 0 {
		return
	}
	twice := len(c.absentFrom(r.previous)) == 0
	r.allEmpty = twice && r.floor.Index == 0
	switch {
	case r.allEmpty && c.mayFound():
		c.found(c.config.Incarnation, c.config.Members)
	case twice && r.floor.Index == 1 && r.membership.Index == 1 && c.log.last().Index == 0:
		c.found(r.membership.BootstrapID, r.membership.Members)
	}
	// Any majority may have committed without the rest. If one has lost its disks,
	// what is left may be far behind, and going on from it would rewrite history.
	// Only a group that can start again from nothing takes that risk unasked. (If
	// no disk even reaches the floor, the floor stops the group, and says more.)
	couldGoOn := twice && r.floor.Index > 1 && !r.bestDisk.Before(r.floor)
	r.mostEmpty = couldGoOn && !c.config.BootstrapWhenAllEmpty && !r.peerVouched && c.mostDisksAreEmpty()
	if twice && !r.mostEmpty && (r.floor.Index > 1 || c.mostDisksHoldALog()) {
		c.join()
		return
	}
	r.round = r.round + 1
	r.previous = r.answered
	r.answered = nil
	r.holders = nil
	r.peerVouched = false
	if !twice { // waiting for a founding or a vouch may last, so that is polled only at the pace of heartbeats
		c.sendPolls()
	}
}

// mostDisksHoldALog goes by this round's answers, and by our own disk.
func (c *Core) mostDisksHoldALog() bool {
	r := &c.restart
	count := 0
	for _, member := range r.membership.Members {
		if slices.Contains(r.holders, member.ID) || member.ID == c.config.ID && c.disk.durable.Index > 0 {
			count++
		}
	}
	return 2*count > len(r.membership.Members)
}

// mostDisksAreEmpty is true only of a majority that includes our own disk. It is
// not the opposite of mostDisksHoldALog, since an excused member is neither.
func (c *Core) mostDisksAreEmpty() bool {
	r := &c.restart
	count := 0
	for _, member := range r.membership.Members {
		if member.ID == c.config.ID || slices.Contains(r.answered, member.ID) && !slices.Contains(r.holders, member.ID) {
			count++
		}
	}
	return c.disk.durable.Index == 0 && 2*count > len(r.membership.Members)
}

// mayFound picks one member to form the group, so that there is one founding.
func (c *Core) mayFound() bool {
	first := slices.IndexFunc(c.config.Members, func(m wire.Member) bool { return !slices.Contains(c.restart.excused, m.ID) })
	return c.config.BootstrapWhenAllEmpty && c.restart.membership.Index == 0 &&
		first >= 0 && c.config.Members[first].ID == c.config.ID
}

// found writes the group's first entry. It counts as committed with no leader's
// help, so each member writes its own copy, and none joins until most have.
func (c *Core) found(founding uint64, members []wire.Member) {
	batch := wire.BootstrapBatch(founding, members)
	c.append(batch.Entries)
	c.hard.Commit, c.membership = batch.State.Commit, c.log.membershipAt(batch.State.Commit)
	c.learn(wire.Report{Log: c.log.last(), Current: c.membership})
	c.restart.allEmpty = false
}

// founding is true of the founder until that entry is durable. It tells nobody of it
// before, or a crash could lead to a second founding while word of the first goes round.
func (c *Core) founding() bool {
	return c.membership.BootstrapID == c.config.Incarnation && c.disk.durable.Index == 0
}

// join ends the poll.
func (c *Core) join() {
	c.hard.Term = c.restart.term
	c.hard.Vote = c.config.ID
	c.startRaft()
	c.liftFloor()
}

func (c *Core) belowFloor() bool { return c.disk.durable.Before(c.restart.floor) }

// liftFloor ends the rule once our own log enforces it.
func (c *Core) liftFloor() {
	if c.raft != nil && c.restart.floor.Index > 0 && !c.belowFloor() {
		c.restart.floor = wire.Position{}
		c.explain()
	}
}

// allowedByFloor refuses requests that could elect a log below the floor.
func (c *Core) allowedByFloor(m wire.Raft) bool {
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return !wire.Position{Term: m.LogTerm, Index: m.Index}.Before(c.restart.floor)
	case raftpb.MsgTimeoutNow:
		return !c.belowFloor()
	}
	return true
}

func (c *Core) explain() {
	r := &c.restart
	absent := c.absentFrom(r.answered)
	foreign := slices.DeleteFunc(slices.Clone(absent), func(id wire.ID) bool { return !slices.Contains(r.foreign, id) })
	switch {
	case c.raft != nil && c.belowFloor():
		r.reason = fmt.Sprintf("waiting for a leader to bring the log up to entry %d of term %d, which a peer reported",
			r.floor.Index, r.floor.Term)
	case c.raft != nil:
		r.reason = ""
	case len(foreign) > 0:
		r.reason = fmt.Sprintf("members %v hold a group that was formed apart from this disk's: empty the obsolete directories", foreign)
	case r.mostEmpty:
		r.reason = "most members' directories are empty, so what is left may be out of date: if it is not, vouch for it"
	case r.allEmpty && c.config.BootstrapWhenAllEmpty:
		r.reason = "every member's directory is empty: waiting for the first member to form the group"
	case r.allEmpty:
		r.reason = "every member's directory is empty, and empty directories do not create this group"
	default:
		r.reason = fmt.Sprintf("waiting for members %v to answer the restart poll", absent)
	}
}

// Excuse leaves a peer out of this life's poll, if that is still going on.
func (c *Core) Excuse(id wire.ID) error {
	if id == c.config.ID || !id.Valid() {
		return fmt.Errorf("member %d cannot excuse member %d", c.config.ID, id)
	}
	if c.raft == nil && !slices.Contains(c.restart.excused, id) {
		c.restart.excused = append(c.restart.excused, id)
		c.advancePoll()
	}
	return nil
}

// Vouch ends the poll and drops the floor, and lets empty peers start from our disk.
func (c *Core) Vouch() error {
	if c.raft == nil && c.log.last().Index == 0 {
		return errors.New("an empty directory cannot be current: excuse the members that are dead instead")
	}
	c.restart.floor = wire.Position{}
	c.restart.vouched = true
	if c.raft == nil {
		c.join()
	}
	c.explain()
	return nil
}
