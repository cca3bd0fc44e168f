package legacy

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/kit/versioned"
	"github.com/kestrel-transit/kestrel/internal/sequencer/legacy/legacypb"
	"github.com/kestrel-transit/kestrel/protocol"
)

// snapshot is the machine at one moment. It shares only what never changes. The unsafe state is
// left out, since it follows from the rest.
//
// From level 2 on it is encoded as its blobs, an legacypb.SnapshotHead with its length, the finalized state, the
// books of failures, and what names the blobs. So its own size does not depend on how much is not final,
// nor on the number of accounts: see savedState.
type snapshot struct {
	head        *legacypb.SnapshotHead
	finalized   func() (*capturedState, error)
	unfinalized []batch
	open        openBatch
	attempts    attempts
	dropped     bounded.History[protocol.Hash, drop]
	dropLimit   int
	declined    func(*codec.Writer)
	traces      func(*codec.Writer)
	allowances  func(*codec.Writer)
	losses      func(*codec.Writer)
	staged      [][]byte
	rebase      *rebase          // nil unless one is under way
	admissions  storedAdmissions // of the rebase, once the snapshot is being written

	// This is only for the released level,
	executed entryRuns
	// and these for later ones.
	withheld func(*codec.Writer)
	liveGaps func(*codec.Writer)
	undone   traceTable
}

type openBatch struct {
	ops     protocol.Ops
	effects []byte
	failed  failures
}

// Snapshot captures the machine. The function that it returns may be called later, from any goroutine.
func (m *Machine) Snapshot() func(io.Writer) error {
	halted := m.halted
	if halted != nil {
		// The snapshot would take the place of an entry that was never executed.
		return func(io.Writer) error { return halted }
	}
	s := &snapshot{
		head:        m.snapshotHead(),
		finalized:   m.finalized.capture(m.level > level1),
		unfinalized: slices.Clone(m.unfinalized),
		open:        openBatch{ops: m.open.Ops(), failed: m.openFailed},
		attempts:    m.attempts.capture(),
		dropped:     m.dropped.History(),
		dropLimit:   m.dropped.Limit(),
		declined:    m.declined.capture(),
		traces:      m.traces.capture(),
		allowances:  m.allowances.capture(),
		losses:      m.losses.capture(),
		staged:      m.staged,
	}
	if m.rebase != nil {
		s.rebase = new(*m.rebase) // the elements of its lists never change
	}
	if m.level == level1 {
		s.executed = m.executed.entries()
		return s.write
	}
	s.open.effects = m.encodeEffects(m.endOf(m.Head()), m.unsafeState.Position())
	s.withheld = m.withheld.capture(m.level)
	s.liveGaps = m.liveGaps.capture(m.level)
	s.undone = slices.Clone(m.traces.undone)
	s.head.HasUndone = len(s.undone) > 0
	return s.write
}

func (m *Machine) snapshotHead() *legacypb.SnapshotHead {
	head := &legacypb.SnapshotHead{
		Version:         FormatVersion,
		KnownThrough:    uint64(m.known.Through),
		KnownNext:       uint64(m.known.Next),
		Seen:            encodeTip(m.seen),
		Revision:        m.revision,
		HeldUntil:       uint64(m.heldUntil),
		InheritedPostBy: uint64(m.inheritedPostBy),
	}
	if m.level > level1 {
		head.Level = uint32(m.level)
		head.Key = encodeKey(m.key)
		head.Highest = uint64(m.highest)
	}
	if m.rebase != nil {
		head.Rebase = &legacypb.Rebase{
			Clock:     uint64(m.rebase.clock),
			Instead:   m.rebase.instead,
			Rerunning: m.rebase.rerunning,
			Verifying: m.rebase.verifying,
			InOrder:   m.rebase.inOrder,
		}
	}
	return head
}

func (s *snapshot) write(out io.Writer) error {
	finalized, err := s.finalized()
	if err != nil {
		return err
	}
	if s.rebase != nil {
		s.admissions = s.rebase.before.stored(true).(storedAdmissions)
	}
	if s.admissions.err != nil {
		return s.admissions.err
	}
	if s.head.GetLevel() == 0 {
		return codec.Write(out, func(w *codec.Writer) { s.writeReleased(w, finalized.Checkpoint) })
	}
	var names namingWriter
	naming := codec.Encode(func(w *codec.Writer) {
		names.Writer = w
		s.writeNaming(&names)
	})
	if err := finalized.attach(out, names.blobs); err != nil {
		return err
	}
	return codec.Write(out, func(w *codec.Writer) {
		w.Bytes(versioned.Marshal(s.head))
		finalized.write(w)
		s.writeBooks(w)
		s.withheld(w)
		s.liveGaps(w)
		if s.head.GetHasUndone() {
			s.undone.write(w)
		}
		w.Fixed(naming)
	})
}

// writeBooks writes the parts that are the same at both levels.
func (s *snapshot) writeBooks(w *codec.Writer) {
	w.Len(s.dropLimit)
	w.Len(s.dropped.Len())
	for d := range s.dropped.All {
		w.Fixed(d.Key[:])
		w.Bytes([]byte(d.Value.failure))
		w.Uint(d.Value.instead)
		w.Uint(d.Value.admittedBy)
		w.Uint(uint64(d.Value.sender))
		w.Uint(uint64(d.Value.nonce))
	}
	s.declined(w)
	s.traces(w)
	s.allowances(w)
	s.losses(w)
	w.Len(len(s.staged))
	for _, piece := range s.staged {
		w.Bytes(piece)
	}
}

func (m *Machine) readBooks(r *codec.Reader) {
	m.dropped.Grow(int(r.Uint()))
	for range r.Each {
		id := r.Hash()
		m.dropped.Push(id, drop{
			failure:    protocol.Code(r.Bytes()),
			instead:    r.Uint(),
			admittedBy: r.Uint(),
			sender:     protocol.AccountIndex(r.Uint()),
			nonce:      protocol.Nonce(r.Uint()),
		})
	}
	m.declined.read(r)
	m.traces.read(r)
	m.allowances = readAllowances(r)
	m.losses.read(r)
	for range r.Each {
		m.staged = append(m.staged, r.Bytes())
	}
}

// Restore replaces the machine by a snapshot. After an error it must not be used.
func (m *Machine) Restore(in io.Reader) error {
	awaitJobs := m.finalized.jobsSoFar()
	defer awaitJobs() // the batches that they read are deleted once this returns
	blobs, in, err := blob.Detach(in)
	if err != nil {
		return fmt.Errorf("detaching batches and passages: %w", err)
	}
	var rest named
	err = codec.Read(in, func(r *codec.Reader) { rest = m.restore(&namedReader{r, blobs}) })
	if err != nil || m.level == level1 {
		return err // as it is: it says what is wrong with the snapshot
	}
	return m.load(&rest)
}

func (m *Machine) restore(r *namedReader) (rest named) {
	head := new(legacypb.SnapshotHead)
	r.Fail(versioned.Unmarshal(r.Bytes(), head, FormatVersion))
	m.level = max(level(head.GetLevel()), level1)
	if m.level > level3 {
		r.Fail(fmt.Errorf("it is of level %d, which this release does not know", m.level))
	}
	key, err := decodeKey(head.GetKey())
	r.Fail(err)
	if !r.OK() {
		return rest
	}
	m.useKey(cmp.Or(key, m.genesis.Params.Sequencer))
	m.highest = protocol.Height(head.GetHighest())
	m.syncState = decodeSyncState(head)
	m.rebase = nil
	m.staged = nil
	m.attempts.clear()
	m.forgetFailures()
	if m.level == level1 {
		m.restoreReleased(r.Reader, head)
		return rest
	}
	m.restoreFinalized(r)
	if !r.OK() {
		return rest
	}
	m.attempts.unposted.storage = &m.storage
	m.readBooks(r.Reader)
	m.withheld.read(r.Reader, m.level)
	m.liveGaps.read(r.Reader, m.level)
	if head.GetHasUndone() {
		m.traces.undone = readTraceTable(r.Reader)
	}
	return m.readNaming(r, head)
}

func writePlaces(w *codec.Writer, places []int) {
	w.Len(len(places))
	for _, place := range places {
		w.Len(place)
	}
}

func readPlaces(r *codec.Reader) (places []int) {
	for range r.Each {
		places = append(places, int(r.Uint()))
	}
	return places
}

func decodeSyncState(head *legacypb.SnapshotHead) syncState {
	return syncState{
		known:           Cursor{Through: protocol.Height(head.GetKnownThrough()), Next: protocol.QueueIndex(head.GetKnownNext())},
		seen:            decodeTip(head.GetSeen()),
		revision:        head.GetRevision(),
		heldUntil:       protocol.Height(head.GetHeldUntil()),
		inheritedPostBy: protocol.Height(head.GetInheritedPostBy()),
	}
}

// write writes the lists, which the snapshot's head leaves out. Each level has its own way with the operations.
func (b *rebase) write(w *codec.Writer, writeOps func(*abandoned)) {
	w.Len(len(b.abandoned))
	for _, old := range b.abandoned {
		writeOps(&old)
		writePlaces(w, old.failed.void)
		var inDoubt uint64
		if old.inDoubt {
			inDoubt = 1
		}
		w.Uint(inDoubt)
	}
	w.Len(len(b.undone))
	for i := range b.undone { // their positions no longer mean anything
		w.Fixed(b.undone[i].id[:])
		w.Uint(uint64(b.undone[i].index))
	}
}

func readRebase(r *codec.Reader, head *legacypb.Rebase, readOps func(*abandoned)) *rebase {
	b := &rebase{clock: protocol.Height(head.GetClock()), instead: head.GetInstead(), rerunning: head.GetRerunning(), verifying: head.GetVerifying()}
	b.inOrder = head.GetInOrder()
	for range r.Each {
		var old abandoned
		readOps(&old)
		old.failed.void = readPlaces(r)
		old.inDoubt = r.Uint() != 0
		b.abandoned = append(b.abandoned, old)
	}
	for range r.Each {
		b.undone = append(b.undone, forced{id: r.Hash(), index: protocol.QueueIndex(r.Uint())})
	}
	return b
}
