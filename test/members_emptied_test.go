package test

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/protocol"
)

// All three replicas are started empty, as the runbook says, but not at one instant: the first
// has heard of the old log from the last before that one is emptied. It passes that on, and then
// all three wait for ever for an entry that no disk has. Restarting them in turn keeps it alive.
func TestReplicasThatAreEmptiedInTurnRebuild(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	w.final(w.tapped(w.sign(protocol.KindPay, w.alice, w.metro, 1)))
	names := []string{"sequencer:0", "sequencer:1", "sequencer:2"}

	w.do("wipe", names[0])
	w.do("wipe", names[1])
	w.do("start", names[0])
	w.untilSays(names[0], "waiting for members [2] to answer")
	w.do("wipe", names[2])
	w.do("start", deploy.Sequencer)

	confirms := func(when string) bool {
		ctx, cancel := context.WithTimeout(w.ctx, 15*time.Second)
		defer cancel()
		_, err := w.gate.Tap(ctx, w.sign(protocol.KindPay, w.alice, w.metro, 1).bytes)
		if err != nil {
			t.Errorf("%s, no tap was confirmed in 15 s, and %s says %q", when, names[0], w.describe(names[0]).GetNotReady())
		}
		return err == nil
	}
	if confirms("with all three running on empty directories") {
		return
	}
	for _, name := range names {
		w.do("wipe", name)
		w.do("start", name)
		w.untilSays(name, "waiting for a leader")
	}
	if confirms("after emptying and restarting each again, one at a time") {
		return
	}
	for _, name := range names {
		w.members("vouch", name)
	}
	confirms("after vouching for each")
}
