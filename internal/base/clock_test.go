package base

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
	"github.com/kestrel-transit/kestrel/internal/raft"
)

func TestOneWrongClockDoesNotGetIntoTheChain(t *testing.T) {
	t.Parallel()
	var wrongBy [4]atomic.Int64 // by member
	g := testGenesis(t, time.Hour).Genesis
	g.Params.Development = true
	n := startChain(t, index(t, g), 3, 0, func(c *Config) {
		c.now = func() time.Time { return time.Now().Add(time.Duration(wrongBy[c.ID].Load())) }
	})
	for i := range 3 {
		n.base = n.client(n.apis[i:i+1], client.WithToken(adminToken))
		isRight := func() bool { return time.Since(time.UnixMilli(int64(n.tip().TimeMs))).Abs() < time.Hour }
		wrongBy[n.configs[i].ID].Store(int64(24 * time.Hour))
		n.eventually("it has read its peers' clocks", func() bool {
			must(n.base.Mine(n.ctx, n.tip().Height+1))(t)
			return isRight()
		})
		wrongBy[n.configs[i].ID].Store(int64(-24 * time.Hour))
		must(n.base.Mine(n.ctx, n.tip().Height+1))(t)
		if !isRight() {
			t.Errorf("node %d gave a block the time of its own slow clock", i)
		}
		must(n.base.Reorg(n.ctx, client.Reorg{Depth: 1, Growth: 1}))(t)
		if !isRight() {
			t.Errorf("node %d gave a reorg the time of its own slow clock", i)
		}
	}
}

func TestAWrongClockIsNotBelievedWhileFewAreKnown(t *testing.T) {
	now := time.Now()
	for _, readings := range []map[raft.ID]clockReading{nil, {2: {said: now.Truncate(time.Second), asked: now, answered: now}}} {
		for _, wrongBy := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
			clock := groupClock{
				own:      func() time.Time { return now.Add(wrongBy) },
				self:     1,
				members:  func() []raft.Member { return []raft.Member{{ID: 1}, {ID: 2}, {ID: 3}} },
				tipMs:    func() uint64 { return uint64(now.Add(-time.Minute).UnixMilli()) },
				readings: readings,
			}
			if off := clock.now().Sub(now); off.Abs() > time.Hour {
				t.Errorf("with %d peers' clocks read and its own %v off, a block is %v off", len(readings), wrongBy, off)
			}
		}
	}
}
