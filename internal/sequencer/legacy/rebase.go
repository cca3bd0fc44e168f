package legacy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/blob"
	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/internal/rules/rollup"
	"github.com/kestrel-transit/kestrel/internal/rules/settlement"
	"github.com/kestrel-transit/kestrel/protocol"
)

// rebase is what is left to do of a rebase, which makes the unfinalized batches postable again:
//
//	Stage …   a checkpoint of the base chain, piece by piece, if one is needed
//	Rewind    to the newest batch of ours that is posted, or to that checkpoint
//	Adopt …   each posted batch that follows, after the Steps that bring its entries
//	Step …    through the entries that have to come first
//	Rerun …   the confirmed requests that are not in that order
//
// All of it is replicated, so a new leader or a restarted replica carries on from any
// command. A further Rewind may come at any point, and loses nothing that was confirmed,
// but for plain requests if it shows that the disks are old: see mayHaveDroppedForCertain.
// The reasons are in journal/decisions/053.
type rebase struct {
	abandoned []abandoned     // what has yet to be run again, oldest first
	undone    []forced        // forced requests that had taken effect, and have yet to be processed again
	clock     protocol.Height // that the abandoned batches had reached
	instead   uint64          // the number of the first batch that takes their place
	rerunning bool            // a Rerun has come since the Rewind
	inOrder   bool            // as in Rewind
	verifying bool            // what is abandoned holds a forgery, so a Rerun checks the signatures
	before    admissions      // the attempts of all that is undone
}

// abandoned is the operations of a batch that will not be posted.
type abandoned struct {
	ops    blob.Blob
	failed failures
	// inDoubt says that lost disks may have dropped these for certain, so no plain request may take effect now.
	inDoubt bool
}

var errOutOfTurn = errors.New("the command does not fit this stage of a rebase")

// Stage is the command that carries a piece of a checkpoint, for a Rewind to come.
type Stage struct {
	First bool
	Piece []byte
}

func (s *Stage) apply(m *Machine) error {
	if s.First {
		m.staged = nil
	}
	m.staged = append(m.staged, s.Piece)
	return nil
}

// Rewind is the command that begins a rebase. It abandons whatever follows Keep.
type Rewind struct {
	Keep protocol.BatchRef // the newest batch of ours that is posted
	// ToCheckpoint replaces the finalized state and the kept batches, which must be final, by the checkpoint that has
	// been staged. That must be without its waiting entries: Steps bring those, from its clock on.
	ToCheckpoint bool
	Queued       protocol.QueueIndex // the length of the queue at the tip
	// Forged says that the batch after Keep, which need not be posted then, holds a forgery. No leader has sent that batch.
	Forged  bool
	Settled protocol.BatchRef // the last batch that is final at the tip

	Key protocol.Key // that signs from now on, or the zero Key for the same as before
	// InOrder says that the inbox demands no entry, so that none need go ahead of what is abandoned.
	InOrder bool
	// OnlyToSign says that nothing is wrong with what is abandoned but its signatures.
	// The same operations take its place, so it does not matter which of the two a reorg mines.
	OnlyToSign bool
}

func (c *Rewind) apply(m *Machine) error {
	if !m.holds(c.Keep) {
		return fmt.Errorf("the rebase keeps batch %d, which is neither the last final one nor unfinalized", c.Keep.Number)
	}
	var checkpoint settlement.Checkpoint
	if c.ToCheckpoint {
		var err error
		checkpoint, err = m.readStaged()
		if err != nil {
			return fmt.Errorf("reading the staged checkpoint: %w", err)
		}
		if m.level == level1 && checkpoint.State.OrdersFrom() != protocol.Never {
			return errNeedsLevel2
		}
	}
	m.staged = nil
	keep := int(c.Keep.Number - m.final.Number)
	inOrder := c.InOrder && (m.rebase == nil || m.rebase.inOrder)
	if keep < len(m.unfinalized) {
		if sameAgain := c.OnlyToSign && inOrder; !sameAgain && !c.Forged {
			m.holdWhileMinable(&m.unfinalized[keep], c.Queued)
		}
		// A rebase must not make a sequencer that cannot post look as if it could.
		m.inheritedPostBy = m.unfinalized[keep].postBy
	}
	inDoubt := m.mayHaveDroppedForCertain(c.Settled)
	m.abandonAfter(keep)
	if m.attempts.failure() != nil {
		return m.failToRead(m.attempts.failure())
	}
	if inDoubt {
		for i := range m.rebase.abandoned {
			m.rebase.abandoned[i].inDoubt = true
		}
	}
	m.rebase.verifying = m.rebase.verifying || c.Forged
	m.rebase.inOrder = inOrder
	if c.Key != (protocol.Key{}) && c.Key != m.key {
		m.attempts.retire(formerKey{key: m.key, lastExpiry: m.lastExpiry()}, m.highest)
		m.useKey(c.Key)
	}
	if c.ToCheckpoint {
		m.rewindToCheckpoint(checkpoint)
		if checkpoint.Batch != c.Keep {
			m.noteAdopted()
		}
	} else if err := m.rewindToKept(); err != nil {
		return m.failToRead(err)
	}
	m.rebase.instead = m.Head().Number + 1
	return nil
}

func (m *Machine) readStaged() (settlement.Checkpoint, error) {
	pieces := make([]io.Reader, len(m.staged))
	for i, piece := range m.staged {
		pieces[i] = bytes.NewReader(piece)
	}
	var checkpoint settlement.Checkpoint
	err := codec.Read(io.MultiReader(pieces...), func(r *codec.Reader) { checkpoint = settlement.ReadCheckpoint(r, m.genesis) })
	if err != nil {
		return checkpoint, fmt.Errorf("decoding its %d pieces: %w", len(pieces), err)
	}
	if checkpoint.State.WaitingCount() > 0 {
		return checkpoint, errors.New("it holds waiting entries")
	}
	return checkpoint, nil
}

// abandonAfter keeps the first few unfinalized batches, and sets the rest aside to be run again.
func (m *Machine) abandonAfter(keep int) {
	keptEnd := m.forgotten
	if keep > 0 {
		keptEnd = m.unfinalized[keep-1].end
	}
	keptForced := countForcedBelow(m.forced, keptEnd)
	next := &rebase{undone: slices.Clip(m.forced[keptForced:]), clock: m.unsafeState.Clock()}
	for _, b := range m.unfinalized[keep:] {
		next.abandoned = append(next.abandoned, abandoned{ops: b.tx.ops, failed: b.failed})
		m.losses.abandoned.Push(b.tx.ID, true)
	}
	next.abandoned = append(next.abandoned, abandoned{ops: m.keep(m.open.Ops()), failed: m.openFailed})
	if unfinished := m.rebase; unfinished != nil { // what that had not reached came later
		next.abandoned = append(next.abandoned, unfinished.abandoned...)
		next.undone = append(next.undone, unfinished.undone...)
		next.clock = max(next.clock, unfinished.clock)
		next.verifying = unfinished.verifying
		next.before = unfinished.before // no tap has been answered since
	} else {
		next.before = m.setAside()
	}
	m.rebase = next
	m.dropped.Grow(maxDropped + next.before.entries().count())
	failedTries := 0
	for _, old := range next.abandoned {
		failedTries += len(old.failed.tries)
	}
	m.withheld.Grow(maxWithheld + failedTries)
	m.unfinalized = slices.Clone(m.unfinalized[:keep])
	m.forced = slices.Clone(m.forced[:keptForced])
	m.executed = m.executed.below(keptEnd)
	m.attempts.cutAt(keptEnd)
}

func (m *Machine) rewindToKept() error {
	awaitClone := m.finalized.clone()
	final, err := awaitClone()
	if err != nil {
		return err
	}
	m.unsafeState = final.State
	err = executeBatches(m.unsafeState, m.unfinalized)
	m.openBatch(0)
	return err
}

// rewindToCheckpoint cannot see what became of a request inside the checkpoint. So it gives
// NonceUsed as the reason for each drop that may lie there, about which a gateway asks a follower.
func (m *Machine) rewindToCheckpoint(checkpoint settlement.Checkpoint) {
	inside := drop{failure: protocol.NonceUsed, instead: checkpoint.Batch.Number + 1}
	m.amendDrops(func(d drop) drop {
		// Even a drop that is certain leaves the bytes valid, and its payee may have forced them since.
		if m.isProvisional(d) || d.failure == protocol.NonceUsed || hasUsedNonce(checkpoint.State, d) {
			return drop{failure: inside.failure, instead: max(d.instead, inside.instead)}
		}
		return d
	})
	m.known = Cursor{Through: checkpoint.State.Clock(), Next: checkpoint.State.Processed().Length}
	m.startFrom(checkpoint)
	m.prepareStates()
	r := m.rebase
	for len(r.undone) > 0 && r.undone[0].index < m.known.Next {
		m.markDropped(r.undone[0].id, inside)
		r.undone = r.undone[1:]
	}
}

// markDropped records why a request has failed in a rebase, and keeps the attempt that admitted it.
func (m *Machine) markDropped(id protocol.Hash, d drop) {
	d.admittedBy = m.earlierAdmission(id, m.dropped.Get(id))
	m.dropped.Set(id, d)
}

// hasUsedNonce asks whether a try's order is closed, since the failure itself uses the try.
func hasUsedNonce(state *rollup.State, d drop) bool {
	if int(d.sender) >= state.Accounts() {
		return false
	}
	return state.CheckNonce(d.sender, d.nonce) == protocol.NonceUsed
}

func (m *Machine) isProvisional(d drop) bool { return d.instead > m.final.Number }

func (m *Machine) amendDrops(amend func(drop) drop) {
	for write := range m.dropped.History().All {
		d := m.dropped.Get(write.Key)
		if d == write.Value && d.failure != "" {
			m.markDropped(write.Key, amend(d))
		}
	}
}

// Adopt is the command that takes a batch from the base chain. The batch bears the
// sequencer's signature, which says nothing about the signatures inside it.
type Adopt struct {
	Tx     *protocol.Tx
	Forged []bool
	// Key signed the batch, and so decrypts its attempts. The zero Key stands for the one that the machine signs with.
	Key protocol.Key
	// Unreadable says that the leader lacks that key. The batch's payments are then taken to have no attempts.
	Unreadable bool
}

func (a *Adopt) apply(m *Machine) error {
	if m.rebase == nil || m.rebase.rerunning || len(m.open.Ops()) > 0 {
		return errOutOfTurn
	}
	if batch := a.Tx.Batch; batch.Parent != m.Head() || batch.Shape.ClosingClock > m.known.Through {
		return fmt.Errorf("the batch to adopt does not follow batch %d and the queue up to height %d", m.Head().Number, m.known.Through)
	}
	var signer *protocol.Signer
	if !a.Unreadable {
		key := cmp.Or(a.Key, m.key)
		signer = m.keyring.Find(key)
		if signer == nil {
			return MissingKeyError{key}
		}
	}
	m.replay(a.Tx, batch{forged: a.Forged}, signer)
	m.noteAdopted()
	m.rebase.instead = m.Head().Number + 1
	return nil
}

// Rerun is the command that offers abandoned requests to the machine again, whole batches of
// them, until it has gone through Limit requests and entries. After the last one the rebase is over.
type Rerun struct {
	Limit int
}

func (c *Rerun) apply(m *Machine) error {
	r := m.rebase
	if r == nil || m.known.Through < r.clock {
		return errOutOfTurn
	}
	err := m.needSigner()
	if err != nil {
		return err
	}
	if len(m.open.Ops()) == 0 && !r.rerunning {
		// A checkpoint's clock may be a fallback's, which the next batch has to make up for.
		m.advance(m.unsafeState.Clock())
	}
	r.rerunning = true
	// The queue alone numbers the keys, and it is known as far as when the operations were made.
	again := &rerun{Machine: m, names: m.unsafeState.Keys()}
	work := 0
	for len(r.abandoned) > 0 && work < max(c.Limit, 1) {
		processed := m.unsafeState.Processed().Length
		ops, err := blob.All(r.abandoned[0].ops)
		if err != nil {
			return m.failToRead(err)
		}
		work += again.runAgain(r.abandoned[0], ops)
		work += int(m.unsafeState.Processed().Length - processed)
		r.abandoned = r.abandoned[1:]
	}
	if len(r.abandoned) > 0 {
		return nil
	}
	// The batch that was to make an earlier drop certain may now be the abandoned
	// one, whose successors can still be mined.
	m.amendDrops(func(d drop) drop {
		if m.isProvisional(d) {
			d.instead = max(d.instead, r.instead)
		}
		return d
	})
	m.rebase = nil
	return nil
}

// recordEntryAgain takes the receipt of a queue entry during a rebase. Every rebase runs an entry
// again, failed or not, so one that is dropped is provisional until the batch that it fails in is final.
func (m *Machine) recordEntryAgain(receipt *rollup.Receipt) {
	r := m.rebase
	hadEffect := len(r.undone) > 0 && r.undone[0].index == receipt.QueueIndex
	if hadEffect {
		r.undone = r.undone[1:]
	}
	if receipt.Failure == "" || !receipt.Request.Kind.OnRollup() {
		return
	}
	id := receipt.Request.ID(m.genesis.Chain)
	failedIn := m.Head().Number + 1
	if hadEffect {
		if _, found := m.executed.find(id); !found { // an adopted batch may hold the same bytes
			m.traceUndone(&receipt.Request, receipt.Request.Expiry)
			m.markDropped(id, drop{failure: receipt.Failure, instead: failedIn, sender: receipt.Sender, nonce: receipt.Request.Nonce})
		}
	} else if d := m.dropped.Get(id); d.failure != "" {
		d.instead = max(d.instead, failedIn)
		m.markDropped(id, d)
	}
}
