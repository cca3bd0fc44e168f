package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-transit/kestrel/internal/disk"
	"github.com/kestrel-transit/kestrel/internal/disk/disktest"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/raft/core"
	"github.com/kestrel-transit/kestrel/internal/raft/wal"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

const (
	// Raft runs slowly here, so that an election spans blocks and heartbeats do not
	// make up most of a run.
	tick          = 200 * time.Millisecond
	electionTicks = 4 * core.TicksPerHeartbeat

	segmentBytes    = 4 << 10
	maxWriteTime    = 60 * time.Millisecond
	maxApplyTime    = 10 * time.Millisecond
	maxSnapshotTime = 3 * time.Second
	// proposalTimeout is longer than any outcome takes, unless the process is paused.
	proposalTimeout = 2 * time.Minute
)

var errDisk = errors.New("the disk has failed")

// member does for a core and a store what replica.Node does with goroutines.
type member struct {
	*host
	group *group
	id    wire.ID
	role  role

	disk           *disktest.Disk
	backup         *disktest.Disk
	extraWriteTime time.Duration
	owes           uint64 // the index that it has to apply before a lost disk counts as made good

	upUntil time.Duration // when its last process ended

	process // zero while it is down
}

type process struct {
	core      *core.Core
	store     *wal.Store
	machine   raft.Machine
	identity  uint64
	write     *wire.Batch
	tasks     []core.Task
	reads     []pendingRead
	heldBack  bool
	began     time.Duration
	hasJoined bool
}

type pendingRead struct {
	round  uint64
	passed func(struct{}, error)
}

// role is what a base node and a sequencer replica each add to a member.
type role interface {
	// begin starts an incarnation, and returns the machine at genesis.
	begin() raft.Machine
	// applied checks the machine after a command, and sums up its state. First is
	// true if no other member has got this far.
	applied(index uint64, result any, first bool) uint32
	// These do to the role's own files what is being done to the replica's.
	cutPower()
	backUp()
	spoil(old bool)
	complete() bool
}

func (m *member) open() (*wal.Store, wire.Recovered, error) {
	var files disk.FS = m.disk
	if m.WrapDisk != nil {
		files = m.WrapDisk(files)
	}
	return wal.Open(files, m.group.name, m.id, segmentBytes)
}

func (m *member) boot() {
	files, recovered, err := m.open()
	if m.failed(err) {
		return
	}
	m.process = process{store: files, began: m.now, identity: 1 + m.random.Uint64N(wire.MaxNumber)}
	config := m.group.config
	config.ID = m.id
	config.Incarnation = m.identity
	config.StartedMs = uint64(m.now.Milliseconds())
	m.core = core.New(config, recovered)
	m.core.SetSites(m.group.sites)
	m.machine = m.role.begin()
	m.after(m.upTo(tick), m.tick)
	m.dispatch()
}

// crash may catch a write half done.
func (m *member) crash(powerCut bool) {
	if m.write != nil {
		m.failDisk(m.random.IntN(4))
		if _, err := m.store.Write(m.write); err != nil {
			m.reach("write cut short")
		}
	}
	m.process = process{}
	m.upUntil = m.now
	m.disk.Fault = nil
	if powerCut {
		m.disk = m.disk.AfterPowerCut(m.random)
		m.role.cutPower()
	}
}

// failDisk lets the disk do so many more things.
func (m *member) failDisk(countdown int) {
	m.disk.Fault = func() error {
		countdown--
		if countdown < 0 {
			return errDisk
		}
		return nil
	}
}

// failed stops the process if its disk was made to fail, and brings it back later.
// Any other error means that the store has lost or damaged something.
func (m *member) failed(err error) bool {
	if errors.Is(err, errDisk) {
		m.tell("%s stops, because its disk has failed", m.name)
		m.reach("disk failed")
		m.halt(m.chance(0.5))
		m.startLater(m.host, m.upTo(blocks(3)))
	} else if err != nil {
		m.must(fmt.Errorf("P8: %s cannot use its disk: %w", m.name, err))
	}
	return err != nil
}

func (m *member) tick() {
	m.core.Tick()
	m.dispatch()
	m.after(tick-tick/10+m.upTo(tick/5), m.tick)
}

// dispatch starts the work that the core's last input led to.
func (m *member) dispatch() {
	work := m.core.Work()
	for _, message := range work.Messages {
		m.post(message)
	}
	if work.Write != nil {
		m.write = work.Write
		m.after(m.upTo(maxWriteTime+m.extraWriteTime), m.writeLog)
	}
	if len(m.tasks) == 0 && len(work.Tasks) > 0 {
		m.after(m.upTo(maxApplyTime), m.runTask)
	}
	m.tasks = append(m.tasks, work.Tasks...)
	if prune := work.Prune; prune != nil {
		if m.identity%4 > 0 { // the others write logs as the first release did
			m.store.ReuseSegments(m.identity)
		}
		m.after(m.upTo(maxSnapshotTime), func() { m.failed(m.store.Prune(prune.Segment, prune.Index)) })
	}
	for _, failure := range work.Failures {
		m.after(0, func() { failure.Done(nil, failure.Err) })
	}
	for ; len(m.reads) > 0 && m.reads[0].round <= m.core.ReadIndexDone(); m.reads = m.reads[1:] {
		m.reads[0].passed(struct{}{}, nil)
	}
	m.group.observe(m)
}

func (m *member) writeLog() {
	batch := m.write
	m.write = nil
	segment, err := m.store.Write(batch)
	if m.failed(err) {
		return
	}
	m.after(m.upTo(maxWriteTime/8), func() {
		m.core.Written(segment)
		m.dispatch()
		if m.store.WantsSpare() {
			m.after(m.upTo(maxSnapshotTime), func() { m.failed(m.store.PrepareSpare()) })
		}
	})
}

func (m *member) runTask() {
	task := m.tasks[0]
	m.tasks = m.tasks[1:]
	if len(m.tasks) > 0 {
		m.after(m.upTo(maxApplyTime), m.runTask)
	}
	var result any
	at := task.Entry.Position
	switch {
	case task.Snapshot != nil:
		m.saveLater(*task.Snapshot, m.machine.Snapshot())
		return
	case task.Restore != nil:
		at = task.Restore.Position
		if m.failed(m.store.VerifySnapshot(at.Index)) || m.failed(m.store.ReadSnapshot(at.Index, m.machine.Restore)) {
			return
		}
		m.group.restored(m, at.Index)
	case m.failed(m.store.Load(&task.Entry)):
		return
	default:
		result = m.group.apply(m, &task.Entry)
	}
	select {
	case <-m.store.BlobsDue():
		m.after(maxWriteTime, func() { m.failed(m.store.WriteBlobs()) })
	default:
	}
	m.core.Applied(at)
	m.dispatch()
	if task.Done != nil {
		task.Done(result, nil)
	}
}

// saveLater writes a snapshot after the machine has moved on.
func (m *member) saveLater(snapshot wire.Snapshot, write func(io.Writer) error) {
	m.after(m.upTo(maxSnapshotTime), func() {
		if !m.failed(m.store.SaveSnapshot(snapshot, write)) {
			m.core.Saved(snapshot)
			m.dispatch()
		}
	})
}

// post sends a message through its encoding, as the transport would.
func (m *member) post(message *wire.Message) {
	to := m.group.members[message.To-1]
	sent := false
	stored := false
	if encoded, state, err := m.encode(message); err == nil {
		m.note(uint64(wire.Checksum(0, encoded)))
		sent = m.send(to.host, func() { stored = to.receive(m.id, encoded, state) })
	} else if !errors.Is(err, wal.ErrPruned) {
		m.must(err)
	}
	if message.Kind == wire.KindSnapshot {
		m.after(2*maxLatency+m.upTo(maxSnapshotTime), func() {
			m.core.SnapshotSent(to.id, stored)
			m.dispatch()
		})
	} else if (!sent || !to.up) && m.chance(0.3) {
		m.after(maxLatency, func() { m.core.Unreachable(to.id) })
	}
}

func (m *member) encode(message *wire.Message) (encoded, state []byte, err error) {
	for i := 0; i < len(message.Entries) && err == nil; i++ {
		err = m.store.Load(&message.Entries[i])
	}
	if message.Kind == wire.KindSnapshot {
		var copied bytes.Buffer
		err = m.store.CopySnapshot(message.Snapshot.Index, &copied)
		state = copied.Bytes()
	}
	var buffer bytes.Buffer
	if err == nil {
		err = wire.WriteMessage(&buffer, message)
	}
	return buffer.Bytes(), state, err // as it is: the simulated transport passes it on unchanged
}

func (m *member) receive(from wire.ID, encoded, state []byte) bool {
	message, err := wire.ReadMessage(bytes.NewReader(encoded))
	m.must(err)
	message.From = from
	message.To = m.id
	if message.Kind == wire.KindSnapshot {
		if m.failed(m.store.ReceiveSnapshot(message.Snapshot, bytes.NewReader(state))) {
			return false
		}
		m.reach("snapshot sent to a " + m.group.name)
		m.reaches(snapshotReceived)
	}
	m.core.Receive(message)
	m.dispatch()
	return true
}

// Status implements replica.Group.
func (m *member) Status() raft.Status { return m.core.Status() }

// LossRecorded implements replica.Group. No group here reports a loss: the administrator does, or nobody.
func (*member) LossRecorded() {}

// Propose implements replica.Group.
func (m *member) Propose(command []byte, done func(any, error)) {
	m.core.Propose(command, done)
	m.dispatch()
}

// Commit implements replica.Group.
func (m *member) Commit(_ context.Context, command []byte) (any, error) {
	return await(m.world, proposalTimeout, func(done func(any, error)) { m.Propose(command, done) })
}

// ReadIndex implements replica.Group, and checks what a read index is for.
func (m *member) ReadIndex(context.Context) error {
	if m.Status().Recovering != "" {
		return raft.ErrRecovering
	}
	needed := m.group.furthest()
	_, err := await(m.world, callTimeout, func(done func(struct{}, error)) {
		m.reads = append(m.reads, pendingRead{m.core.ReadIndex(), done})
		m.dispatch()
	})
	if applied := m.Status().Applied; err == nil && applied < needed {
		m.must(fmt.Errorf("P8: %s answers from entry %d, and entry %d was applied before it was asked", m.name, applied, needed))
	}
	return err
}
