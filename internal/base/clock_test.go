package base

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/client"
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
