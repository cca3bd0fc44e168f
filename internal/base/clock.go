package base

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
	"github.com/kestrel-transit/kestrel/internal/raft"
	"github.com/kestrel-transit/kestrel/internal/rpc"
	kestrelv1 "github.com/kestrel-transit/kestrel/proto/kestrel/v1"
)

const (
	// clockPoll is how often each peer's clock is read, and how long it has to answer.
	clockPoll = time.Second
	// clockPatience is for how long a node that has not read most clocks makes blocks before it believes fewer.
	clockPatience = 10 * time.Second
)

// groupClock is the median of the members' clocks. Statements go by the times of
// blocks, which can never be put right, so one wrong clock must not get into the chain.
type groupClock struct {
	own     func() time.Time // the wall clock
	self    raft.ID
	members func() []raft.Member
	tipMs   func() uint64 // the time of the last block; 0 for the genesis

	mutex    sync.Mutex
	readings map[raft.ID]clockReading
	firstUse time.Time
}

// clockReading is the Date of a peer's answer, which is rounded down to a second.
// It is carried forward by the monotonic clock, so a peer that has died keeps its vote.
type clockReading struct{ said, asked, answered time.Time }

func (c *groupClock) now() time.Time {
	votes, enough := c.votes()
	tip := time.UnixMilli(int64(c.tipMs()))
	if c.sinceFirstUse() < clockPatience && !enough && tip.UnixMilli() > 0 {
		return tip
	}
	return median(votes, tip)
}

func (c *groupClock) sinceFirstUse() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.firstUse = cmp.Or(c.firstUse, time.Now())
	return time.Since(c.firstUse)
}

// median breaks a tie by the chain: the earlier clock is right, unless it would take the time back.
func median(votes []time.Time, tip time.Time) time.Time {
	slices.SortFunc(votes, time.Time.Compare)
	if earlier := votes[(len(votes)-1)/2]; !earlier.Before(tip.Add(-2 * clockPoll)) { // readings are only so exact
		return earlier
	}
	return votes[len(votes)/2]
}

// votes has, for each member whose clock has been read, the time that it may show and that is nearest to this node's.
func (c *groupClock) votes() (_ []time.Time, enough bool) {
	members := c.members()
	own := c.own().Round(0)
	votes := []time.Time{own}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, member := range members {
		if r, found := c.readings[member.ID]; found && member.ID != c.self {
			votes = append(votes, nearest(own, r.said.Add(time.Since(r.answered)), r.said.Add(time.Second+time.Since(r.asked))))
		}
	}
	return votes, len(votes) > len(members)/2
}

// nearest returns the time from earliest to latest that is nearest to t.
func nearest(t, earliest, latest time.Time) time.Time {
	switch {
	case t.Before(earliest):
		return earliest
	case t.After(latest):
		return latest
	}
	return t
}

// poll reads the peers' clocks until ctx ends.
func (c *groupClock) poll(ctx context.Context, transport http.RoundTripper, addresses func() []string) error {
	for pause := time.Duration(0); await.Sleep(ctx, pause); {
		asking, cancel := context.WithTimeout(ctx, clockPoll)
		var calls sync.WaitGroup
		for _, address := range addresses() {
			calls.Go(func() {
				c.read(asking, kestrelv1.NewNodeServiceClient(rpc.Caller(transport), rpc.URL(address)))
			})
		}
		calls.Wait()
		cancel()
		pause = clockPoll
		if _, enough := c.votes(); !enough {
			pause /= 10
		}
	}
	return nil
}

func (c *groupClock) read(ctx context.Context, peer kestrelv1.NodeServiceClient) {
	ctx, call := connect.NewClientContext(ctx)
	asked := time.Now()
	node, err := peer.GetNode(ctx, &kestrelv1.GetNodeRequest{})
	if err != nil {
		return
	}
	said, err := http.ParseTime(call.ResponseHeader().Get("Date"))
	if err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readings[raft.ID(node.GetReplica().GetId())] = clockReading{said: said, asked: asked, answered: time.Now()}
}
