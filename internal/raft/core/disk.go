package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// disk tracks writes. While one is under way the next collects all that
// arrives, so a group is as large as the disk is slow, and nothing waits for a timer.
type disk struct {
	current, next *write
	durable       wire.Position // the end of the log on disk
	commit        uint64        // the commit index on disk
	segment       uint64        // of the last write
	refilling     bool          // the disk says so, or will once current is durable
	wasRefilling  bool          // it said so before current
	lastWrite     uint64        // the tick at which it began
}

type write struct {
	batch     wire.Batch
	end       wire.Position
	responses []*raftpb.Message // votes and acknowledgements that hold only once it is durable
}

// nextWrite returns the write being collected, and so makes sure that there will be one.
func (c *Core) nextWrite() *write {
	if c.disk.next == nil {
		c.disk.next = &write{}
	}
	return c.disk.next
}

func (c *Core) append(entries []wire.Entry) {
	if len(entries) == 0 {
		return
	}
	c.log.append(entries)
	c.recovery.Appended()
	batch := &c.nextWrite().batch
	batch.Entries = append(batch.Entries, entries...)
	for _, entry := range entries {
		if p := c.ownProposal(entry); p != nil {
			p.index = entry.Index
		}
	}
}

// install replaces the log with a leader's snapshot.
func (c *Core) install(snapshot wire.Snapshot) {
	c.log = log{base: snapshot.Position, snapshot: snapshot}
	c.recovery.Appended()
	c.membership = snapshot.Membership
	c.nextWrite().batch = wire.Batch{Install: &snapshot}
	c.abandonProposals(func(*proposal) bool { return true })
	c.scheduleSnapshot(snapshot.Index)
	c.machine.pruneDue = true
}

// afterWrite delivers responses once everything before them is durable.
func (c *Core) afterWrite(responses []*raftpb.Message) {
	switch {
	case c.disk.next != nil:
		c.disk.next.responses = append(c.disk.next.responses, responses...)
	case c.disk.current != nil:
		c.disk.current.responses = append(c.disk.current.responses, responses...)
	default:
		c.deliver(responses)
	}
}

// deliver leaves draining to its caller.
func (c *Core) deliver(responses []*raftpb.Message) {
	var acknowledged wire.Position
	for _, response := range responses {
		if response.GetType() == raftpb.MsgAppResp && !response.GetReject() {
			acknowledged = wire.Position{Term: response.GetTerm(), Index: response.GetIndex()}
		}
		if wire.ID(response.GetTo()) != c.config.ID {
			c.sendRaft(response)
		} else if c.countsTowardsQuorum(response) {
			c.raft.Step(response) // fails only if we have been removed meanwhile
		}
	}
	c.shareAcknowledgement(acknowledged)
}

func (c *Core) startWrite() {
	d := &c.disk
	if d.refilling && !c.recovery.Refilling() { // or an idle member's disk would count as lost after its next start
		c.nextWrite()
	}
	if d.current != nil || d.next == nil {
		return
	}
	d.current = d.next
	d.next = nil
	d.lastWrite = c.now
	d.current.batch.State = c.hard
	d.wasRefilling = d.refilling
	d.refilling = c.recovery.Refilling()
	d.current.batch.Refilling = d.refilling
	d.current.end = c.log.last()
	c.work.Write = &d.current.batch
}

// whyRecovering outlasts the rule's own reason by one write. Until the disk no
// longer says that it is being refilled, a crash would have it count as lost again.
func (c *Core) whyRecovering() string {
	d := &c.disk
	marked := d.refilling || d.current != nil && d.wasRefilling
	if c.recovery.Reason() == "" && marked && !c.recovery.Refilling() {
		return "recording that its directory has been refilled"
	}
	return c.recovery.Reason()
}

// saveCommitIfIdle writes a commit index that no batch has come to carry. Only
// the speed of a restart depends on it, so it is not worth a sync under load.
func (c *Core) saveCommitIfIdle() {
	if c.disk.commit < c.hard.Commit && c.now-c.disk.lastWrite >= uint64(c.config.ElectionTicks) {
		c.nextWrite()
	}
}

// Written reports that Work.Write is durable in the given segment, with the Place of its entries set.
func (c *Core) Written(segment uint64) {
	done := c.disk.current
	c.disk.current = nil
	c.disk.durable = done.end
	c.disk.commit = done.batch.State.Commit
	c.disk.segment = segment
	for _, entry := range done.batch.Entries {
		if c.log.has(entry.Index) && c.log.at(entry.Index).Term == entry.Term {
			c.log.at(entry.Index).Place = entry.Place
		}
	}
	if done.batch.Install != nil {
		c.work.Tasks = append(c.work.Tasks, Task{Restore: done.batch.Install})
	}
	polling := c.raft == nil
	c.carryOut(c.recovery.Synced(done.end))
	if polling { // it was the bootstrap entry, which Raft did not ask for
		return
	}
	c.deliver(done.responses)
	c.drain()
	c.log.evict()
}
