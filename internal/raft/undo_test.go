package raft_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/raft"
)

func TestAnAddIsNotDoneWhileTheRemovalThatItUndoesIsPending(t *testing.T) {
	g := newGroup(t, 3, func(config *raft.Config) { config.ElectionTimeout = time.Second })
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(g.context(), 500*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	var leader *member
	var leaving, cut raft.ID
	g.eventually("a removal is in the log, and cannot commit", func() bool {
		g.isolate(cut, false)
		g.agree()
		id := g.leader()
		leader = g.running[id]
		leaving = g.except(id)[0]
		cut = g.except(id)[1]
		g.isolate(cut, true)
		return errors.Is(leader.RemoveMember(briefly(), leaving), raft.ErrUnknown)
	})
	if leader.AddMember(briefly(), named(leaving)) == nil {
		t.Fatal("the add is done, and the removal may yet commit")
	}

	g.isolate(cut, false)
	g.check(leader.AddMember(g.context(), named(leaving)))
	g.commit("after")
	g.agree("after")
	if members := leader.Status().Members; len(members) != 3 {
		t.Errorf("the members are %v", members)
	}
}
