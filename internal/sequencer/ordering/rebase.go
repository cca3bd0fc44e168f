package ordering

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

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
// unless it shows that the disks are old: see mayHaveDroppedForCertain.
// The reasons are in journal/decisions/053.
type rebase struct {
	abandoned []abandoned     // what has yet to be run again, oldest first
	undone    []forced        // forced requests that had taken effect, and have yet to be processed again
	clock     protocol.Height // that the abandoned batches had reached
	instead   uint64          // the number of the first batch that takes their place
	rerunning bool            // a Rerun has come since the Rewind
	verifying bool            // what is abandoned holds a forgery, so a Rerun checks the signatures
	before    admissions      // the attempts of all that is undone
}

// abandoned is the operations of a batch that will not be posted.
type abandoned struct {
	ops    protocol.Ops
	failed []int // as in batch
	// inDoubt says that lost disks may have dropped these for certain, so none may take effect now.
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
}

func (c *Rewind) apply(m *Machine) error {
	view := m.View()
	if !view.Holds(c.Keep) {
		return fmt.Errorf("the rebase keeps batch %d, which is neither the last final one nor unfinalized", c.Keep.Number)
	}
	var checkpoint settlement.Checkpoint
	if c.ToCheckpoint {
		var err error
		checkpoint, err = m.readStaged()
		if err != nil {
			return fmt.Errorf("reading the staged checkpoint: %w", err)
		}
	}
	m.staged = nil
	keep := int(c.Keep.Number - m.final.Number)
	if keep < len(m.unfinalized) {
		if !c.Forged {
			m.holdWhileMinable(&m.unfinalized[keep], c.Queued)
		}
		// A rebase must not make a sequencer that cannot post look as if it could.
		m.inheritedPostBy = m.unfinalized[keep].postBy
	}
	inDoubt := m.mayHaveDroppedForCertain(c.Settled)
	m.abandonAfter(keep)
	if inDoubt {
		for i := range m.rebase.abandoned {
			m.rebase.abandoned[i].inDoubt = true
		}
	}
	m.rebase.verifying = m.rebase.verifying || c.Forged
	if c.ToCheckpoint {
		m.rewindToCheckpoint(checkpoint)
		if checkpoint.Batch != c.Keep {
			m.noteAdopted()
		}
	} else {
		m.rewindToKept()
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
	next.before = admissions{positions: m.executed}
	for _, b := range m.unfinalized[keep:] {
		next.abandoned = append(next.abandoned, abandoned{ops: b.tx.Batch.Ops, failed: b.failed})
		m.losses.abandoned.Push(b.tx.ID, true)
	}
	next.abandoned = append(next.abandoned, abandoned{ops: m.open.Ops()})
	if unfinished := m.rebase; unfinished != nil { // what that had not reached came later
		next.abandoned = append(next.abandoned, unfinished.abandoned...)
		next.undone = append(next.undone, unfinished.undone...)
		next.clock = max(next.clock, unfinished.clock)
		next.verifying = unfinished.verifying
		next.before = unfinished.before // no tap has been answered since
	}
	m.rebase = next
	m.dropped.Grow(maxDropped + next.before.entries().count())
	m.unfinalized = slices.Clone(m.unfinalized[:keep])
	m.forced = slices.Clone(m.forced[:keptForced])
	m.executed = m.executed.below(keptEnd)
	m.passages.cutAt(keptEnd)
}

func (m *Machine) rewindToKept() {
	awaitClone := m.finalized.clone()
	m.unsafeState = awaitClone().State
	for _, kept := range m.unfinalized {
		settlement.ExecuteOps(m.unsafeState, kept.tx.Batch.Ops, kept.forged, nil)
	}
	m.openBatch(0)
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

func hasUsedNonce(state *rollup.State, d drop) bool {
	if int(d.sender) >= state.Accounts() {
		return false
	}
	return !state.Unused(d.sender, d.nonce)
}

func (m *Machine) isProvisional(d drop) bool { return d.instead > m.final.Number }

func (m *Machine) amendDrops(amend func(drop) drop) {
	for _, write := range m.dropped.History() {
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
}

func (a *Adopt) apply(m *Machine) error {
	if m.rebase == nil || m.rebase.rerunning || len(m.open.Ops()) > 0 {
		return errOutOfTurn
	}
	if batch := a.Tx.Batch; batch.Parent != m.Head() || batch.Shape.ClosingClock > m.known.Through {
		return fmt.Errorf("the batch to adopt does not follow batch %d and the queue up to height %d", m.Head().Number, m.known.Through)
	}
	m.replay(a.Tx, a.Forged, 0)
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
		work += again.runAgain(r.abandoned[0])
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
			m.markDropped(id, drop{failure: receipt.Failure, instead: failedIn, sender: receipt.Sender, nonce: receipt.Request.Nonce})
		}
	} else if d := m.dropped.Get(id); d.failure != "" {
		d.instead = max(d.instead, failedIn)
		m.markDropped(id, d)
	}
}

const (
	// A rerun turns this many operations back into requests at a time, in jobs of this size.
	opsPerRound = 4 << 10
	opsPerJob   = 256
)

// rerun offers abandoned operations to the machine again, while no tap is confirmed. Finding
// their keys and IDs was over a third of that work and needs no order, so other cores do it.
type rerun struct {
	*Machine
	names rollup.Keys

	inDoubt  bool            // as in the batch that ops are from
	ops      []protocol.Op   // waiting to be offered
	requests []Tap           // room for what they stand for,
	ids      []protocol.Hash // and for the IDs of those
}

// runAgain offers those of a batch's requests that had taken effect, and returns how many it holds in all.
func (r *rerun) runAgain(old abandoned) int {
	r.inDoubt = old.inDoubt
	place := 0
	for _, op := range old.ops.All() {
		if op.Kind == protocol.KindAdvance {
			r.flush()
			if op.Clock > r.unsafeState.Clock() { // a payment after it may spend a deposit that it credits
				r.advance(op.Clock)
			}
			continue
		}
		if len(old.failed) > 0 && old.failed[0] == place {
			old.failed = old.failed[1:] // it failed in an adopted batch, and may well be forged
		} else {
			r.ops = append(r.ops, *op)
		}
		if len(r.ops) == opsPerRound {
			r.flush()
		}
		place++
	}
	r.flush()
	return place
}

func (r *rerun) flush() {
	r.requests = slices.Grow(r.requests, len(r.ops))
	r.ids = slices.Grow(r.ids, len(r.ops))
	taps := r.requests[:len(r.ops)]
	ids := r.ids[:len(r.ops)]
	forged := make([]bool, len(r.ops))
	r.urgent.Chunks(len(taps), opsPerJob, func(from, to int) {
		r.names.Touch(r.ops[from:to])
		for i := from; i < to; i++ {
			taps[i].Request = r.names.Request(&r.ops[i])
			ids[i] = taps[i].Request.ID(r.genesis.Chain)
		}
		if r.rebase.verifying {
			r.verify(taps[from:to], forged[from:to])
		}
	})
	for i := range taps {
		if i%tapsPerWarming == 0 {
			r.warm(taps[i:min(i+tapsPerWarming, len(taps))])
		}
		if r.inDoubt && r.isUnpaid(&taps[i].Request) {
			r.markDropped(ids[i], r.dropped.Get(ids[i])) // only to keep its attempt, since its payee may collect it
			continue
		}
		verdict := Verdict{Failure: protocol.BadSignature}
		if !forged[i] {
			verdict = r.collect(&taps[i].Request, ids[i], 0)
		}
		if verdict.Failure != "" {
			r.markDropped(ids[i], drop{failure: verdict.Failure, instead: r.rebase.instead, sender: r.ops[i].From, nonce: r.ops[i].Nonce})
		}
	}
	r.ops = r.ops[:0]
}

// verify flags the taps whose signatures are forged.
func (r *rerun) verify(taps []Tap, forged []bool) {
	verifier := protocol.NewVerifier(len(taps))
	for i := range taps {
		verifier.AddRequest(r.genesis.Chain, &taps[i].Request)
	}
	for i, valid := range verifier.Verify() {
		forged[i] = !valid
	}
}
