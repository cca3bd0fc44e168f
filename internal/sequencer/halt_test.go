package sequencer

import (
	"errors"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/sequencer/ordering"
)

func TestAReplicaHaltsAtACommandThatItDoesNotKnow(t *testing.T) {
	s := newWorld(t).batcher.sequencer
	var cause error
	s.halt = func(err error) { cause = err }

	s.Apply(ordering.Encode(7, ordering.Tip{}, &ordering.Step{}))
	if cause != nil {
		t.Fatalf("a command that was only overtaken halted it: %v", cause)
	}
	s.Apply([]byte{ordering.FormatVersion, 99})
	if !errors.Is(cause, ErrHalted) || !errors.Is(cause, ordering.ErrUnreadable) {
		t.Errorf("the cause of its halt is %v", cause)
	}
}
