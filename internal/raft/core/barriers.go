package core

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// barriers runs one round of Raft's ReadIndex at a time. Whoever asks during a
// round gets the next, since the one under way may have read the commit index already.
type barriers struct {
	wanted, started, confirmed, passed uint64 // round numbers
	retryAt                            uint64
	applying                           []confirmedRound

	// heartbeat is the last number that the library has put in this term's heartbeats.
	heartbeat uint64
}

type confirmedRound struct{ round, index uint64 }

// ReadIndex returns a number that BarrierPassed reaches once the state machine has
// applied everything that was committed before this call.
func (c *Core) ReadIndex() uint64 {
	round := c.barriers.started + 1
	c.barriers.wanted = round
	if c.raft != nil {
		c.startBarrier()
		c.drain()
	}
	return round
}

// ReadIndexDone returns the last round that is over.
func (c *Core) ReadIndexDone() uint64 { return c.barriers.passed }

func (c *Core) startBarrier() {
	if b := &c.barriers; b.confirmed == b.started && b.wanted > b.started {
		b.started++
		c.askLeader()
	}
}

func (c *Core) tickBarriers() {
	if b := &c.barriers; b.confirmed < b.started && c.now >= b.retryAt {
		c.askLeader()
	}
	c.startBarrier()
	c.drain()
}

func (c *Core) askLeader() {
	if c.leader == 0 || c.role == raft.StateLeader && !c.canConfirmBarriers() {
		return // the next tick tries again
	}
	c.barriers.retryAt = c.now + 2*TicksPerHeartbeat
	c.raft.ReadIndex(c.barrierContext())
}

// canConfirmBarriers is true of a leader whose commit index is known to be the
// group's. The library skips this check in a group of one, which after a restart
// would answer with the stale index from its disk.
func (c *Core) canConfirmBarriers() bool {
	term, _ := storage{c}.Term(c.hard.Commit)
	return c.role == raft.StateLeader && term == c.hard.Term
}

// barrierContext names the round under way. Our life keeps it apart from the rounds of earlier ones.
func (c *Core) barrierContext() []byte {
	return binary.LittleEndian.AppendUint64(nil, c.config.Incarnation+c.barriers.started)
}

func (c *Core) confirmBarrier(state raft.ReadState) {
	b := &c.barriers
	if b.confirmed == b.started || string(state.RequestCtx) != string(c.barrierContext()) {
		return
	}
	b.confirmed = b.started
	if last := len(b.applying) - 1; last >= 0 && b.applying[last].index == state.Index {
		b.applying[last].round = b.confirmed
	} else {
		b.applying = append(b.applying, confirmedRound{b.confirmed, state.Index})
	}
	c.passBarriers()
	c.startBarrier()
}

func (c *Core) passBarriers() {
	b := &c.barriers
	for len(b.applying) > 0 && b.applying[0].index <= c.machine.applied.Index {
		b.passed = b.applying[0].round
		b.applying = b.applying[1:]
	}
}
