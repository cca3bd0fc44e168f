package raft

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-transit/kestrel/internal/level"
	"github.com/kestrel-transit/kestrel/internal/raft/wire"
)

// sayFarewell tells one peer where this incarnation's log ends, so that the next need not wait for all of them.
// The node has stopped and its workers have ended, so nothing else uses the core or writes the log.
func (n *Node) sayFarewell() error {
	switch cause := context.Cause(n.ctx); {
	case n.config.FarewellLifetime == 0:
		return nil
	case !errors.Is(cause, ErrStopped):
		return cause
	case n.config.Level() == level.Released:
		return errors.New("the group is at level 1")
	}
	if len(n.writes) > 0 {
		if _, err := n.store.Write(<-n.writes); err != nil {
			return diskError(n.config.Dir, "writing the log", err)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), n.config.peerTimeout())
	defer cancel()
	again := time.After(0)
	for {
		select {
		case <-again:
			polls := n.core.AskForKeeper()
			if len(polls) == 0 {
				return errors.New("it has no peer, is no member, or has yet to recover from its last start")
			}
			for _, poll := range polls {
				n.transport.Send(poll)
			}
			again = time.After(n.config.Heartbeat)
		case answer := <-n.lastAnswers:
			if farewell := n.core.Farewell(answer, nowMs()); farewell != nil {
				return n.deliver(farewell)
			}
		case <-ctx.Done():
			return errors.New("no recovered member answers")
		}
	}
}

// deliver tries one keeper a few times, since a lost packet can cost a connection. It may have got
// the farewell all the same, so no other is asked, and a second copy changes nothing there.
func (n *Node) deliver(farewell *wire.Message) (err error) {
	const tries = 5
	for range tries {
		if err = n.transport.Deliver(farewell); err == nil {
			break
		}
	}
	return err // as it is: it names the member
}

func nowMs() uint64 { return uint64(max(time.Now().UnixMilli(), 0)) }
