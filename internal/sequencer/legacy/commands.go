package legacy

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/protocol"
)

// ErrUnreadable is the result of a log entry that this release cannot read, and of all that is asked of the
// machine afterwards. A newer replica may have executed the entry, so this one must halt and not skip it.
var ErrUnreadable = errors.New("the log has an entry that this release cannot read")

// ErrOvertaken is the result of a Command that was planned from a state which
// another has since changed. It had no effect.
var ErrOvertaken = errors.New("the plan was overtaken by another")

// errRebasing answers taps and questions while the unsafe state is not the confirmed one.
var errRebasing = protocol.Unavailable.With("the sequencer is rebasing")

// Command is a [Step], or one of the parts of a rebase: [Stage], [Rewind], [Adopt] and [Rerun].
// The size of each is bounded, however far behind the machine is.
type Command interface {
	// apply changes nothing if it returns an error.
	apply(*Machine) error
}

// Apply executes a log entry. The result of taps is their Verdicts, and that of a command is nil. Either is an error instead if the entry had no effect.
func (m *Machine) Apply(entry []byte) any {
	if HoldsTaps(entry) {
		m.prepared.Fill(m.genesis, m.signer, entry)
		return m.ApplyPrepared(&m.prepared)
	}
	if m.halted != nil {
		return m.halted
	}
	if m.untouched {
		m.prepareStates()
	}
	if len(entry) < prefixSize {
		return m.halt(fmt.Errorf("it has only %d bytes", len(entry)))
	}
	version := entry[0]
	if version != FormatVersion {
		return m.halt(fmt.Errorf("it has version %d, not %d", version, FormatVersion))
	}
	kind := entry[1]
	switch kind {
	case kindCommand:
		return m.applyCommand(entry[prefixSize:])
	case kindRaiseLevel:
		return m.raiseLevel(entry[prefixSize:])
	}
	return m.halt(fmt.Errorf("it is of kind %d", kind))
}

// halt stops the machine for good. The cause is not wrapped, since its code
// could pass for a refusal of taps that other replicas have executed.
func (m *Machine) halt(cause error) error {
	m.halted = fmt.Errorf("%w: %v", ErrUnreadable, cause)
	return m.halted
}

// ApplyPrepared is Apply for the entry that filled p.
func (m *Machine) ApplyPrepared(p *Prepared) any {
	if m.halted != nil {
		return m.halted
	}
	if p.err != nil {
		return m.halt(p.err)
	}
	if m.rebase != nil {
		return errRebasing
	}
	err := m.needSigner()
	if err != nil {
		return err
	}
	verdicts := m.order(p)
	if m.attempts.failure() != nil {
		return m.failToRead(m.attempts.failure())
	}
	return verdicts
}

func (m *Machine) applyCommand(body []byte) error {
	plan, err := decodeCommand(body, m.genesis.Chain)
	if err != nil {
		return m.halt(err)
	}
	if plan.revision != m.revision {
		return ErrOvertaken
	}
	if m.level == level1 && NeedsLevel2(plan.command) {
		return errNeedsLevel2
	}
	seenBefore := m.seen
	m.seen = plan.tip // the batches that the command seals are dated by it
	accountsBefore := m.unsafeState.Accounts()
	err = plan.command.apply(m)
	if err != nil {
		m.seen = seenBefore
		return err
	}
	m.inheritTraces(accountsBefore)
	m.attempts.tend(m.lastExpiry())
	m.revision++
	return nil
}

// Tip is the base chain's, as a leader saw it.
type Tip struct {
	Fork   uint64
	Height protocol.Height
}

// Cursor is a place in the base chain's queue. It may lie inside block Through+1,
// since one block can hold more entries than a command should.
type Cursor struct {
	Through protocol.Height     // every entry up to this height lies before the cursor
	Next    protocol.QueueIndex // the entry after it
}

// Step is the command that follows the base chain: it takes in some queue entries,
// processes those up to a clock, may end the batch, and lets go of what is final.
type Step struct {
	Entries []protocol.Entry // those that follow the machine's Cursor
	Through protocol.Height  // the Cursor's height after them
	Clock   protocol.Height  // to advance to
	// OrdersFrom is the height from which orders run, or 0. It comes with the first Step
	// that is through the block below it, which turned them on and is final by then.
	OrdersFrom protocol.Height

	// The rest is ignored during a rebase, unless the header or Orphaned shows a loss.
	Seal     bool
	Header   protocol.Header   // the tip
	Posted   protocol.BatchRef // the newest batch that has been seen on any fork
	Orphaned protocol.BatchRef // if any, a batch of a fork that has ended
}

func (s *Step) apply(m *Machine) error {
	through := max(m.known.Through, s.Through)
	misplaced := slices.ContainsFunc(s.Entries, func(e protocol.Entry) bool {
		return e.Height <= m.known.Through || e.Height > through+1
	})
	if misplaced || s.Clock > through || s.OrdersFrom > through+1 {
		return fmt.Errorf("the step does not continue the queue from height %d to its clock %d", m.known.Through, s.Clock)
	}
	// Empty replicas take a few Steps before they learn whose key signs, and may lack the genesis's.
	if maySeal := s.Seal || len(m.open.Ops())+2*protocol.MaxOpSize >= sealAtBytes; maySeal {
		err := m.needSigner()
		if err != nil {
			return err
		}
	}
	m.staged = nil // what a deposed leader left unfinished
	if s.OrdersFrom != 0 {
		m.startOrders(s.OrdersFrom)
	}
	m.learn(s.Entries, through)
	if s.Clock > m.unsafeState.Clock() {
		m.advance(s.Clock)
	}
	if m.NeverHeld(s.Header.Inbox.Batch) || m.NeverHeld(s.Orphaned) {
		m.noteShown()
		return nil
	}
	if m.rebase != nil {
		return nil
	}
	if s.Seal && len(m.open.Ops()) > 0 {
		m.seal()
	}
	m.finalize(s.Header.Settled)
	m.holdIfPostedLate(&s.Header, s.Posted)
	return nil
}

// finalize moves the batches that settlement has recorded into the finalized state.
func (m *Machine) finalize(settled protocol.Commitment) {
	count := 1 + slices.IndexFunc(m.unfinalized, func(b batch) bool { return b.tx.BatchRef() == settled.Batch })
	if count == 0 {
		return
	}
	done := m.unfinalized[:count]
	m.finalized.finalize(done, settled)
	m.final = settled.Batch
	m.forgotten = done[count-1].end
	m.unfinalized = slices.Clone(m.unfinalized[count:])
	m.executed.forgetBelow(m.forgotten)
	if final := countForcedBelow(m.forced, m.forgotten); 2*final > len(m.forced) {
		m.forced = slices.Clone(m.forced[final:]) // or the array of a backlog would be kept for ever
	} else {
		m.forced = m.forced[final:]
	}
}
