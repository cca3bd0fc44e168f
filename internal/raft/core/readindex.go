package core

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"

	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// readRounds runs one round of Raft's ReadIndex at a time. Whoever asks during a
// round gets the next, since the one under way may have read the commit index already.
type readRounds struct {
	// These are round numbers: done <= confirmed <= started <= wanted, and at most one round is unconfirmed.
	wanted, started, confirmed, done uint64
	retryAt                          uint64
	applying                         []confirmedRound
	floor                            uint64 // readFloor, when the round under way was last asked for

	// heartbeat is the last number that the library has put in this term's heartbeats.
	heartbeat uint64
}

// confirmedRound waits for an index to be applied. A leader's commit index is of its own term, so an entry of
// an earlier term there is of a history that the group has lost (journal/bugs/N313). One of a later term
// follows all that was committed, though the index may have been dropped with its leader.
type confirmedRound struct{ round, index, term uint64 }

// ReadIndex returns a number that ReadIndexDone reaches once the state machine has
// applied everything that was committed before this call.
func (c *Core) ReadIndex() uint64 {
	round := c.reads.started + 1
	c.reads.wanted = round
	if c.raft != nil {
		c.startReadRound()
		c.drain()
	}
	return round
}

// ReadIndexDone returns the last round that is over.
func (c *Core) ReadIndexDone() uint64 { return c.reads.done }

func (c *Core) startReadRound() {
	if r := &c.reads; r.confirmed == r.started && r.wanted > r.started {
		r.started++
		c.askLeader()
	}
}

func (c *Core) tickReads() {
	if r := &c.reads; r.confirmed < r.started && c.now >= r.retryAt {
		c.askLeader()
	}
	c.startReadRound()
	c.drain()
}

func (c *Core) askLeader() {
	if c.leader == 0 || c.role == raft.StateLeader && !c.canConfirmReads() {
		return // the next tick tries again
	}
	c.reads.retryAt = c.now + 2*TicksPerHeartbeat
	c.reads.floor = c.readFloor()
	c.raft.ReadIndex(c.readContext())
}

// canConfirmReads is true of a leader whose commit index is known to be the
// group's. The library skips this check in a group of one, which after a restart
// would answer with the stale index from its disk.
func (c *Core) canConfirmReads() bool {
	term, _ := storage{c}.Term(c.hard.Commit)
	return c.role == raft.StateLeader && term == c.hard.Term
}

// readContext names the round under way. Our incarnation keeps it apart from the rounds of earlier ones.
func (c *Core) readContext() []byte {
	return binary.LittleEndian.AppendUint64(nil, c.config.Incarnation+c.reads.started)
}

func (c *Core) confirmRead(state raft.ReadState) {
	r := &c.reads
	if r.confirmed == r.started || string(state.RequestCtx) != string(c.readContext()) {
		return
	}
	r.confirmed = r.started
	state.Index = max(state.Index, r.floor)
	if last := len(r.applying) - 1; last >= 0 && r.applying[last].index == state.Index && r.applying[last].term == c.hard.Term {
		r.applying[last].round = r.confirmed
	} else {
		r.applying = append(r.applying, confirmedRound{round: r.confirmed, index: state.Index, term: c.hard.Term})
	}
	c.finishReads()
	c.startReadRound()
}

func (c *Core) finishReads() {
	r := &c.reads
	for len(r.applying) > 0 && !c.machine.applied.Before(wire.Position{Term: r.applying[0].term, Index: r.applying[0].index}) {
		r.done = r.applying[0].round
		r.applying = r.applying[1:]
	}
}
