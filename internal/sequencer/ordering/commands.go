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
	commandRebase
)

// ErrOvertaken is the result of a Step or Rebase that was planned from an
// Outlook which another has since changed. It had no effect.
var ErrOvertaken = errors.New("the plan was overtaken by another")

// Apply executes a command. The result of an Order is its Verdicts; that of any
// other is nil, or an error if it had no effect.
func (m *Machine) Apply(command []byte) any {
	switch {
	case len(command) >= 9 && command[0] == commandOrder:
		var err error
		if m.taps, err = DecodeTaps(m.taps[:0], command[9:]); err != nil {
			return err
		}
		return m.order(m.taps, protocol.Height(binary.BigEndian.Uint64(command[1:])))
	case len(command) > 0 && command[0] == commandStep:
		var step Step
		if err := codec.Decode(command[1:], step.read); err != nil {
			return err
		}
		return m.step(&step)
	case len(command) > 0 && command[0] == commandRebase:
		var rebase Rebase
		if err := codec.Decode(command[1:], func(r *codec.Reader) { rebase.read(r, m) }); err != nil {
			return err
		}
		return m.rebase(&rebase)
	}
	return protocol.Malformed.With("not a sequencer command")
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

// Plan is what a Step and a Rebase have in common.
type Plan struct {
	Revision uint64 // of the Outlook that it was made from
	Tip      Tip
	Entries  []protocol.Entry // the queue's entries above the known height,
	Through  protocol.Height  // up to this one
	Clock    protocol.Height  // to advance to
}

func (p *Plan) write(w *codec.Writer) {
	w.Uint(p.Revision)
	w.Uint(p.Tip.Fork)
	w.Uint(uint64(p.Tip.Height))
	w.Entries(p.Entries)
	w.Uint(uint64(p.Through))
	w.Uint(uint64(p.Clock))
}

func (p *Plan) read(r *codec.Reader) {
	*p = Plan{r.Uint(), Tip{r.Uint(), r.Height()}, r.Entries(), r.Height(), r.Height()}
}

// check refuses a plan that does not fit a machine whose queue is known up to known.
func (p *Plan) check(m *Machine, known protocol.Height) error {
	if p.Revision != m.revision {
		return ErrOvertaken
	}
	misplaced := slices.ContainsFunc(p.Entries, func(e protocol.Entry) bool { return e.Height <= known || e.Height > p.Through })
	if misplaced || p.Clock > max(known, p.Through) {
		return fmt.Errorf("the plan does not continue the queue from height %d to its clock %d", known, p.Clock)
	}
	return nil
}

// Step is the command that follows the base chain while all is well: take in the
// entries that have become eligible, end the batch, let go of what is final.
type Step struct {
	Plan
	// Header is the tip. It is nil if more Steps follow for the same tip: a
	// backlog of entries is taken a little at a time, with taps in between.
	Header *protocol.Header
}

// Encode returns the command.
func (s *Step) Encode() []byte {
	return codec.Encode(func(w *codec.Writer) {
		w.Fixed([]byte{commandStep})
		s.Plan.write(w)
		if s.Header == nil {
			w.Len(0)
			return
		}
		w.Len(1)
		w.Header(s.Header)
	})
}

func (s *Step) read(r *codec.Reader) {
	s.Plan.read(r)
	for range r.Each {
		s.Header = new(r.Header())
	}
}

func (m *Machine) step(s *Step) error {
	if err := s.check(m, m.known); err != nil {
		return err
	}
	m.revision, m.seen = m.revision+1, s.Tip
	m.learn(s.Entries, s.Through)
	if s.Clock > m.soft.Clock() {
		m.advance(s.Clock, m.record)
	}
	if s.Header != nil {
		if len(m.open.Ops()) > 0 {
			m.seal()
		}
		m.finalize(s.Header.Settled)
	}
	return nil
}

// finalize moves the batches that settlement has recorded from the tail to the anchor.
func (m *Machine) finalize(settled protocol.Commitment) {
	count := 1 + slices.IndexFunc(m.tail, func(b batch) bool { return b.tx.BatchRef() == settled.Batch })
	if count == 0 {
		return
	}
	done := m.tail[:count]
	m.anchor.finalize(done, settled)
	m.final, m.forgotten, m.tail = settled.Batch, done[count-1].end, slices.Clone(m.tail[count:])
	m.took.forgetBelow(m.forgotten)
	m.forced = m.forced[countBelow(m.forced, m.forgotten):]
}
