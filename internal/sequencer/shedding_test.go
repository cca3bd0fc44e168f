package sequencer

import (
	"testing"

	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/sequencer/machine"
	"github.com/kestrel-transit/kestrel/internal/sequencer/tapwire"
	"github.com/kestrel-transit/kestrel/protocol"
)

// stuckGroup leads, and applies nothing until it is told to.
type stuckGroup struct {
	Group
	waiting []func(any, error)
	outrun  bool
}

func (g *stuckGroup) Status() raft.Status {
	return raft.Status{Leading: true, Term: 1, Outrun: g.outrun}
}

func (g *stuckGroup) Propose(_ []byte, done func(any, error)) { g.waiting = append(g.waiting, done) }

func TestALeaderThatIsBehindTakesOnNoMore(t *testing.T) {
	w := newRunningWorld(t, someRiders)
	s := w.leader.replica
	group := new(stuckGroup)
	s.group = group
	taps := make([]machine.Tap, 1024)
	offer := func() (refusal error) {
		s.order(taps, func(_ machine.Verdicts, err error) { refusal = err })
		return refusal
	}
	for range int(s.peak().Unanswered()) / len(taps) {
		if err := offer(); err != nil {
			t.Fatal(err)
		}
	}
	if err := offer(); err != protocol.Busy {
		t.Errorf("beyond the limit, a group is answered with %v", err)
	}
	group.waiting[0](machine.Verdicts{}, nil)
	if err := offer(); err != nil {
		t.Errorf("with room again, a group is answered with %v", err)
	}
	group.outrun = true
	if err := offer(); err != protocol.Busy {
		t.Errorf("a group that no standby may answer is answered with %v", err)
	}
	tapwire.SetOrigin(taps, 7, 1)
	if err := offer(); err != nil {
		t.Errorf("though a standby keeps up, a group is answered with %v", err)
	}
	group.outrun = false
	if err := offer(); err != protocol.Busy {
		t.Errorf("though no standby keeps up, a group is answered with %v", err)
	}
}
