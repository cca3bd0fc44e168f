package raft_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/raft"
)

func groupWithOneDead(t *testing.T, at level.Level) *group {
	g := newGroup(t, 3, func(config *raft.Config) {
		config.FarewellLifetime = time.Hour
		config.Level = func() level.Level { return at }
	})
	g.commit("first")
	g.agree("first")
	g.stop(3)
	return g
}

func TestSurvivorsRestartInTurn(t *testing.T) {
	g := groupWithOneDead(t, level.Newest)
	want := []string{"first"}
	for turn, id := range []raft.ID{1, 2, 2, 1, 1, 2} {
		g.stop(id)
		g.start(id)
		want = append(want, fmt.Sprint("turn ", turn))
		g.commit(want[turn+1])
		g.agree(want...)
	}
}

func TestNoFarewellIsSaidAtTheReleasedLevel(t *testing.T) {
	g := groupWithOneDead(t, level.Released)
	g.stop(2)
	g.start(2)
	g.staysHeldBack(2, "[3] to answer")
	// A disk that may be old cannot say what the level is.
	if err := g.running[2].Excuse(3); !errors.Is(err, raft.ErrTooEarly) {
		t.Fatalf("an excuse just after the start returned %v", err)
	}
}

// unheard is a context whose end its watchers have yet to hear of.
type unheard struct{ context.Context }

func (unheard) Done() <-chan struct{} { return nil }

// abandoning is a machine whose snapshot lasts until its owner stops.
type abandoning struct {
	list
	owner context.Context
	began atomic.Bool
}

func (a *abandoning) Snapshot() func(io.Writer) error {
	return func(io.Writer) error {
		a.began.Store(true)
		<-a.owner.Done()
		return a.owner.Err()
	}
}

func TestAStopThatTheMachineHearsOfFirstStillSaysFarewell(t *testing.T) {
	g := groupWithOneDead(t, level.Newest)
	g.stop(2)
	usual := g.adjust
	g.adjust = func(config *raft.Config) {
		usual(config)
		config.SnapshotAfterBytes = 1
	}
	owner, stop := context.WithCancel(t.Context())
	machine := &abandoning{owner: owner}
	node, err := g.open(2, machine)
	g.check(err)
	m := &member{Node: node, list: &machine.list, stop: stop, done: make(chan error, 1)}
	g.running[2] = m
	go func() { m.done <- m.Run(unheard{owner}) }()
	g.commit("second")
	g.agree("first", "second")
	g.eventually("a snapshot is under way", machine.began.Load)

	g.stop(2)
	g.adjust = usual
	g.start(2)
	g.commit("third")
	g.agree("first", "second", "third")
}

func TestAFarewellOutlastsALostConnection(t *testing.T) {
	var toLose atomic.Int32
	g := newGroup(t, 3, func(config *raft.Config) {
		config.FarewellLifetime = time.Hour
		config.Level = func() level.Level { return level.Newest }
		dial := config.Dial
		from := config.ID
		config.Dial = func(ctx context.Context, to string) (net.Conn, error) {
			if from == 1 && to == named(2).Address && toLose.Add(-1) >= 0 {
				return nil, context.DeadlineExceeded
			}
			return dial(ctx, to)
		}
	})
	g.commit("first")
	g.agree("first")
	g.stop(3)
	toLose.Store(2)
	g.stop(1)
	g.start(1)
	g.commit("second")
}
