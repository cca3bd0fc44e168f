package ordering

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-transit/kestrel/internal/kit/codec"
	"github.com/kestrel-transit/kestrel/protocol"
)

const (
	commandOrder byte = iota + 1
	commandStep
	commandStage
	commandRewind
	commandAdopt
	commandRerun
)

// ErrOvertaken is the result of a Command that was planned from a View which
// another has since changed. It had no effect.
var ErrOvertaken = errors.New("the plan was overtaken by another")

// errRebasing answers taps and questions while the unsafe state is not the confirmed one.
var errRebasing = protocol.Unavailable.With("the sequencer is rebasing")

// Command is a [Step], or one of the parts of a rebase: [Stage], [Rewind], [Adopt] and [Rerun].
// The size of each is bounded, however far behind the machine is.
type Command interface {
	kind() byte
	write(*codec.Writer)
	read(r *codec.Reader, chain protocol.Hash)
	// apply changes nothing if it returns an error.
	apply(*Machine) error
}

// Encode returns a command that was planned from the View of a revision, for a base tip.
func Encode(revision uint64, tip Tip, command Command) []byte {
	return codec.Encode(func(w *codec.Writer) {
		w.Fixed([]byte{command.kind()})
		w.Uint(revision)
		tip.write(w)
		command.write(w)
	})
}

// Apply executes a command. The result of an Order is its Verdicts, and that of any
// other is nil. Either is an error instead if the command had no effect.
func (m *Machine) Apply(encoded []byte) any {
	if len(encoded) >= 9 && encoded[0] == commandOrder {
		return m.applyOrder(encoded)
	}
	command := newCommand(encoded)
	if command == nil {
		return protocol.Malformed.With("not a sequencer command")
	}
	var revision uint64
	var tip Tip
	err := codec.Decode(encoded[1:], func(r *codec.Reader) {
		revision = r.Uint()
		tip = readTip(r)
		command.read(r, m.genesis.Chain)
	})
	if err != nil {
		return err
	}
	if revision != m.revision {
		return ErrOvertaken
	}
	seenBefore := m.seen
	m.seen = tip // the batches that the command seals are dated by it
	err = command.apply(m)
	if err != nil {
		m.seen = seenBefore
		return err
	}
	m.revision++
	return nil
}

func newCommand(encoded []byte) Command {
	if len(encoded) == 0 {
		return nil
	}
	switch encoded[0] {
	case commandStep:
		return new(Step)
	case commandStage:
		return new(Stage)
	case commandRewind:
		return new(Rewind)
	case commandAdopt:
		return new(Adopt)
	case commandRerun:
		return new(Rerun)
	}
	return nil
}

// Order returns the command that executes taps, at base height now.
func Order(taps []Tap, now protocol.Height) []byte {
	command := append(make([]byte, 0, 9+len(taps)*TapSize), commandOrder)
	command = binary.BigEndian.AppendUint64(command, uint64(now))
	for i := range taps {
		command = taps[i].Append(command)
	}
	return command
}

func (m *Machine) applyOrder(encoded []byte) any {
	if m.rebase != nil {
		return errRebasing
	}
	var err error
	m.taps, err = DecodeTaps(m.taps[:0], encoded[9:])
	if err != nil {
		return err
	}
	return m.order(m.taps, protocol.Height(binary.BigEndian.Uint64(encoded[1:])))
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

	// The rest is ignored during a rebase.
	Seal   bool
	Header protocol.Header   // the tip
	Posted protocol.BatchRef // the newest batch that has been seen on any fork
}

func (*Step) kind() byte { return commandStep }

func (s *Step) write(w *codec.Writer) {
	w.Entries(s.Entries)
	w.Uint(uint64(s.Through))
	w.Uint(uint64(s.Clock))
	writeBool(w, s.Seal)
	w.Header(&s.Header)
	w.BatchRef(s.Posted)
}

func (s *Step) read(r *codec.Reader, _ protocol.Hash) {
	s.Entries = slices.Clone(r.Entries()) // they may be kept for long, and so without spare room
	s.Through = r.Height()
	s.Clock = r.Height()
	s.Seal = readBool(r)
	s.Header = r.Header()
	s.Posted = r.BatchRef()
}

func (s *Step) apply(m *Machine) error {
	through := max(m.known.Through, s.Through)
	misplaced := slices.ContainsFunc(s.Entries, func(e protocol.Entry) bool {
		return e.Height <= m.known.Through || e.Height > through+1
	})
	if misplaced || s.Clock > through {
		return fmt.Errorf("the step does not continue the queue from height %d to its clock %d", m.known.Through, s.Clock)
	}
	m.staged = nil // what a deposed leader left unfinished
	m.learn(s.Entries, through)
	if s.Clock > m.unsafeState.Clock() {
		m.advance(s.Clock)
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

// finalize moves the batches that settlement has recorded from the tail to the finalized state.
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

func writeBool(w *codec.Writer, value bool) {
	if value {
		w.Uint(1)
	} else {
		w.Uint(0)
	}
}

func readBool(r *codec.Reader) bool { return r.Uint() != 0 }
