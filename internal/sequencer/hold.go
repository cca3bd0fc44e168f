package sequencer

import (
	"sync"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
	"github.com/kestrel-transit/kestrel/protocol"
)

// holdList lets a leader go on, during a hold, with the taps that no reorg could undo (journal/decisions/411).
type holdList struct {
	// mu is held from when a group of taps is let through until it is proposed. So the
	// group is in the log before any command that the list has been told of since.
	mu        sync.Mutex
	contested ordering.Contested // nil if everybody must wait
	// The list is good only in this term, and for the hold that ends at this height.
	term  uint64
	until protocol.Height
}

// get returns nil if everybody must wait. The caller holds the lock.
func (h *holdList) get(term uint64, until protocol.Height) ordering.Contested {
	if h.term != term || h.until != until {
		return nil
	}
	return h.contested
}

// note takes a command that is about to be proposed.
func (h *holdList) note(command ordering.Command, tip protocol.Height) {
	h.mu.Lock()
	defer h.mu.Unlock()
	step, isStep := command.(*ordering.Step)
	if !isStep || tip >= h.until {
		h.contested = nil
	}
	for i := 0; h.contested != nil && i < len(step.Entries); i++ {
		h.contested.AddEntry(&step.Entries[i])
	}
}

func (s *sequencer) heldUntil() protocol.Height {
	progress, _ := s.progress.get()
	return progress.HeldUntil
}

// listContested follows a Step, and takes the end of the hold as it was before that. If
// that is still the same, the machine has every tap that was let through before the hold.
func (b *batcher) listContested(term uint64, tip, until protocol.Height) {
	if tip >= until || until != b.heldUntil() || !b.mayPutOff(ordering.Admit) {
		return
	}
	b.hold.mu.Lock()
	listed := b.hold.get(term, until) != nil
	b.hold.mu.Unlock()
	if listed {
		return
	}
	b.mu.Lock()
	find := b.machine.Contested()
	b.mu.Unlock()
	contested, err := find()
	if err != nil {
		b.env.Log.Debug("every tap waits for the end of the hold", "error", err)
		return
	}
	b.hold.mu.Lock()
	defer b.hold.mu.Unlock()
	b.hold.contested = contested
	b.hold.term = term
	b.hold.until = until
}

// orderInHold is the Order of a leader whose only reason to pause is a hold. The caller has locked the list.
func (s *sequencer) orderInHold(term uint64, taps []ordering.Tap, done func(ordering.Verdicts, error)) {
	contested := s.hold.get(term, s.heldUntil())
	if contested == nil {
		done(ordering.Verdicts{}, errReorgHold)
		return
	}
	mustWait := func(place int) bool { return contested.Has(&taps[place].Request.From) }
	Order(s.propose).Except(mustWait, protocol.OutcomeUnknown, taps, done)
}
