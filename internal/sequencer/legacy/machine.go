// Package legacy is the sequencer's machine of the releases a67a205, 8ffac259 and 27ebbd79. It never leads. It replays
// what their leaders logged, and hands the result to package machine as an [Machine.Estate] (journal/decisions/600).
//
// It is frozen: a change to what an entry does would make an old log replay to another state. The histories in testdata hold it to that.
// It still writes its snapshots, for a replica that follows an old leader during an upgrade.
//
// It holds the rollup twice: the finalized state, and the unsafe state that the unfinalized batches lead to.
// When the inbox would not take its batches it cut them off and ran their requests again, which is a rebase.
package legacy

import (
	"cmp"
	"sort"

	"github.com/kestrel-transit/kestrel/internal/kit/bounded"
	"github.com/kestrel-transit/kestrel/internal/kit/parallel"
	"github.com/kestrel-transit/kestrel/internal/rules/account"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// sealAtBytes keeps batches far below the protocol's limit. A block's worth in one
// piece would hit the base chain's network, disks and cores all at once, and would
// miss the block that is being made while it fills.
const sealAtBytes = 512 << 10

const _ = uint(protocol.MaxOpsSize - protocol.MaxOpSize - sealAtBytes) // a batch always fits

// fullBatchSize is the most that a batch's operations take up.
const fullBatchSize = sealAtBytes + protocol.MaxOpSize

// Machine is one replica's state. It is not safe for concurrent use.
//
// Between log entries these hold (journal/decisions/053 and 075):
//
//   - executing the unfinalized batches and the open one on the finalized state gives the unsafe state;
//   - the first unfinalized batch follows final, and each of the others follows the one before;
//   - the unsafe state's clock <= known.Through;
//   - executed has every payment or burn that took effect at or after the position forgotten, and no other;
//   - each of attempts has taken effect in the unsafe state, at the position that it names.
type Machine struct {
	genesis   *account.Genesis
	keyring   Keyring
	urgent    parallel.Runner // for work that taps are waiting for
	storage   Storage
	untouched bool // it is still as New made it, and may yet be restored

	level  level
	key    protocol.Key     // that signs the open batch
	signer *protocol.Signer // its private half, once needSigner has found that

	finalized *finalizedState
	final     protocol.BatchRef // the last batch that the finalized state was given
	// forgotten is the position after it. Which requests came before that is
	// known only to those who keep all posted data.
	forgotten protocol.Position

	unfinalized []batch
	open        *protocol.BatchBuilder
	openFailed  failures
	openedAt    queuePlace
	executed    positions // of the unfinalized batches and the open batch
	forced      []forced  // those of them that came through the queue
	attempts    attempts  // which outlast finality
	unsafeState *rollup.State
	dropped     bounded.Map[protocol.Hash, drop]
	declined    declines
	withheld    withheldDeclines
	liveGaps    liveGaps
	highest     protocol.Height // of all that taps have come with, from level 2 on
	traces      traces
	allowances  allowances
	losses      losses

	syncState
	staged [][]byte // the pieces of a checkpoint, until a Rewind takes it
	rebase *rebase  // nil unless one is under way

	prepared Prepared      // room for an entry that nobody else has prepared
	facts    facts         // of the request that is being executed
	upcoming []protocol.Op // only for prefetching

	halted error // wraps ErrUnreadable; once it is set, nothing else changes
}

// syncState is how far the machine has followed the base chain.
type syncState struct {
	known     Cursor          // the queue has been handed to both states up to here
	seen      Tip             // the base tip that the last Command was made for
	revision  uint64          // how many of those there have been
	heldUntil protocol.Height // below which a reorg could change what a new tap rests on
	// inheritedPostBy is the postBy of an abandoned batch, for the next one that is sealed, or 0.
	inheritedPostBy protocol.Height
}

// queuePlace is how far a state has processed the queue.
type queuePlace struct {
	clock     protocol.Height
	processed protocol.QueueIndex
}

// forced is a request that took effect through the queue.
type forced struct {
	id       protocol.Hash
	position protocol.Position
	index    protocol.QueueIndex
}

func countForcedBelow(entries []forced, position protocol.Position) int {
	return sort.Search(len(entries), func(i int) bool { return entries[i].position >= position })
}

// New returns the machine at genesis. A rebase takes its cores from urgent.
func New(genesis *account.Genesis, keyring Keyring, urgent parallel.Runner, audit Audit) *Machine {
	m := &Machine{genesis: genesis, keyring: keyring, urgent: urgent, storage: inMemory, untouched: true}
	m.finalized = &finalizedState{audit: audit, leastAccounts: leastSavedAccounts, leastCost: leastChangeCost}
	m.level = firstLevel(genesis.Genesis)
	m.key = genesis.Params.Sequencer
	m.attempts = newAttempts()
	if m.level > level1 {
		m.attempts.unposted.storage = &m.storage
	}
	m.declined = newDeclines(maxDeclined, maxDeclinedSenders, maxDeclinedStrangers)
	m.forgetFailures()
	m.startFrom(settlement.Genesis(genesis))
	return m
}

func (m *Machine) forgetFailures() {
	m.dropped = bounded.NewMap[protocol.Hash, drop](maxDropped)
	m.declined.clear()
	m.withheld = newWithheldDeclines()
	m.liveGaps = newLiveGaps()
	m.losses = newLosses()
}

// startFrom makes checkpoint the finalized state, with nothing after it.
func (m *Machine) startFrom(checkpoint settlement.Checkpoint) {
	m.final = checkpoint.Batch
	m.forgotten = checkpoint.State.Position()
	m.unsafeState = checkpoint.State.Clone()
	m.finalized.replace(checkpoint)
	m.unfinalized = nil
	m.forced = nil
	m.executed = positions{forgotten: m.forgotten}
	m.openBatch(0)
}

// prepareStates does now what startFrom has left for later, when it would stall taps. New leaves it undone, for a restore would waste it.
func (m *Machine) prepareStates() {
	m.untouched = false
	m.unsafeState.Unshare(m.urgent) // or the first second of taps would copy every account
	m.finalized.hash()
}

// advance processes the queue up to clock, which must be known.
func (m *Machine) advance(clock protocol.Height) {
	m.unsafeState.Advance(clock, m.record)
	op := protocol.Advance(clock)
	m.add(&op)
}

// learn hands both states the queue's next entries. They share the slice.
func (m *Machine) learn(entries []protocol.Entry, through protocol.Height) {
	m.known = Cursor{Through: through, Next: m.known.Next + protocol.QueueIndex(len(entries))}
	if len(entries) > 0 {
		m.unsafeState.Enqueue(entries)
		m.finalized.enqueue(entries)
	}
}

func (m *Machine) add(op *protocol.Op) {
	m.open.Add(op)
	if len(m.open.Ops()) >= sealAtBytes {
		m.seal()
	}
}

func (m *Machine) seal() {
	tx := m.open.Seal(m.genesis.Chain, *m.signer, m.Head(), m.unsafeState.Processed())
	size := len(tx.Encoded)
	if n := len(m.unfinalized); n > 0 { // a block cuts one batch short, and says nothing about the next
		size = max(size, m.unfinalized[n-1].tx.Size())
	}
	postBy := cmp.Or(m.inheritedPostBy, m.seen.Height+m.genesis.Params.Depths.Finality)
	m.inheritedPostBy = 0
	m.push(tx, batch{failed: m.openFailed, postBy: postBy})
	m.openBatch(size)
}

// openBatch starts a batch with room for a little more than the last one held,
// so that it seldom has to grow while a tap waits.
func (m *Machine) openBatch(lastSize int) {
	size := min(lastSize+lastSize/8, fullBatchSize)
	m.open = protocol.NewBatchBuilder(size)
	m.openFailed = failures{}
	m.openedAt = m.queuePlace()
}

func (m *Machine) queuePlace() queuePlace {
	return queuePlace{clock: m.unsafeState.Clock(), processed: m.unsafeState.Processed().Length}
}

// replay executes a sealed batch on the unsafe state, and adds it to the unfinalized ones. The open batch must be empty.
// The signer is as for recordPosted.
func (m *Machine) replay(tx *protocol.Tx, b batch, signer *protocol.Signer) {
	b.failed = m.replayOps(tx.Batch.Ops, b.forged, signer)
	m.push(tx, b)
	m.openedAt = m.queuePlace()
}

func (m *Machine) replayOps(ops protocol.Ops, forged []bool, signer *protocol.Signer) (failed failures) {
	place := 0
	settlement.ExecuteOps(m.unsafeState, ops, forged, func(r rollup.Receipt) {
		m.recordPosted(r, signer)
		if r.Queued {
			return
		}
		if r.Failure != "" {
			failed.add(place, r.Request.Nonce, r.Failure)
		}
		place++
	})
	return failed
}

// Head names the newest sealed batch.
func (m *Machine) Head() protocol.BatchRef {
	if len(m.unfinalized) == 0 {
		return m.final
	}
	return m.unfinalized[len(m.unfinalized)-1].tx.BatchRef()
}

// record remembers forced requests too, since the same bytes may yet come
// through a gate, and be confirmed there.
func (m *Machine) record(r rollup.Receipt) { m.recordPosted(r, nil) }

// recordPosted reads the attempt too, if it is given the key that signed the batch.
func (m *Machine) recordPosted(r rollup.Receipt, signer *protocol.Signer) {
	if m.rebase != nil && r.Queued {
		m.recordEntryAgain(&r)
	}
	if r.Failure != "" || !r.Request.Kind.OnRollup() {
		return
	}
	id := r.Request.ID(m.genesis.Chain)
	entry := applied{id: id, position: r.Position, admittedBy: noAttempt}
	if r.Attempt != 0 && signer != nil {
		entry.admittedBy = signer.DecryptAttempt(id, r.Attempt)
	}
	kept := m.remember(entry)
	m.notePassage(kept, kept.admittedBy == entry.admittedBy)
	if r.Queued {
		m.forced = append(m.forced, forced{id: id, position: r.Position, index: r.QueueIndex})
	}
}

// remember records a request that has just taken effect, and returns what it recorded. One that
// a rebase had undone keeps its attempt, whether a Rerun, a batch, the queue or a tap brings it back.
func (m *Machine) remember(entry applied) applied {
	dropped := m.dropped.Get(entry.id)
	if dropped.failure != "" {
		m.dropped.Set(entry.id, drop{admittedBy: dropped.admittedBy})
	}
	entry.admittedBy = cmp.Or(m.earlierAdmission(entry.id, dropped), entry.admittedBy)
	m.executed.add(entry)
	return entry
}

// notePassage takes what remember returned, and whether the payment's batch holds that attempt.
func (m *Machine) notePassage(entry applied, posted bool) {
	if entry.admittedBy != noAttempt {
		m.attempts.add(passage{fingerprint: m.fingerprintOf(entry.id, entry.admittedBy), position: entry.position}, posted)
	}
}

// Known returns how far the machine has been given the queue.
func (m *Machine) Known() Cursor { return m.known }
